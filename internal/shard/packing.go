package shard

import (
	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/prover"
)

// A proof costs the same whatever it holds. When provers are short, the leader therefore cuts its blocks to
// fit the proof that they will share. With enough provers nothing in this file has an effect. See
// journal/cutting-blocks-to-fit-proofs.md.

// getRunRemainder returns the weight that can still join the proof of the newest block. While a run waits
// for a prover, the unhashed blocks will wait too.
func (l *leader) getRunRemainder() int {
	if !l.isRunWaiting() {
		return 0
	}
	size := l.runSize
	for _, sealed := range l.unhashedBlocks {
		size.AddBlock(sealed.weight, l.view.Config)
	}
	return size.GetRemainder(l.view.Config)
}

func (l *leader) isRunWaiting() bool { return l.isRunAssigned != nil && !l.isRunAssigned.Load() }

// getBlockCapacity returns the weight at which the open block counts as full.
func (l *leader) getBlockCapacity() int {
	if remainder := l.getRunRemainder(); remainder >= max(prover.MinRunRemainder, l.builder.Weight()) {
		return remainder
	}
	return block.MaxWeight
}

func (l *leader) requestProof(sealed *sealedBlock) {
	if !l.isRunWaiting() {
		l.runSize = prover.RunSize{}
	}
	l.runSize.AddBlock(sealed.weight, l.view.Config)
	l.isRunAssigned = l.Dispatcher.Enqueue(sealed.SealedBlock, sealed.openTime)
	if len(l.unhashedBlocks) == 0 && l.onEnqueued != nil {
		l.onEnqueued()
		l.onEnqueued = nil
	}
}

// SealOpenBlock seals ahead of the shard's turn, if the open block can join a proof that is about to start.
// It calls done once the dispatcher has every sealed block, unless the epoch ends or another call comes first.
func (r *Replica) SealOpenBlock(done func()) {
	l := r.leader
	if l != nil && l.builder != nil && l.getRunRemainder() >= max(1, l.builder.Weight()) {
		l.sealBlock()
	}
	if l != nil && len(l.unhashedBlocks) > 0 {
		l.onEnqueued = done
	} else {
		done()
	}
}
