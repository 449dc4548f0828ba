package state_test

import (
	"fmt"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/test/knownbug"
)

var overflowID = block.NewOverflowAccountID(1, block.GenesisAsset, 64)

// openCappedBlock returns a builder whose accounts each have room for 10 more.
func openCappedBlock(t *testing.T) *state.Builder { return openCappedBlockIn(t, block.Format5) }

func openCappedBlockIn(t *testing.T, format block.Format) *state.Builder {
	rules, err := new(block.LimitRules).WithProfile(block.Profile{Limits: block.Limits{block.MaxBalanceLimit: block.NewLimit(richBalance + 10)}})
	requireNoError(t, err)
	builder := newRichBuilder(40)
	builder.Configure(state.Settings{Format: format, Rules: rules})
	builder.OpenBlock(1)
	return builder
}

// executeReturn names the payment of executeTransfer from account 1.
func executeReturn(builder *state.Builder, amount uint64, payee block.AccountID) *block.Operation {
	details := &block.Details{Target: block.Key{From: overflowID, ID: block.OperationID{1}}}
	details.Counterparty = payee
	return builder.Execute(&block.Operation{ID: block.OperationID{9}, Kind: block.KindReturnOverflow, From: overflowID, To: 1, Amount: amount, Details: details})
}

func TestCheatingAroundADiversionIsRefused(t *testing.T) {
	for _, test := range []struct {
		name, expected string
		cheat          func(*state.Builder)
	}{
		{"record another amount", "lacks the overflow", func(b *state.Builder) { b.Operations()[1].Amount-- }},
		{"record another payer", "lacks the overflow", func(b *state.Builder) { b.Operations()[1].Details.Resolved.Account = 129 }},
		{"omit the record", "lacks the overflow", func(b *state.Builder) {
			transfer := executeTransfer(b, 1, 2, 1)
			b.Operations()[1] = *transfer
		}},
		{"record a diversion twice", "no overflow may name", func(b *state.Builder) { *executeTransfer(b, 1, 2, 1) = b.Operations()[1] }},
		{"keep the excess", "NewRoot", func(b *state.Builder) { b.SetAccount(1, state.Account{Balance: richBalance + 30}) }},
		{"return more than was diverted", "expected exceeds_payment", func(b *state.Builder) { executeReturn(b, 20, 0).Amount++ }},
		{"return to another account", "is not in slot", func(b *state.Builder) { executeReturn(b, 20, 0).To = 2 }},
		{"release above the limit", "expected exceeds_credit_limit", func(b *state.Builder) {
			release := executeReturn(b, 20, 0)
			release.Kind, release.To = block.KindReleaseOverflow, 65
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			builder := openCappedBlock(t)
			executeTransfer(builder, 1, 65, 30)
			test.cheat(builder)
			sealed := builder.Seal()
			requireErrorText(t, state.VerifyBlock(&sealed.Header, sealed.EncodedBody, sealed.Witness), test.expected)
		})
	}
}

func TestReturnOfASplitNeedsItsPayeeWhileSeveralHaveADiversion(t *testing.T) {
	builder := openCappedBlock(t)
	legs := []block.Leg{{To: 65, Amount: 15}, {To: 129, Amount: 12}, {To: 65, Amount: 1}}
	builder.Execute(&block.Operation{ID: block.OperationID{1}, Kind: block.KindSplit, From: 1, Amount: 28, Details: &block.Details{Legs: legs}})
	for _, step := range []struct {
		amount   uint64
		payee    block.AccountID
		expected block.Result
	}{{1, 0, block.ResultExceedsPayment}, {3, 129, block.ResultExceedsPayment}, {2, 129, block.ResultOK}, {6, 0, block.ResultOK}, {1, 0, block.ResultExceedsPayment}} {
		if result := executeReturn(builder, step.amount, step.payee).Result; result != step.expected {
			t.Errorf("the step %+v has the result %s", step, result)
		}
	}
	sealAndReload(t, builder)
}

func TestDormantAccountWithACodeAndCausesHasAShortRecord(t *testing.T) {
	account := state.Account{Balance: 1<<62 - 1, Code: 1<<16 - 1, FreezeCauses: 1<<16 - 1}
	if !account.IsShort() || account.EncodeShort().IsMarker() || account.EncodeShort().Decode() != account {
		t.Errorf("%+v has the short record %x", account, account.EncodeShort())
	}
}

func TestKnownBugForcedCreditOfFormat4IsNotDiverted(t *testing.T) {
	countDiversions := func(format block.Format) int {
		sender := newRichBuilder(2)
		sender.Configure(state.Settings{Format: format})
		sender.OpenBlock(1)
		forced := sender.Execute(&block.Operation{
			ID: block.OperationID{1}, Kind: block.KindTransfer, From: 1, To: 65, Amount: 30, Details: &block.Details{Extension: block.Extension{Force: true}},
		})
		credit := forced.NewCredit(forced.To, forced.Amount)
		credit.From = 2 // An account of another shard.
		recipient := openCappedBlock(t)
		recipient.ConsumeSegment(block.InboxSegment{Height: 1, Credits: []block.Credit{credit}})
		return len(recipient.Operations())
	}
	if count := countDiversions(block.Format5); count != 0 {
		t.Fatalf("a forced credit of format 5 has %d diversions, expected 0", count)
	}
	var err error
	if count := countDiversions(block.Format4); count != 0 {
		err = fmt.Errorf("the forced credit has %d diversions, expected 0", count)
	}
	knownbug.ExpectFailure(t, "has 1 diversions", err)
}
