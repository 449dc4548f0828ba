package wallet

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/harness"
)

// BenchmarkWalletOperations times one batch of each kind until its last acceptance and its last outcome.
func BenchmarkWalletOperations(b *testing.B) {
	const largeBatchSize = client.MaxBatchSize
	ledger := harness.Start(b, harness.Options{Accounts: 4 * largeBatchSize}).NewClient(b)
	newPayment := func(payer client.Key) client.Transfer {
		return client.Transfer{From: payer.From, To: payer.From + largeBatchSize + 1, Amount: 10}
	}
	newHold := func(payer client.Key) client.Transfer {
		return client.NewHold(payer.From, newPayment(payer).To, 10, time.Now().Add(time.Hour))
	}
	newSplit := func(payer client.Key) client.Transfer {
		split := client.NewSplit(payer.From)
		for offset := range uint64(64) {
			split.Credits = append(split.Credits, client.Credit{To: newPayment(payer).To + offset, Amount: 1})
		}
		return split
	}
	// Each step builds a transfer from the key of the previous step's. Only the last step is timed.
	type steps = []func(client.Key) client.Transfer
	for _, operation := range []struct {
		name      string
		batchSize int
		steps     steps
	}{
		{"transfer", largeBatchSize, steps{newPayment}},
		{"split64", largeBatchSize / 64, steps{newSplit}},
		{"hold", largeBatchSize, steps{newHold}},
		{"capture", largeBatchSize, steps{newHold, func(hold client.Key) client.Transfer { return client.NewPartialCapture(hold, 5) }}},
		{"void", largeBatchSize, steps{newHold, client.NewVoid}},
		{"refund", largeBatchSize, steps{newPayment, func(payment client.Key) client.Transfer {
			return client.NewRefund(payment, newPayment(payment).To, 5)
		}}},
	} {
		for _, batchSize := range []int{1, operation.batchSize} {
			b.Run(fmt.Sprintf("%s/%d", operation.name, batchSize), func(b *testing.B) {
				var totalAcceptance time.Duration
				for range b.N {
					receipts := make([]client.Receipt, batchSize)
					for index := range receipts {
						receipts[index].From = uint64(index + 1)
					}
					b.StopTimer()
					for _, step := range operation.steps[:len(operation.steps)-1] {
						receipts, _ = submitBenchmarkStep(b, ledger, receipts, step)
					}
					b.StartTimer()
					_, acceptance := submitBenchmarkStep(b, ledger, receipts, operation.steps[len(operation.steps)-1])
					totalAcceptance += acceptance
				}
				b.ReportMetric(1000*totalAcceptance.Seconds()/float64(b.N), "accepted-ms/op")
			})
		}
	}
}

func submitBenchmarkStep(b *testing.B, ledger *client.Client, previous []client.Receipt, build func(client.Key) client.Transfer,
) (receipts []client.Receipt, acceptance time.Duration) {
	transfers := make([]client.Transfer, len(previous))
	for index := range previous {
		transfers[index] = build(previous[index].Key())
	}
	startedAt := time.Now()
	receipts, err := ledger.CreateTransfers(b.Context(), transfers, client.SubmitOptions{OnUpdates: func(updates []client.Update) {
		if updates[0].IsPending() {
			acceptance = time.Since(startedAt)
		}
	}})
	for _, receipt := range receipts {
		if receipt.Status != client.StatusFinal {
			b.Fatalf("got %s, %v, expected a final receipt", receipt, err)
		}
	}
	return receipts, acceptance
}

