package dispatcher

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/proof"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// contact is the result of a prover's last report.
type contact uint8

const (
	// contactNone precedes the first report, and follows a timeout, an exit or the prover's removal from the config.
	contactNone contact = iota
	// contactWrongKey follows a report with another key than the registered one.
	contactWrongKey
	contactReachable
)

// tickRange includes both ends.
type tickRange struct{ first, last int }

// remoteProver is what a dispatcher knows of one prover. Fields named after ticks hold values of Dispatcher.ticks.
type remoteProver struct {
	config  *wire.ProverConfig
	contact contact
	link    link

	// These are from the last report with the registered key, which came at reportTick. They outlast contactReachable.
	reportTick                   int
	workerCount, freeWorkerCount int
	iterationsPerSecond          float64
	// meanSpeed is the average of iterationsPerSecond over a part of a proof.
	meanSpeed float64
	// isStopping means that the prover only finishes its jobs.
	isStopping bool
	// answeredDemandTime is the value of Dispatcher.readClock at the sending of the last answered demand.
	answeredDemandTime time.Duration

	// demand has the openTime of each run in the last WorkerDemand.
	demand []time.Time
	// awaitTick is that of the first demand since the last report, or nil.
	awaitTick                                   *int
	pollDeadline                                time.Time
	nextPollTick, nextProbeTick, avoidUntilTick int

	// slowdown is the result of computeSlowdown at the tick that set Dispatcher.poolSlowdown.
	slowdown float64
	// rankSeconds is the sort key of the last call of rankProvers.
	rankSeconds float64
	// jobLoss, if not nil, spans jobs that did not arrive, after which no other has. The prover may answer all the same, as when a
	// link drops only large packets.
	jobLoss *tickRange
}

func (p *remoteProver) isReachable() bool { return p.contact == contactReachable }

func (d *Dispatcher) isSlow(prover *remoteProver) bool {
	return prover.slowdown > slowRatio*d.poolSlowdown
}

// hasAnsweredSinceConfig reports whether the prover has answered a demand that is newer than the config.
func (d *Dispatcher) hasAnsweredSinceConfig(prover *remoteProver) bool {
	return prover.answeredDemandTime >= d.configTime
}

// replaceProvers follows the config. A prover that is removed, revoked or given another key becomes
// unreachable for good, which ends its attempts.
func (d *Dispatcher) replaceProvers() {
	var provers []*remoteProver
	for _, config := range d.config.GetProvers() {
		if config.GetRevoked() {
			continue
		}
		prover := d.proversByName[config.GetName()]
		if prover == nil || !bytes.Equal(prover.config.GetPublicKey(), config.GetPublicKey()) {
			prover = &remoteProver{link: link{extraWindow: initialExtraWindow}}
		}
		prover.config = config
		provers = append(provers, prover)
	}
	for _, prover := range d.provers {
		if !slices.Contains(provers, prover) {
			prover.contact = contactNone
		}
	}
	d.provers, d.proversByName, d.proposalDelayTicks = provers, map[string]*remoteProver{}, 0
	for _, prover := range provers {
		d.proversByName[prover.config.GetName()] = prover
	}
}

// handleReport reports whether a job has begun or ceased to need a worker.
func (d *Dispatcher) handleReport(prover *remoteProver, report *wire.ProverReport) (changesDemand bool) {
	if !bytes.Equal(report.GetPublicKey(), prover.config.GetPublicKey()) {
		if prover.contact != contactWrongKey {
			d.options.Logger.Error("prover does not have its registered key", "prover", prover.config.GetName())
		}
		prover.contact = contactWrongKey
		return false
	}
	prover.meanSpeed = d.averageSpeed(prover.meanSpeed, float64(report.GetIterationsPerSecond()), d.ticks-prover.reportTick)
	prover.contact, prover.reportTick = contactReachable, d.ticks
	prover.workerCount, prover.freeWorkerCount = int(report.GetWorkerCount()), int(report.GetFreeWorkerCount())
	prover.iterationsPerSecond, prover.awaitTick = float64(report.GetIterationsPerSecond()), nil
	if echo := time.Duration(report.GetEchoMicros()) * time.Microsecond; echo != 0 {
		prover.answeredDemandTime = echo
		prover.link.recordRoundTrip(d.readClock() - echo)
	}
	prover.isStopping = report.GetIsStopping()
	if prover.isStopping != prover.config.GetStopped() && d.hasAnsweredSinceConfig(prover) {
		d.proposePoolChange()
	}
	for _, progress := range report.GetJobs() {
		job := d.findJob(progress.GetJobId())
		if job == nil {
			// It may belong to the shard's next leader, and otherwise its lease ends. A distant prover reports a probe only after its job has ended elsewhere.
			prover.jobLoss = nil
			continue
		}
		neededWorker := job.needsWorker()
		d.recordProgress(prover, job, progress)
		changesDemand = changesDemand || job.needsWorker() != neededWorker
	}
	return changesDemand
}

