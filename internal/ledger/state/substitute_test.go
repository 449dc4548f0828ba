package state_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/ledgertest"
	"github.com/pollard-pay/pollard/internal/ledger/state"
)

func describeLostBlock(lost ledgertest.Block, loss block.Loss, current *state.State) state.LostBlock {
	input := state.LostBlock{Header: &lost.Header, Loss: loss, Assets: current.ListAssets().ApplyHeader(&lost.Header)}
	for _, segment := range lost.Body.Segments {
		input.Segments = append(input.Segments, segment.InboxSegment)
	}
	for _, segment := range lost.Outbox {
		for index := range segment.Credits {
			input.Operations = block.AppendRecovered(input.Operations, &segment.Credits[index])
		}
	}
	return input
}

// checkSubstitute requires that follower accepts the substitute of lost, and that neither a prover nor a changed copy passes.
func checkSubstitute(t *testing.T, lost ledgertest.Block, body *block.Body, follower *state.Builder) {
	t.Helper()
	header, encoded := &lost.Header, body.Encode()
	outbox, err := state.BuildOutbox(body, ledgertest.ShardCount)
	requireNoError(t, err)
	if block.HashBody(encoded) != header.BodyHash || outbox.ComputeRoot() != header.OutboxRoot {
		t.Fatalf("the substitute at height %d does not have the body hash and the outbox of its header", lost.Entry.Height)
	}
	header.VisitAssets(func(asset block.AssetID, expected block.AssetTotals) {
		if actual := body.Substitute.Assets.Get(asset); actual.Money-actual.Debt != expected.Money-expected.Debt || actual.AccountCount != expected.AccountCount {
			t.Fatalf("at height %d asset %d has the totals %+v, expected the accounts and the net money of %+v", lost.Entry.Height, asset, actual, expected)
		}
	})
	if state.VerifyBlock(header, encoded, lost.Witness) == nil {
		t.Fatalf("a prover accepts the substitute at height %d", lost.Entry.Height)
	}
	if len(outbox) > 0 {
		changed, err := block.DecodeBody(encoded)
		requireNoError(t, err)
		last := &changed.Operations[len(changed.Operations)-1]
		last.Amount++
		if len(last.Details.Legs) > 0 {
			last.Details.Legs[0].Amount++
		}
		if state.NewBuilder(follower.State().Clone(), header.ChainID, 0, header.Number-1, header.ParentHash).FollowBlock(header, changed.Encode()) == nil {
			t.Fatalf("a follower accepts a changed substitute at height %d", lost.Entry.Height)
		}
	}
	requireNoError(t, follower.FollowBlock(header, encoded))
}

func TestSubstitutesKeepTheCreditsAndTheNextBlockIsProvable(t *testing.T) {
	const lostCount = 6
	chain, resumedCount := newRandomChain(t, 400), 0
	var blocks [ledgertest.ShardCount][]ledgertest.Block
	for _, ordered := range chain.Blocks {
		blocks[ordered.Header.Shard] = append(blocks[ordered.Header.Shard], ordered)
	}
	for shard, own := range blocks {
		original := ledgertest.NewGenesisState(block.ShardID(shard))
		for ; len(own) >= lostCount; own = own[lostCount:] {
			first := &own[0].Header
			loss := block.Loss{FirstNumber: first.Number, FirstHeight: own[0].Entry.Height, FirstAssets: original.ListAssets()}
			builder := state.NewBuilder(original.Clone(), chain.ChainID, own[lostCount-1].Header.Epoch+1, first.Number-1, first.ParentHash)
			follower, isDecided := state.NewBuilder(original.Clone(), chain.ChainID, 0, first.Number-1, first.ParentHash), first.Format >= block.Format5
			for _, lost := range own[:lostCount] {
				requireNoError(t, original.ApplyBody(lost.Body, nil))
				if !isDecided {
					continue
				}
				body, err := builder.BuildSubstitute(describeLostBlock(lost, loss, builder.State()))
				isDecided = !errors.Is(err, state.ErrUndecidable)
				if isDecided {
					requireNoError(t, err)
					checkSubstitute(t, lost, body, follower)
				}
			}
			if !isDecided {
				continue
			}
			builder.Configure(state.Settings{Format: block.NewestFormat})
			builder.OpenBlock(builder.Timestamp())
			next := builder.Seal()
			requireNoError(t, errors.Join(state.VerifyBlock(&next.Header, next.EncodedBody, next.Witness), follower.FollowBlock(&next.Header, next.EncodedBody)))
			resumedCount++
			if next.Body.ResumedHeight != loss.FirstHeight || original.Clone().ApplyBody(next.Body, nil) == nil {
				t.Fatalf("the next block resumes from height %d, expected %d and a refusal by the state of the lost blocks", next.Body.ResumedHeight, loss.FirstHeight)
			}
		}
	}
	if resumedCount < 20 {
		t.Errorf("%d losses were decidable, expected at least 20", resumedCount)
	}
}

