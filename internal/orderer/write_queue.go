package orderer

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// writeQueue writes items off the loop, in order. Items that arrive during a write share the next one.
// Each user bounds what it queues.
type writeQueue[T any] struct {
	items     []T
	callbacks []func()
	isWriting bool
	startedAt time.Time
}

// startWrite passes the queued items to write, unless a write is in progress, and then runs the queued
// callbacks. Without items it runs them at once. It continues until the queue is empty.
func (q *writeQueue[T]) startWrite(m *member, write func([]T) error, duration prometheus.Observer) {
	if q.isWriting {
		return
	}
	items, callbacks := q.items, q.callbacks
	q.items, q.callbacks = nil, nil
	runCallbacks := func() {
		for _, callback := range callbacks {
			callback()
		}
	}
	if len(items) == 0 {
		runCallbacks()
		return
	}
	q.isWriting, q.startedAt = true, m.loop.Now()
	var err error
	m.loop.Go(func() { err = write(items) }, func() {
		if err != nil {
			m.fail(err)
			return
		}
		duration.Observe(m.loop.Now().Sub(q.startedAt).Seconds())
		runCallbacks()
		q.isWriting = false
		q.startWrite(m, write, duration)
		m.processReady()
	})
}
