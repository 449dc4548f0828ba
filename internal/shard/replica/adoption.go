package replica

import (
	"bytes"
	"slices"

	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/peers"
)

// adoptionProbeFlag separates the probe numbers of an adoption from those of the bodyFetcher.
const adoptionProbeFlag = 1 << 63

func (t *epochState) getProbeNumber() uint64 { return adoptionProbeFlag | uint64(t.epoch) }

// collectAdopted passes the adopted blocks that are at hand to the standby. It returns the others' hashes.
func (t *leadership) collectAdopted() (missing [][]byte) {
	for _, id := range t.env.getStatus().Adopted {
		switch cached := t.cache.findByHeader(id.Hash); {
		case cached == nil:
			missing = append(missing, id.Hash[:])
		case missing == nil:
			t.standby.queueBlock(queuedBlock{header: cached.header, body: cached.body, isAdopted: true})
		}
	}
	if current := t.current; len(missing) != current.missingCount {
		current.missingCount, current.missingTicks, current.waitTick = len(missing), 0, t.env.ticks
	}
	return missing
}

func (t *leadership) requestAdopted(missing [][]byte) {
	switch current := t.current; {
	case current.missingTicks > t.env.getTimeoutTicks(adoptionTicks, adoptionSteps):
		t.env.Logger.Warn("no reachable replica has an adopted block; giving up the epoch", "missing_blocks", len(missing))
		// The block's only holder may be connected and still unable to send it, so that each claim would adopt it again.
		if bytes.Equal(t.missingHash, missing[0]) {
			t.refusal.hash = missing[0]
		}
		t.missingHash = missing[0]
		t.resign()
	case current.requestTick == 0 || t.env.ticks-current.requestTick >= t.env.getTimeoutTicks(resendTicks, 1):
		for _, member := range t.env.listPeers() {
			if !member.IsConnected {
				continue
			}
			if !t.isAnswerInTransit(member) {
				t.env.Network.Send(member.Name, &wire.AdoptedBlockRequest{Shard: uint32(t.env.Shard), HeaderHashes: missing})
			}
			if current.requestTick != 0 {
				t.env.Network.Send(member.Name, &wire.BodyProbe{Shard: uint32(t.env.Shard), ProbeNumber: current.getProbeNumber()})
			}
		}
		current.requestTick = t.env.ticks
	}
}

// isAnswerInTransit reports whether bulk data arrives from member, and its answer to the request may be queued behind that.
func (t *leadership) isAnswerInTransit(member peers.Member) bool {
	return t.current.requestTick != 0 && member.IsConnected && !slices.Contains(t.current.answeredPeers, member.Name) &&
		t.env.Network.GetBulkProgress(member.Name).IsReceiving
}

func (t *leadership) handleProbeReply(from string, reply *wire.BodyProbe) {
	if current := t.current; current != nil && reply.GetProbeNumber() == current.getProbeNumber() && !slices.Contains(current.answeredPeers, from) {
		current.answeredPeers = append(current.answeredPeers, from)
	}
}

func (t *leadership) tickAdoption() {
	if t.current != nil && t.current.missingCount > 0 && !slices.ContainsFunc(t.env.listPeers(), t.isAnswerInTransit) {
		t.current.missingTicks++
	}
}
