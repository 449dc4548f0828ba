package submission

import (
	"context"
	"crypto/rand"
	"sync"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/client"
)

const (
	// leaderLease after a height was ordered, a leader has seen it or catches up before it executes. The margin covers clock drift.
	leaderLease = client.MaxStaleness + client.MaxStaleness/10
	// lookupMargin makes up for a lookup that ends a tick before its timeout.
	lookupMargin = 100 * time.Millisecond
)

// leaseTracker lets the resends of a call with a short deadline add up to a whole lease.
type leaseTracker struct {
	mutex sync.Mutex
	// The lease of expiredHeight has ended, and that of pendingHeight ends at pendingEnd.
	expiredHeight, pendingHeight block.Height
	pendingEnd                   time.Time
}

// getLeaseEnd returns a time from which no leader executes without having seen height, which must be ordered.
func (t *leaseTracker) getLeaseEnd(height block.Height, now time.Time) time.Time {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !now.Before(t.pendingEnd) {
		t.expiredHeight = t.pendingHeight
	}
	switch {
	case height <= t.expiredHeight:
		return now
	case height <= t.pendingHeight:
		return t.pendingEnd
	case t.pendingHeight == t.expiredHeight:
		t.pendingHeight, t.pendingEnd = height, now.Add(leaderLease)
	}
	return now.Add(leaderLease)
}

// waitForLeaders reports whether, before the caller's deadline, every shard's leader has seen height or can execute nothing
// without it. Only a leader that has seen it answers the lookup of an unused ID.
func (s *Service) waitForLeaders(ctx context.Context, height block.Height) bool {
	leaseEnd := s.leases.getLeaseEnd(height, time.Now())
	lookups := make([]receipt.Lookup, s.ledger.ShardCount)
	for index := range lookups {
		lookups[index].Key.From = block.AccountID(index + 1)
		rand.Read(lookups[index].Key.ID[:])
	}
	for _, outcome := range s.lookUpOutcomes(ctx, lookups, max(time.Until(leaseEnd), 0)+lookupMargin) {
		if outcome.Status == receipt.StatusUnknown {
			return !time.Now().Before(leaseEnd)
		}
	}
	return true
}
