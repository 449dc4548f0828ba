package replica

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/platform/workpool"
	"github.com/pollard-pay/pollard/internal/shard/leader"
	"github.com/pollard-pay/pollard/internal/shard/store"
)

// Every read first runs on the local files alone. Only one that fails with store.ErrUnavailable runs again, in a class of
// the pool whose jobs may wait for the history location. A slow location thus holds no slot that another read needs.

// coldRead is a read that may wait for the location. Its timeout includes the wait for a slot.
type coldRead struct {
	ctx    context.Context
	cancel context.CancelFunc
	read   func(*store.Store) error
}

// newColdRead measures timeout on the clock of loop, so that a simulation does not depend on the host's speed.
func newColdRead(loop eventloop.Loop, timeout time.Duration, read func(*store.Store) error) *coldRead {
	ctx, cancel := context.WithCancelCause(context.Background())
	loop.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) })
	return &coldRead{ctx: ctx, cancel: func() { cancel(nil) }, read: read}
}

func (c *coldRead) run(source *store.Store) error {
	defer c.cancel()
	return c.read(source.WithContext(c.ctx))
}

// startReadWithFallback is startRead, and repeats the read if it needs the location.
func (r *reader) startReadWithFallback(request *readRequest, class readClass, read func(*store.Store) error, done func(error)) {
	storeID := r.storage.id
	r.startRead(request, class.local, class.timeout, read, func(err error) {
		if !errors.Is(err, store.ErrUnavailable) {
			done(err)
			return
		}
		if r.storage.id != storeID {
			done(fmt.Errorf("%s has closed its store of shard %d", r.env.Name, r.env.Shard))
			return
		}
		if number := r.storage.getMissingHistoryNumber(); number > 0 {
			done(fmt.Errorf("%s has not yet copied the history of shard %d up to block %d", r.env.Name, r.env.Shard, number))
			return
		}
		r.startColdRead(request, class, read, done)
	})
}

// startColdRead is startRead for a read that may wait for the location.
func (r *reader) startColdRead(request *readRequest, class readClass, read func(*store.Store) error, done func(error)) {
	cold := newColdRead(r.env.Loop, class.coldTimeout, read)
	request.cancellations = append(request.cancellations, cold.cancel)
	r.startRead(request, class.cold, 0, cold.run, func(err error) {
		r.storage.recordColdRead(err)
		done(err)
	})
}

// readClass has the classes of a read in the pool, the time after which its local part counts as hung, and the time
// after which it gives up on the location.
type readClass struct {
	local, cold          workpool.Class
	timeout, coldTimeout time.Duration
}

var (
	pointReads   = readClass{workpool.ClassPoint, workpool.ClassColdPoint, pointReadTimeout, coldPointReadTimeout}
	historyReads = readClass{workpool.ClassHistory, workpool.ClassColdHistory, historyReadTimeout, historyReadTimeout}
	stateReads   = readClass{workpool.ClassBackground, workpool.ClassColdHistory, stateReadTimeout, stateReadTimeout}
)

// startInputRead supplies the inputs of a leader's read. An operation that needs the location waits alone.
func (t *leadership) startInputRead(current *epochState, read *leader.Read) {
	shard, local := t.env.Shard, []*leader.Read{read}
	var cold []*leader.Read
	// If the pool refuses a read, its operations time out.
	job := t.storage.startRead(workpool.ClassPayment, read.Caller, pointReadTimeout, func(source *store.Store) error {
		if err := readInputs(source, shard, read); !errors.Is(err, store.ErrUnavailable) {
			return err
		}
		local = nil
		for _, single := range read.Split() {
			if err := readInputs(source, shard, single); errors.Is(err, store.ErrUnavailable) {
				cold = append(cold, single)
			} else {
				local = append(local, single)
				if err != nil {
					return err
				}
			}
		}
		return nil
	}, func(error) {
		t.step(current, func(l *leader.Leader) {
			for _, single := range cold {
				t.startColdInputRead(current, single)
			}
			for _, completed := range local {
				l.HandleRead(completed)
			}
		})
	})
	if job != nil {
		read.Cancel = job.Cancel
	}
}

func (t *leadership) startColdInputRead(current *epochState, single *leader.Read) {
	shard := t.env.Shard
	cold := newColdRead(t.env.Loop, coldPointReadTimeout, func(source *store.Store) error { return readInputs(source, shard, single) })
	t.storage.startRead(workpool.ClassColdPoint, single.Caller, 0, cold.run, func(err error) {
		t.storage.recordColdRead(err)
		// Only the leader knows whether a capture needs its hold's record.
		if err != nil && !single.Inputs[0].IsHoldUnreadable {
			single.Inputs[0] = leader.Input{Outcome: receipt.NewRefused(shard, receipt.RefusalUnavailable)}
		}
		t.step(current, func(l *leader.Leader) { l.HandleRead(single) })
	})
}

// startOrderedPeriodRead supplies the late debits of the period in which request.Last was ordered.
func (t *leadership) startOrderedPeriodRead(current *epochState, request *leader.OrderedPeriodRead) {
	var stored state.OrderedPeriod
	read := func(source *store.Store) (err error) {
		stored, err = source.ReadOrderedPeriod(&request.Last, request.Cycle)
		return err
	}
	finish := func(err error) {
		t.step(current, func(l *leader.Leader) { l.HandleOrderedPeriod(request, stored, err) })
	}
	start := func(class workpool.Class, timeout time.Duration, read func(*store.Store) error, done func(error)) {
		if t.storage.startRead(class, "", timeout, read, done) == nil {
			t.env.post(func() { finish(store.ErrUnavailable) })
		}
	}
	start(workpool.ClassPayment, historyReadTimeout, read, func(err error) {
		if !errors.Is(err, store.ErrUnavailable) || t.current != current {
			finish(err)
			return
		}
		start(workpool.ClassColdPoint, 0, newColdRead(t.env.Loop, stateReadTimeout, read).run, func(err error) {
			t.storage.recordColdRead(err)
			finish(err)
		})
	})
}

// ExportSnapshot is store.ExportSnapshot, for a snapshot that includes block minNumber.
func (r *Replica) ExportSnapshot(minNumber block.Number, previous *wire.ShardSnapshot, done func(*wire.ShardSnapshot, error)) {
	if !r.storage.isInService() || r.storage.tip.Header.Number < minNumber {
		done(nil, fmt.Errorf("%s does not have block %d of shard %d", r.env.Name, minNumber, r.env.Shard))
	} else {
		r.storage.store.ExportSnapshot(previous, done)
	}
}
