// Package transport is the production wire.Network: one-way protobuf messages over mutual TLS 1.3.
//
// A process dials two connections to each peer that it sends to, one for small messages and one for
// bulk data. Both ends first send a wire.Hello, and no message is delivered unless they have a cluster version
// in common. After that, a connection carries frames in one direction and acknowledgement bytes in the other,
// which serve to detect a dead or duplicate peer. TLS provides the checksum.
package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/cluster/pki"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// protocolName is the ALPN name of the framing. Releases before cluster version 3 use "pollard/1", whose Hello has
	// no versions, so TLS itself refuses them.
	protocolName = "pollard/2"
	// An idle connection carries an empty frame every pingInterval. The receiver acknowledges whatever it
	// reads, at most once per acknowledgementInterval. The sender gives a connection up after
	// silenceTimeout without an acknowledgement, since TCP's own backoff can outlast a partition by minutes.
	pingInterval            = 400 * time.Millisecond
	acknowledgementInterval = pingInterval / 2
	silenceTimeout          = 1500 * time.Millisecond
	dialTimeout             = 500 * time.Millisecond
	handshakeTimeout        = 3 * time.Second
	redialDelay             = 50 * time.Millisecond
	// inboundTimeout ends an inbound handshake or connection whose sender has vanished. No sender waits longer.
	inboundTimeout = handshakeTimeout << maxDoublingCount
	// exitDelay precedes the dial that follows a lost connection. An exiting process closes its listener within it.
	exitDelay = 5 * time.Millisecond
	// maxQueuedBytes limits the messages that wait for one connection. Further messages are dropped.
	maxQueuedBytes = wire.MaxMessageBytes
	// revocationGraceTicks (1 s) of sending to a revoked certificate let a removed node learn of its removal.
	revocationGraceTicks = 5
	// maxRenewalTicks (1 s) spread the reconnections after a change of the process's certificate, so that its peers do not all miss it at once.
	maxRenewalTicks = 5
	// warningInterval limits how often a failing connection is logged.
	warningInterval = 10 * time.Second
)

// Options configure a Transport.
type Options struct {
	Name     string
	Role     wire.Role
	Listener net.Listener
	// GetMaxPendingHandshakes limits the connections that have not yet authenticated. Above it the oldest is closed.
	GetMaxPendingHandshakes func() int
	// AdvertiseAddress is where a peer sends replies if it has no working address for this process.
	AdvertiseAddress string
	ChainID          block.Hash
	// Versions are the cluster versions in which this process can run.
	Versions version.Range
	// GetCredentials is called for each handshake and each read, so certificates can change without a restart. It must
	// return the same pool until the trusted authorities change.
	GetCredentials func() (*tls.Certificate, *x509.CertPool)
	Logger         *slog.Logger
	Metrics        prometheus.Registerer
}

// Transport connects one process to its peers. It is safe for concurrent use.
type Transport struct {
	options       Options
	ctx           context.Context
	cancel        context.CancelFunc
	goroutines    sync.WaitGroup
	scheduling    schedulingDelay
	instanceID    uint64
	startTime     time.Time
	readWallClock func() time.Time
	// duplicated ends when an orderer has found that this process is a copy.
	duplicated      context.Context
	reportDuplicate context.CancelCauseFunc

	mutex       sync.RWMutex
	peers       map[string]*peer
	handler     wire.Handler
	revocations atomic.Pointer[pki.Revocations]
	// activeVersion is the newest value that SetActiveVersion has received.
	activeVersion atomic.Uint32

	sentBytes, receivedBytes, droppedMessages, connectionFailures, duplicateDetections prometheus.Counter
}

type peer struct {
	addresses     addressList
	control, bulk *outboundQueue
	// lastError ended the last outbound connection. It is nil once one works.
	lastError atomic.Pointer[error]
	duplicate atomic.Pointer[duplicateRecord]
	bulkReads progressTracker
}

