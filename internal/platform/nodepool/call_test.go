package nodepool

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect/v2"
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

func TestOpenCallGetsItsAnswerAfterItsTokenIsRefused(t *testing.T) {
	for _, test := range []struct {
		probeCode   connect.Code
		answerDelay time.Duration
		expected    error
	}{
		{connect.CodeUnauthenticated, 11 * time.Second, nil},
		{connect.CodeUnauthenticated, time.Hour, context.Canceled},
		{connect.CodeUnavailable, time.Millisecond, context.Canceled},
	} {
		synctest.Test(t, func(t *testing.T) {
			available, cancel := context.WithCancelCause(t.Context())
			err := Target{Node: &Node{}, Available: available}.Call(t.Context(), func(ctx context.Context, _ *connect.Client) error {
				cancel(connect.NewError(test.probeCode, "the probe failed"))
				select {
				case <-time.After(test.answerDelay):
					return nil
				case <-ctx.Done():
					return ctx.Err()
				}
			})
			if !errors.Is(err, test.expected) {
				t.Errorf("with the probe's code %s and an answer after %s, error is %v, expected %v", test.probeCode, test.answerDelay, err, test.expected)
			}
		})
	}
}

func TestCallNamesWhyItLeftANode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &Node{Endpoint: "https://node-1"}
		node.available, node.cancelAvailable = context.WithCancelCause(t.Context())
		p := &Pool{ctx: t.Context(), nodes: []*Node{node}}
		p.routes.Store(&Routes{Targets: []Target{{Node: node, Available: node.available}}, readers: []int{0}})
		err := p.Call(t.Context(), 0, time.Second, func(ctx context.Context, _ *connect.Client) error {
			node.cancelAvailable(errors.New("the node is silent"))
			<-ctx.Done()
			return ctx.Err()
		})
		if connect.CodeOf(err) != connect.CodeUnavailable || !strings.Contains(err.Error(), "the node is silent") {
			t.Errorf("error is %v, expected unavailable with the node's failure", err)
		}
	})
}

func TestCallTriesEveryNodeBeforeItRepeatsOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodeCount = 5
		routes := &Routes{readers: []int{2}}
		for range nodeCount {
			routes.Targets = append(routes.Targets, Target{Node: &Node{Calls: new(connect.Client)}, Available: t.Context()})
		}
		p := &Pool{ctx: t.Context()}
		p.routes.Store(routes)
		attemptCounts, attemptCount := make(map[*connect.Client]int), 0
		err := p.Call(t.Context(), 0, time.Minute, func(_ context.Context, connection *connect.Client) error {
			attemptCounts[connection]++
			attemptCount++
			if attemptCount < 2*nodeCount {
				return connect.NewError(connect.CodeUnavailable, "this node lacks the file")
			}
			return nil
		})
		for index, target := range routes.Targets {
			if count := attemptCounts[target.Calls]; err != nil || count != 2 {
				t.Errorf("node %d got %d attempts, and the error is %v, expected 2 and none", index, count, err)
			}
		}
	})
}

func TestRefusedCallTriesAnotherNodeAtOnceAndThenBacksOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &Node{Endpoint: "https://node-1"}
		p := &Pool{ctx: t.Context(), nodes: []*Node{node}}
		p.routes.Store(&Routes{Targets: []Target{{Node: node, Available: t.Context()}}, readers: []int{0}})
		var attemptTimes []time.Duration
		start := time.Now()
		_ = p.Call(t.Context(), 0, 5*time.Second, func(context.Context, *connect.Client) error { // It fails with the last refusal.
			attemptTimes = append(attemptTimes, time.Since(start))
			return connect.NewError(connect.CodeResourceExhausted, "this node is short of CPU")
		})
		if len(attemptTimes) > 10 || attemptTimes[1] > 2*minBackoff {
			t.Errorf("the attempts came after %v, expected the second at once and at most 10", attemptTimes)
		}
		if !node.answered.Load() {
			t.Error("the refusals did not count as answers, so the monitor would cancel the node's open calls")
		}
	})
}
