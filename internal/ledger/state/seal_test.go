package state_test

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
)

// TestSealIgnoresLaterBlocks seals each block while later ones change the same accounts and holds, and add more.
func TestSealIgnoresLaterBlocks(t *testing.T) {
	const blockCount, minLagBlocks = 60, 5
	builder, random := newRichBuilder(10), rand.New(rand.NewPCG(1, 2))
	root := builder.Root()
	execute := func(operation block.Operation) block.Key {
		binary.BigEndian.PutUint64(operation.ID[:], random.Uint64())
		return builder.Execute(&operation).Key()
	}
	closedBlocks := make(chan *state.ClosedBlock, blockCount)
	closeBlock := func() {
		builder.OpenBlock(1)
		execute(block.Operation{Kind: block.KindCreateAccount, Details: &block.Details{Shard: 1}})
		for range 5 {
			from, to := block.NewAccountID(1, random.Uint64N(5), 64), block.NewAccountID(1, 5+random.Uint64N(builder.State().AccountCount()-5), 64)
			execute(block.Operation{From: from, To: to, Amount: 1})
			if hold := execute(block.Operation{Kind: block.KindHold, From: from, To: to, Amount: 2}); random.IntN(2) == 0 {
				execute(block.Operation{Kind: block.KindCapture, From: from, Details: &block.Details{Target: hold}})
			}
		}
		closedBlocks <- builder.CloseBlock()
	}
	for range minLagBlocks {
		closeBlock()
	}
	go func() {
		for range blockCount - minLagBlocks {
			closeBlock()
		}
		close(closedBlocks)
	}()
	for closed := range closedBlocks {
		sealed := closed.Seal()
		requireNoError(t, state.VerifyBlock(&sealed.Header, sealed.EncodedBody, sealed.Witness))
		if sealed.Header.OldRoot != root {
			t.Fatalf("block %d has old root %s, expected %s", sealed.Header.Number, sealed.Header.OldRoot, root)
		}
		root = sealed.Header.NewRoot
	}
	if expected := builder.State().ComputeRoot(); root != expected {
		t.Fatalf("the last block has root %s, expected %s", root, expected)
	}
}
