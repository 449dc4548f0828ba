package backend

import (
	"context"
	"errors"
	"time"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
)

// The node's own view, Chain.View, may be arbitrarily old. It shows that something exists, but never that something is absent. So a
// permanent refusal or a not-found needs a ConfirmedView, and without an ordering majority the answer is temporary.

// ConfirmedView includes everything that was ordered before the call that it serves. Only a ViewChecker creates one.
type ConfirmedView struct{ *view }

// view keeps the field of ConfirmedView unexported.
type view = chain.View

// ViewChecker serves one call, and asks the ordering majority at most once. It is not safe for concurrent use.
type ViewChecker struct {
	ledger *Ledger
	ctx    context.Context
	// timeout applies beside the deadline of ctx if hasTimeout is set.
	timeout    time.Duration
	hasTimeout bool
	// err is the result of the confirmation once hasAsked is set.
	hasAsked bool
	err      error
}

// NewViewChecker returns the checker of the call of ctx, which must have arrived whole.
func (l *Ledger) NewViewChecker(ctx context.Context) *ViewChecker {
	return &ViewChecker{ledger: l, ctx: ctx}
}

// WithTimeout limits the checker's wait for the ordering majority, and returns the checker.
func (c *ViewChecker) WithTimeout(timeout time.Duration) *ViewChecker {
	c.timeout, c.hasTimeout = timeout, true
	return c
}

func (c *ViewChecker) askMajority() error {
	ctx := c.ctx
	if c.hasTimeout {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, c.timeout)
		defer cancel()
	}
	_, err := c.ledger.ReadCurrentHeight(ctx)
	if c.hasTimeout && errors.Is(err, context.DeadlineExceeded) {
		return ErrNoMajority
	}
	return err
}

// ConfirmView returns the node's view once that is confirmed. Its error is temporary.
func (c *ViewChecker) ConfirmView() (ConfirmedView, error) {
	if !c.hasAsked {
		c.hasAsked, c.err = true, c.askMajority()
	}
	if c.err != nil {
		return ConfirmedView{}, c.err
	}
	return ConfirmedView{c.ledger.Chain.View()}, nil
}

// Require returns nil without blocking if the node's own view satisfies holds. It returns the result of refuse only if a
// confirmed view does not satisfy it either, and a temporary error if it gets no such view.
func (c *ViewChecker) Require(holds func(*chain.View) bool, refuse func(ConfirmedView) error) error {
	if holds(c.ledger.Chain.View()) {
		return nil
	}
	confirmed, err := c.ConfirmView()
	if err != nil || holds(confirmed.view) {
		return err
	}
	return refuse(confirmed)
}

// RequireVersion is the gate of a handler on a cluster version. action is that of version.RequireActive.
func (c *ViewChecker) RequireVersion(required uint32, action string) error {
	return c.Require(
		func(view *chain.View) bool { return chain.GetActiveVersion(view.Config) >= required },
		func(confirmed ConfirmedView) error {
			return version.RequireActive(chain.GetActiveVersion(confirmed.Config), required, action)
		})
}
