package dispatcher

import (
	"cmp"
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// Status is a dispatcher's view of the provers that are not revoked.
type Status struct {
	ReachableProvers int
	Provers          []ProverStatus
	// Slowdown is the median prover's proof time over the configured one, at least 1.
	Slowdown float64
	// CongestedShards should refuse new operations: more would lengthen the wait for a worker and fill no proof.
	CongestedShards map[block.ShardID]bool
	// QueueWait is the age of the oldest block that has no worker.
	QueueWait time.Duration
	config    *wire.Config
}

// ProverStatus is the last known state of one prover.
type ProverStatus struct {
	Name      string
	Reachable bool
	Workers   int
	// ReceivesNoJobs means that the node's jobs have not arrived for several seconds.
	ReceivesNoJobs bool
	config         *wire.ProverConfig
}

// HasProver reports whether a prover that receives jobs serves shard.
func (s Status) HasProver(shard block.ShardID) bool {
	return slices.ContainsFunc(s.Provers, func(prover ProverStatus) bool { return prover.takesJobs(shard) })
}

func (p *ProverStatus) takesJobs(shard block.ShardID) bool {
	return p.Reachable && !p.ReceivesNoJobs && p.config.ServesShard(uint32(shard))
}

// CountUnqueuedWorkers returns the number of workers that serve shard, or 0 if a block has waited for one.
func (s Status) CountUnqueuedWorkers(shard block.ShardID) (count int) {
	for index := range s.Provers {
		if s.QueueWait < tickInterval && s.Provers[index].takesJobs(shard) {
			count += s.Provers[index].Workers
		}
	}
	return count
}

// ComputeWorkerShare returns the workers that shard gets if each prover divides its own equally among the shards that it serves.
func (s Status) ComputeWorkerShare(shard block.ShardID) (share float64) {
	for index := range s.Provers {
		if prover := &s.Provers[index]; prover.takesJobs(shard) {
			share += float64(prover.Workers) / float64(cmp.Or(len(prover.config.GetShards()), len(s.config.GetPlacements()), 1))
		}
	}
	return share
}

// ListProversWithoutJobs names the provers that answer but receive no jobs.
func (s Status) ListProversWithoutJobs() (names []string) {
	for _, prover := range s.Provers {
		if prover.Reachable && prover.ReceivesNoJobs {
			names = append(names, prover.Name)
		}
	}
	return names
}

// Status returns the state at the last tick. The caller must not modify it.
func (d *Dispatcher) Status() Status { return *d.status.Load() }

func (d *Dispatcher) publishStatus(congestedShards map[block.ShardID]bool) {
	status, slowCount := &Status{Provers: make([]ProverStatus, len(d.provers)), Slowdown: d.poolSlowdown, CongestedShards: congestedShards}, 0
	status.config, status.QueueWait = d.config, d.queueWait
	for index, prover := range d.provers {
		status.Provers[index] = ProverStatus{
			Name: prover.config.GetName(), Reachable: prover.isReachable(),
			Workers: prover.workerCount, config: prover.config, ReceivesNoJobs: d.receivesNoJobs(prover),
		}
		if prover.isReachable() {
			status.ReachableProvers++
			if d.isSlow(prover) {
				slowCount++
			}
		}
	}
	d.status.Store(status)
	d.metrics.reachableProvers.Set(float64(status.ReachableProvers))
	d.metrics.slowProvers.Set(float64(slowCount))
	d.metrics.queuedBlocks.Set(float64(len(d.blocks)))
}
