// Package relay passes the calls of a slow node to a healthy one.
//
// A relayed call goes to the peer's public endpoint unchanged, with the caller's token, so the peer authorizes,
// admits and answers it. The slow node exposes nothing of its own, and so need not wait for its disk. A call is relayed
// at most once, and a failed relay is reported as "unavailable", never as a refusal.
package relay

import (
	"context"
	"crypto/tls"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/time/rate"

	"github.com/pollard-pay/pollard/internal/gateway/admission"
)

const (
	// relayedHeader marks a call that must not be relayed again.
	relayedHeader = "Pollard-Relayed"
	pollInterval  = 50 * time.Millisecond
	probeInterval = 200 * time.Millisecond
	// probeTimeout covers a TLS handshake over a slow link.
	probeTimeout = 2 * time.Second
	// maxPeers spreads a node's load without opening a connection to every other.
	maxPeers = 4
	// Relaying a small call costs about 100 µs, five times as much as serving it. These limits, in calls a second, keep that to a
	// quarter of the cores, and below what the connections to two peers carry. Without them, a node that is slow for lack of CPU stays so.
	maxCallRatePerCore, maxCallRate = 2500, 20_000
)

// ErrSlow ends the calls that a node would rather have relayed.
var ErrSlow = connect.NewError(connect.CodeUnavailable, "this node is much slower than its peers: call again, or use another endpoint")

// Condition is the node's speed, and the endpoints of the peers that are faster, best first, or silent or slow.
type Condition struct {
	IsSlow           bool
	Faster, Impaired []string
}

// Options configure a Relay.
type Options struct {
	GetCondition func() Condition
	// NewTLSConfig returns the configuration that verifies a peer's public certificate.
	NewTLSConfig func() *tls.Config
	Logger       *slog.Logger
}

// Relay is safe for concurrent use.
type Relay struct {
	Options
	state    atomic.Pointer[state]
	callRate *rate.Limiter
}

// state is immutable.
type state struct {
	// peers have just passed /readyz. There are none unless the node relays.
	peers []*peer
	// local ends when the node starts to relay.
	local    context.Context
	endLocal context.CancelCauseFunc
}

func newLocalState() *state {
	s := new(state)
	s.local, s.endLocal = context.WithCancelCause(context.Background())
	return s
}

// Start returns a relay that follows the node's condition until ctx ends.
func Start(ctx context.Context, options Options) *Relay {
	callsPerSecond := min(maxCallRatePerCore*runtime.GOMAXPROCS(0), maxCallRate)
	r := &Relay{Options: options, callRate: rate.NewLimiter(rate.Limit(callsPerSecond), callsPerSecond/10)}
	r.state.Store(newLocalState())
	go func() {
		for ticks := time.Tick(pollInterval); ctx.Err() == nil; <-ticks {
			if r.GetCondition().IsSlow {
				r.relayWhileSlow(ctx, ticks)
			}
		}
	}()
	return r
}

func (r *Relay) relayWhileSlow(ctx context.Context, ticks <-chan time.Time) {
	transport := &http.Transport{
		Protocols: new(http.Protocols), TLSClientConfig: r.NewTLSConfig(), DisableCompression: true, IdleConnTimeout: probeTimeout,
		HTTP2: &http.HTTP2Config{SendPingTimeout: probeTimeout / 2, PingTimeout: probeTimeout, MaxReceiveBufferPerStream: admission.ReceiveWindowBytes},
	}
	transport.Protocols.SetHTTP2(true)
	transport.Protocols.SetUnencryptedHTTP2(true)
	r.Logger.Warn("this node is much slower than its peers; it relays calls to those that it can reach")
	defer r.Logger.Info("this node no longer relays calls")
	peers := map[string]*peer{}
	// The condition outlasts short recoveries, and so does a peer, since each start of the relay ends the node's streams.
	for condition := r.GetCondition(); condition.IsSlow && ctx.Err() == nil; condition = r.GetCondition() {
		if slices.ContainsFunc(slices.Collect(maps.Values(peers)), func(p *peer) bool { return p.isUntrusted.Load() }) {
			break // The next call makes new connections under the current authorities.
		}
		for _, endpoint := range condition.Impaired {
			if impaired := peers[endpoint]; impaired != nil {
				impaired.endCalls()
				delete(peers, endpoint)
			}
		}
		for _, endpoint := range condition.Faster {
			if peers[endpoint] == nil && len(peers) < maxPeers {
				peers[endpoint] = startPeer(endpoint, transport, r.NewTLSConfig, r.Logger)
			}
		}
		r.setPeers(slices.DeleteFunc(slices.Collect(maps.Values(peers)), func(p *peer) bool { return !p.isReady.Load() }))
		<-ticks
	}
	r.setPeers(nil)
	for _, remaining := range peers {
		remaining.endStreams()
	}
}

func (r *Relay) setPeers(peers []*peer) {
	previous := r.state.Load()
	if len(peers) > 0 {
		r.state.Store(&state{peers: peers, local: previous.local, endLocal: previous.endLocal})
		previous.endLocal(ErrSlow)
	} else if len(previous.peers) > 0 {
		r.state.Store(newLocalState())
	}
}

// SelectPeer returns the handler that relays request, or nil if the node should serve it.
func (r *Relay) SelectPeer(request *http.Request, isStream bool) http.Handler {
	peers := r.state.Load().peers
	if len(peers) == 0 || request.Header.Get(relayedHeader) != "" {
		return nil
	}
	return peers[rand.IntN(len(peers))].newHandler(isStream)
}

// IsRelaying reports whether the node has a ready peer to which it relays.
func (r *Relay) IsRelaying() bool { return len(r.state.Load().peers) > 0 }

// AdmitCall reports whether the node should relay a unary call instead of serving it.
func (r *Relay) AdmitCall() bool { return r.IsRelaying() && r.callRate.Allow() }

// GetLocalContext returns a context that ends with the cause ErrSlow once the node relays.
func (r *Relay) GetLocalContext() context.Context { return r.state.Load().local }
