package shard

import (
	"sync/atomic"

	"github.com/pollard-pay/pollard/internal/block"
)

// A proof costs the same whatever it holds. When provers are short, the leader therefore cuts its blocks to
// fit the proof that they will share. With enough provers nothing in this file has an effect. See
// journal/cutting-blocks-to-fit-proofs.md.

// minRunRemainder is the least capacity that is worth a block of its own.
const minRunRemainder = 128

// waitingRun describes the newest blocks, which the dispatcher will put into one proof.
type waitingRun struct {
	weight, blockCount int
	isAssigned         *atomic.Bool
}

// getRunRemainder returns the weight that can still join the proof of the newest block.
func (l *leader) getRunRemainder() int {
	run := &l.waitingRun
	if run.isAssigned == nil || run.isAssigned.Load() || run.blockCount == int(l.view.Config.GetMaxBlocksPerProof()) {
		return 0
	}
	return block.MaxWeight - run.weight
}

// getBlockCapacity returns the weight at which the open block counts as full.
func (l *leader) getBlockCapacity() int {
	if remainder := l.getRunRemainder(); remainder >= max(minRunRemainder, l.builder.Weight()) {
		return remainder
	}
	return block.MaxWeight
}

func (l *leader) requestProof(sealed *sealedBlock) {
	if sealed.Header.Weight > l.getRunRemainder() {
		l.waitingRun = waitingRun{}
	}
	l.waitingRun.weight += sealed.Header.Weight
	l.waitingRun.blockCount++
	l.waitingRun.isAssigned = l.Dispatcher.Enqueue(sealed.SealedBlock)
}

// SealOpenBlock seals ahead of the shard's turn, if the open block can join a proof that is about to start.
func (r *Replica) SealOpenBlock() {
	if l := r.leader; l != nil && l.builder != nil && l.getRunRemainder() >= max(1, l.builder.Weight()) {
		l.sealBlock()
	}
}
