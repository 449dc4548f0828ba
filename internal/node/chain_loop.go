package node

import (
	"sync/atomic"
	"time"

	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
)

// idleInterval bounds how long an idle loop keeps old updates from being freed.
const idleInterval = 500 * time.Millisecond

// linkedUpdate is an element of the list of chain updates that all loops of a node share.
type linkedUpdate struct {
	client.Update
	next atomic.Pointer[linkedUpdate]
}

// chainLoop is a loop that applies all new chain updates before each task. Every task thus sees the newest chain, while
// a block wakes only the loops that it concerns.
type chainLoop struct {
	eventloop.Loop
	// applyUpdate returns false to be offered the same update again later.
	applyUpdate func(*client.Update) bool
	// afterTask, if set, runs after each task.
	afterTask     func()
	appliedUpdate *linkedUpdate
}

func newChainLoop(node *Node, name string, applyUpdate func(*client.Update) bool, afterTask func()) *chainLoop {
	l := &chainLoop{Loop: node.options.Runtime.NewLoop(name), applyUpdate: applyUpdate, afterTask: afterTask, appliedUpdate: node.newestUpdate}
	l.Loop.Post(func() { eventloop.Repeat(l, idleInterval, func() bool { return true }) })
	return l
}

func (l *chainLoop) Post(task func()) { l.Loop.Post(l.wrapTask(task)) }

func (l *chainLoop) PostShort(task func()) { l.Loop.PostShort(l.wrapTask(task)) }

func (l *chainLoop) AfterFunc(delay time.Duration, task func()) func() {
	return l.Loop.AfterFunc(delay, l.wrapTask(task))
}

func (l *chainLoop) Go(work, done func()) {
	if done != nil {
		done = l.wrapTask(done)
	}
	l.Loop.Go(work, done)
}

func (l *chainLoop) wake() { l.Post(func() {}) }

func (l *chainLoop) wrapTask(task func()) func() {
	return func() {
		l.applyUpdates()
		task()
		if l.afterTask != nil {
			l.afterTask()
		}
	}
}

func (l *chainLoop) applyUpdates() {
	for next := l.appliedUpdate.next.Load(); next != nil && l.applyUpdate(&next.Update); next = l.appliedUpdate.next.Load() {
		l.appliedUpdate = next
	}
}
