package gateway

import (
	"context"
	"encoding/binary"
	"fmt"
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

// debtorNode answers a read of one account with testDebt, as while no repayment is ordered.
type debtorNode struct{ fakeNode }

func (*debtorNode) Query(_ block.ShardID, _ block.Height, _ *wire.ShardQuery, _ query.Options, done func(*wire.ShardAnswer, error)) {
	const extendedFlag = 1 << 5
	account, encoded := state.Account{Overdrawn: testDebt}, []byte{extendedFlag}
	for _, word := range account.Encode() {
		encoded = binary.AppendUvarint(encoded, word)
	}
	done(&wire.ShardAnswer{Accounts: encoded}, nil)
}

// An expected failure: see journal/repayments-overpay-closed-account.md.
func TestConcurrentRepaymentsStayWithinTheDebt(t *testing.T) {
	node, f := new(debtorNode), newFixture(t)
	f.chain.commit(func(view *chain.View) { view.Config.ActiveVersion = version.V4 })
	f.chain.closeAccount(t, 1)
	runSubmissionCall(t, node, func(ctx context.Context, t *testing.T, _ *submission.Service) {
		service := submission.NewService(context.Background(), backend.NewLedger(node, f.chain), promauto.With(nil))
		for _, payer := range []uint64{2, 4} {
			_, err := service.CreateTransfers(ctx, &pollardv1.CreateTransfersRequest{
				Transfers: []*pollardv1.Transfer{{Id: testID, From: payer, To: 1, Amount: testDebt, Force: true}}, Wait: pollardv1.Wait_WAIT_ACCEPTED,
			})
			requireNoError(t, err)
		}
	})
	var repaidAmount uint64
	operations, _ := node.takeOperations()
	for _, operation := range operations {
		if operation.GetDetails().RepaysDebt {
			repaidAmount += operation.Amount
		}
	}
	var err error
	if repaidAmount > testDebt {
		err = fmt.Errorf("repayments of %d exceed the debt of %d", repaidAmount, testDebt)
	}
	knownbug.ExpectFailure(t, "exceed the debt", err)
}
