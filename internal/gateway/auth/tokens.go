// Package auth identifies the caller of the public API by its token.
package auth

import (
	"cmp"
	"context"
	"crypto/sha256"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/semaphore"

	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

var (
	errMissingToken = connect.NewError(connect.CodeUnauthenticated, `the Authorization header is missing or malformed, expected "Bearer TOKEN"`)
	errUnknownToken = connect.NewError(connect.CodeUnauthenticated, "the token in the Authorization header is unknown or revoked")
)

type tokenHash = [sha256.Size]byte

// Caller is the holder of one token.
type Caller struct {
	Grant
	Name      string
	ID        block.CallerID
	hash      tokenHash
	RateLimit uint64
}

type callerKey struct{}

// WithCaller returns the context of a handler that serves caller.
func WithCaller(ctx context.Context, caller *Caller) context.Context {
	return context.WithValue(ctx, callerKey{}, caller)
}

// GetCaller returns the caller of a handler's context.
func GetCaller(ctx context.Context) *Caller { return ctx.Value(callerKey{}).(*Caller) }

// checkValid returns the error for a token that is unknown, if c is nil, or that has expired.
func (c *Caller) checkValid(ledger *backend.Ledger) error {
	switch {
	case c == nil:
		return errUnknownToken
	case c.expiresAt.IsZero():
		return nil
	}
	// A node without a ledger time has heard no orderer since it started, and serves only its status.
	now := cmp.Or(ledger.Chain.LedgerTime(), block.NewTimestamp(time.Now()))
	switch view := ledger.Chain.View(); {
	case now.Time().Before(c.expiresAt):
		return nil
	case view != nil && view.SubtractLead(now).Time().Before(c.expiresAt):
		return connect.Errorf(connect.CodeUnavailable, "token %q expired at %s in ledger time, but the orderers' clocks have not reached that time", c.Name, c.FormatExpiry())
	}
	return connect.Errorf(connect.CodeUnauthenticated, "token %q expired at %s", c.Name, c.FormatExpiry())
}

// tokenCache indexes the tokens of the newest configuration.
type tokenCache struct {
	current atomic.Pointer[tokenIndex]
	// mutex serializes the replacement of current.
	mutex sync.Mutex
}

type tokenIndex struct {
	configVersion uint64
	callers       map[tokenHash]*Caller
}

// findCaller returns the holder of the token in config or a newer configuration, or nil.
func (c *tokenCache) findCaller(config *wire.Config, hash tokenHash) *Caller {
	index := c.current.Load()
	if index == nil || index.configVersion < config.GetVersion() {
		index = c.updateIndex(config)
	}
	return index.callers[hash]
}

func (c *tokenCache) updateIndex(config *wire.Config) *tokenIndex {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index := c.current.Load(); index != nil && index.configVersion >= config.GetVersion() {
		return index
	}
	index := &tokenIndex{configVersion: config.GetVersion(), callers: make(map[tokenHash]*Caller)}
	ids := make(map[string]block.CallerID)
	for position, name := range chain.ListCallerNames(config) {
		ids[name] = block.CallerID(position + 1)
	}
	for _, token := range config.GetTokens() {
		holder := &Caller{
			Grant: NewGrant(token), Name: token.GetName(), ID: ids[token.GetName()], hash: tokenHash(token.GetHash()), RateLimit: token.GetRateLimit(),
		}
		index.callers[holder.hash] = holder
	}
	c.current.Store(index)
	return index
}

// maxTokenRefreshes limits the calls with an unknown token that wait for the newest configuration.
const maxTokenRefreshes = 256

// Authenticator finds the callers of one node.
type Authenticator struct {
	ledger    *backend.Ledger
	tokens    tokenCache
	refreshes *semaphore.Weighted
}

// NewAuthenticator returns an authenticator of the tokens in the chain's configuration.
func NewAuthenticator(ledger *backend.Ledger) *Authenticator {
	return &Authenticator{ledger: ledger, refreshes: semaphore.NewWeighted(maxTokenRefreshes)}
}

// CheckCaller fails if the token of caller has expired, or the node has learned that it is revoked.
func (a *Authenticator) CheckCaller(caller *Caller) error {
	return a.findCaller(caller.hash).checkValid(a.ledger)
}

func (a *Authenticator) findCaller(hash tokenHash) *Caller {
	return a.tokens.findCaller(a.ledger.GetConfig(), hash)
}

// AuthenticateCaller returns the holder of the token in authorization, the value of a call's Authorization header.
func (a *Authenticator) AuthenticateCaller(ctx context.Context, authorization string) (*Caller, error) {
	scheme, token, _ := strings.Cut(authorization, " ")
	if token = strings.TrimSpace(token); token == "" || !strings.EqualFold(scheme, "Bearer") {
		return nil, errMissingToken
	}
	hash := sha256.Sum256([]byte(token))
	holder := a.findCaller(hash)
	// The token may have been created through another node a moment ago.
	if holder == nil {
		if !a.refreshes.TryAcquire(1) {
			admission.CountLimit(ctx, admission.CauseUnknownTokens)
			return nil, connect.NewError(connect.CodeResourceExhausted, "this node is at its limit of calls with an unknown token: retry later")
		}
		defer a.refreshes.Release(1)
		if _, err := a.ledger.ReadCurrentHeight(ctx); err != nil {
			return nil, connect.Errorf(connect.CodeUnavailable,
				"this node does not know the token in the Authorization header, and cannot reach an ordering majority to check it")
		}
		holder = a.findCaller(hash)
	}
	if err := holder.checkValid(a.ledger); err != nil {
		return nil, err
	}
	return holder, nil
}
