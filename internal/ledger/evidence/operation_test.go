package evidence

import (
	"bytes"
	"encoding/binary"
	"reflect"
	"slices"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const firstPayee = 1000

// newPayroll returns a capture whose legs pay distinct accounts from firstPayee on.
func newPayroll(legCount int) block.Operation {
	operation := block.Operation{ID: block.OperationID{1}, From: 1, Kind: block.KindCapture, Caller: 3, Details: &block.Details{
		Target:    block.Key{From: 1, ID: block.OperationID{2}},
		Extension: block.Extension{Refunder: firstPayee, Link: block.Link{Index: 4, Count: 9}},
		Resolved:  block.Resolved{Account: firstPayee, HoldSlot: 5, HoldAmount: 1 << 40, HoldReference: "payroll", SendsTarget: true},
	}}
	for index := range legCount {
		leg := block.Leg{To: block.AccountID(firstPayee + index), Amount: uint64(300_000 + index)}
		operation.Details.Legs, operation.Amount = append(operation.Details.Legs, leg), operation.Amount+leg.Amount
	}
	return operation
}

func newBody(format block.Format, operation block.Operation) *block.Body {
	return &block.Body{Format: format, Salt: block.Salt{1}, Operations: []block.Operation{operation}}
}

func verifyPath(body *block.Body, path []byte) (*block.Operation, bool, error) {
	return verifyOperation(block.HeaderCommitment{Format: body.Format, OperationsRoot: block.ComputeOperationsRoot(body)}, path)
}

func TestPayeeEvidenceShowsOnlyItsOwnCredit(t *testing.T) {
	pathLengths := map[int]bool{}
	for legCount := 1; legCount <= block.MaxLegs; legCount++ {
		payroll := newPayroll(legCount)
		body := newBody(block.Format3, payroll)
		for _, leg := range payroll.Details.Legs {
			path, _ := ProveOperation(body, 0, Recipient{Payee: leg.To})
			pathLengths[len(path)] = true
			expected := &block.Operation{
				ID: payroll.ID, From: 1, To: leg.To, Amount: leg.Amount, Kind: block.KindCapture, Reference: "payroll",
				Details: &block.Details{Target: payroll.Details.Target, Legs: []block.Leg{leg}},
			}
			if actual, isPayeeView, err := verifyPath(body, path); !isPayeeView || !reflect.DeepEqual(actual, expected) {
				t.Fatalf("payee %d of %d legs sees %+v with error %v, expected %+v", leg.To, legCount, actual, err, expected)
			}
		}
	}
	if len(pathLengths) != 1 {
		t.Errorf("the path lengths %v depend on the leg count or position", pathLengths)
	}
}

func TestPayeeEvidenceShowsAllOfItsCreditsAndARejection(t *testing.T) {
	payroll := newPayroll(5)
	legs := payroll.Details.Legs
	legs[4].To, payroll.Result = legs[1].To, block.ResultExceedsHold
	body := newBody(block.Format3, payroll)
	path, _ := ProveOperation(body, 0, Recipient{Payee: legs[1].To})
	actual, _, err := verifyPath(body, path)
	requireNoError(t, err)
	if !slices.Equal(actual.Details.Legs, []block.Leg{legs[1], legs[4]}) || actual.Amount != 600_005 || actual.Result != payroll.Result {
		t.Errorf("the payee sees %+v with the legs %v, expected legs 1 and 4 of a rejected operation", actual, actual.Details.Legs)
	}
	for offset := range path {
		path[offset] ^= 1
		if _, _, err := verifyPath(body, path); err == nil {
			t.Errorf("a change of byte %d of %d is accepted", offset, len(path))
		}
		path[offset] ^= 1
	}
}

// A value that is equal under two salts could be recomputed from a guess, or recognized as padding. A repeated
// one would give a payee the salt of another view, or of the whole operation.
func TestPayeePathConfirmsNoGuess(t *testing.T) {
	for legCount := 1; legCount <= block.MaxLegs; legCount++ {
		payroll, seen := newPayroll(legCount), map[block.Salt]bool{}
		for _, salt := range []block.Salt{{1}, {2}} {
			values := []block.Salt{salt}
			for _, leg := range payroll.Details.Legs {
				_, viewSalt, _ := payroll.ProvePayee(salt[:], leg.To)
				values = append(values, block.Salt(viewSalt))
			}
			_, _, path := payroll.ProvePayee(salt[:], payroll.Details.Legs[legCount-1].To)
			for _, sibling := range path {
				values = append(values, block.Salt(sibling[:]))
			}
			for index, value := range values {
				if seen[value] {
					t.Fatalf("with %d legs, value %d of the salts and siblings is repeated", legCount, index)
				}
				seen[value] = true
			}
		}
	}
}

func TestEvidenceOmitsFieldsAboutOtherOperations(t *testing.T) {
	const splitTotal, earlierRefunds, holdSlot = 0x123456789a, 0xabcdef012, 0x3456789
	refund := block.Operation{ID: block.OperationID{3}, From: 2, To: 1, Amount: 5, Kind: block.KindRefund, Details: &block.Details{
		Extension: block.Extension{Link: block.Link{Index: 8, Count: 9}},
		Resolved:  block.Resolved{PaidAmount: splitTotal, RefundedAmount: earlierRefunds, HoldSlot: holdSlot},
	}}
	body := newBody(block.Format3, refund)
	path, _ := ProveOperation(body, 0, Recipient{})
	actual, _, err := verifyPath(body, path)
	requireNoError(t, err)
	for _, value := range []uint64{splitTotal, earlierRefunds, holdSlot} {
		if encoded := binary.AppendUvarint(nil, value); bytes.Contains(path, encoded) || !bytes.Contains(body.Encode(), encoded) {
			t.Errorf("the value %#x is in the path, or no longer in the body", value)
		}
	}
	if link := actual.GetDetails().Link; link != (block.Link{}) {
		t.Errorf("the evidence shows the position and size %+v of the linked group", link)
	}
}

func TestEvidenceIsRefusedUnlessItHidesOtherPayees(t *testing.T) {
	const (
		none          = wire.EvidenceRefusal_EVIDENCE_REFUSAL_NONE
		severalPayees = wire.EvidenceRefusal_EVIDENCE_REFUSAL_SEVERAL_PAYEES
		notAPayee     = wire.EvidenceRefusal_EVIDENCE_REFUSAL_NOT_A_PAYEE
		oldFormat     = wire.EvidenceRefusal_EVIDENCE_REFUSAL_OLD_FORMAT
	)
	transfer, redirectedCapture := block.Operation{From: 1, To: firstPayee, Amount: 5}, newPayroll(1)
	redirectedCapture.Details.Resolved.Account = 7
	release := block.Operation{From: 9, To: firstPayee, Amount: 5, Kind: block.KindReleaseOverflow, Details: &block.Details{
		Target: block.Key{From: 9, ID: block.OperationID{1}}, Resolved: block.Resolved{Account: 7, SendsTarget: true},
	}}
	recipients := [...]Recipient{{}, {Payee: firstPayee}, {Payee: 1}, {IsPayer: true}}
	for index, test := range []struct {
		body     *block.Body
		expected [len(recipients)]wire.EvidenceRefusal
	}{
		{newBody(block.Format3, newPayroll(2)), [...]wire.EvidenceRefusal{severalPayees, none, notAPayee, none}},
		{newBody(block.Format3, redirectedCapture), [...]wire.EvidenceRefusal{severalPayees, none, notAPayee, none}},
		{newBody(block.Format3, transfer), [...]wire.EvidenceRefusal{none, none, notAPayee, none}},
		{newBody(block.Format3, block.Operation{From: 1, Kind: block.KindCancel}), [...]wire.EvidenceRefusal{none, none, none, none}},
		{newBody(block.Format3, block.Operation{From: 1, Kind: block.KindCapture}), [...]wire.EvidenceRefusal{none, none, none, none}},
		{newBody(block.Format3, block.Operation{From: 1, Kind: block.KindFreeze}), [...]wire.EvidenceRefusal{none, notAPayee, notAPayee, none}},
		{newBody(block.Format5, release), [...]wire.EvidenceRefusal{none, none, notAPayee, none}},
		{newBody(block.Format2, newPayroll(2)), [...]wire.EvidenceRefusal{severalPayees, oldFormat, notAPayee, none}},
		{newBody(block.Format2, newPayroll(1)), [...]wire.EvidenceRefusal{none, none, notAPayee, none}},
		{newBody(block.Format1, transfer), [...]wire.EvidenceRefusal{none, oldFormat, notAPayee, none}},
	} {
		for position, recipient := range recipients {
			path, refusal := ProveOperation(test.body, 0, recipient)
			if _, _, err := verifyPath(test.body, path); refusal != test.expected[position] || (err == nil) != (refusal == none) {
				t.Errorf("case %d, recipient %+v: got %s and error %v, expected %s", index, recipient, refusal, err, test.expected[position])
			}
		}
	}
	if _, refusal := ProveOperation(newBody(block.Format3, redirectedCapture), 0, Recipient{Payee: 7}); refusal != notAPayee {
		t.Errorf("the hold's payee, which no credit pays, got %s, expected %s", refusal, notAPayee)
	}
}

func TestEscrowIsNoEvidenceOfAPayment(t *testing.T) {
	split := block.Operation{ID: block.OperationID{1}, From: 1, Kind: block.KindSplit, Amount: 3, Details: &block.Details{
		Legs: []block.Leg{{To: firstPayee, Amount: 1}, {To: firstPayee + 1, Amount: 2}},
	}}
	for _, recipient := range []Recipient{{IsPayer: true}, {Payee: firstPayee}} {
		for _, stage := range []block.Stage{block.StageEscrow, block.StagePayout} {
			body := newBody(block.Format5, split.WithStage(stage, 0, block.GroupHash{1}, 2))
			path, _ := ProveOperation(body, 0, recipient)
			if _, _, err := verifyPath(body, path); (err == nil) != (stage == block.StagePayout) || (FindEscrowAccount(path) == 0) != (err == nil) {
				t.Errorf("the evidence of stage %d for %+v has the error %v and the escrow account %d", stage, recipient, err, FindEscrowAccount(path))
			}
		}
	}
}
