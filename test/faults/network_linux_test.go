package faults

import (
	"context"
	"crypto/tls"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/test/harness"
)

const (
	// clientName is the sender of API requests.
	clientName       = "client"
	chunkSize        = 32 << 10
	maxQueuedChunks  = 1024
	linkPollInterval = 10 * time.Millisecond
)

// link is one direction between two processes.
type link struct{ sender, receiver string }

// network is a TCP proxy in front of every socket of a cluster. As in TCP, a blocked link delivers its data
// once it heals, unless the connection has been closed.
type network struct {
	t testing.TB
	// ctx outlasts the test's own context, so that the report of a failure sees a connected cluster.
	ctx context.Context
	// identities has the certificate of each process. The proxies terminate TLS with them, because only
	// the client certificate shows which process has dialed. The map is replaced under mutex, and never modified.
	identities map[string]tls.Certificate
	proxies    []proxy
	trace      *blockTrace

	mutex     sync.Mutex
	isBlocked map[link]bool
	// hasHeldData is set once a blocked link has held data back, until the links heal.
	hasHeldData bool
	maxDelay    time.Duration
	// senderDelays is added to everything that a process sends, to clients too.
	senderDelays map[string]time.Duration
	// connections has the function that closes each connection, with the link in the direction of its dial.
	connections map[*link]context.CancelFunc
}

type proxy struct {
	listener         net.Listener
	process, address string
	isAPI            bool
}

func newNetwork(t testing.TB) *network {
	ctx, cancel := context.WithCancel(context.WithoutCancel(t.Context()))
	t.Cleanup(cancel)
	return &network{
		t: t, ctx: ctx, trace: newBlockTrace(), identities: map[string]tls.Certificate{}, isBlocked: map[link]bool{},
		senderDelays: map[string]time.Duration{}, connections: map[*link]context.CancelFunc{},
	}
}

// addProcess returns a process's element of the topology file. Each process has its own loopback address, so
// no outgoing connection takes its ports while it is down.
func (n *network) addProcess(name string, hasAPI bool) map[string]any {
	host := fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(250), 1+rand.IntN(250), 1+rand.IntN(250))
	openListener := func() net.Listener {
		listener, err := net.Listen("tcp", net.JoinHostPort(host, "0"))
		harness.RequireNoError(n.t, err)
		n.t.Cleanup(func() { listener.Close() })
		return listener
	}
	fields := map[string]any{"name": name, "host": host}
	proxyFields := map[string]string{"listen": "advertise", "monitoring_listen": ""}
	if hasAPI {
		proxyFields["api_listen"] = "endpoint"
	}
	for field, proxyField := range proxyFields {
		reservation := openListener()
		defer reservation.Close()
		fields[field] = reservation.Addr().String()
		if proxyField != "" {
			listener := openListener()
			n.proxies = append(n.proxies, proxy{listener, name, reservation.Addr().String(), field == "api_listen"})
			fields[proxyField] = listener.Addr().String()
		}
	}
	if hasAPI {
		fields["endpoint"] = fmt.Sprint("https://", fields["endpoint"])
	}
	return fields
}

func (n *network) loadIdentity(clusterDirectory, process string) {
	path := filepath.Join(clusterDirectory, "config", process, "identity.pem")
	identity, err := tls.LoadX509KeyPair(path, path)
	harness.RequireNoError(n.t, err)
	n.updateState(func() {
		n.identities = maps.Clone(n.identities)
		n.identities[process] = identity
	})
}

func (n *network) startProxies(clusterDirectory string) {
	for _, p := range n.proxies {
		n.loadIdentity(clusterDirectory, p.process)
	}
	for _, p := range n.proxies {
		go func() {
			for {
				downstream, err := p.listener.Accept()
				if err != nil {
					return
				}
				go n.serveConnection(p, downstream)
			}
		}()
	}
}