// proposePoolChange records on the chain which provers have left or rejoined the pool, so that every node knows, also after a
// restart. Only reports that are newer than the config count, so no node undoes another's change with older knowledge.
func (d *Dispatcher) proposePoolChange() {
	if d.options.Propose == nil || d.ticks < d.nextProposalTick {
		return
	}
	d.nextProposalTick = math.MaxInt
	next := proto.CloneOf(d.config)
	for _, config := range next.GetProvers() {
		if prover := d.proversByName[config.GetName()]; prover != nil && prover.isReachable() && d.hasAnsweredSinceConfig(prover) {
			config.Stopped = prover.isStopping
		}
	}
	change := &wire.ConfigChange{PreviousVersion: d.config.GetVersion(), Config: next}
	d.options.Propose(&wire.Command{Command: &wire.Command_ConfigChange{ConfigChange: change}}, func(err error) {
		d.options.Loop.Post(func() {
			d.proposalDelayTicks = min(2*d.proposalDelayTicks+1, maxProposalDelayTicks)
			if err == nil {
				d.proposalDelayTicks = 0
			}
			d.nextProposalTick = d.ticks + max(d.proposalDelayTicks, 1)
		})
	})
}

// assessProvers updates which provers are unreachable or slow. Slowness is relative to the pool, so
// provers that are all equally slow cause no duplicates.
func (d *Dispatcher) assessProvers() {
	slowdowns, jitters := make([]float64, 0, len(d.provers)), make([]time.Duration, 0, len(d.provers))
	for _, prover := range d.provers {
		prover.link.roundTrip.Tick(tickInterval)
		if prover.isReachable() && d.ticks-prover.reportTick > unreachableTicks+countTicks(d.poolJitter) {
			prover.contact = contactNone
			d.options.Logger.Warn("prover is unreachable", "prover", prover.config.GetName())
		}
		if prover.isReachable() {
			slowdowns, jitters = append(slowdowns, d.computeSlowdown(prover.iterationsPerSecond)), append(jitters, prover.link.getJitter())
		}
	}
	if len(slowdowns) == 0 {
		return
	}
	d.poolSlowdown, d.poolJitter = findMedian(slowdowns), findMedian(jitters)
	for _, prover := range d.provers {
		prover.slowdown = d.computeSlowdown(prover.iterationsPerSecond)
	}
}

// findMedian sorts values and returns the lower median.
func findMedian[T cmp.Ordered](values []T) T {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

func countTicks(duration time.Duration) int { return int(duration / tickInterval) }

// computeSlowdown returns the proof time at a reported speed over the configured one, at least 1.
func (d *Dispatcher) computeSlowdown(iterationsPerSecond float64) float64 {
	if iterationsPerSecond == 0 {
		return 1
	}
	return max(float64(d.config.GetProofIterations())/iterationsPerSecond/d.getProofTime().Seconds(), 1)
}

// isAnswerLate reports whether a demand has been unanswered for more than the prover's round trip plus slackTicks.
func (d *Dispatcher) isAnswerLate(prover *remoteProver, slackTicks int) bool {
	return prover.awaitTick != nil && d.ticks-*prover.awaitTick > countTicks(prover.link.roundTrip.Get())+slackTicks
}

func (d *Dispatcher) isHealthy(prover *remoteProver) bool {
	return !d.isSlow(prover) && prover.jobLoss == nil && d.ticks >= prover.avoidUntilTick
}

func (d *Dispatcher) recordLostJob(prover *remoteProver) {
	if prover.jobLoss == nil {
		prover.jobLoss = &tickRange{first: d.ticks}
		d.options.Logger.Warn("prover answers, but has not received its job", "prover", prover.config.GetName())
	}
	prover.jobLoss.last = d.ticks
}

func (d *Dispatcher) receivesNoJobs(prover *remoteProver) bool {
	return prover.jobLoss != nil && prover.jobLoss.last-prover.jobLoss.first >= jobLossTicks && d.ticks-prover.jobLoss.last < jobLossMemoryTicks
}

func (d *Dispatcher) getProofTime() time.Duration {
	return max(d.config.GetProofTime(), proof.MinProofTime)
}

// getPoolProofTime returns the proof time of the median prover.
func (d *Dispatcher) getPoolProofTime() time.Duration {
	return time.Duration(d.poolSlowdown * float64(d.getProofTime()))
}

func (d *Dispatcher) getReportTicks() int {
	return min(max(int(d.getProofTime()/reportsPerProof/tickInterval), 1), maxReportTicks)
}
