package chain

import (
	"fmt"
	"math"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestRunWithAnyHeaderOrOutboxByteChangedIsRefused(t *testing.T) {
	chain := newTestChain(t)
	honest := chain.buildBlock(1, chain.getInbox(1), 5, 6)
	encodedProof := proveBlocks(registeredKey, testIterations, honest)
	for offset := range len(newRunWithProof(nil, honest).GetRun()) {
		command := newRunWithProof(encodedProof, honest)
		command.GetRun()[offset] ^= 1
		chain.expectRefusal(fmt.Sprint("byte ", offset), command, ErrInvalid, ErrInvalidProof)
	}
	chain.expectEvents(newRunWithProof(encodedProof, honest), 1)
}

func TestUnacceptableProofIsRefused(t *testing.T) {
	chain := newTestChain(t)
	honest := chain.buildBlock(0, nil, 5)
	for name, command := range map[string]*wire.Command{
		"empty":           newRunWithProof(nil, honest),
		"foreign":         newRunWithProof(proveBlocks(registeredKey, testIterations, chain.buildBlock(2, nil, 5)), honest),
		"too cheap":       newRunWithProof(proveBlocks(registeredKey, testIterations-1, honest), honest),
		"unregistered":    newRunWithProof(proveBlocks(unregisteredKey, testIterations, honest), honest),
		"revoked":         newRunWithProof(proveBlocks(revokedKey, testIterations, honest), honest),
		"too many blocks": newRun(chain.buildBlocks(4, 1)...),
		"above capacity":  newRun(chain.buildBlocks(2, block.MaxWeight/2+1)...),
	} {
		chain.expectRefusal(name, command, ErrInvalidProof)
	}
	chain.expectEvents(newRunWithProof(proveBlocks(registeredKey, testIterations+1, honest), honest), 1)
	chain.expectEvents(newRun(chain.buildBlocks(2, block.MaxWeight/2)...), 2)
}

// The proofs here are valid, as if the prover had colluded with the leader.
func TestProvenHeaderThatBreaksARuleIsRefused(t *testing.T) {
	chain := newTestChain(t)
	inbox := chain.getInbox(1)
	for name, change := range map[string]func(*block.Header){
		"chain ID":         func(h *block.Header) { h.ChainID[0]++ },
		"unknown shard":    func(h *block.Header) { h.Shard = testShardCount },
		"other shard":      func(h *block.Header) { h.Shard = 2 },
		"epoch 0":          func(h *block.Header) { h.Epoch = 0 },
		"future epoch":     func(h *block.Header) { h.Epoch++ },
		"number":           func(h *block.Header) { h.Number++ },
		"parent hash":      func(h *block.Header) { h.ParentHash[0]++ },
		"old root":         func(h *block.Header) { h.OldRoot[0]++ },
		"deleted account":  func(h *block.Header) { h.AccountCount-- },
		"excess accounts":  func(h *block.Header) { h.AccountCount += 11 },
		"minted money":     func(h *block.Header) { h.TotalMoney++ },
		"destroyed money":  func(h *block.Header) { h.TotalMoney-- },
		"cursor past end":  func(h *block.Header) { h.InboxCursor++ },
		"cursor too early": func(h *block.Header) { h.InboxCursor-- },
		"inbox hash":       func(h *block.Header) { h.InboxHash[0]++ },
		"outbox root":      func(h *block.Header) { h.OutboxRoot[0]++ },
	} {
		changed := chain.buildBlock(1, inbox, 5)
		change(&changed.Header)
		chain.expectRefusal(name, newRun(changed), ErrInvalid, ErrConflict)
	}
	chain.expectEvents(newRun(chain.buildBlock(1, inbox, 5)), 1)
}

func TestInvalidOutboxIsRefused(t *testing.T) {
	chain := newTestChain(t)
	for name, change := range map[string]func(*block.Segment){
		"pruned":             func(s *block.Segment) { s.Credits = nil },
		"unknown payee":      func(s *block.Segment) { s.Credits[0].To += testShardCount },
		"payee 0":            func(s *block.Segment) { s.Destination, s.Credits[0].To, s.Credits[1].To = 0, 0, 3 },
		"wrong destination":  func(s *block.Segment) { s.Destination = 0 },
		"unknown shard":      func(s *block.Segment) { s.Destination += testShardCount },
		"own shard":          func(s *block.Segment) { s.Destination, s.Credits[0].To, s.Credits[1].To = 1, 4, 4 },
		"foreign payer":      func(s *block.Segment) { s.Credits[0].From = 3 },
		"escrow for a payee": func(s *block.Segment) { s.Credits[0].Kind = block.KindEscrow },
		"payment to an escrow account": func(s *block.Segment) {
			s.Credits[0].To = block.NewEscrowAccountID(s.Destination, block.GenesisAsset, testShardCount)
		},
		"payout of another shard": func(s *block.Segment) {
			var details block.CreditDetails
			details.Fields.Stage, details.Fields.EscrowAccount = block.StagePayout, block.NewEscrowAccountID(s.Destination, block.GenesisAsset, testShardCount)
			s.Credits[0].SetDetails(details)
		},
		"larger amount":   func(s *block.Segment) { s.Credits[0].Amount++ },
		"zero amount":     func(s *block.Segment) { s.Credits[0].Amount, s.Credits[1].Amount = 0, 11 },
		"overflowing sum": func(s *block.Segment) { s.Credits[0].Amount, s.Credits[1].Amount = math.MaxUint64, 12 },
	} {
		changed := chain.buildBlock(1, nil, 5, 6)
		change(&changed.Outbox[0])
		changed.Outbox[0].Hash = block.HashCredits(changed.Outbox[0].Credits)
		changed.Header.OutboxRoot = changed.Outbox.ComputeRoot()
		chain.expectRefusal(name, newRun(changed), ErrInvalid)
	}
	chain.expectEvents(newRun(chain.buildBlock(1, nil, 5, 6)), 1)
}

func TestInboxIsConsumedExactlyOnce(t *testing.T) {
	chain := newTestChain(t)
	inbox := chain.getInbox(1)
	for name, consumed := range map[string][]block.InboxSegment{
		"skipped first":  inbox[1:],
		"skipped middle": {inbox[0], inbox[2]},
		"repeated":       {inbox[0], inbox[1], inbox[1]},
		"reordered":      {inbox[0], inbox[2], inbox[1]},
		"partial":        {{Height: inbox[0].Height, Credits: inbox[0].Credits[:1]}},
	} {
		chain.expectRefusal(name, newRun(chain.buildBlock(1, consumed)), ErrInvalid)
	}
	chain.expectEvents(newRun(chain.buildBlock(1, inbox[:2])), 1)
	chain.expectRefusal("repeated in the next block", newRun(chain.buildBlock(1, inbox[1:2])), ErrInvalid)
	chain.expectEvents(newRun(chain.buildBlock(1, inbox[2:])), 1)
	if status := chain.state.Shards[1]; status.TotalMoney != 1011 || status.InboxCursor != 4 || len(chain.getInbox(1)) != 0 {
		t.Errorf("shard 1 has status %+v, expected money 1011 and an empty inbox at cursor 4", status)
	}
}

func TestResentAndOverlappingRunsOrderEachBlockOnce(t *testing.T) {
	chain := newTestChain(t)
	blocks := chain.buildBlocks(4, 1)
	invalid := blocks[1]
	invalid.Header.TotalMoney++
	chain.expectRefusal("invalid second block", newRun(blocks[0], invalid), ErrInvalid)
	chain.expectRefusal("gap inside the run", newRun(blocks[0], blocks[2]), ErrInvalid)
	chain.expectRefusal("gap before the run", newRun(blocks[1:]...), ErrConflict)
	chain.expectEvents(newRun(blocks[:2]...), 2)
	chain.expectEvents(newRun(blocks[:2]...), 0)
	entry := chain.expectEvents(newRun(blocks[1:]...), 2)[1].Block.Entry
	chain.expectRefusal("older run", newRun(blocks[:2]...), ErrConflict)
	if entry.Header != blocks[3].Header || entry.Height != 7 || entry.Timestamp != 1000 {
		t.Errorf("last entry is %+v, expected the last block at height 7 and timestamp 1000", entry)
	}
}

func TestEpochClaimFencesThePreviousLeader(t *testing.T) {
	chain := newTestChain(t)
	stale := chain.buildBlock(0, nil, 5)
	chain.expectRefusal("empty command", &wire.Command{}, ErrInvalid)
	chain.expectRefusal("unknown shard", newClaim(testShardCount, 0, "node-2", 1), ErrInvalid)
	chain.expectRefusal("not a replica", newClaim(0, 1, "node-4", 1), ErrConflict)
	chain.expectEvents(newClaim(0, 1, "node-2", 1), 1)
	chain.expectEvents(newClaim(0, 1, "node-2", 1), 0)
	chain.expectRefusal("other incarnation", newClaim(0, 1, "node-2", 2), ErrConflict)
	chain.expectRefusal("lost race", newClaim(0, 1, "node-3", 1), ErrConflict)
	chain.expectRefusal("block of the previous epoch", newRun(stale), ErrConflict)
	chain.expectEvents(newRun(chain.buildBlock(0, nil, 5)), 1)
}

func TestViewRefusesEventOfAnotherHistory(t *testing.T) {
	chain := newTestChain(t)
	view := chain.follower.Clone()
	honest := chain.expectEvents(newRun(chain.buildBlock(0, nil, 5)), 1)[0]
	for name, change := range map[string]func(*OrderedBlock){
		"height":    func(b *OrderedBlock) { b.Entry.Height++ },
		"timestamp": func(b *OrderedBlock) { b.Entry.Timestamp++ },
		"header":    func(b *OrderedBlock) { b.Entry.Header.NewRoot[0]++ },
		"outbox":    func(b *OrderedBlock) { b.Outbox = nil },
	} {
		changed := *honest.Block
		change(&changed)
		if view.ApplyEvent(Event{Block: &changed}) == nil {
			t.Fatalf("an event with another %s was applied", name)
		}
	}
	if first, second := view.ApplyEvent(honest), view.ApplyEvent(honest); first != nil || second == nil {
		t.Errorf("applying an event twice returned %v and %v, expected nil and an error", first, second)
	}
}

func TestDebtAndClosuresAreChecked(t *testing.T) {
	chain := newTestChain(t)
	limit := block.ComputeDebtLimit(3000, testShardCount)
	newBlock := func(shard block.ShardID, amount, money, debt uint64, closures ...uint64) *wire.Command {
		built := chain.buildBlock(shard, nil, amount)
		built.Header.Format, built.Header.TotalMoney, built.Header.TotalDebt = block.Format3, money, debt
		built.Header.Closures = encodeClosures(closures...)
		return newRun(built)
	}
	chain.expectRefusal("unreported debt", newBlock(1, 1500, 0, 0), ErrInvalid)
	chain.expectRefusal("debt without money", newBlock(1, 1, 999, 5), ErrInvalid)
	chain.expectRefusal("debt above the limit", newBlock(1, 1001+limit, 0, limit+1), ErrInvalid)
	chain.expectRefusal("closure of a missing account", newBlock(1, 1, 999, 0, 10), ErrInvalid)
	chain.expectEvents(newBlock(1, 1000+limit, 0, limit, 9), 1)
	chain.expectRefusal("forgotten debt", newBlock(1, 1, math.MaxUint64-limit, 0), ErrInvalid)
	if closed := block.NewAccountID(1, 9, testShardCount); !chain.state.IsClosed(closed) || !chain.follower.IsClosed(closed) {
		t.Errorf("account %d is not closed", closed)
	}
	// A credit to the closed account is still ordered.
	chain.expectEvents(newRun(chain.buildBlock(0, nil, 1)), 1)
}
