package backend

import (
	"context"
	"crypto/rand"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
)

// The leader of a payer's shard refuses a closed payee from its own view of the chain. So a node shows a closure only once it
// is confirmed: every leader has seen it, or can execute nothing without it.

const (
	// leaderLease after a height was ordered, a leader has seen it or catches up before it executes. The margin covers clock drift.
	leaderLease = client.MaxStaleness + client.MaxStaleness/10
	// lookupMargin makes up for a lookup that ends a tick before its timeout.
	lookupMargin = 100 * time.Millisecond
	// minLeaseInterval between two tracked leases bounds their number.
	minLeaseInterval = 100 * time.Millisecond
	// idleLeaseInterval is the time between the leases that TrackLeases starts.
	idleLeaseInterval = time.Second
)

var errClosureUnconfirmed = connect.NewError(connect.CodeUnavailable, "not every shard's leader has confirmed the closure of an account: repeat the call")

// lease confirms an ordered height at end. view is the chain at or below that height.
type lease struct {
	height block.Height
	view   *chain.View
	end    time.Time
}

// leaseTracker lets the repeats of a call with a short deadline add up to a whole lease.
type leaseTracker struct {
	mutex sync.Mutex
	// confirmed has no view until the first confirmation. running is ordered by end.
	confirmed lease
	running   []lease
}

// findLease returns the first lease that satisfies covers, which next must. Its end is zero if it is confirmed.
func (t *leaseTracker) findLease(next lease, now time.Time, covers func(lease) bool) lease {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for len(t.running) > 0 && !now.Before(t.running[0].end) {
		t.confirmLocked(t.running[0])
		t.running = slices.Delete(t.running, 0, 1)
	}
	if t.confirmed.view != nil && covers(t.confirmed) {
		return t.confirmed
	}
	if index := slices.IndexFunc(t.running, covers); index >= 0 {
		return t.running[index]
	}
	next.end = now.Add(leaderLease)
	if count := len(t.running); count == 0 || next.end.Sub(t.running[count-1].end) >= minLeaseInterval {
		t.running = append(t.running, next)
	}
	return next
}

func (t *leaseTracker) getConfirmedHeight() block.Height {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.confirmed.height
}

func (t *leaseTracker) confirmLease(confirmed lease) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.confirmLocked(confirmed)
}

func (t *leaseTracker) confirmLocked(confirmed lease) {
	t.confirmed.height = max(t.confirmed.height, confirmed.height)
	if t.confirmed.view == nil || confirmed.view.Height > t.confirmed.view.Height {
		t.confirmed.view = confirmed.view
	}
}

// TrackLeases starts a lease of each new view until ctx ends, so that the read of an old closure needs no leader.
func (l *Ledger) TrackLeases(ctx context.Context) {
	ticker := time.NewTicker(idleLeaseInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		if view := l.Chain.View(); view != nil {
			l.leases.findLease(lease{height: view.Height, view: view}, time.Now(), func(other lease) bool { return other.view.Height >= view.Height })
		}
	}
}

// WaitForLeaders reports whether the closures up to height, which must be ordered, are confirmed before the deadline of ctx.
func (l *Ledger) WaitForLeaders(ctx context.Context, height block.Height) bool {
	return l.waitForLease(ctx, height, func(other lease) bool { return other.height >= height })
}

// ConfirmClosures returns an error unless those of accounts that the node's view shows as closed are confirmed in time.
func (l *Ledger) ConfirmClosures(ctx context.Context, accounts ...block.AccountID) error {
	view := l.Chain.View()
	var closed []block.AccountID
	for _, account := range accounts {
		if view.IsClosed(account) {
			closed = append(closed, account)
		}
	}
	if len(closed) == 0 || l.waitForLease(ctx, view.Height, func(other lease) bool {
		return !slices.ContainsFunc(closed, func(account block.AccountID) bool { return !other.view.IsClosed(account) })
	}) {
		return nil
	}
	return errClosureUnconfirmed
}

// waitForLease ends early if all leaders answer the lookup of an unused ID, which needs all that was ordered before it.
func (l *Ledger) waitForLease(ctx context.Context, height block.Height, covers func(lease) bool) bool {
	view := l.Chain.View()
	next := lease{height: max(height, view.Height), view: view}
	end := l.leases.findLease(next, time.Now(), covers).end
	if end.IsZero() {
		return true
	}
	lookups := make([]receipt.Lookup, l.ShardCount)
	for index := range lookups {
		lookups[index].Key.From = block.AccountID(index + 1)
		rand.Read(lookups[index].Key.ID[:])
	}
	answers, err := l.LookUpReceipts(ctx, lookups, max(time.Until(end), 0)+lookupMargin)
	if err != nil || slices.ContainsFunc(answers, func(answer receipt.Receipt) bool { return answer.Status == receipt.StatusUnknown }) {
		return !time.Now().Before(end)
	}
	l.leases.confirmLease(next)
	return true
}

// HideUnconfirmedClosures makes each of answers unknown that is the final receipt of a closure, unless that is confirmed
// within MaxReadTimeout. answers[i] is about keys[i].
func (l *Ledger) HideUnconfirmedClosures(ctx context.Context, keys []block.Key, answers []receipt.Receipt) {
	view, confirmedHeight := l.Chain.View(), l.leases.getConfirmedHeight()
	var candidates []*receipt.Receipt
	var candidateKeys []ShardKey
	var height block.Height
	for index, key := range keys {
		// The replica that answered may be ahead of the view.
		if answer := &answers[index]; answer.Status == receipt.StatusFinal && answer.Height > confirmedHeight &&
			(answer.Height > view.Height || view.IsClosed(key.From)) {
			candidates, height = append(candidates, answer), max(height, answer.Height)
			candidateKeys = append(candidateKeys, ShardKey{key, key.From.Shard(l.ShardCount)})
		}
	}
	if len(candidates) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, rpc.ComputeTimeout(ctx, MaxReadTimeout))
	defer cancel()
	operations, _ := l.ReadOperations(ctx, height, candidateKeys) // A failed read leaves nil, which may be a closure.
	var closures []*receipt.Receipt
	var closureHeight block.Height
	for index, operation := range operations {
		if operation == nil || operation.Kind == block.KindCloseAccount {
			closures, closureHeight = append(closures, candidates[index]), max(closureHeight, candidates[index].Height)
		}
	}
	if len(closures) > 0 && !l.WaitForLeaders(ctx, closureHeight) {
		for _, answer := range closures {
			*answer = receipt.Receipt{Status: receipt.StatusUnknown, Shard: answer.Shard}
		}
	}
}
