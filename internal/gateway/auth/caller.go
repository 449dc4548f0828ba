package auth

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// MaxTokenStaleness is how long a node that is cut off from the orderers goes on submitting. It could still
// reach the shards' leaders, and would not see a token's revocation.
const MaxTokenStaleness = client.MaxStaleness

// ErrInterrupted ends a call that may have had an effect: "unauthenticated" would state that it had none.
var ErrInterrupted = connect.NewError(connect.CodeUnavailable, "the token was revoked or expired during the call, which may have had an effect")

// Caller is the holder of one token.
type Caller struct {
	Grant
	Name      string
	ID        block.CallerID
	RateLimit uint64
	// Creator is that of admission.Token.
	Creator *admission.Token

	// The remaining fields are zero unless the caller comes from an Authenticator.
	authenticator *Authenticator
	token         *wire.TokenConfig
	// lifetime ends once the node has seen the token's revocation or expiry. Its cause is an "unauthenticated" error.
	lifetime    context.Context
	endLifetime context.CancelCauseFunc
}

func newCaller(authenticator *Authenticator, token *wire.TokenConfig, id block.CallerID) *Caller {
	c := &Caller{Grant: NewGrant(token), Name: token.GetName(), ID: id, RateLimit: token.GetRateLimit(), authenticator: authenticator, token: token}
	for _, limit := range slices.Backward(token.GetCreatorLimits()) {
		c.Creator = &admission.Token{Name: limit.GetName(), RateLimit: limit.GetRateLimit(), Creator: c.Creator}
	}
	c.lifetime, c.endLifetime = context.WithCancelCause(context.Background())
	context.AfterFunc(c.lifetime, authenticator.onCallerEnd)
	return c
}

// GetAdmissionToken returns the identity under which the caller's calls are admitted.
func (c *Caller) GetAdmissionToken() admission.Token {
	return admission.Token{Name: c.Name, RateLimit: c.RateLimit, Creator: c.Creator}
}

// CallerKey is the context key of the *Caller.
type CallerKey struct{}

// WithCaller returns the context of a handler that serves caller.
func WithCaller(ctx context.Context, caller *Caller) context.Context {
	return context.WithValue(ctx, CallerKey{}, caller)
}

// GetCaller returns the caller of a handler's context.
func GetCaller(ctx context.Context) *Caller { return ctx.Value(CallerKey{}).(*Caller) }

// GetEndCause returns nil until the node has seen the token's revocation or expiry, and then an "unauthenticated" error.
func (c *Caller) GetEndCause() error { return context.Cause(c.lifetime) }

// BindContext returns a context that also ends at the token's revocation or expiry, and the function that releases it.
func (c *Caller) BindContext(ctx context.Context) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(c.lifetime, func() { cancel(context.Cause(c.lifetime)) })
	return ctx, func() {
		stop()
		cancel(nil)
	}
}

// CheckCaller fails if ctx has a caller whose token has expired, or is revoked as far as the node knows.
func CheckCaller(ctx context.Context) error {
	c, _ := ctx.Value(CallerKey{}).(*Caller)
	switch {
	case c == nil || c.authenticator == nil:
		return nil
	case c.authenticator.findCaller(tokenHash(c.token.GetHash())) != c: // A later token may have the same secret.
		return errRevokedToken
	}
	return c.checkExpiry()
}

// CheckCallerInConfig is CheckCaller against config, which may be newer than any that the node has.
func CheckCallerInConfig(ctx context.Context, config *wire.Config) error {
	c, _ := ctx.Value(CallerKey{}).(*Caller)
	if c != nil && !slices.ContainsFunc(config.GetTokens(), func(token *wire.TokenConfig) bool {
		return token.GetName() == c.Name && (c.token == nil || bytes.Equal(token.GetHash(), c.token.GetHash()))
	}) {
		return errRevokedToken
	}
	return CheckCaller(ctx)
}

// HasRecentConfig reports whether CheckCaller can stand for ConfirmCaller now.
func HasRecentConfig(ledger *backend.Ledger) bool {
	return ledger.Chain.GetStaleness() <= MaxTokenStaleness
}

// ConfirmCaller is CheckCaller against a configuration that is at most MaxTokenStaleness old. Every error is a *connect.Error.
func ConfirmCaller(ctx context.Context, ledger *backend.Ledger) error {
	if !HasRecentConfig(ledger) {
		if !ledger.Chain.Health().Healthy {
			return backend.ErrNoMajority
		} else if _, err := ledger.ReadCurrentHeight(ctx); err != nil {
			return backend.ErrNoMajority
		}
	}
	return CheckCaller(ctx)
}

// checkExpiry returns the error for a token that has expired, and ends its lifetime if that is certain.
func (c *Caller) checkExpiry() error {
	if c.expiresAt.IsZero() {
		return nil
	}
	ordering := c.authenticator.ledger.Chain
	view, maxLag, ledgerTime := ordering.View(), ordering.GetMaxLag(), ordering.LedgerTime()
	// A node without a ledger time has heard no orderer since it started, and serves only its status.
	now := cmp.Or(ledgerTime, block.NewTimestamp(time.Now()))
	switch {
	case now.Time().Add(maxLag).Before(c.expiresAt):
		return context.Cause(c.lifetime) // The estimate of ledger time can step back by a little.
	case now.Time().Before(c.expiresAt):
		return connect.Errorf(connect.CodeUnavailable, "token %q expired at %s by the orderers' clocks, but ledger time has not followed them yet", c.Name, c.FormatExpiry())
	case view != nil && view.SubtractLead(now).Time().Before(c.expiresAt):
		return connect.Errorf(connect.CodeUnavailable, "token %q expired at %s in ledger time, but the orderers' clocks have not reached that time", c.Name, c.FormatExpiry())
	}
	var err error = connect.Errorf(connect.CodeUnauthenticated, "token %q expired at %s", c.Name, c.FormatExpiry())
	if now.Time().Sub(c.expiresAt) < replayWindow {
		err = rpc.MarkRecentRefusal(err)
	}
	if view != nil && ledgerTime != 0 {
		c.endLifetime(err)
	}
	return err
}
