package election

import (
	"time"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/detector"
	"github.com/pollard-pay/pollard/internal/shard/peers"
)

// A leader hands over when it must leave, when another replica would do far better, or when a more preferred one has
// been healthy for a while. Three rules keep leadership from oscillating:
//
//   - Latencies are compared, so nothing moves when all machines slow down together.
//   - A gap must last, and a replica gets its shard back only well inside the gap at which it would leave again.
//   - Each time that a running replica loses the shard to a less preferred one, its wait for the next turn doubles.

const (
	// advantageTicks is how long another replica must have been far better. If that replica is often slow itself, it is
	// advantageSteps times its mean latency, which is sampled every sampleTicks.
	advantageTicks = 5
	advantageSteps = 4
	sampleTicks    = 10
	// proverAdvantageTicks replaces advantageTicks for a replica that has a prover. Nodes poll idle provers every 500 ms, so
	// they notice the loss or the return of all provers at different times.
	proverAdvantageTicks = 12
	// demotionMemoryTicks without a demotion reset a replica's backoff.
	demotionMemoryTicks = 1800
	// stallTicks is how long a block may lack a majority of copies while another replica is fit to lead. On slow machines,
	// stallSteps of Input.StepDelay replace it.
	stallTicks, stallSteps = 30, 20
	// hangLatency is the latency above which a replica that is far slower than a majority counts as hung.
	hangLatency = time.Second
)

// record is the recent history of one start of a voter.
type record struct {
	incarnation uint64
	// The voter has been able to lead as well as this replica for fitTicks, and far better for betterTicks.
	fitTicks, betterTicks int
	// No replica of its node has been catching up for currentTicks.
	currentTicks int
	// hasProverAdvantage means that at the last tick it had a prover and this replica had none.
	hasProverAdvantage bool
	latency            detector.DelayEstimator
	// demotionCount demotions happened in a row, the last one at demotionTick.
	demotionCount, demotionTick int
}

func (r *record) isLastinglyBetter() bool {
	floorTicks := advantageTicks
	if r.hasProverAdvantage {
		floorTicks = proverAdvantageTicks
	}
	return r.betterTicks >= detector.NewStepDelay(r.latency.GetMean()).GetTicks(TickInterval, floorTicks, advantageSteps)
}

func (r *record) isInBackoff(ticks int) bool {
	return r.demotionCount > 0 && ticks-r.demotionTick < stableTicks<<min(r.demotionCount-1, maxBackoffShift)
}

func (e *Election) getRecord(voter *peers.Member) *record {
	if e.records == nil {
		e.records = make(map[string]*record)
	}
	current := e.records[voter.Name]
	if current == nil || current.incarnation != voter.Incarnation {
		current = &record{incarnation: voter.Incarnation}
		// The latency of a starting process must not become the mean at once.
		current.latency.Observe(0)
		e.records[voter.Name] = current
	}
	return current
}

func isAvailable(voter *peers.Member) bool {
	return voter.IsConnected && voter.Status.GetEligible() && !voter.Status.GetAvoidsLeading()
}

// isFit reports whether voter would lead about as well as own, or better.
func isFit(voter, own *peers.Member) bool {
	if lacksProver := voter.Status.GetLacksProver(); lacksProver != own.Status.GetLacksProver() {
		return isAvailable(voter) && !lacksProver
	}
	latency := max(voter.Latency-voter.Allowance, voter.CPUDelay)
	return isAvailable(voter) && !detector.IsOutlier(latency*3/2, max(own.Latency, own.CPUDelay))
}

// isFarFaster ignores what own's wait for a core explains. Only its node can tell whether the peers have room for that load.
func isFarFaster(voter, own *peers.Member) bool {
	return detector.IsOutlier(own.Latency-own.UnconfirmedDelay-own.CPUDelay-voter.Allowance, max(voter.Latency, voter.CPUDelay))
}

