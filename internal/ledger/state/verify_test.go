package state_test

import (
	"bytes"
	"reflect"
	"strings"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
)

const richBalance = 1 << 30

var (
	openHold     = block.Operation{ID: block.OperationID{7}, Kind: block.KindHold, From: 65, To: 2, Amount: 40, Details: &block.Details{ExpiresAt: 150}}
	firstSegment = block.InboxSegment{Height: 3, Credits: []block.Credit{{ID: block.OperationID{8}, From: 2, To: 129, Amount: 5}}}
	nextSegment  = block.InboxSegment{Height: 5, Credits: []block.Credit{{From: 2, To: 1, Amount: 6}, {From: 2, To: 65, Amount: 7}}}
)

// openSecondBlock returns a builder at time 100 that has openHold, a frozen account 129 and has consumed firstSegment.
func openSecondBlock() *state.Builder {
	builder := newRichBuilder(40)
	builder.OpenBlock(50)
	builder.Execute(&openHold)
	builder.Execute(&block.Operation{ID: block.OperationID{6}, Kind: block.KindFreeze, From: 129})
	builder.ConsumeSegment(firstSegment)
	builder.Seal()
	builder.OpenBlock(100)
	return builder
}

func executeTransfer(builder *state.Builder, from, to block.AccountID, amount uint64) *block.Operation {
	return builder.Execute(&block.Operation{ID: block.OperationID{1}, From: from, To: to, Amount: amount})
}

func executeLimitChange(builder *state.Builder, change block.LimitChange) {
	builder.Execute(&block.Operation{ID: block.OperationID{3}, Kind: block.KindSetLimits, From: 1, Details: &block.Details{Extension: block.Extension{Limits: change}}})
}

// executeGroup runs linked transfers, one from each of payers.
func executeGroup(builder *state.Builder, payers ...block.AccountID) []block.Operation {
	var group []block.Operation
	for index, payer := range payers {
		link := block.Link{Index: uint8(index), Count: uint8(len(payers))}
		group = append(group, block.Operation{ID: block.OperationID{4}, From: payer, To: 2, Amount: 1, Details: &block.Details{Extension: block.Extension{Link: link}}})
	}
	return builder.ExecuteGroup(group)
}

func executeCapture(builder *state.Builder, holdID block.OperationID) *block.Operation {
	return builder.Execute(&block.Operation{ID: block.OperationID{2}, Kind: block.KindCapture, From: 65, Details: &block.Details{Target: block.Key{From: 65, ID: holdID}}})
}

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error is %v, expected one with %q", err, expected)
	}
}

// Each executor seals a header that is consistent with its own state and body.
func TestCheatingExecutorIsRefused(t *testing.T) {
	for _, test := range []struct {
		name, expected string
		cheat          func(*state.Builder)
	}{
		{"mint", "NewRoot", func(b *state.Builder) { b.SetAccount(0, state.Account{Balance: richBalance + 1}) }},
		{"move money without an operation", "NewRoot", func(b *state.Builder) {
			b.SetAccount(0, state.Account{Balance: richBalance + 1})
			b.SetAccount(9, state.Account{Balance: richBalance - 1})
		}},
		{"overdraw", "expected insufficient_funds", func(b *state.Builder) {
			b.SetAccount(0, state.Account{Balance: richBalance + 1})
			executeTransfer(b, 1, 2, richBalance+1)
		}},
		{"spend held money", "expected insufficient_funds", func(b *state.Builder) {
			b.SetAccount(1, state.Account{Balance: richBalance})
			executeTransfer(b, 65, 2, richBalance)
		}},
		{"debit a frozen account", "expected account_frozen", func(b *state.Builder) { executeTransfer(b, 129, 2, 1).Result = block.ResultOK }},
		{"exceed the daily limit", "expected exceeds_debit_limit", func(b *state.Builder) {
			executeLimitChange(b, block.LimitChange{SetsDailyDebit: true, DailyDebit: 9})
			executeTransfer(b, 1, 2, 9).Amount = 10
		}},
		{"exceed the overdraft limit", "expected insufficient_funds", func(b *state.Builder) {
			executeLimitChange(b, block.LimitChange{SetsOverdraft: true, Overdraft: 9})
			executeTransfer(b, 1, 2, richBalance+10).Result = block.ResultOK
		}},
		{"close an account with money", "expected account_not_empty", func(b *state.Builder) {
			b.Execute(&block.Operation{ID: block.OperationID{1}, Kind: block.KindCloseAccount, From: 1}).Result = block.ResultOK
		}},
		{"keep a member of a failed group", "expected linked_operation_failed", func(b *state.Builder) { executeGroup(b, 1, 129)[0].Result = block.ResultOK }},
		{"reject a valid group", "expected ok", func(b *state.Builder) { executeGroup(b, 1, 65)[0].Result = block.ResultFrozen }},
		{"reject a valid transfer", "expected ok", func(b *state.Builder) { executeTransfer(b, 1, 2, richBalance+1).Amount = 1 }},
		{"send more than was debited", "NewRoot", func(b *state.Builder) { executeTransfer(b, 1, 2, 1).Amount = 2 }},
		{"debit another shard's account", "does not exist", func(b *state.Builder) { executeTransfer(b, 1, 2, 1).From = 3 }},
		{"pay a missing account", "does not exist", func(b *state.Builder) { executeTransfer(b, 1, 65, 1).To = 1 + 64*40 }},
		{"pay the payer", "equal to from", func(b *state.Builder) { executeTransfer(b, 1, 1, 1) }},
		{"omit a leaf", "lacks a leaf", func(b *state.Builder) { executeTransfer(b, 1, 2, richBalance+1).From = 1 + 64*20 }},
		{"repeat a segment", "cannot follow", func(b *state.Builder) {
			b.ResetInboxHeight()
			b.ConsumeSegment(firstSegment)
		}},
		{"skip a credit", "NewRoot", func(b *state.Builder) {
			b.ConsumeSegment(nextSegment)
			b.SetAccount(0, state.Account{Balance: richBalance})
		}},
		{"capture after the expiry", "expected hold_not_open", func(b *state.Builder) {
			executeCapture(b, openHold.ID)
			b.ShiftTimestamp(50)
		}},
		{"expire early", "has not expired", func(b *state.Builder) {
			b.ShiftTimestamp(50)
			b.ExpireNextHold()
			b.ShiftTimestamp(-1)
		}},
		{"capture to another payee", "resolved fields", func(b *state.Builder) { executeCapture(b, openHold.ID).Details.Resolved.Account = 3 }},
		{"capture twice", "is not in slot", func(b *state.Builder) {
			first := *executeCapture(b, openHold.ID)
			*executeCapture(b, openHold.ID) = first
		}},
		{"decrease the timestamp", "before the previous", func(b *state.Builder) { b.ShiftTimestamp(-51) }},
	} {
		t.Run(test.name, func(t *testing.T) {
			builder := openSecondBlock()
			test.cheat(builder)
			sealed := builder.Seal()
			requireErrorText(t, state.VerifyBlock(&sealed.Header, sealed.EncodedBody, sealed.Witness), test.expected)
		})
	}
}

