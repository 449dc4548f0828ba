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

// getRemainder returns the weight that can still join the run, if a proof covers at most maxBlockCount blocks.
func (r *waitingRun) getRemainder(maxBlockCount uint32) int {
	if r.blockCount == 0 || r.blockCount == int(maxBlockCount) || r.isAssigned != nil && r.isAssigned.Load() {
		return 0
	}
	return block.MaxWeight - r.weight
}

// addBlock extends the run with a block, or starts the next run with it.
func (r *waitingRun) addBlock(weight int, maxBlockCount uint32) {
	if weight > r.getRemainder(maxBlockCount) {
		*r = waitingRun{}
	}
	r.weight += weight
	r.blockCount++
}

// getRunRemainder returns the weight that can still join the proof of the newest block. While a run waits
// for a prover, the unhashed blocks will wait too.
func (l *leader) getRunRemainder() int {
	run, maxBlockCount := l.waitingRun, l.view.Config.GetMaxBlocksPerProof()
	if run.isAssigned == nil || run.isAssigned.Load() {
		return 0
	}
	for _, sealed := range l.unhashedBlocks {
		run.addBlock(sealed.weight, maxBlockCount)
	}
	return run.getRemainder(maxBlockCount)
}

// getBlockCapacity returns the weight at which the open block counts as full.
func (l *leader) getBlockCapacity() int {
	if remainder := l.getRunRemainder(); remainder >= max(minRunRemainder, l.builder.Weight()) {
		return remainder
	}
	return block.MaxWeight
}

func (l *leader) requestProof(sealed *sealedBlock) {
	l.waitingRun.addBlock(sealed.weight, l.view.Config.GetMaxBlocksPerProof())
	l.waitingRun.isAssigned = l.Dispatcher.Enqueue(sealed.SealedBlock)
}

// SealOpenBlock seals ahead of the shard's turn, if the open block can join a proof that is about to start.
func (r *Replica) SealOpenBlock() {
	if l := r.leader; l != nil && l.builder != nil && l.getRunRemainder() >= max(1, l.builder.Weight()) {
		l.sealBlock()
	}
}