// A lost release may have paid for the refund, and a return of the diversion would then repay the payer again.
func TestRecoveredRefundForbidsTheReturnOfItsPaymentsDiversion(t *testing.T) {
	for payee, expected := range map[block.AccountID]block.Result{65: block.ResultExceedsPayment, 129: block.ResultOK} {
		builder, payment := openCappedBlock(t), block.Key{From: 2, ID: block.OperationID{1}}
		builder.ConsumeSegment(block.InboxSegment{Height: 1, Credits: []block.Credit{
			{ID: payment.ID, From: payment.From, To: 65, Amount: 30, Kind: block.KindSplit}, {ID: payment.ID, From: payment.From, To: 129, Amount: 10, Kind: block.KindSplit},
		}})
		header := builder.Seal().Header
		header.Number++
		refund := block.Operation{Kind: block.KindRefund, ID: block.OperationID{2}, From: payee, Details: &block.Details{Target: payment, Resolved: block.Resolved{SendsTarget: true}}}
		_, err := builder.BuildSubstitute(state.LostBlock{
			Header: &header, Loss: block.Loss{FirstNumber: header.Number, FirstHeight: 3}, Assets: builder.State().ListAssets(),
			Operations: block.AppendRecovered(nil, new(refund.NewCredit(payment.From, 10))),
		})
		requireNoError(t, err)
		builder.OpenBlock(2)
		details := &block.Details{Target: block.Key{From: overflowID, ID: payment.ID}}
		returned := builder.Execute(&block.Operation{ID: block.OperationID{3}, Kind: block.KindReturnOverflow, From: overflowID, To: payment.From, Amount: 20, Details: details})
		if returned.Result != expected {
			t.Errorf("after a refund by account %d the return has the result %s, expected %s", payee, returned.Result, expected)
		}
	}
}

// substituteBlocks replaces one block of builder for each element of credits, which that block has sent, and has a follower replay them.
func substituteBlocks(t *testing.T, builder *state.Builder, format block.Format, credits ...[]block.Credit) (substitutes []*block.Body) {
	t.Helper()
	header := builder.Seal().Header
	follower, loss := builder.State().Clone(), block.Loss{FirstNumber: header.Number + 1, FirstHeight: 3, FirstAssets: builder.State().ListAssets()}
	refunds := state.KeptRefunds{}
	refunds.AddCredits(slices.Concat(credits...))
	for _, sent := range credits {
		header.Number, header.Format = header.Number+1, format
		lost := state.LostBlock{Header: &header, Loss: loss, Assets: builder.State().ListAssets(), Refunds: refunds}
		for index := range sent {
			lost.Operations = block.AppendRecovered(lost.Operations, &sent[index])
		}
		body, err := builder.BuildSubstitute(lost)
		requireNoError(t, err)
		decoded, err := block.DecodeBody(body.Encode())
		requireNoError(t, err)
		requireNoError(t, follower.ApplyBody(decoded, nil))
		substitutes = append(substitutes, body)
	}
	if actual := state.NewBuilder(follower, header.ChainID, 0, 0, block.Hash{}).Root(); actual != builder.Root() {
		t.Fatalf("the follower has root %s, expected %s", actual, builder.Root())
	}
	return substitutes
}

