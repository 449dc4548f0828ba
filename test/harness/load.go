package harness

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/history"
)

const (
	loadWorkerCount = 16
	loadBatchSize   = 20
	// maxLoadBatches bounds each worker if a test never stops the load.
	maxLoadBatches = 2000
	// maxLoadPause spreads the workers' batches over a block interval.
	maxLoadPause = 250 * time.Millisecond
)

// Payment is a transfer of a Load with its newest receipt.
type Payment struct {
	Transfer client.Transfer
	Receipt  client.Receipt
}

// Load submits random payments in the background. Their amounts are large enough for some rejections.
type Load struct {
	workers    sync.WaitGroup
	cancel     context.CancelFunc
	isStopping atomic.Bool
	finalCount atomic.Int64
	payments   [loadWorkerCount][]Payment

	mutex         sync.Mutex
	droppedCounts map[history.ShardEpoch]int
}

// StartLoad starts payments among accounts.
func StartLoad(t testing.TB, ledger *client.Client, accounts []uint64) *Load {
	ctx, cancel := context.WithCancel(t.Context())
	load := &Load{cancel: cancel, droppedCounts: map[history.ShardEpoch]int{}}
	t.Cleanup(func() { load.Abort() })
	for worker := range loadWorkerCount {
		load.workers.Go(func() { load.runWorker(ctx, worker, ledger, accounts) })
	}
	return load
}

func (l *Load) runWorker(ctx context.Context, worker int, ledger *client.Client, accounts []uint64) {
	random := rand.New(rand.NewPCG(1, uint64(worker)))
	for batch := 0; batch < maxLoadBatches && !l.isStopping.Load(); batch++ {
		time.Sleep(time.Duration(random.Int64N(int64(maxLoadPause))))
		transfers := make([]client.Transfer, loadBatchSize)
		for index := range transfers {
			payer := random.IntN(len(accounts))
			payee := (payer + 1 + random.IntN(len(accounts)-1)) % len(accounts)
			transfers[index] = client.Transfer{From: accounts[payer], To: accounts[payee], Amount: 1 + random.Uint64N(InitialBalance/2)}
		}
		// An error only repeats that some receipts are still open.
		receipts, _ := ledger.CreateTransfers(ctx, transfers, client.SubmitOptions{OnUpdates: l.countUpdates})
		for index, receipt := range receipts {
			l.payments[worker] = append(l.payments[worker], Payment{transfers[index], receipt})
		}
	}
}

func (l *Load) countUpdates(updates []client.Update) {
	for _, update := range updates {
		switch update.Status {
		case client.StatusFinal:
			l.finalCount.Add(1)
		case client.StatusDropped:
			l.mutex.Lock()
			l.droppedCounts[history.ShardEpoch{Shard: update.Shard, Epoch: update.Epoch}]++
			l.mutex.Unlock()
		}
	}
}

// WaitForProgress returns once payments that were submitted after the call have become final.
func (l *Load) WaitForProgress(t testing.TB) {
	t.Helper()
	expected := l.finalCount.Load() + loadWorkerCount*loadBatchSize + 1
	WaitUntil(t, func() error {
		if count := l.finalCount.Load(); count < expected {
			return fmt.Errorf("%d payments are final, expected %d", count, expected)
		}
		return nil
	})
}

// GetDroppedCounts returns how often an accepted payment was reported dropped, and so was resent. The load must have ended.
func (l *Load) GetDroppedCounts() map[history.ShardEpoch]int { return l.droppedCounts }

// Abort ends the load without waiting for open payments, and returns all payments.
func (l *Load) Abort() []Payment {
	l.cancel()
	return l.waitForWorkers()
}

// Finish ends the load, fails the test unless every payment is ordered, and returns all payments.
func (l *Load) Finish(t testing.TB) []Payment {
	t.Helper()
	payments := l.waitForWorkers()
	for _, payment := range payments {
		if !payment.Receipt.IsOrdered() {
			t.Fatalf("a payment ended with %s, expected it to be ordered", payment.Receipt)
		}
	}
	return payments
}

func (l *Load) waitForWorkers() []Payment {
	l.isStopping.Store(true)
	l.workers.Wait()
	return slices.Concat(l.payments[:]...)
}

// ComputeBalances returns the balances of accounts that opened with InitialBalance, after the final payments.
func ComputeBalances(accounts []uint64, payments []Payment) map[uint64]uint64 {
	balances := map[uint64]uint64{}
	for _, id := range accounts {
		balances[id] = InitialBalance
	}
	for _, payment := range payments {
		if payment.Receipt.Status == client.StatusFinal {
			balances[payment.Transfer.From] -= payment.Transfer.Amount
			balances[payment.Transfer.To] += payment.Transfer.Amount
		}
	}
	return balances
}

// StartSmallLedger starts a cluster of 4 shards, and returns all its accounts for StartLoad.
func StartSmallLedger(t *testing.T) (*Cluster, []uint64) {
	ids := make([]uint64, 100)
	for index := range ids {
		ids[index] = uint64(index + 1)
	}
	return Start(t, Options{Accounts: uint64(len(ids)), Shards: 4}), ids
}