func (n *network) serveConnection(p proxy, downstream net.Conn) {
	defer downstream.Close()
	upstream, err := net.Dial("tcp", p.address)
	if err != nil {
		return
	}
	defer upstream.Close()
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	dial := link{clientName, p.process}
	if !p.isAPI {
		var identities map[string]tls.Certificate
		n.updateState(func() { identities = n.identities })
		server := tls.Server(downstream, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			return &tls.Config{Certificates: []tls.Certificate{identities[p.process]}, ClientAuth: tls.RequireAnyClientCert, NextProtos: hello.SupportedProtos}, nil
		}})
		if server.HandshakeContext(ctx) != nil {
			return
		}
		state := server.ConnectionState()
		// The proxy has dialed the socket that the test assigned to the process, so there is nothing to verify.
		config := &tls.Config{InsecureSkipVerify: true}
		if state.NegotiatedProtocol != "" {
			config.NextProtos = []string{state.NegotiatedProtocol}
		}
		for name, identity := range identities {
			if identity.Leaf.Equal(state.PeerCertificates[0]) {
				dial.sender, config.Certificates = name, []tls.Certificate{identity}
			}
		}
		downstream, upstream = server, tls.Client(upstream, config)
	}
	n.updateState(func() { n.connections[&dial] = cancel })
	defer n.updateState(func() { delete(n.connections, &dial) })
	go func() { defer cancel(); n.forwardData(ctx, dial, downstream, upstream, !p.isAPI) }()
	go func() {
		defer cancel()
		n.forwardData(ctx, link{dial.receiver, dial.sender}, upstream, downstream, false)
	}()
	<-ctx.Done()
}

func (n *network) forwardData(ctx context.Context, direction link, source, destination net.Conn, hasFrames bool) {
	type chunk struct {
		data   []byte
		readAt time.Time
	}
	chunks := make(chan chunk, maxQueuedChunks)
	go func() {
		defer close(chunks)
		buffer := make([]byte, chunkSize)
		for {
			size, err := source.Read(buffer)
			select {
			case chunks <- chunk{append([]byte(nil), buffer[:size]...), time.Now()}:
			case <-ctx.Done():
			}
			if err != nil {
				return
			}
		}
	}()
	var partialFrame []byte
	for next := range chunks {
		var blocks []blockStage
		if hasFrames {
			blocks, partialFrame = n.trace.readFrames(append(partialFrame, next.data...))
		}
		isBlocked, delay := n.getConditions(direction)
		for ; isBlocked && ctx.Err() == nil; isBlocked, delay = n.getConditions(direction) {
			time.Sleep(linkPollInterval)
		}
		time.Sleep(time.Until(next.readAt.Add(delay)))
		if ctx.Err() != nil {
			return
		}
		if _, err := destination.Write(next.data); err != nil {
			return
		}
		n.trace.recordDelivery(direction.receiver, blocks)
	}
}

// getConditions applies to a chunk that is about to be forwarded.
func (n *network) getConditions(direction link) (isBlocked bool, delay time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.hasHeldData = n.hasHeldData || n.isBlocked[direction]
	return n.isBlocked[direction], n.senderDelays[direction.sender] + rand.N(n.maxDelay+1)
}

func (n *network) updateState(update func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	update()
}

// blockOneWay stops all data from senders to receivers.
func (n *network) blockOneWay(senders, receivers []string) {
	harness.LogStep(n.t, "block", senders, "to", receivers)
	n.updateState(func() {
		for _, sender := range senders {
			for _, receiver := range receivers {
				n.isBlocked[link{sender, receiver}] = true
			}
		}
	})
}

func (n *network) blockBothWays(first, second []string) {
	n.blockOneWay(first, second)
	n.blockOneWay(second, first)
}

// setMaxDelay delays each chunk on every link by a random time of at most maxDelay.
func (n *network) setMaxDelay(maxDelay time.Duration) {
	n.updateState(func() { n.maxDelay = maxDelay })
}

func (n *network) delaySenders(delay time.Duration, senders ...string) {
	harness.LogStep(n.t, "delay", senders, "by", delay)
	n.updateState(func() {
		for _, sender := range senders {
			n.senderDelays[sender] = delay
		}
	})
}

// closeConnections discards the undelivered data of the connections that isSelected accepts.
func (n *network) closeConnections(isSelected func(dial link) bool) {
	n.updateState(func() {
		for dial, cancel := range n.connections {
			if isSelected(*dial) {
				cancel()
			}
		}
	})
}

func (n *network) healLinks() {
	harness.LogStep(n.t, "heal the network")
	n.updateState(func() { clear(n.isBlocked); clear(n.senderDelays); n.maxDelay, n.hasHeldData = 0, false })
}