func TestRecoveredCapturesCountTheirHoldOnce(t *testing.T) {
	const payer, payee, limit = 65, 2, 1000
	// Of the limit, the hold takes 600 and the capture of a lost hold 50. Format 5 counts two captures of 100 again.
	for format, available := range map[block.Format]uint64{block.Format5: 150, block.Format6: 350} {
		rules, err := new(block.LimitRules).WithProfile(block.Profile{Limits: block.Limits{block.DailyDebitLimit: block.NewLimit(limit)}})
		requireNoError(t, err)
		builder := newRichBuilder(4)
		builder.Configure(state.Settings{Format: format, Rules: rules})
		builder.OpenBlock(1)
		hold := builder.Execute(&block.Operation{ID: block.OperationID{1}, Kind: block.KindHold, From: payer, To: payee, Amount: 600}).Key()
		newCapture := func(id byte, target block.Key, amount uint64) block.Credit {
			details := &block.Details{Target: target, Resolved: block.Resolved{SendsTarget: true}}
			return (&block.Operation{Kind: block.KindCapture, ID: block.OperationID{id}, From: payer, Details: details}).NewCredit(payee, amount)
		}
		substituteBlocks(t, builder, format,
			[]block.Credit{newCapture(2, hold, 100), newCapture(3, hold, 100)},
			[]block.Credit{newCapture(4, hold, 100), newCapture(5, block.Key{From: payer, ID: block.OperationID{9}}, 50)})
		builder.OpenBlock(2)
		for index, amount := range []uint64{available, 1} {
			expected := []block.Result{block.ResultOK, block.ResultExceedsDebitLimit}[index]
			if actual := builder.Execute(&block.Operation{ID: block.OperationID{10, byte(index)}, From: payer, To: payee, Amount: amount}).Result; actual != expected {
				t.Errorf("in format %s the payment of %d has the result %s, expected %s", format, amount, actual, expected)
			}
		}
	}
}

func TestRefundOfALostPayoutIsNotReturnedAgain(t *testing.T) {
	const payer, merchant, amount = 2, 65, 500
	for _, test := range []struct {
		format                           block.Format
		refunds                          []uint64
		expectedReturn, expectedShortage uint64
	}{
		{block.Format6, []uint64{500}, 0, 0},
		{block.Format6, []uint64{100, 50}, 350, 0},
		{block.Format6, []uint64{400, 300}, 0, 200},
		{block.Format5, []uint64{100}, 500, 100},
	} {
		builder := newRichBuilder(4)
		builder.Configure(state.Settings{Format: test.format})
		builder.OpenBlock(1)
		member := block.Operation{ID: block.OperationID{1}, From: payer, To: merchant, Amount: amount, Details: new(block.Details)}
		member = member.WithStage(block.StageEscrow, 1, block.GroupHash{1}, 64)
		member.Details.Resolved.Deadline = 10
		builder.ConsumeSegment(block.InboxSegment{Height: 1, Credits: []block.Credit{member.NewCredit(member.Details.EscrowAccount, amount)}})
		var credits [][]block.Credit
		for index, refunded := range test.refunds {
			details := &block.Details{Target: member.Key(), Resolved: block.Resolved{SendsTarget: true}}
			refund := block.Operation{Kind: block.KindRefund, ID: block.OperationID{2, byte(index)}, From: merchant, Details: details}
			credits = append(credits, []block.Credit{refund.NewCredit(payer, refunded)})
		}
		substituteBlocks(t, builder, test.format, credits...)

		builder.OpenBlock(20)
		var returned uint64
		if builder.ExpireNextHold() {
			returned = builder.Operations()[1].Amount
		}
		shortage := richBalance - builder.GetAccount(block.AccountID(merchant).Index(64)).Balance
		if returned != test.expectedReturn || shortage != test.expectedShortage {
			t.Errorf("in format %s, after the refunds %v, the deadline returns %d and the merchant lacks %d, expected %d and %d",
				test.format, test.refunds, returned, shortage, test.expectedReturn, test.expectedShortage)
		}
	}
}