func TestReplicaRefusesTheRejectionOfAnOpenHold(t *testing.T) {
	builder := openSecondBlock()
	replica := builder.State().Clone()
	executeCapture(builder, block.OperationID{99}).Details.Target = openHold.Key()
	requireErrorText(t, replica.ApplyBody(builder.Seal().Body, nil), "recorded as not open")
}

func sealMixedBlock() *state.SealedBlock {
	builder := openSecondBlock()
	executeTransfer(builder, 1, 1+64*30, 10)
	builder.ConsumeSegment(nextSegment)
	executeCapture(builder, openHold.ID)
	return builder.Seal()
}

func TestChangedHeaderFieldIsRefused(t *testing.T) {
	sealed := sealMixedBlock()
	for field := range reflect.TypeFor[block.Header]().Fields() {
		header := sealed.Header
		switch value := reflect.ValueOf(&header).Elem().FieldByIndex(field.Index); {
		case value.CanUint():
			value.SetUint(value.Uint() + 1)
		case value.CanInt():
			value.SetInt(value.Int() + 1)
		case value.Kind() == reflect.String:
			value.SetString("\x01")
		case value.Kind() == reflect.Struct:
			header.Rules.Version++
		default:
			value.Bytes()[5]++
		}
		expected := "header field " + field.Name
		if field.Name == "OldRoot" {
			expected = "witness has state root"
		}
		requireErrorText(t, state.VerifyBlock(&header, sealed.EncodedBody, sealed.Witness), expected)
	}
}

func TestAlteredOutboxIsRefused(t *testing.T) {
	sealed := sealMixedBlock()
	credits := sealed.Outbox[0].Credits
	credits[0].To += 64
	sealed.Header.OutboxRoot = block.Outbox{block.NewSegment(2, credits)}.ComputeRoot()
	requireErrorText(t, state.VerifyBlock(&sealed.Header, sealed.EncodedBody, sealed.Witness), "OutboxRoot")
}

func TestEveryByteOfBodyAndWitnessIsChecked(t *testing.T) {
	sealed := sealMixedBlock()
	for name, data := range map[string][]byte{"body": sealed.EncodedBody, "witness": sealed.Witness} {
		for offset := range data {
			data[offset] ^= 1
			if state.VerifyBlock(&sealed.Header, sealed.EncodedBody, sealed.Witness) == nil {
				t.Fatalf("a change of byte %d of the %s is accepted", offset, name)
			}
			data[offset] ^= 1
		}
	}
	requireNoError(t, state.VerifyBlock(&sealed.Header, sealed.EncodedBody, sealed.Witness))
}

func FuzzVerifyBlock(f *testing.F) {
	sealed := sealMixedBlock()
	f.Add(sealed.EncodedBody, sealed.Witness)
	f.Fuzz(func(t *testing.T, body, witness []byte) {
		if state.VerifyBlock(&sealed.Header, body, witness) == nil && !bytes.Equal(body, sealed.EncodedBody) {
			t.Fatal("another body is accepted under the same header")
		}
	})
}
