package replica

import (
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// This file is the replicas' part in the confirmation of pending receipts, which package router explains.

// getNewestEpoch returns the greatest epoch that the replica knows of, or has helped to make a block durable.
func (e *environment) getNewestEpoch() block.Epoch {
	return max(e.getStatus().Epoch, e.acknowledgedEpoch)
}

func (e *environment) hasEpochProbes() bool {
	return chain.GetActiveVersion(e.view.Config) >= version.V6
}

func (e *environment) answerEpochProbe(from string, probe *wire.EpochProbe) {
	e.Network.Send(from, &wire.EpochProbeReply{
		Shard: uint32(e.Shard), Incarnation: probe.GetIncarnation(), Sequence: probe.GetSequence(),
		Epoch: uint64(e.getNewestEpoch()), ConfigVersion: e.view.Config.GetVersion(),
	})
}

// getFirstUnproposedNumber returns the value of that field of a ForwardReply.
func (t *leadership) getFirstUnproposedNumber(current *epochState) block.Number {
	if !t.env.hasEpochProbes() || t.env.getNewestEpoch() > current.epoch {
		return 0
	}
	return current.proposedNumber + 1
}
