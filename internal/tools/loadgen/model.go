package loadgen

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pollard-pay/pollard/client"
)

const (
	// maxConcurrentScans limits the GetAccounts calls of a scan of the balances.
	maxConcurrentScans = 12
	maxQueuedTransfers = 512
	// maxEnumeratedPayments is the size of a run beyond which the model tracks every account. Reading
	// them all then takes about as long as finding those in use.
	maxEnumeratedPayments = 20_000_000
)

// model holds the balances that the receipts imply. It assumes that no other client uses its accounts.
// During a run, the recorder's mutex guards it.
type model struct {
	space *accountSpace
	// accounts and tracked are indexed by row x shard count + shard.
	accounts []modelAccount
	tracked  []bool
	queued   []queuedTransfer
	// held has the sum of the open holds of each account that has any.
	held map[uint64]int64
	// hasHolds is set by the first hold of the run. Until then held is not checked, since an earlier hold may expire.
	hasHolds bool
	// headroomLimits has, for some accounts, the greatest headroom at the end of the run that is
	// consistent with an answer. A rejection or a low balance can result from a debit whose receipt
	// arrives later, so it can be judged only then.
	headroomLimits map[uint64]headroomLimit
}

type modelAccount struct {
	balance int64
	// headroom is the opening available balance less all final debits and holds. Once every receipt has arrived, it
	// is a lower bound of the available balance throughout the run.
	headroom int64
}

type queuedTransfer struct {
	fromIndex, toIndex uint64
	amount             int64
}

type headroomLimit struct {
	limit  int64
	answer string
}

// newModel tracks the accounts that the schedules use, among the first maxAccountCount.
func newModel(space *accountSpace, schedules []schedule, paymentCount float64, maxAccountCount uint64) *model {
	size := min(slices.Max(space.rowCounts)*uint64(len(space.rowCounts)), maxAccountCount)
	m := &model{
		space: space, accounts: make([]modelAccount, size), tracked: make([]bool, size),
		headroomLimits: map[uint64]headroomLimit{}, held: map[uint64]int64{},
	}
	if paymentCount > maxEnumeratedPayments {
		m.trackAllAccounts()
		return m
	}
	for _, payments := range schedules {
		for next := range payments {
			for _, account := range [...]uint64{next.from, next.to, cmp.Or(next.feeAccount, next.to)} {
				if index := m.getIndex(account); index < size {
					m.tracked[index] = true
				}
			}
		}
	}
	return m
}

func (m *model) trackAllAccounts() {
	shardCount := len(m.space.rowCounts)
	for index := range m.tracked {
		m.tracked[index] = uint64(index/shardCount) < m.space.rowCounts[index%shardCount]
	}
}

func (m *model) getIndex(account uint64) uint64 {
	shard, row := m.space.locateAccount(account)
	return row*uint64(len(m.space.rowCounts)) + uint64(shard)
}

// findAccount returns nil for an account beyond the model's limit. The account must be in a schedule.
func (m *model) findAccount(account uint64) *modelAccount {
	if index := m.getIndex(account); index < uint64(len(m.accounts)) {
		return &m.accounts[index]
	}
	return nil
}

// applyFinal applies a final operation of any kind.
func (m *model) applyFinal(final *payment) {
	amount := int64(final.amount)
	switch final.kind {
	case client.KindHold:
		m.changeHeld(final.from, amount)
		m.hasHolds = true
		return
	case client.KindCapture:
		m.changeHeld(final.from, -amount)
	case client.KindSplit:
		m.queueTransfer(final.from, final.feeAccount, splitFee)
	}
	m.queueTransfer(final.from, final.to, amount)
}

func (m *model) changeHeld(account uint64, change int64) {
	if modelled := m.findAccount(account); modelled != nil {
		modelled.headroom -= change
		m.held[account] += change
		if m.held[account] == 0 {
			delete(m.held, account)
		}
	}
}

func (m *model) queueTransfer(from, to uint64, amount int64) {
	m.queued = append(m.queued, queuedTransfer{m.getIndex(from), m.getIndex(to), amount})
	if len(m.queued) == maxQueuedTransfers {
		m.applyQueuedTransfers()
	}
}

