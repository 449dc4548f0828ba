package nodepool

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/test/knownbug"
)

// Without an ordering majority, a node refuses an admin call after several seconds. The commands set no deadline.
func TestKnownBugSlowFailuresEndAtTheRetryTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const retryTimeout, attemptDuration = 2 * time.Second, 3 * time.Second
		p := &Pool{ctx: t.Context()}
		p.routes.Store(&Routes{Targets: []Target{{Node: new(Node), Available: t.Context()}}, readers: []int{0}})
		ctx, cancel := context.WithCancel(t.Context())
		defer time.AfterFunc(time.Minute, cancel).Stop()
		startTime, attemptCount := time.Now(), 0
		callError := p.Call(ctx, 0, retryTimeout, func(context.Context, *connect.Client) error {
			attemptCount++
			time.Sleep(attemptDuration)
			return connect.NewError(connect.CodeUnavailable, "no ordering majority")
		})
		var err error
		if attemptCount > 1 {
			err = fmt.Errorf("the call made %d attempts in %s with a timeout of %s, expected 1: %w", attemptCount, time.Since(startTime), retryTimeout, callError)
		}
		knownbug.ExpectFailure(t, "expected 1: context canceled", err)
	})
}
