package state_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/test/knownbug"
)

func newMemberRefund(id byte, payee block.AccountID, amount uint64) block.Credit {
	member := newEscrowMember(block.StageEscrow, payee)
	details := &block.Details{Target: member.Key(), Resolved: block.Resolved{SendsTarget: true}}
	return (&block.Operation{Kind: block.KindRefund, ID: block.OperationID{2, id}, From: payee, Details: details}).NewCredit(member.From, amount)
}

// listInferredPayouts funds the escrow of member, loses one block for each element of credits, and returns each substitute's inferred legs.
func listInferredPayouts(t *testing.T, member block.Operation, credits ...[]block.Credit) (payouts [][]block.Leg) {
	t.Helper()
	builder := newRichBuilder(4)
	builder.Configure(state.Settings{Format: block.Format6})
	builder.OpenBlock(1)
	builder.ConsumeSegment(block.InboxSegment{Height: 1, Credits: []block.Credit{member.NewCredit(member.Details.EscrowAccount, member.Amount)}})
	for _, body := range substituteBlocks(t, builder, block.Format6, credits...) {
		var legs []block.Leg
		for index := range body.Operations {
			if operation := &body.Operations[index]; operation.IsInferredPayout(64) {
				legs = append(legs, operation.Details.Legs...)
			}
		}
		payouts = append(payouts, legs)
	}
	return payouts
}

// The feed merges the credits of one block, so the payment then has one event.
func TestLostPayoutIsInferredInOneSubstitute(t *testing.T) {
	payout := newEscrowMember(block.StagePayout, 0)
	payout.Kind = block.KindSplit
	refunds := [][]block.Credit{{newMemberRefund(1, 129, 20)}, {newMemberRefund(2, 65, 100)}, {newMemberRefund(3, 65, 150)}}
	expected := []block.Leg{{To: 65, Amount: 250}, {To: 129, Amount: 20}}
	for name, credits := range map[string][][]block.Credit{"the first refund": refunds, "the kept credit": append([][]block.Credit{{payout.NewCredit(3, 30)}}, refunds...)} {
		actual := listInferredPayouts(t, newEscrowMember(block.StageEscrow, 0), credits...)
		if !slices.Equal(actual[0], expected) || len(slices.Concat(actual[1:]...)) > 0 {
			t.Errorf("the substitutes pay %v, expected only %v in the block of %s", actual, expected, name)
		}
	}
}

// No credit names the legs of an escrow's member. The runbook has the refunder return the excess.
func TestKnownBugInferredPayoutIsAtMostTheRefundersCredit(t *testing.T) {
	const refunder, refunderCredit = 65, 300
	split := newEscrowMember(block.StageEscrow, 0)
	split.Kind, split.Details.Refunder = block.KindSplit, refunder
	split.Details.Legs = []block.Leg{{To: refunder, Amount: refunderCredit}, {To: 129, Amount: escrowAmount - refunderCredit}}
	checkPayout := func(refunded uint64) error {
		if paid := listInferredPayouts(t, split, []block.Credit{newMemberRefund(1, refunder, refunded)})[0][0].Amount; paid != refunderCredit {
			return fmt.Errorf("the refunder is paid %d, expected %d", paid, refunderCredit)
		}
		return nil
	}
	requireNoError(t, checkPayout(refunderCredit))
	knownbug.ExpectFailure(t, "the refunder is paid 500", checkPayout(escrowAmount))
}
