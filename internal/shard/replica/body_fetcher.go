package replica

import (
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/detector"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/election"
	"github.com/pollard-pay/pollard/internal/shard/peers"
)

// bodyFetcher requests the bodies of ordered blocks from peers. Like a chunked.Download, it probes before it repeats a
// request, since the bodies may only be queued on a slow link.
type bodyFetcher struct {
	// The open request asked source for the bodies up to lastNumber, which is 0 without one.
	source     string
	lastNumber block.Number
	// The body of firstNumber has been requested since firstTick.
	firstNumber block.Number
	firstTick   int
	// attemptCount is the number of a rebuild's requests for it.
	attemptCount int
	// requestCount is the number of the open request's probes.
	requestCount uint64
	// progressTick is the time of the request or of the last body.
	progressTick, probeTick int
	timer                   detector.ProgressTimer
}

func (f *bodyFetcher) sendRequest(env *environment, first block.Number, hashes []block.Hash, isRebuilding bool) {
	if first != f.firstNumber {
		f.firstNumber, f.firstTick, f.attemptCount = first, env.ticks, 0
	}
	var sources []string
	if isRebuilding {
		sources = f.selectSalvageSource(env)
	} else {
		sources = env.listSources(func(status *wire.ReplicaStatus) bool { return hasBlock(status, first) })
		if len(sources) == 0 {
			// A peer that has not committed the block may still have saved its body, even in a damaged store. That is read slowly.
			isOverdue := f.isOverdue(env, first)
			sources = env.listSources(func(status *wire.ReplicaStatus) bool { return status.GetStoreId() != 0 || isOverdue })
		}
	}
	if len(sources) == 0 {
		return
	}
	request := &wire.BodyRequest{Shard: uint32(env.Shard), FirstNumber: uint64(first)}
	for _, hash := range hashes {
		request.Hashes = append(request.Hashes, hash[:])
	}
	if f.lastNumber != 0 && first > f.lastNumber {
		f.timer.Reset()
	}
	f.requestCount++
	f.source, f.lastNumber, f.progressTick = sources[0], first+block.Number(len(hashes))-1, env.ticks
	env.Network.Send(f.source, request)
}

// hasBlock reports whether the store of status has committed block number, and is not a state-only one that lacks it.
func hasBlock(status *wire.ReplicaStatus, number block.Number) bool {
	return status.GetMissingHistoryNumber() < uint64(number) && uint64(number) <= status.GetNumber()
}

// selectSalvageSource asks this replica's own damaged log first, and then each connected peer in turn, damaged or not.
func (f *bodyFetcher) selectSalvageSource(env *environment) []string {
	names := []string{env.Name}
	for _, member := range env.listPeers() {
		if member.IsConnected {
			names = append(names, member.Name)
		}
	}
	f.attemptCount++
	return names[(f.attemptCount-1)%len(names):]
}

// pollRequest reports whether the body of number may be on its way, and sends a probe if it is late.
func (f *bodyFetcher) pollRequest(env *environment, number block.Number) bool {
	probeTicks := env.getTimeoutTicks(resendTicks, 1)
	if number > f.lastNumber || env.ticks-max(f.progressTick, f.probeTick) <= probeTicks {
		return number <= f.lastNumber
	}
	// Payments wait for a new leader, so it tries another source at once.
	isConnected := f.source == env.Name || slices.ContainsFunc(env.listPeers(), func(member peers.Member) bool { return member.Name == f.source && member.IsConnected })
	if !isConnected || env.getStatus().Leader == env.Name && env.getStatus().Incarnation == env.Incarnation {
		return false
	}
	if time.Duration(env.ticks-f.progressTick)*election.TickInterval > f.timer.GetTimeout(chunkTimeout) {
		f.timer.Expire()
		return false
	}
	f.probeTick = env.ticks
	env.Network.Send(f.source, &wire.BodyProbe{Shard: uint32(env.Shard), ProbeNumber: f.requestCount})
	return true
}

func (f *bodyFetcher) isOverdue(env *environment, number block.Number) bool {
	return number == f.firstNumber && env.ticks-f.firstTick > waitTicks
}

func (f *bodyFetcher) handleProbeReply(reply *wire.BodyProbe) {
	if reply.GetProbeNumber() == f.requestCount {
		f.lastNumber = 0
	}
}
