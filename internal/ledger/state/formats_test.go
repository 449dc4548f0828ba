package state_test

import (
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
)

// runBlock calls execute in a new block of the format, and verifies that block.
func runBlock(t *testing.T, builder *state.Builder, format block.Format, execute func()) {
	t.Helper()
	builder.Configure(state.Settings{Format: format, DebtLimit: richBalance})
	builder.OpenBlock(24 * 60 * 60 * 1e6)
	execute()
	sealed := builder.Seal()
	if err := state.VerifyBlock(&sealed.Header, sealed.EncodedBody, sealed.Witness); err != nil {
		t.Fatal(err)
	}
}

func TestNewDailyLimitCountsNoEarlierDebit(t *testing.T) {
	for _, test := range []struct {
		changeFormat, lastFormat  block.Format
		changedLimit, expectedSum uint64
	}{
		{block.Format4, block.Format4, block.NoLimit, 0},
		{block.Format3, block.Format4, block.NoLimit, 0},
		{block.Format3, block.Format3, block.NoLimit, 900},
		{block.Format4, block.Format4, 2000, 900},
	} {
		builder := newRichBuilder(40)
		setLimit := func(limit uint64) {
			executeLimitChange(builder, block.LimitChange{SetsDailyDebit: true, DailyDebit: limit})
		}
		runBlock(t, builder, test.changeFormat, func() {
			setLimit(1000)
			executeTransfer(builder, 1, 2, 900)
			setLimit(test.changedLimit)
		})
		runBlock(t, builder, test.lastFormat, func() { setLimit(500) })
		if actual := builder.GetAccount(0).Counters[block.DailyDebitLimit].Sum; actual != test.expectedSum {
			t.Errorf("the daily sum is %d in the case %+v", actual, test)
		}
	}
}

func TestRejectedCaptureRecordsItsHold(t *testing.T) {
	freeze := func(b *state.Builder) {
		b.Execute(&block.Operation{ID: block.OperationID{6}, Kind: block.KindFreeze, From: 65})
	}
	executeLinked := func(b *state.Builder, capture *block.Operation, index int) *block.Operation {
		freeze(b)
		group := make([]block.Operation, 2)
		group[index], group[1-index] = *capture, block.Operation{ID: block.OperationID{4}, From: 65, To: 2, Amount: 1, Details: new(block.Details)}
		group[0].Details.Link, group[1].Details.Link = block.Link{Count: 2}, block.Link{Index: 1, Count: 2}
		return &b.ExecuteGroup(group)[index]
	}
	for name, reject := range map[string]func(*state.Builder, *block.Operation) *block.Operation{
		"frozen": func(b *state.Builder, capture *block.Operation) *block.Operation {
			freeze(b)
			return b.Execute(capture)
		},
		"above the hold": func(b *state.Builder, capture *block.Operation) *block.Operation {
			capture.Amount = 41
			return b.Execute(capture)
		},
		"expired": func(b *state.Builder, capture *block.Operation) *block.Operation {
			capture.Details.ExpiresAt = 1
			return b.Execute(capture)
		},
		"lone member": func(b *state.Builder, capture *block.Operation) *block.Operation {
			capture.Details.Link = block.Link{Count: 2}
			return b.Execute(capture)
		},
		"failing member":    func(b *state.Builder, capture *block.Operation) *block.Operation { return executeLinked(b, capture, 0) },
		"unexecuted member": func(b *state.Builder, capture *block.Operation) *block.Operation { return executeLinked(b, capture, 1) },
	} {
		for format, expected := range map[block.Format]block.Resolved{block.Format3: {}, block.Format4: {Account: 2, HoldAmount: 40, HoldReference: "order 18"}} {
			builder := newRichBuilder(40)
			hold := block.Operation{ID: block.OperationID{7}, Kind: block.KindHold, From: 65, To: 2, Amount: 40, Reference: "order 18"}
			runBlock(t, builder, format, func() { builder.Execute(&hold) })
			runBlock(t, builder, format, func() {
				details := &block.Details{Target: hold.Key(), Resolved: block.Resolved{HoldReference: hold.Reference}}
				rejected := reject(builder, &block.Operation{ID: block.OperationID{2}, Kind: block.KindCapture, From: 65, Details: details})
				actual := rejected.Details.Resolved
				actual.HoldSlot = 0
				if rejected.Result == block.ResultOK || actual != expected {
					t.Errorf("%s, format %s: the result is %s with %+v, expected a rejection with %+v", name, format, rejected.Result, actual, expected)
				}
			})
		}
	}
}

func TestLeaderInputsAreRecordedOnlyOnRejections(t *testing.T) {
	asOf := block.NewOptionalHeight(0)
	newTransfer := func(amount uint64, unknownPayee block.AccountID, link block.Link) block.Operation {
		details := &block.Details{Extension: block.Extension{Link: link}}
		details.Resolved.AsOfHeight, details.Resolved.UnknownPayee = asOf, unknownPayee
		return block.Operation{ID: block.OperationID{1, link.Index}, From: 1, To: 2, Amount: amount, Details: details}
	}
	check := func(executed *block.Operation, result block.Result, fields block.ResolvedFields) {
		t.Helper()
		if actual := executed.Details.Resolved.ResolvedFields; executed.Result != result || actual != fields {
			t.Errorf("result is %s with %+v, expected %s with %+v", executed.Result, actual, result, fields)
		}
	}
	builder := newRichBuilder(4)
	runBlock(t, builder, block.Format4, func() {
		check(builder.Execute(new(newTransfer(richBalance+1, 0, block.Link{}))), block.ResultInsufficientFunds, block.ResolvedFields{})
	})
	runBlock(t, builder, block.Format5, func() {
		check(builder.Execute(new(newTransfer(1, 0, block.Link{}))), block.ResultOK, block.ResolvedFields{})
		check(builder.Execute(new(newTransfer(richBalance, 0, block.Link{}))), block.ResultInsufficientFunds, block.ResolvedFields{AsOfHeight: asOf})
		group := builder.ExecuteGroup([]block.Operation{newTransfer(1, 0, block.Link{Count: 2}), newTransfer(1, 2, block.Link{Index: 1, Count: 2})})
		check(&group[0], block.ResultLinkedOperationFailed, block.ResolvedFields{AsOfHeight: asOf})
		check(&group[1], block.ResultUnknownPayee, block.ResolvedFields{AsOfHeight: asOf, UnknownPayee: 2})
	})
	heightOnSuccess, otherPayee := newTransfer(1, 0, block.Link{}), newTransfer(1, 3, block.Link{})
	otherPayee.Result = block.ResultUnknownPayee
	for _, invalid := range []block.Operation{heightOnSuccess, otherPayee} {
		body := &block.Body{Format: block.Format5, Shard: 1, Operations: []block.Operation{invalid}}
		if newRichBuilder(4).State().ApplyBody(body, nil) == nil {
			t.Errorf("ApplyBody accepted the result %s with %+v", invalid.Result, invalid.Details.Resolved)
		}
	}
}
