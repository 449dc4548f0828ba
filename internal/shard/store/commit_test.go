package store

import (
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// An overdraft limit makes the payer's record long, and its removal makes it short again.
func TestHistoryKeepsTheFirstWriteOfAnAccountThatChangesItsFormInABlock(t *testing.T) {
	g := newGenerator(1, 40, 0)
	g.upgradeNumber = 1
	h, payment := &history{generator: g}, g.drawTransfer(testShard, testShard)
	shardState, _ := g.loadGenesis()
	h.recordState(shardState)
	for _, overdraft := range []uint64{100, 0} {
		change := block.Extension{Limits: block.LimitChange{Overdraft: overdraft, SetsOverdraft: true}}
		next := g.buildBlockWith(func() {
			for _, operation := range []block.Operation{payment, {Kind: block.KindSetLimits, From: payment.From, Details: &block.Details{Extension: change}}, payment} {
				operation.ID = g.drawID()
				g.builder.Execute(&operation)
			}
		})
		requireNoError(t, shardState.ApplyBody(next.body, nil))
		h.blocks = append(h.blocks, next)
		h.recordState(shardState)
	}
	if payerIndex := payment.From.Index(testShardCount); h.states[1][payerIndex].IsShort() || !h.states[2][payerIndex].IsShort() {
		t.Fatal("the payer's record is not long after block 1 and short after block 2")
	}
	f := newFixture(t, h, 1)
	requireNoError(t, f.openStore())
	f.commitThrough(len(h.blocks))
	v := &verifier{t: t}
	for number := range block.Number(len(h.states)) {
		h.verifyNumber(v, f.store, number)
	}
	requireNoError(t, v.err)
}
