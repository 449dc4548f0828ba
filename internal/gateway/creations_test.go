package gateway

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/promauto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/gateway/auth"
	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/gateway/submission"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ledger/reference"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

// recordingNode finalizes operations and finds them again. If intercept returns a receipt, the operation gets that instead.
type recordingNode struct {
	backend.Node
	intercept func(*block.Operation, receipt.Options) *receipt.Receipt
	// records maps a backend.ShardKey to its encoded operation.
	records sync.Map
}

func (*recordingNode) Genesis() *wire.Genesis {
	return &wire.Genesis{ShardCount: testShardCount, UniformBalance: 1}
}

func (n *recordingNode) Submit(operations []block.Operation, options receipt.Options, deliver func([]receipt.Update)) {
	for index, operation := range operations {
		go func() {
			answer, shard := n.intercept(&operation, options), operation.Shard(testShardCount)
			if answer == nil {
				answer = &receipt.Receipt{Status: receipt.StatusFinal, Shard: shard, Height: testHeight + 1}
				n.records.LoadOrStore(backend.ShardKey{Key: operation.Key(), Shard: shard}, operation.AppendEncoding(nil))
			}
			deliver([]receipt.Update{{Index: index, Last: true, Receipt: *answer}})
		}()
	}
}

func (n *recordingNode) Query(shard block.ShardID, _ block.Height, request *wire.ShardQuery, _ query.Options, done func(*wire.ShardAnswer, error)) {
	answer := new(wire.ShardAnswer)
	for _, key := range request.GetOperations().GetKeys() {
		record, _ := n.records.Load(backend.ShardKey{Key: block.Key{ID: block.OperationID(key.GetId())}, Shard: shard})
		encoded, _ := record.([]byte)
		answer.Operations = append(answer.Operations, encoded)
	}
	done(answer, nil)
}

// runSubmissionCall runs test as one call of the admin token, under a simulated clock, in a cluster that was upgraded to version 4.
func runSubmissionCall(t *testing.T, node backend.Node, test func(context.Context, *testing.T, *submission.Service)) {
	runUpgradedCall(t, node, func(ctx context.Context, t *testing.T, _ *backend.Ledger, service *submission.Service) {
		test(ctx, t, service)
	})
}

// runUpgradedCall is runSubmissionCall, and also passes the service's ledger.
func runUpgradedCall(t *testing.T, node backend.Node, test func(context.Context, *testing.T, *backend.Ledger, *submission.Service)) {
	runConfiguredCall(t, node, func(*wire.Config) {}, test)
}

// runConfiguredCall is runUpgradedCall after configure.
func runConfiguredCall(t *testing.T, node backend.Node, configure func(*wire.Config), test func(context.Context, *testing.T, *backend.Ledger, *submission.Service)) {
	f := newFixture(t)
	f.chain.commit(func(view *chain.View) {
		view.Config.ActiveVersion = version.V4
		configure(view.Config)
	})
	f.chain.view.Store(f.chain.committed.Load())
	caller, err := f.gateway.authenticator.AuthenticateCaller(t.Context(), "Bearer admin")
	requireNoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		ctx, call := f.gateway.admission.NewCall(t.Context())
		requireNoError(t, call.Admit(admission.Token{Name: "admin"}, admission.ClassPayment, func(func(string, []string) bool) {}))
		defer call.End()
		ledger := backend.NewLedger(node, f.chain)
		test(auth.WithCaller(ctx, caller), t, ledger, submission.NewService(context.Background(), ledger, promauto.With(nil)))
	})
}

func (n *recordingNode) requireCreations(t *testing.T, expected string, accounts ...*pollardv1.NewAccount) {
	runSubmissionCall(t, n, func(ctx context.Context, t *testing.T, service *submission.Service) {
		response, err := service.CreateAccounts(ctx, &pollardv1.CreateAccountsRequest{Accounts: accounts})
		requireNoError(t, err)
		requireOutcomes(t, response.GetReceipts(), expected)
	})
}

// newUniqueAccount returns a creation on accountShard whose reference is reserved on reservationShard.
func newUniqueAccount(reservationShard block.ShardID, accountShard uint32) *pollardv1.NewAccount {
	for number := 0; ; number++ {
		text := fmt.Sprint(accountShard, "-", number)
		if reference.NewReservation(text, 0, 0, testShardCount).Details.Shard == reservationShard {
			return &pollardv1.NewAccount{Reference: text, Unique: true, Placement: &pollardv1.NewAccount_Shard{Shard: accountShard}}
		}
	}
}

func TestStalledShardWithholdsOnlyItsOwnCreations(t *testing.T) {
	const proofTime = time.Second
	node := &recordingNode{intercept: func(operation *block.Operation, options receipt.Options) *receipt.Receipt {
		if operation.Shard(testShardCount) == 0 || options.Timeout < proofTime {
			time.Sleep(options.Timeout)
			return &receipt.Receipt{Status: receipt.StatusAccepted}
		}
		time.Sleep(proofTime)
		return nil
	}}
	plain := &pollardv1.NewAccount{Id: testID, Placement: &pollardv1.NewAccount_Shard{Shard: 1}}
	node.requireCreations(t, "UNKNOWN ACCEPTED FINAL FINAL", newUniqueAccount(0, 1), newUniqueAccount(1, 0), newUniqueAccount(1, 2), plain)
}

func TestRefusalAfterAReservationIsUnknown(t *testing.T) {
	node := &recordingNode{intercept: func(operation *block.Operation, _ receipt.Options) *receipt.Receipt {
		if operation.Shard(testShardCount) == 0 {
			return new(receipt.NewRefused(0, receipt.RefusalOverloaded))
		}
		return nil
	}}
	for _, expected := range []string{"REFUSED:overloaded UNKNOWN", "REFUSED:overloaded REFUSED:overloaded"} {
		node.requireCreations(t, expected, newUniqueAccount(0, 1), newUniqueAccount(1, 0))
	}
}
