package gateway

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus/promauto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/gateway/submission"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/query"
	"github.com/pollard-pay/pollard/test/knownbug"
)

const testDebt = 50

// debtorNode answers a read of one account with testDebt, and finds no operation, as while no repayment is ordered.
type debtorNode struct{ fakeNode }

func (*debtorNode) Query(_ block.ShardID, _ block.Height, request *wire.ShardQuery, _ query.Options, done func(*wire.ShardAnswer, error)) {
	const extendedFlag = 1 << 5
	account, encoded := state.Account{Overdrawn: testDebt}, []byte{extendedFlag}
	for _, word := range account.Encode() {
		encoded = binary.AppendUvarint(encoded, word)
	}
	done(&wire.ShardAnswer{Accounts: encoded, Operations: make([][]byte, len(request.GetOperations().GetKeys()))}, nil)
}

// listRepaidAmounts submits batches while the closed accounts 1 and 2 owe testDebt each. It returns the amounts that have RepaysDebt.
func listRepaidAmounts(t *testing.T, batches ...[]*pollardv1.Transfer) (amounts []uint64) {
	node, f := new(debtorNode), newFixture(t)
	f.chain.commit(func(view *chain.View) { view.Config.ActiveVersion = version.V4 })
	f.chain.closeAccount(t, 1)
	f.chain.closeAccount(t, 2)
	runSubmissionCall(t, node, func(ctx context.Context, t *testing.T, _ *submission.Service) {
		service := submission.NewService(context.Background(), backend.NewLedger(node, f.chain), promauto.With(nil))
		for _, transfers := range batches {
			_, err := service.CreateTransfers(ctx, &pollardv1.CreateTransfersRequest{Transfers: transfers, Wait: pollardv1.Wait_WAIT_ACCEPTED})
			requireNoError(t, err)
		}
	})
	operations, _ := node.takeOperations()
	for _, operation := range operations {
		if operation.GetDetails().RepaysDebt {
			amounts = append(amounts, operation.Amount)
		}
	}
	return amounts
}

func newRepayment(id string, payee, amount uint64) *pollardv1.Transfer {
	return &pollardv1.Transfer{Id: id, From: 4, To: payee, Amount: amount, Force: true}
}

func TestRepeatedKeyRepaysOnlyWithinTheDebt(t *testing.T) {
	for name, test := range map[string]struct {
		transfers       []*pollardv1.Transfer
		expectedAmounts []uint64
	}{
		"same payment": {[]*pollardv1.Transfer{newRepayment(testID, 1, 30), newRepayment(otherID, 1, 20)}, []uint64{30, 20}},
		"other amount": {[]*pollardv1.Transfer{newRepayment(testID, 1, 1_000_000)}, nil},
		"other payee":  {[]*pollardv1.Transfer{newRepayment(otherID, 2, testDebt), newRepayment(testID, 2, 30)}, []uint64{testDebt}},
	} {
		// The group's second member is invalid, so the key of the first stays free.
		refusedGroup := []*pollardv1.Transfer{newRepayment(testID, 1, 30), {From: 4}}
		refusedGroup[0].Linked = true
		if amounts := listRepaidAmounts(t, append(refusedGroup, test.transfers...)); !slices.Equal(amounts, test.expectedAmounts) {
			t.Errorf("%s: the repayments have the amounts %v, expected %v", name, amounts, test.expectedAmounts)
		}
	}
}

// An expected failure: see journal/repayments-overpay-closed-account.md.
func TestConcurrentRepaymentsStayWithinTheDebt(t *testing.T) {
	var repaidAmount uint64
	for _, amount := range listRepaidAmounts(t, []*pollardv1.Transfer{newRepayment(testID, 1, testDebt)}, []*pollardv1.Transfer{newRepayment(otherID, 1, testDebt)}) {
		repaidAmount += amount
	}
	var err error
	if repaidAmount > testDebt {
		err = fmt.Errorf("repayments of %d exceed the debt of %d", repaidAmount, testDebt)
	}
	knownbug.ExpectFailure(t, "exceed the debt", err)
}
