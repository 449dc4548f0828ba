// Package timerbatch runs the callbacks that are due at about the same time in one goroutine. time.AfterFunc starts one for each.
// Thousands of those queue for the generator's mutexes, and its schedule then waits behind all of them for each call that it
// sends: see journal/generator-falls-behind.md.
package timerbatch

import (
	"container/list"
	"sync"
	"time"
)

// Resolution is the longest time by which a callback is delayed, so that it shares a goroutine and its calls share writes.
const Resolution = 5 * time.Millisecond

// Group is safe for concurrent use.
type Group struct {
	origin time.Time
	// runMutex is held while a batch runs, so that late batches do not compete for the callbacks' mutexes.
	runMutex sync.Mutex
	mutex    sync.Mutex
	// batches has the callbacks that have not started, by their due time as a multiple of Resolution since origin.
	batches map[time.Duration]*list.List
}

// Timer is a callback of a Group.
type Timer struct {
	batch   *list.List
	element *list.Element
}

// NewGroup returns an empty group, which needs no closing.
func NewGroup() *Group { return &Group{origin: time.Now(), batches: map[time.Duration]*list.List{}} }

// StartTimer runs callback after at least delay. Callbacks never overlap, and must not block. Those of one batch run in the order of their starts.
func (g *Group) StartTimer(delay time.Duration, callback func()) Timer {
	now := time.Since(g.origin)
	dueTime := (now + delay + Resolution).Truncate(Resolution)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	batch := g.batches[dueTime]
	if batch == nil {
		batch = list.New()
		g.batches[dueTime] = batch
		time.AfterFunc(dueTime-now, func() { g.runBatch(dueTime) })
	}
	return Timer{batch, batch.PushBack(callback)}
}

// StopTimer releases the timer's callback, unless its batch has started.
func (g *Group) StopTimer(timer Timer) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	timer.batch.Remove(timer.element)
}

func (g *Group) runBatch(dueTime time.Duration) {
	g.runMutex.Lock()
	defer g.runMutex.Unlock()
	g.mutex.Lock()
	batch := g.batches[dueTime]
	delete(g.batches, dueTime)
	callbacks := make([]func(), 0, batch.Len())
	for batch.Len() > 0 {
		callbacks = append(callbacks, batch.Remove(batch.Front()).(func()))
	}
	g.mutex.Unlock()
	for _, callback := range callbacks {
		callback()
	}
}
