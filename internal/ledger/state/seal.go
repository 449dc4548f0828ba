package state

import (
	"fmt"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/merkle"
	"github.com/pollard-pay/pollard/internal/platform/parallel"
)

// minParallelOperations is the size from which a block's own hashes are computed beside those of the trees. The blocks
// of a shard are sealed in series, so that raises its highest rate.
const minParallelOperations = 2048

// SealedBlock is a complete block. The Builder never changes it.
type SealedBlock struct {
	Header      block.Header
	Outbox      block.Outbox
	Body        *block.Body
	EncodedBody []byte
	// Witness is the part of the previous state that VerifyBlock needs.
	Witness []byte
}

// ClosedBlock is an executed block that is not yet hashed. It has a copy of all that Seal needs from the state.
type ClosedBlock struct {
	Body *block.Body

	tip     *sealedTip
	summary summary
	changes *blockChanges
}

// sealedTip describes the last sealed block and the state after it.
type sealedTip struct {
	chainID    block.Hash
	number     block.Number
	hash, root block.Hash
	summary    summary
	trees      []*arrayTree
}

// setSummary requires that the trees are those of the same state.
func (t *sealedTip) setSummary(fields summary) {
	roots := make([]merkle.Hash, len(t.trees))
	for position, tree := range t.trees {
		roots[position] = tree.Root()
	}
	t.summary, t.root = fields, fields.combineRoots(roots)
}

// Seal computes the block's header and witness. The blocks of one Builder must be sealed one at a time and
// in order. That may happen on any goroutine, while the Builder executes and closes later blocks.
func (c *ClosedBlock) Seal() *SealedBlock {
	defer blockChangesPool.Put(c.changes)
	sealed, err := c.extendTip(c.Body.Encode(), true)
	if err != nil {
		panic(fmt.Sprintf("seal block %d of shard %d: %v", c.Body.Number, c.Body.Shard, err))
	}
	return sealed
}

// extendTip makes the block the last sealed one.
func (c *ClosedBlock) extendTip(encodedBody []byte, needsWitness bool) (*SealedBlock, error) {
	tip := c.tip
	if err := tip.checkSuccessor(c.Body); err != nil {
		return nil, err
	}
	proof := &witness{chainID: tip.chainID, parentHash: tip.hash, summary: tip.summary}
	header := block.Header{ChainID: tip.chainID, ParentHash: tip.hash, OldRoot: tip.root}
	var outbox block.Outbox
	workerCount := 1
	if len(c.Body.Operations) >= minParallelOperations {
		workerCount = 2
	}
	err := parallel.ForEach(2, workerCount, func(part int) (err error) {
		if part == 0 {
			outbox, err = c.summary.completeHeader(&header, &tip.summary, c.Body, encodedBody)
			return err
		}
		proof.proofs = c.updateTrees(needsWitness)
		return nil
	})
	if err != nil {
		return nil, err
	}
	tip.setSummary(c.summary)
	header.NewRoot = tip.root
	tip.number, tip.hash = header.Number, header.Hash()
	sealed := &SealedBlock{Header: header, Outbox: outbox, Body: c.Body, EncodedBody: encodedBody}
	if needsWitness {
		sealed.Witness = proof.encode()
	}
	return sealed, nil
}

// updateTrees returns the results of recordChanges.updateTree.
func (c *ClosedBlock) updateTrees(needsProof bool) (proofs []recordProof) {
	tip := c.tip
	for position := range c.changes.arrays {
		changes := &c.changes.arrays[position]
		if position == len(tip.trees) {
			tip.trees = append(tip.trees, newArrayTree(&recordArray{leafFormat: changes.leafFormat}, 1))
		}
		proofs = append(proofs, changes.updateTree(tip.trees[position], needsProof))
	}
	return proofs
}

func (t *sealedTip) checkSuccessor(body *block.Body) error {
	if body.Number != t.number+1 {
		return fmt.Errorf("body of shard %d has number %d, expected %d", t.summary.shard, body.Number, t.number+1)
	}
	return nil
}