// BenchmarkAccountOperations times one call of each operation that is not a transfer, until its last outcome,
// and the totals of the account that has received the whole history.
func BenchmarkAccountOperations(b *testing.B) {
	const merchant = client.MaxBatchSize + 1
	for _, batchCount := range []int{1, 256} {
		paymentCount := batchCount * client.MaxBatchSize
		b.Run(fmt.Sprint("history=", paymentCount), func(b *testing.B) {
			cluster := harness.Start(b, harness.Options{Accounts: merchant, Shards: 2})
			ledger := cluster.NewClient(b)
			for range batchCount {
				_, err := ledger.CreateTransfers(b.Context(), buildElements(client.MaxBatchSize, func(_ string, payer uint64) client.Transfer {
					return client.Transfer{From: payer, To: merchant, Amount: 1}
				}), client.SubmitOptions{})
				harness.RequireNoError(b, err)
			}
			b.Run("totals", func(b *testing.B) {
				for b.Loop() {
					if output := cluster.RunCommand(b, "statement", fmt.Sprint(merchant), "--summary").RequireSuccess(b); !strings.Contains(output, fmt.Sprint(" ", paymentCount)) {
						b.Fatalf("the summary is %q, expected credits of %d", output, paymentCount)
					}
				}
			})
			runAccountBenchmarks(b, ledger)
		})
	}
}

func runAccountBenchmarks(b *testing.B, ledger *client.Client) {
	type service = pollardv1connect.LedgerServiceClient
	type response interface{ GetReceipts() []*pollardv1.Receipt }
	for _, size := range []int{1, client.MaxBatchSize} {
		runCalls := func(name string, expected pollardv1.Status, call func(context.Context, service) (response, error)) {
			b.Run(fmt.Sprintf("%s/%d", name, size), func(b *testing.B) {
				for b.Loop() {
					var answer response
					if err := ledger.Call(b.Context(), func(ctx context.Context, connection *connect.Client) (err error) {
						answer, err = call(ctx, pollardv1connect.NewLedgerServiceClient(connection))
						return err
					}); err != nil {
						b.Fatal(err)
					}
					for _, receipt := range answer.GetReceipts() {
						if receipt.GetStatus() != expected {
							b.Fatalf("got %s, expected %s", receipt, expected)
						}
					}
				}
			})
		}
		runCalls("cancel", client.StatusRejected, func(ctx context.Context, s service) (response, error) {
			return s.CancelTransfers(ctx, &pollardv1.CancelTransfersRequest{Keys: buildElements(size, func(id string, account uint64) *pollardv1.TransferKey {
				return &pollardv1.TransferKey{Id: id, From: account}
			})})
		})
		runCalls("freeze", client.StatusFinal, func(ctx context.Context, s service) (response, error) {
			return s.FreezeAccounts(ctx, &pollardv1.FreezeAccountsRequest{Changes: buildElements(size, func(id string, account uint64) *pollardv1.FreezeChange {
				return &pollardv1.FreezeChange{Id: id, Account: account}
			})})
		})
		runCalls("limit", client.StatusFinal, func(ctx context.Context, s service) (response, error) {
			return s.SetAccountLimits(ctx, &pollardv1.SetAccountLimitsRequest{Changes: buildElements(size, func(id string, account uint64) *pollardv1.LimitChange {
				return &pollardv1.LimitChange{Id: id, Account: account, DailyDebitLimit: &account}
			})})
		})
		for _, isUnique := range []bool{false, true} {
			runCalls(fmt.Sprint("create/unique=", isUnique), client.StatusFinal, func(ctx context.Context, s service) (response, error) {
				return s.CreateAccounts(ctx, &pollardv1.CreateAccountsRequest{Accounts: buildElements(size, func(id string, _ uint64) *pollardv1.NewAccount {
					return &pollardv1.NewAccount{Reference: id, Unique: isUnique}
				})})
			})
		}
		runCalls("create+close", client.StatusFinal, func(ctx context.Context, s service) (response, error) {
			created, err := ledger.CreateAccounts(ctx, make([]client.NewAccount, size))
			if err != nil {
				return nil, err
			}
			return s.CloseAccounts(ctx, &pollardv1.CloseAccountsRequest{Changes: buildElements(size, func(id string, ordinal uint64) *pollardv1.FreezeChange {
				return &pollardv1.FreezeChange{Id: id, Account: created[ordinal-1].Account}
			})})
		})
	}
}

func buildElements[T any](count int, build func(id string, account uint64) T) []T {
	elements := make([]T, count)
	for index := range elements {
		elements[index] = build(client.NewID().String(), uint64(index+1))
	}
	return elements
}
