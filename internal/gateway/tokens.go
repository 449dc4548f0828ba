package gateway

import (
	"context"
	"crypto/sha256"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/time/rate"

	"github.com/pollard-pay/pollard/internal/wire"
)

// scopeSet is a set of token scopes.
type scopeSet uint8

const (
	scopeRead scopeSet = 1 << iota
	scopeTransfer
	scopeAdmin
)

// scopesByName has what each scope grants. An admin can create any token, so it has every scope.
var scopesByName = map[string]scopeSet{"read": scopeRead, "transfer": scopeTransfer, "admin": scopeRead | scopeTransfer | scopeAdmin}

var scopeNames = map[scopeSet]string{
	scopeRead: "read", scopeTransfer: "transfer", scopeAdmin: "admin", scopeRead | scopeTransfer: "read or transfer",
}

var (
	errMissingToken = connect.NewError(connect.CodeUnauthenticated, `the Authorization header is missing or malformed, expected "Bearer TOKEN"`)
	errUnknownToken = connect.NewError(connect.CodeUnauthenticated, "the token in the Authorization header is unknown or revoked")
)

type tokenHash = [sha256.Size]byte

// caller is the holder of one token.
type caller struct {
	name      string
	hash      tokenHash
	scopes    scopeSet
	rateLimit uint64
	// Reads and submissions each get the whole rate, so that a caller's polling cannot block its payments.
	reads, submissions rateLimiter
}

type callerKey struct{}

// getCaller returns the caller of a handler's context.
func getCaller(ctx context.Context) *caller { return ctx.Value(callerKey{}).(*caller) }

func (c *caller) isAdmin() bool { return c.scopes&scopeAdmin != 0 }

// rateLimiter is a token bucket that holds one second of its rate. A request is admitted while the bucket
// is not empty and may overdraw it, so a batch that exceeds the rate is slowed and never refused for good.
// The zero value has no limit.
type rateLimiter struct {
	// bucket's lowest MaxBatchSize units are the overdraft.
	bucket *rate.Limiter
}

// maxRateLimit keeps a bucket's size within an int. No node reaches it.
const maxRateLimit = 1 << 30

func newRateLimiter(perSecond uint64) rateLimiter {
	if perSecond == 0 {
		return rateLimiter{}
	}
	return rateLimiter{rate.NewLimiter(rate.Limit(perSecond), int(min(perSecond, maxRateLimit))+MaxBatchSize)}
}

// admit takes cost units and returns 0, or takes none and returns the time until the bucket is not empty.
func (l rateLimiter) admit(cost int) (retryAfter time.Duration) {
	if l.bucket == nil {
		return 0
	}
	if missing := MaxBatchSize + 1 - l.bucket.Tokens(); missing > 0 {
		return time.Duration(missing/float64(l.bucket.Limit())*float64(time.Second)).Truncate(time.Millisecond) + time.Millisecond
	}
	l.charge(cost)
	return 0
}

// charge takes cost units for a request that is already admitted.
func (l rateLimiter) charge(cost int) {
	if l.bucket != nil && cost > 0 {
		l.bucket.ReserveN(time.Now(), min(cost, MaxBatchSize))
	}
}

// chargeRead counts the elements of a read against the caller's rate limit. Admission counted the first.
func chargeRead(ctx context.Context, elementCount int) { getCaller(ctx).reads.charge(elementCount - 1) }

// tokenCache indexes the tokens of the newest configuration.
type tokenCache struct {
	current atomic.Pointer[tokenIndex]
	// mutex serializes the replacement of current.
	mutex sync.Mutex
}

type tokenIndex struct {
	configVersion uint64
	callers       map[tokenHash]*caller
}

// findCaller returns the holder of the token in config or a newer configuration, or nil.
func (c *tokenCache) findCaller(config *wire.Config, hash tokenHash) *caller {
	index := c.current.Load()
	if index == nil || index.configVersion < config.GetVersion() {
		index = c.updateIndex(config)
	}
	return index.callers[hash]
}

func (c *tokenCache) updateIndex(config *wire.Config) *tokenIndex {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var previous map[tokenHash]*caller
	if index := c.current.Load(); index != nil {
		if index.configVersion >= config.GetVersion() {
			return index
		}
		previous = index.callers
	}
	index := &tokenIndex{configVersion: config.GetVersion(), callers: make(map[tokenHash]*caller)}
	for _, token := range config.GetTokens() {
		holder := &caller{name: token.GetName(), hash: tokenHash(token.GetHash()), rateLimit: token.GetRateLimit()}
		for _, name := range token.GetScopes() {
			holder.scopes |= scopesByName[name]
		}
		if old := previous[holder.hash]; old != nil && old.rateLimit == holder.rateLimit {
			holder.reads, holder.submissions = old.reads, old.submissions
		} else {
			holder.reads, holder.submissions = newRateLimiter(holder.rateLimit), newRateLimiter(holder.rateLimit)
		}
		index.callers[holder.hash] = holder
	}
	c.current.Store(index)
	return index
}

func (g *Gateway) findCaller(hash tokenHash) *caller {
	return g.tokens.findCaller(g.chain.View().Config, hash)
}

func (g *Gateway) authenticateCaller(ctx context.Context) (*caller, error) {
	info, _ := connect.CallInfoForServerContext(ctx)
	scheme, token, _ := strings.Cut(info.RequestHeader().Get("Authorization"), " ")
	if token = strings.TrimSpace(token); token == "" || !strings.EqualFold(scheme, "Bearer") {
		return nil, errMissingToken
	}
	hash := sha256.Sum256([]byte(token))
	holder := g.findCaller(hash)
	// The token may have been created through another node a moment ago.
	if holder == nil {
		if !g.tokenRefreshes.tryAcquire(1) {
			return nil, connect.NewError(connect.CodeResourceExhausted, "this node is at its limit of calls with an unknown token: retry later")
		}
		defer g.tokenRefreshes.release(1)
		if _, err := g.readCurrentHeight(ctx); err != nil {
			return nil, connect.Errorf(connect.CodeUnavailable,
				"this node does not know the token in the Authorization header, and cannot reach an ordering majority to check it")
		}
		holder = g.findCaller(hash)
	}
	if holder == nil {
		return nil, errUnknownToken
	}
	return holder, nil
}