// applyQueuedTransfers must precede any read of the accounts. Nearly every access misses the cache, and
// the processor overlaps the misses only in a loop this short: see journal/load-generator.md.
func (m *model) applyQueuedTransfers() {
	accounts := m.accounts
	for _, transfer := range m.queued {
		if transfer.fromIndex < uint64(len(accounts)) {
			accounts[transfer.fromIndex].balance -= transfer.amount
			accounts[transfer.fromIndex].headroom -= transfer.amount
		}
		if transfer.toIndex < uint64(len(accounts)) {
			accounts[transfer.toIndex].balance += transfer.amount
		}
	}
	m.queued = m.queued[:0]
}

func (m *model) limitHeadroom(account uint64, limit int64, answer string) {
	if previous, exists := m.headroomLimits[account]; m.findAccount(account) != nil && (!exists || limit < previous.limit) {
		m.headroomLimits[account] = headroomLimit{limit: limit, answer: answer}
	}
}

func (m *model) loadOpeningBalances(ctx context.Context, ledger *client.Client, progress io.Writer) error {
	var heldMutex sync.Mutex
	var unsupportedAccount atomic.Uint64
	_, err := m.scanAccounts(ctx, ledger, progress, func(actual *client.Account, expected *modelAccount) {
		if actual.Closed || actual.Overdrawn > 0 {
			unsupportedAccount.Store(actual.ID)
		}
		if actual.Held > 0 {
			heldMutex.Lock()
			defer heldMutex.Unlock()
			m.held[actual.ID] = int64(actual.Held)
		}
		expected.balance = int64(actual.Balance)
		if !actual.Frozen {
			expected.headroom = int64(actual.Available)
		}
	})
	if account := unsupportedAccount.Load(); err == nil && account != 0 {
		return fmt.Errorf("account %d is closed or in debt, so its answers cannot be checked: use a test cluster without such accounts", account)
	}
	return err
}

// checkClosingBalances needs the outcome of every transfer. It returns the number of accounts compared.
func (m *model) checkClosingBalances(ctx context.Context, ledger *client.Client, progress io.Writer,
	reportWrong func(format string, arguments ...any),
) (int64, error) {
	m.applyQueuedTransfers()
	for account, bound := range m.headroomLimits {
		if m.findAccount(account).headroom > bound.limit {
			reportWrong("account %d: its debits do not explain %s", account, bound.answer)
		}
	}
	return m.scanAccounts(ctx, ledger, progress, func(actual *client.Account, expected *modelAccount) {
		if int64(actual.Balance) != expected.balance || expected.balance < 0 {
			reportWrong("account %d has balance %d at height %d, expected %d", actual.ID, actual.Balance, actual.Height, expected.balance)
		}
		if m.hasHolds && int64(actual.Held) != m.held[actual.ID] {
			reportWrong("account %d holds %d at height %d, expected %d", actual.ID, actual.Held, actual.Height, m.held[actual.ID])
		}
	})
}

// scanAccounts reads every tracked account, one shard per request, and calls visit concurrently.
func (m *model) scanAccounts(ctx context.Context, ledger *client.Client, progress io.Writer,
	visit func(*client.Account, *modelAccount),
) (accountCount int64, err error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentScans)
	shardCount, reportedAt := len(m.space.rowCounts), time.Now()
	for shard := range shardCount {
		var shardIDs []uint64
		for index := shard; index < len(m.tracked); index += shardCount {
			if m.tracked[index] {
				shardIDs = append(shardIDs, m.space.getAccount(shard, uint64(index/shardCount)))
			}
		}
		for ids := range slices.Chunk(shardIDs, client.MaxBatchSize) {
			group.Go(func() error {
				accounts, err := ledger.GetAccounts(ctx, ids...)
				if err != nil {
					return fmt.Errorf("read balances: %w", err)
				}
				for index, id := range ids {
					visit(&accounts[index], m.findAccount(id))
				}
				return nil
			})
		}
		accountCount += int64(len(shardIDs))
		if time.Since(reportedAt) >= time.Second {
			fmt.Fprintf(progress, "read %d balances of %d of %d shards\n", accountCount, shard+1, shardCount)
			reportedAt = time.Now()
		}
	}
	return accountCount, group.Wait()
}