func (e *Election) observeVoters(input *Input) {
	own := &input.Own
	for index := range input.Voters {
		voter := &input.Voters[index]
		current := e.getRecord(voter)
		if e.ticks%sampleTicks == 0 {
			current.latency.Observe(voter.Latency)
		}
		current.hasProverAdvantage = own.Status.GetLacksProver() && !voter.Status.GetLacksProver()
		current.fitTicks++
		current.betterTicks++
		current.currentTicks++
		if voter.Status.GetIsNodeCatchingUp() {
			current.currentTicks = 0
		}
		switch {
		case !isFit(voter, own):
			current.fitTicks, current.betterTicks = 0, 0
		case !isFarFaster(voter, own) && own.Status.GetLacksProver() == voter.Status.GetLacksProver():
			current.betterTicks = 0
		}
	}
}

// recordDemotions is called before the election learns of a new epoch. A successor that failed to claim counts too.
func (e *Election) recordDemotions(input *Input) {
	next := input.findVoter(input.Shard.Leader)
	if previous := input.findVoter(e.leader); previous >= 0 && previous < next {
		e.recordDemotion(&input.Voters[previous])
	}
	if named := input.findVoter(e.successor); named >= 0 && named != next {
		e.recordDemotion(&input.Voters[named])
	}
}

func (e *Election) recordDemotion(voter *peers.Member) {
	current := e.getRecord(voter)
	if e.ticks-current.demotionTick > demotionMemoryTicks {
		current.demotionCount = 0
	}
	current.demotionCount, current.demotionTick = current.demotionCount+1, e.ticks
}

func (input *Input) getStallTicks() int {
	return max(input.StepDelay, detector.NewStepDelay(input.Own.Latency)).GetTicks(TickInterval, stallTicks, stallSteps)
}

// findSuccessor returns the most preferred voter that should lead instead of this replica, or "".
func (e *Election) findSuccessor(input *Input) string {
	own, ownIndex := &input.Own, input.findVoter(input.Own.Name)
	mustLeave := own.Status.GetAvoidsLeading() || ownIndex < 0
	for index := range input.Voters {
		voter := &input.Voters[index]
		if index == ownIndex || !isFit(voter, own) {
			continue
		}
		current := e.getRecord(voter)
		isDueReturn := index < ownIndex && min(current.fitTicks, current.currentTicks, e.ticks-e.epochTick) >= stableTicks
		isStalled := min(input.UnreplicatedTicks, current.fitTicks) >= input.getStallTicks()
		if mustLeave || isStalled || !current.isInBackoff(e.ticks) && (isDueReturn || current.isLastinglyBetter()) {
			return voter.Name
		}
	}
	if !mustLeave {
		return ""
	}
	return e.findFastestVoter(input)
}

// findFastestVoter returns the other voter with the lowest latency that can lead, or "". A leader that is about to exit
// loses its open block without a successor, so it also accepts one that may be unable to run the shard.
func (e *Election) findFastestVoter(input *Input) string {
	var fastest peers.Member
	for _, voter := range input.Voters {
		losesProver := voter.Status.GetLacksProver() && !input.Own.Status.GetLacksProver()
		isResponsive := voter.Status.GetEpoch() == uint64(input.Shard.Epoch) && !e.getRecord(&voter).isInBackoff(e.ticks) && !isHung(&voter, input.Voters)
		if voter.Name != input.Own.Name && isAvailable(&voter) && (input.IsStopping || isResponsive && !losesProver) && (fastest.Name == "" || voter.Latency < fastest.Latency) {
			fastest = voter
		}
	}
	return fastest.Name
}

func isHung(voter *peers.Member, voters []peers.Member) bool {
	fasterCount := 0
	for _, other := range voters {
		if other.IsConnected && detector.IsOutlier(voter.Latency, other.Latency) {
			fasterCount++
		}
	}
	return voter.Latency > hangLatency && fasterCount >= chain.ComputeMajority(len(voters))
}
