package state_test

import (
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
)

var changedHold = block.Key{From: 1, ID: block.OperationID{1}}

func executeHold(builder *state.Builder, amount uint64) {
	builder.Execute(&block.Operation{Kind: block.KindHold, ID: changedHold.ID, From: 1, To: 65, Amount: amount})
}

// executeHoldChange leaves the hold open after a capture.
func executeHoldChange(builder *state.Builder, kind block.Kind, amount uint64) *block.Operation {
	details := &block.Details{Target: changedHold, RequestFields: block.RequestFields{KeepOpen: kind == block.KindCapture}}
	return builder.Execute(&block.Operation{Kind: kind, ID: block.OperationID{2}, From: 1, Amount: amount, Details: details})
}

func TestHoldReleasesOnlyWhatTheDailySumHasOfIt(t *testing.T) {
	limited, err := new(block.LimitRules).WithProfile(block.Profile{Limits: block.Limits{block.DailyDebitLimit: block.NewLimit(100)}})
	requireNoError(t, err)
	unlimited, err := limited.WithProfile(block.Profile{})
	requireNoError(t, err)
	builder := newRichBuilder(40)
	for index, step := range []struct {
		day         int
		rules       *block.LimitRules
		kind        block.Kind
		amount      uint64
		expectedSum uint64
	}{
		{1, limited, block.KindHold, 90, 90},
		{2, limited, block.KindAdjustHold, 150, 60},
		{2, limited, block.KindAdjustHold, 140, 50},
		{2, limited, block.KindCapture, 100, 50}, // It takes the first day's 90 first.
		{2, unlimited, block.KindAdjustHold, 500, 50},
		{2, limited, block.KindVoid, 0, 10},
	} {
		builder.Configure(state.Settings{Format: block.Format5, Rules: step.rules})
		builder.OpenBlock(block.NewTimestamp(time.Date(2030, 1, step.day, 12, 0, 0, 0, time.UTC)))
		if step.kind == block.KindHold {
			executeHold(builder, step.amount)
		} else {
			executeHoldChange(builder, step.kind, step.amount)
		}
		if sum := builder.GetAccount(0).Counters[block.DailyDebitLimit].Sum; sum != step.expectedSum {
			t.Fatalf("after step %d the daily sum is %d, expected %d", index, sum, step.expectedSum)
		}
		sealAndReload(t, builder)
	}
}

func executeSweep(builder *state.Builder) *block.Operation {
	return builder.Execute(&block.Operation{ID: block.OperationID{3}, From: 1, To: 2, Amount: richBalance, Details: &block.Details{RequestFields: block.RequestFields{UpTo: true}}})
}

func TestRejectedSweepDoesNotRevealTheFunds(t *testing.T) {
	builder := openCappedBlock(t)
	executeHold(builder, 30)
	builder.Execute(&block.Operation{Kind: block.KindFreeze, ID: block.OperationID{2}, From: 1})
	if sweep := executeSweep(builder); sweep.Result != block.ResultFrozen || sweep.Details.Resolved != (block.Resolved{}) {
		t.Errorf("the sweep has the result %s and %+v, expected account_frozen and nothing else", sweep.Result, sweep.Details.Resolved)
	}
}

func TestCheatingWithAHoldOrASweepIsRefused(t *testing.T) {
	for _, test := range []struct {
		name, expected string
		cheat          func(*state.Builder)
	}{
		{"sweep held money", "resolved fields", func(b *state.Builder) { executeSweep(b).Details.Resolved.Shortfall-- }},
		{"sweep too little", "resolved fields", func(b *state.Builder) { executeSweep(b).Details.Resolved.Shortfall++ }},
		{"raise a hold above the funds", "expected insufficient_funds", func(b *state.Builder) { executeHoldChange(b, block.KindAdjustHold, richBalance).Amount++ }},
		{"keep a hold open unasked", "NewRoot", func(b *state.Builder) { executeHoldChange(b, block.KindCapture, 10).Details.KeepOpen = false }},
		{"capture the first part again", "expected exceeds_hold", func(b *state.Builder) {
			executeHoldChange(b, block.KindCapture, 10)
			executeHoldChange(b, block.KindCapture, 20).Amount++
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			builder := newRichBuilder(40)
			builder.Configure(state.Settings{Format: block.Format5})
			builder.OpenBlock(1)
			executeHold(builder, 30)
			test.cheat(builder)
			sealed := builder.Seal()
			requireErrorText(t, state.VerifyBlock(&sealed.Header, sealed.EncodedBody, sealed.Witness), test.expected)
		})
	}
}
