package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/gateway/auth"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
)

// callContext is the context.Context of a call in the pipeline. It is part of the call's record, so the handlers of both
// transports use the same functions, and yet a call that never waits on Done has no channel and no timer.
type callContext struct {
	admission admission.Call
	// caller, deadline and mayBeReplay are set before the first handler runs. deadline may be zero.
	caller      *auth.Caller
	deadline    time.Time
	mayBeReplay bool

	isCanceled atomic.Bool
	// standard is created by the first Done, and decides from then on. mutex orders that against cancel.
	standard atomic.Pointer[standardContext]
	mutex    sync.Mutex
}

type standardContext struct {
	context.Context
	cancel context.CancelFunc
}

func (c *callContext) Deadline() (deadline time.Time, hasDeadline bool) {
	return c.deadline, !c.deadline.IsZero()
}

func (c *callContext) Value(key any) any {
	switch key.(type) {
	case admission.CallKey:
		return &c.admission
	case auth.CallerKey:
		return c.caller
	case rpc.ReplayKey:
		return c.mayBeReplay
	}
	// Through its own key, the context package finds the parent of a derived context without a goroutine.
	if standard := c.standard.Load(); standard != nil {
		return standard.Value(key)
	}
	return nil
}

// Err reports a passed deadline only after Done. The node's loops get a timeout instead.
func (c *callContext) Err() error {
	if standard := c.standard.Load(); standard != nil {
		return standard.Err()
	}
	if c.isCanceled.Load() {
		return context.Canceled
	}
	return nil
}

func (c *callContext) Done() <-chan struct{} {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.standard.Load() == nil {
		standard := new(standardContext)
		if c.deadline.IsZero() || c.isCanceled.Load() {
			standard.Context, standard.cancel = context.WithCancel(context.Background())
		} else {
			standard.Context, standard.cancel = context.WithDeadline(context.Background(), c.deadline)
		}
		if c.isCanceled.Load() {
			standard.cancel()
		}
		c.standard.Store(standard)
	}
	return c.standard.Load().Done()
}

func (c *callContext) cancel() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isCanceled.Store(true)
	if standard := c.standard.Load(); standard != nil {
		standard.cancel()
	}
}
