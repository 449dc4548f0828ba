package peers

import (
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// A node decides once, for all of its shards and callers, that it is starved: it is short of CPU time, it gets far less of
// it than its peers do, and they have spare time for its load. A node that is only the busiest, or whose peers are as short,
// is not starved. Without its load a starved node looks fast, so only its capacity ends that state.
// See journal/starvation.md.

const (
	// A starved node has under starvedShare of a peer's capacity.
	starvedShare = 0.6
	// movedShare of its CPU time must be spare on the peers. The rest is a follower's work, or is saved by larger batches.
	movedShare = 0.5
	// The deficit is the integral of starvedShare less the node's share, and never negative. It must reach minDeficit, which takes
	// 0.3 s at a quarter of the capacity, and more where the peers are unreliable too. No single stall gives minShortCount samples.
	minDeficit, deficitPerPeerWait = 80 * time.Millisecond, 30
	// The peers' mean contended share above toleratedContention adds to it, up to maxContentionDeficit.
	toleratedContention                        = 0.01
	deficitPerContention, maxContentionDeficit = 30 * time.Second, 3 * time.Second
	minShortCount                              = 3
	maxSampleDuration                          = 5 * loadInterval

	// It has room again with recoveredShare of that, or with roomFactor times what the busiest peer uses.
	recoveredShare, roomFactor = 0.75, 1.5
	// recoverySamples with room end the starvation. Each one without room takes back setbackSamples.
	recoverySamples, setbackSamples = int(2 * time.Second / loadInterval), 4

	// After a node's second starvation its shards stay away for firstReturnDelay, which then doubles up to maxReturnDelay.
	// starvationMemory without a starvation resets that.
	firstReturnDelay, maxReturnDelay = 10 * time.Second, 320 * time.Second
	starvationMemory                 = 15 * time.Minute
	// The shards may return in the order of their IDs, returnInterval apart, but all within maxReturnTime.
	returnInterval, maxReturnTime = 150 * time.Millisecond, 10 * time.Second
)

// peerLoad is what a connected peer has reported.
type peerLoad struct {
	cpuLoad
	typicalWait    time.Duration
	contendedShare float64
	isStarved      bool
}

func decodePeerLoad(report *wire.CpuLoad) peerLoad {
	return peerLoad{
		cpuLoad: decodeLoad(report), typicalWait: time.Duration(report.GetTypicalWaitMicros()) * time.Microsecond,
		contendedShare: float64(report.GetContendedShare()), isStarved: report.GetIsStarved(),
	}
}

// starvation is the state of the decision.
type starvation struct {
	isStarved  bool
	sampleTime time.Duration
	// shortCount samples have added to deficit since it was 0.
	deficit    time.Duration
	shortCount int
	roomCount  int
	// The last starvation ended at endTime, unless that is 0. Shards may return from returnDelay later.
	endTime, returnDelay time.Duration
}

// observe accounts for one sample of this node, which has ended now. mean is that of the recent samples.
func (s *starvation) observe(now time.Duration, sample, mean cpuLoad, peers []peerLoad) {
	duration := min(now-s.sampleTime, maxSampleDuration)
	s.sampleTime = now
	if s.isStarved && !slices.ContainsFunc(peers, func(peer peerLoad) bool { return !peer.isStarved }) {
		s.end() // No peer is left to take its callers.
		return
	}
	if s.isStarved {
		s.observeRoom(hasRoom(mean, peers))
		return
	}
	share := compareCapacity(sample, peers)
	s.deficit = max(0, s.deficit+time.Duration((starvedShare-share)*float64(duration)))
	if s.deficit == 0 {
		s.shortCount = 0
	} else if share < starvedShare {
		s.shortCount++
		if s.shortCount >= minShortCount && s.deficit >= computeRequiredDeficit(peers) {
			s.start()
		}
	}
}

func (s *starvation) start() {
	s.isStarved, s.deficit, s.shortCount, s.roomCount = true, 0, 0, 0
	if s.endTime == 0 || s.sampleTime-s.endTime > starvationMemory {
		s.returnDelay = 0
	} else {
		s.returnDelay = min(max(2*s.returnDelay, firstReturnDelay), maxReturnDelay)
	}
}

func (s *starvation) observeRoom(hasRoom bool) {
	if !hasRoom {
		s.roomCount = max(0, s.roomCount-setbackSamples)
		return
	}
	s.roomCount++
	if s.roomCount >= recoverySamples {
		s.end()
	}
}

func (s *starvation) end() { s.isStarved, s.endTime = false, s.sampleTime }

// compareCapacity returns the capacity of own as a share of the largest among the peers that have room.
// The share is 1 unless own is short of CPU time and its load fits on the peers.
func compareCapacity(own cpuLoad, peers []peerLoad) float64 {
	var spareCores, maxCapacity float64
	usedCores := own.UsedCores
	for _, peer := range peers {
		switch {
		case peer.isStarved:
		case peer.isShort():
			usedCores += peer.UsedCores
		default:
			spareCores, maxCapacity = spareCores+peer.SpareCores, max(maxCapacity, peer.getCapacity())
		}
	}
	if !own.isShort() || spareCores <= movedShare*usedCores {
		return 1
	}
	return min(1, own.getCapacity()/maxCapacity)
}

// computeRequiredDeficit rises with the peers' own shortages, so that this node's must be far longer. peers is not empty.
func computeRequiredDeficit(peers []peerLoad) time.Duration {
	peerWait, shareSum := maxSampleWait, 0.0
	for _, peer := range peers {
		if peer.isStarved {
			shareSum++
			continue
		}
		peerWait, shareSum = min(peerWait, max(peer.wait, peer.typicalWait)), shareSum+peer.contendedShare
	}
	excessShare := max(0, shareSum/float64(len(peers))-toleratedContention)
	contentionDeficit := min(time.Duration(excessShare*float64(deficitPerContention)), maxContentionDeficit)
	return minDeficit + deficitPerPeerWait*peerWait + contentionDeficit
}

// hasRoom reports whether a starved node could carry its shards again, or about as well as its peers do.
func hasRoom(own cpuLoad, peers []peerLoad) bool {
	var maxCapacity, maxUsedCores float64
	areAllShort := true
	for _, peer := range peers {
		maxCapacity, maxUsedCores = max(maxCapacity, peer.getCapacity()), max(maxUsedCores, peer.UsedCores)
		areAllShort = areAllShort && peer.isShort()
	}
	if areAllShort {
		return own.getCapacity() >= starvedShare*maxCapacity
	}
	return !own.isShort() && own.getCapacity() >= min(recoveredShare*maxCapacity, roomFactor*maxUsedCores)
}

// findFirstHeldShard returns the lowest ID of a shard that should not yet return to this node, or shardCount.
func (s *starvation) findFirstHeldShard(now time.Duration, shardCount int) block.ShardID {
	switch {
	case s.isStarved:
		return 0
	case s.endTime == 0:
		return block.ShardID(shardCount)
	}
	interval := min(returnInterval, maxReturnTime/time.Duration(shardCount))
	return block.ShardID(min(max(0, int((now-s.endTime-s.returnDelay)/interval)), shardCount))
}
