package reads

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

// The leader of a payer's shard refuses a closed payee from its own view of the chain. So a node shows a closure only once it
// is confirmed: every leader has seen it, or can execute nothing without it. waitForLease is the only such check.

const (
	// leaderLease after a height was ordered, a leader has seen it or catches up before it executes. The margin covers clock drift.
	leaderLease = client.MaxStaleness + client.MaxStaleness/10
	// lookupMargin makes up for a lookup that ends a tick before its timeout.
	lookupMargin = 100 * time.Millisecond
	// minLeaseInterval between two tracked leases bounds their number.
	minLeaseInterval = 100 * time.Millisecond
	// idleLeaseInterval is the time between the leases that TrackLeases starts.
	idleLeaseInterval = time.Second

	// MaxTimeoutWithClosures is the longest time for which a read and the confirmation of its closures may take together.
	MaxTimeoutWithClosures = MaxTimeout + leaderLease + lookupMargin
)

// ErrClosureUnconfirmed is the error of a read that would show a closure too early.
var ErrClosureUnconfirmed = errors.New("not every shard's leader has confirmed the closure of an account: repeat the call")

// lease confirms an ordered height at end. view is the chain at or below that height.
type lease struct {
	height block.Height
	view   *chain.View
	end    time.Time
}

// leaseTracker lets the repeats of a call with a short deadline add up to a whole lease.
type leaseTracker struct {
	// confirmed has no view until the first confirmation. running is ordered by end.
	confirmed lease
	running   []lease
}

// findLease returns the first lease that satisfies covers, which next must. Its end is zero if it is confirmed.
func (t *leaseTracker) findLease(next lease, now time.Time, covers func(lease) bool) lease {
	for len(t.running) > 0 && !now.Before(t.running[0].end) {
		t.confirmLease(t.running[0])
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

func (t *leaseTracker) confirmLease(confirmed lease) {
	t.confirmed.height = max(t.confirmed.height, confirmed.height)
	if t.confirmed.view == nil || confirmed.view.Height > t.confirmed.view.Height {
		t.confirmed.view = confirmed.view
	}
}

// TrackLeases starts a lease of each new view until ctx has an error, so that the read of an old closure needs no leader.
func (r *Reader) TrackLeases(ctx interface{ Err() error }) {
	eventloop.Repeat(r.loop, idleLeaseInterval, func() bool {
		if view := r.chain.View(); view != nil {
			r.leases.findLease(lease{height: view.Height, view: view}, r.loop.Now(), func(other lease) bool { return other.view.Height >= view.Height })
		}
		return ctx.Err() == nil
	})
}

// WaitForLeaders reports whether the closures up to height, which must be ordered, are confirmed in time.
func (r *Reader) WaitForLeaders(height block.Height, options query.Options, done func(isConfirmed bool)) {
	r.loop.Post(func() {
		r.waitForLease(height, options, func(other lease) bool { return other.height >= height }, done)
	})
}

// ConfirmClosures gives ErrClosureUnconfirmed unless those of accounts that the node's view shows as closed are confirmed in time.
func (r *Reader) ConfirmClosures(accounts []block.AccountID, options query.Options, done func(error)) {
	r.loop.Post(func() { r.confirmClosures(accounts, options, done) })
}

func (r *Reader) confirmClosures(accounts []block.AccountID, options query.Options, done func(error)) {
	view := r.chain.View()
	closed := slices.DeleteFunc(slices.Clone(accounts), func(account block.AccountID) bool { return !view.IsClosed(account) })
	if len(closed) == 0 {
		done(nil)
		return
	}
	covers := func(other lease) bool {
		return !slices.ContainsFunc(closed, func(account block.AccountID) bool { return !other.view.IsClosed(account) })
	}
	r.waitForLease(view.Height, options, covers, func(isConfirmed bool) {
		if isConfirmed {
			done(nil)
		} else {
			done(ErrClosureUnconfirmed)
		}
	})
}

// waitForLease ends early if all leaders answer the lookup of an unused ID, which needs all that was ordered before it.
func (r *Reader) waitForLease(height block.Height, options query.Options, covers func(lease) bool, done func(isConfirmed bool)) {
	view, now := r.chain.View(), r.loop.Now()
	next := lease{height: max(height, view.Height), view: view}
	end := r.leases.findLease(next, now, covers).end
	if end.IsZero() {
		done(true)
		return
	}
	lookups := make([]receipt.Lookup, r.shardCount)
	for index := range lookups {
		key := &lookups[index].Key
		key.From = block.AccountID(index + 1)
		binary.LittleEndian.PutUint64(key.ID[:], r.loop.Random())
		binary.LittleEndian.PutUint64(key.ID[8:], r.loop.Random())
	}
	probe := r.lookups.newCall(lookups, Height{IsExact: true}, options, func(c *lookupCall) {
		if slices.ContainsFunc(c.outputs, func(answer receipt.Receipt) bool { return answer.Status == receipt.StatusUnknown }) {
			done(!r.loop.Now().Before(end))
			return
		}
		r.leases.confirmLease(next)
		done(true)
	})
	// A shared request may time out before the lease ends.
	probe.isExclusive = true
	r.paced.addCall(probe, min(options.Timeout, end.Sub(now)+lookupMargin))
}

// HideUnconfirmedClosures makes each of answers unknown that is the final receipt of a closure, unless that is confirmed
// in time and within MaxTimeout. answers[i] is about keys[i].
func (r *Reader) HideUnconfirmedClosures(keys []block.Key, answers []receipt.Receipt, options query.Options, done func()) {
	r.loop.Post(func() {
		if candidates := r.listClosureCandidates(func(index int) block.Key { return keys[index] }, answers); candidates == nil {
			done()
		} else {
			r.hideUnconfirmedClosures(candidates, options, done)
		}
	})
}

// closureCandidates are final receipts that may be those of unconfirmed closures.
type closureCandidates struct {
	answers []*receipt.Receipt
	keys    OrderedKeys
}

// listClosureCandidates returns nil if there are none.
func (r *Reader) listClosureCandidates(getKey func(index int) block.Key, answers []receipt.Receipt) (c *closureCandidates) {
	view := r.chain.View()
	for index := range answers {
		answer, key := &answers[index], getKey(index)
		// The replica that answered may be ahead of the view.
		if answer.Status != receipt.StatusFinal || answer.Height <= r.leases.confirmed.height || answer.Height <= view.Height && !view.IsClosed(key.From) {
			continue
		}
		if c == nil {
			c = new(closureCandidates)
		}
		c.answers = append(c.answers, answer)
		c.keys.AddKey(key, answer)
	}
	return c
}

func (r *Reader) hideUnconfirmedClosures(candidates *closureCandidates, options query.Options, done func()) {
	deadline := r.loop.Now().Add(min(options.Timeout, MaxTimeout))
	r.ReadOrderedOperations(&candidates.keys, options, func(operations []*block.Operation) {
		var closures []*receipt.Receipt
		var height block.Height
		for index, operation := range operations {
			// A failed read leaves nil, which may be a closure.
			if operation == nil || operation.Kind == block.KindCloseAccount {
				closures, height = append(closures, candidates.answers[index]), max(height, candidates.answers[index].Height)
			}
		}
		if len(closures) == 0 {
			done()
			return
		}
		options.Timeout = deadline.Sub(r.loop.Now())
		r.WaitForLeaders(height, options, func(isConfirmed bool) {
			for index := 0; index < len(closures) && !isConfirmed; index++ {
				*closures[index] = receipt.Receipt{Status: receipt.StatusUnknown, Shard: closures[index].Shard}
			}
			done()
		})
	})
}