// New returns a transport that can send. It receives once Serve has been called.
func New(options Options) *Transport {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(options.Metrics).NewCounter(prometheus.CounterOpts{Name: "pollard_transport_" + name, Help: help})
	}
	t := &Transport{
		options: options, instanceID: rand.Uint64(), peers: make(map[string]*peer), startTime: time.Now(), readWallClock: time.Now,
		sentBytes:           newCounter("sent_bytes_total", "Bytes of the frames sent to peers."),
		receivedBytes:       newCounter("received_bytes_total", "Bytes of the frames received from peers."),
		droppedMessages:     newCounter("dropped_messages_total", "Messages dropped because a peer was unreachable or its queue was full."),
		connectionFailures:  newCounter("connection_failures_total", "Outbound connections that failed or could not be made."),
		duplicateDetections: newCounter("duplicate_detections_total", "Probes that found two running instances of one peer."),
	}
	t.SetRevocations(nil)
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.duplicated, t.reportDuplicate = context.WithCancelCause(context.Background())
	t.startGoroutine(func() { t.scheduling.run(t.ctx) })
	return t
}

// Serve starts to deliver messages to handler, and returns at once.
func (t *Transport) Serve(handler wire.Handler) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.handler = handler
	t.goroutines.Go(func() { t.acceptConnections(handler) })
}

// SetAddress sets the address at which a peer is dialed first.
func (t *Transport) SetAddress(name, address string) {
	t.getPeer(name).addresses.setConfigured(address)
}

// SuggestAddress adds an address at which a peer is dialed if its other addresses fail.
func (t *Transport) SuggestAddress(name, address string) {
	t.getPeer(name).addresses.addSuggested(address)
}

// ListAddresses returns the addresses of a peer that this process knows other than by suggestion.
func (t *Transport) ListAddresses(name string) []string { return t.getPeer(name).addresses.listKnown() }

// SetRevocations replaces the list of revoked certificates. It also applies to open connections.
func (t *Transport) SetRevocations(list *wire.RevocationList) {
	t.revocations.Store(ConvertRevocations(list))
}

// CheckRevocation returns an error if the last list of SetRevocations revokes certificate.
func (t *Transport) CheckRevocation(certificate *x509.Certificate) error {
	return t.revocations.Load().CheckCertificate(certificate)
}

// ConvertRevocations returns the form of list that checks certificates.
func ConvertRevocations(list *wire.RevocationList) *pki.Revocations {
	return &pki.Revocations{
		MinNotBefore: list.MapBounds(), RetiredIDs: slices.Sorted(slices.Values(list.GetRetiredEnrollmentIds())),
		RequiresEnrollment: list.RequiresEnrollment(), UnenrolledNames: list.GetUnenrolledNames(),
	}
}

// Send implements wire.Network.
func (t *Transport) Send(to string, message proto.Message) { t.getPeer(to).control.enqueue(message) }

// SendBulk implements wire.Network.
func (t *Transport) SendBulk(to string, message proto.Message) { t.getPeer(to).bulk.enqueue(message) }

// Close closes the listener and all connections. No message is delivered after it returns.
func (t *Transport) Close() {
	t.mutex.Lock()
	t.cancel()
	t.mutex.Unlock()
	_ = t.options.Listener.Close()
	t.goroutines.Wait()
}

// startGoroutine runs work unless the transport is closed.
func (t *Transport) startGoroutine(work func()) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if t.ctx.Err() == nil {
		t.goroutines.Go(work)
	}
}

func (t *Transport) getPeer(name string) *peer {
	t.mutex.RLock()
	found := t.peers[name]
	t.mutex.RUnlock()
	if found != nil {
		return found
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.peers[name] == nil {
		t.peers[name] = &peer{control: newOutboundQueue(t, name), bulk: newOutboundQueue(t, name)}
	}
	return t.peers[name]
}

// newTLSConfig returns the configuration for either end. A dialer also sets ServerName.
func (t *Transport) newTLSConfig() *tls.Config {
	certificate, roots := t.options.GetCredentials()
	return &tls.Config{
		MinVersion: tls.VersionTLS13, NextProtos: []string{protocolName}, Certificates: []tls.Certificate{*certificate},
		RootCAs: roots, ClientCAs: roots, ClientAuth: tls.RequireAndVerifyClientCert,
		SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
		Time: func() time.Time { return t.getCertificateTime(certificate.Leaf) },
	}
}
