package nodepool

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

// lateContext has passed its deadline, but its timer has not yet run.
type lateContext struct {
	context.Context
	deadline time.Time
}

func (c lateContext) Deadline() (time.Time, bool) { return c.deadline, true }

func TestCallThatReachesItsDeadlineReturnsTheErrorOfItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		p := &Pool{ctx: t.Context(), nodes: []*Node{{}}}
		err := p.Call(lateContext{ctx, time.Now().Add(time.Second)}, 0, time.Second, nil)
		if !errors.Is(err, context.DeadlineExceeded) || !errors.Is(err, ErrNoNode) {
			t.Errorf("error is %v, expected it to wrap context.DeadlineExceeded and ErrNoNode", err)
		}
	})
}
