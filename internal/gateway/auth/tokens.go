// Package auth identifies the caller of the public API by its token.
package auth

import (
	"context"
	"crypto/sha256"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

var (
	errMissingToken = connect.NewError(connect.CodeUnauthenticated, `the Authorization header is missing or malformed, expected "Bearer TOKEN"`)
	errUnknownToken = connect.NewError(connect.CodeUnauthenticated, "the token in the Authorization header is unknown or revoked")
	// ErrUnseenToken is not for the caller: the token may have been created through another node a moment ago.
	ErrUnseenToken = errors.New("this node's configuration lacks the token")
)

type tokenHash = [sha256.Size]byte

// tokenCache indexes the tokens of the newest configuration.
type tokenCache struct {
	current atomic.Pointer[tokenIndex]
	// mutex serializes the replacement of current.
	mutex sync.Mutex
}

type tokenIndex struct {
	configVersion uint64
	callers       map[tokenHash]*Caller
	// expiring has the callers whose tokens have an expiry.
	expiring    []*Caller
	revocations revocations
}

// getIndex returns the index of config or of a newer configuration.
func (a *Authenticator) getIndex(config *wire.Config) *tokenIndex {
	index := a.tokens.current.Load()
	if index == nil || index.configVersion < config.GetVersion() {
		index = a.updateIndex(config)
	}
	return index
}

// updateIndex keeps the Caller of each unchanged token, and ends all others.
func (a *Authenticator) updateIndex(config *wire.Config) *tokenIndex {
	c := &a.tokens
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var previous tokenIndex
	if index := c.current.Load(); index != nil && index.configVersion >= config.GetVersion() {
		return index
	} else if index != nil {
		previous = *index
	}
	index := &tokenIndex{configVersion: config.GetVersion(), callers: make(map[tokenHash]*Caller), revocations: newRevocations(config, previous.revocations)}
	ids := make(map[string]block.CallerID)
	for position, name := range chain.ListCallerNames(config) {
		ids[name] = block.CallerID(position + 1)
	}
	for _, token := range config.GetTokens() {
		hash, id := tokenHash(token.GetHash()), ids[token.GetName()]
		holder := previous.callers[hash]
		if holder == nil || holder.ID != id || !proto.Equal(holder.token, token) {
			holder = newCaller(a, token, id)
		}
		index.callers[hash] = holder
		if !holder.expiresAt.IsZero() {
			index.expiring = append(index.expiring, holder)
		}
	}
	for hash, holder := range previous.callers {
		if index.callers[hash] != holder {
			holder.endLifetime(errRevokedToken)
		}
	}
	c.current.Store(index)
	return index
}

// maxTokenRefreshes limits the calls with an unknown token that wait for the newest configuration.
const maxTokenRefreshes = 256

// watchInterval bounds the time for which a waiting call outlasts its token.
const watchInterval = 50 * time.Millisecond

// Authenticator finds the callers of one node.
type Authenticator struct {
	ledger      *backend.Ledger
	tokens      tokenCache
	refreshes   *semaphore.Weighted
	onCallerEnd func()
}

// NewAuthenticator returns an authenticator of the tokens in the chain's configuration. It calls onCallerEnd, on a goroutine
// of its own, after Caller.GetEndCause has changed.
func NewAuthenticator(ledger *backend.Ledger, onCallerEnd func()) *Authenticator {
	return &Authenticator{ledger: ledger, refreshes: semaphore.NewWeighted(maxTokenRefreshes), onCallerEnd: onCallerEnd}
}

// WatchTokens ends the open calls of each token that is revoked or has expired. It returns when ctx ends.
func (a *Authenticator) WatchTokens(ctx context.Context) {
	for ticks := time.Tick(watchInterval); ctx.Err() == nil; <-ticks {
		if view := a.ledger.Chain.View(); view != nil && a.tokens.current.Load() != nil {
			for _, holder := range a.getIndex(view.Config).expiring {
				_ = holder.checkExpiry() // The calls get the error.
			}
		}
	}
}

func (a *Authenticator) findCaller(hash tokenHash) *Caller {
	return a.getIndex(a.ledger.GetConfig()).callers[hash]
}

// hashToken takes the value of an Authorization header.
func hashToken(authorization string) (_ tokenHash, isWellFormed bool) {
	scheme, token, _ := strings.Cut(authorization, " ")
	token = strings.TrimSpace(token)
	var scratch [128]byte // It saves the allocation of a copy of the token.
	return sha256.Sum256(append(scratch[:0], token...)), token != "" && strings.EqualFold(scheme, "Bearer")
}

// IdentifyCaller returns the holder of the token in authorization, the value of a call's Authorization header. It never
// blocks. After ErrUnseenToken, only AuthenticateCaller can decide.
func (a *Authenticator) IdentifyCaller(authorization string) (*Caller, error) {
	hash, isWellFormed := hashToken(authorization)
	if !isWellFormed {
		return nil, errMissingToken
	}
	holder := a.findCaller(hash)
	if holder == nil {
		return nil, ErrUnseenToken
	} else if err := holder.checkExpiry(); err != nil {
		return nil, err
	}
	return holder, nil
}

// AuthenticateCaller is IdentifyCaller, but looks for an unseen token in the ordering majority's configuration.
func (a *Authenticator) AuthenticateCaller(ctx context.Context, authorization string) (*Caller, error) {
	holder, err := a.IdentifyCaller(authorization)
	if !errors.Is(err, ErrUnseenToken) {
		return holder, err
	}
	if !a.refreshes.TryAcquire(1) {
		admission.CountLimit(ctx, admission.CauseUnknownTokens)
		return nil, connect.NewError(connect.CodeResourceExhausted, "this node is at its limit of calls with an unknown token: retry later")
	}
	defer a.refreshes.Release(1)
	if _, err := a.ledger.ReadCurrentHeight(ctx); err != nil {
		return nil, connect.Errorf(connect.CodeUnavailable,
			"this node does not know the token in the Authorization header, and cannot reach an ordering majority to check it")
	}
	holder, err = a.IdentifyCaller(authorization)
	if errors.Is(err, ErrUnseenToken) {
		hash, _ := hashToken(authorization)
		return nil, a.getIndex(a.ledger.GetConfig()).revocations.describeUnknownToken(hash)
	}
	return holder, err
}
