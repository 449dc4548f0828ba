package gateway

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"github.com/google/uuid"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/platform/callserver/callservertest"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/peers"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

const (
	testShardCount  = 4
	testMemoryBytes = 64 << 20
	testHeight      = 10
	testID          = "0194f0a2-7c1e-7d3a-9b55-3f2a1c9e8d40"
	otherID         = "0194f0a2-7c1e-7d3a-9b55-3f2a1c9e8d41"
	// The fake node withholds its answers about stalledAccount until resume is called.
	stalledAccount = 3
)

// fakeNode finalizes every operation at once.
type fakeNode struct {
	backend.Node
	// discardsOperations is set by benchmarks.
	discardsOperations bool
	peerConfigVersion  atomic.Uint64
	onLookup           atomic.Pointer[func()]

	mutex      sync.Mutex
	operations []block.Operation
	options    receipt.Options
	stalled    []func()
}

func (*fakeNode) Name() string { return "node-1" }
func (*fakeNode) Genesis() *wire.Genesis {
	return &wire.Genesis{ShardCount: testShardCount, Supply: 1000}
}

func (n *fakeNode) Submit(operations []block.Operation, options receipt.Options, deliver func([]receipt.Update)) {
	if !n.discardsOperations {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.operations, n.options = append(n.operations, operations...), options
	}
	// A batch of 1,024 over 64 shards is answered in parts of 16.
	updates := make([]receipt.Update, 0, min(2*len(operations), 16))
	for index := range operations {
		answer := receipt.Receipt{Status: receipt.StatusAccepted, Shard: operations[index].Shard(testShardCount), Epoch: 1, Number: 2}
		if options.Wait == receipt.WaitOutcome {
			updates = append(updates, receipt.Update{Index: index, Receipt: answer})
		}
		answer.Status, answer.Height = receipt.StatusFinal, testHeight
		if operations[index].Kind == block.KindCreateAccount {
			answer.Account = block.NewAccountID(answer.Shard, 100, testShardCount)
		}
		final := receipt.Update{Index: index, Last: true, Receipt: answer}
		if operations[index].From == stalledAccount {
			n.stalled = append(n.stalled, func() { deliver([]receipt.Update{final}) })
		} else {
			updates = append(updates, final)
		}
		if len(updates) >= 16 || index == len(operations)-1 {
			deliver(updates)
			updates = updates[:0]
		}
	}
}

func (n *fakeNode) Lookup(lookups []receipt.Lookup, _ query.Options, done func([]receipt.Receipt)) {
	if hook := n.onLookup.Load(); hook != nil {
		(*hook)()
	}
	answers := make([]receipt.Receipt, len(lookups))
	for index, lookup := range lookups {
		answers[index] = receipt.Receipt{Status: receipt.StatusFinal, Epoch: lookup.Epoch, HoldEnding: block.KindVoid}
	}
	done(answers)
}

// Query finds no operation.
func (*fakeNode) Query(_ block.ShardID, _ block.Height, request *wire.ShardQuery, _ query.Options, done func(*wire.ShardAnswer, error)) {
	done(&wire.ShardAnswer{Operations: make([][]byte, len(request.GetOperations().GetKeys()))}, nil)
}

func (n *fakeNode) GetReplicaReports(_ time.Duration, done func([]*wire.ReplicaReport)) {
	done([]*wire.ReplicaReport{{Node: "node-2", ConfigVersion: n.peerConfigVersion.Load()}})
}

func (n *fakeNode) resume() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, deliver := range n.stalled {
		deliver()
	}
	n.stalled = nil
}

func (n *fakeNode) takeOperations() ([]block.Operation, receipt.Options) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	operations := n.operations
	n.operations = nil
	return operations, n.options
}

// fakeChain has a view that may lag behind the committed one until the next ReadIndex.
type fakeChain struct {
	backend.Chain
	view, committed       atomic.Pointer[chain.View]
	lacksMajority, isHung atomic.Bool
	// healthySince is in Unix milliseconds.
	healthySince atomic.Int64
	ledgerTime   atomic.Uint64
	// hasLeader makes Health name an ordering leader.
	hasLeader atomic.Bool
	// staleness applies while the chain is healthy.
	staleness atomic.Int64
	maxLag    atomic.Int64
	// lastReadTime is the start of the newest ReadIndex.
	lastReadTime atomic.Pointer[time.Time]
}

func (c *fakeChain) LedgerTime() block.Timestamp { return block.Timestamp(c.ledgerTime.Load()) }

func (c *fakeChain) View() *chain.View { return c.view.Load() }

func (c *fakeChain) Health() client.Health {
	health := client.Health{Healthy: !c.lacksMajority.Load(), Since: time.UnixMilli(c.healthySince.Load())}
	if c.hasLeader.Load() {
		health.Leader = "orderer-1"
	}
	return health
}

func (c *fakeChain) GetMaxLag() time.Duration { return time.Duration(c.maxLag.Load()) }

func (c *fakeChain) GetStaleness() time.Duration {
	if health := c.Health(); !health.Healthy {
		return time.Since(health.Since)
	}
	return time.Duration(c.staleness.Load())
}

func (c *fakeChain) ReadIndex(done func(block.Height, error)) {
	c.lastReadTime.Store(new(time.Now()))
	if c.isHung.Load() {
		return
	}
	if c.lacksMajority.Load() {
		done(0, errors.New("no ordering majority"))
		return
	}
	c.view.Store(c.committed.Load())
	done(c.View().Height, nil)
}

// commit changes the chain without updating the node's view.
func (c *fakeChain) commit(change func(*chain.View)) {
	view := c.committed.Load().Clone()
	view.Config = proto.CloneOf(view.Config)
	view.Config.Version++
	change(view)
	c.committed.Store(view)
}

type fixture struct {
	isCatchingUp  atomic.Bool
	node          *fakeNode
	chain         *fakeChain
	gateway       *Gateway
	condition     atomic.Pointer[peers.Condition]
	metrics       *prometheus.Registry
	server        testServer
	h2c           *http.Client
	grpcTransport connect.Transport
}

// newTestToken returns a token whose text is its name.
func newTestToken(name string, rateLimit uint64, scopes ...string) *wire.TokenConfig {
	hash := sha256.Sum256([]byte(name))
	return &wire.TokenConfig{Name: name, Hash: hash[:], Scopes: scopes, RateLimit: rateLimit}
}

// testServer is the node's API port.
type testServer struct {
	URL   string
	http1 *http.Client
}

// Client returns a client of HTTP/1.1.
func (s testServer) Client() *http.Client { return s.http1 }

func (s testServer) getAddress() string { return strings.TrimPrefix(s.URL, "http://") }

func newFixture(t testing.TB, services ...func(*connect.Server)) *fixture {
	node := new(fakeNode)
	f := newFixtureWithoutServer(t, node, services...)
	f.node = node
	f.startServer(t)
	return f
}

func (f *fixture) startServer(t testing.TB) {
	f.server = testServer{callservertest.Start(t, f.gateway.NewHandler(f.gateway)), &http.Client{Transport: new(http.Transport)}}
	var clientProtocols http.Protocols
	clientProtocols.SetUnencryptedHTTP2(true)
	f.h2c = &http.Client{Transport: &http.Transport{Protocols: &clientProtocols}}
	f.grpcTransport = connecthttp.NewTransport(f.h2c, f.server.URL, connecthttp.WithGRPC())
}

func newFixtureWithoutServer(t testing.TB, node backend.Node, services ...func(*connect.Server)) *fixture {
	view := &chain.View{Height: testHeight, Config: &wire.Config{
		ActiveVersion: version.Max,
		Nodes:         []*wire.NodeConfig{{Name: "node-1", Endpoint: "http://node-1"}, {Name: "node-2", Endpoint: "http://node-2", Draining: true}},
		Tokens: []*wire.TokenConfig{
			newTestToken("read", 0, "read"), newTestToken("transfer", 0, "transfer"), newTestToken("admin", 0, "admin"),
			newTestToken("limited", 2, "read", "transfer"), newTestToken("treasury", 0, "treasury"), newTestToken("backup", 0, "backup"),
			newTestToken("account_control", 0, "account_control"), newTestToken("cluster", 0, "cluster"), newTestToken("token", 0, "token"),
		},
	}}
	for range testShardCount {
		view.Shards = append(view.Shards, chain.ShardStatus{Epoch: 1, Leader: "node-1", AccountCount: 100})
	}
	f := &fixture{chain: new(fakeChain), metrics: prometheus.NewRegistry()}
	f.chain.view.Store(view)
	f.chain.committed.Store(view)
	f.condition.Store(new(peers.Condition))
	f.gateway = New(Options{
		Node: node, Chain: f.chain, Services: services, Metrics: f.metrics, MemoryBytes: testMemoryBytes,
		GetCondition: f.condition.Load, IsCatchingUp: f.isCatchingUp.Load, NewPeerTLSConfig: func() *tls.Config { return nil },
	})
	t.Cleanup(f.gateway.Drain)
	return f
}

// getMetric returns the value of the series of name whose first label is label.
func (f *fixture) getMetric(t testing.TB, name, label string) float64 {
	families, err := f.metrics.Gather()
	requireNoError(t, err)
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			if family.GetName() == name && metric.GetLabel()[0].GetValue() == label {
				return metric.GetGauge().GetValue() + metric.GetCounter().GetValue()
			}
		}
	}
	return 0
}

func (f *fixture) getUsedRatio(t *testing.T, class string) float64 {
	return f.getMetric(t, "pollard_api_capacity_used_ratio", class)
}

func (f *fixture) requireLimited(t *testing.T, cause admission.Cause) {
	t.Helper()
	if f.getMetric(t, "pollard_api_limited_total", string(cause)) == 0 {
		t.Errorf("no limit was counted with cause %s", cause)
	}
}

func (f *fixture) requirePayment(t *testing.T, token string) {
	t.Helper()
	response, err := f.newClient(token).CreateTransfers(t.Context(), &pollardv1.CreateTransfersRequest{Transfers: newTransfers(1)})
	requireNoError(t, err)
	requireOutcomes(t, response.GetReceipts(), "FINAL")
}

func waitUntil(t *testing.T, description string, check func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !check(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

// dialGRPC returns a gRPC client that sends token.
func (f *fixture) dialGRPC(token string) *connect.Client {
	return connect.NewClient(f.grpcTransport,
		func(next connect.ClientFunc) connect.ClientFunc {
			return func(ctx context.Context, spec connect.Spec) (connect.ClientStream, error) {
				info, _ := connect.CallInfoForClientContext(ctx)
				info.RequestHeader().Set("Authorization", "Bearer "+token)
				if info.RequestHeader().Get(rpc.ReplayHeader) == "" {
					info.RequestHeader().Set(rpc.ReplayHeader, rpc.ReplayNever)
				}
				return next(ctx, spec)
			}
		})
}

func (f *fixture) newClient(token string) pollardv1connect.LedgerServiceClient {
	return pollardv1connect.NewLedgerServiceClient(f.dialGRPC(token))
}

// postJSON makes a call as curl does.
func (f *fixture) postJSON(t *testing.T, token, method, body string) (statusCode int, answer string) {
	t.Helper()
	return f.post(t, token, method, "application/json", body)
}

func (f *fixture) newRequest(t *testing.T, token, method, contentType string, body io.Reader) *http.Request {
	request, err := http.NewRequest(http.MethodPost, f.server.URL+"/pollard.v1.LedgerService/"+method, body)
	requireNoError(t, err)
	request.Header.Set("Content-Type", contentType)
	request.Header.Set(rpc.ReplayHeader, rpc.ReplayNever)
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	return request
}

func (f *fixture) post(t *testing.T, token, method, contentType, body string) (statusCode int, answer string) {
	t.Helper()
	response, err := f.server.Client().Do(f.newRequest(t, token, method, contentType, strings.NewReader(body)))
	requireNoError(t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	return response.StatusCode, string(data)
}

func newTransfers(payers ...uint64) []*pollardv1.Transfer {
	transfers := make([]*pollardv1.Transfer, len(payers))
	for index, from := range payers {
		transfers[index] = &pollardv1.Transfer{Id: uuid.NewString(), From: from, To: from + 1, Amount: 250}
	}
	return transfers
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireCode(t *testing.T, err error, expected connect.Code) {
	t.Helper()
	if err == nil || connect.CodeOf(err) != expected {
		t.Fatalf("error is %v, expected code %s", err, expected)
	}
}

// requireOutcomes compares each receipt's status and reason with text such as "FINAL REFUSED:invalid".
func requireOutcomes(t *testing.T, receipts []*pollardv1.Receipt, expected string) {
	t.Helper()
	var outcomes []string
	for _, answer := range receipts {
		outcomes = append(outcomes, strings.TrimSuffix(strings.TrimPrefix(answer.GetStatus().String(), "STATUS_")+":"+answer.GetReason(), ":"))
	}
	if actual := strings.Join(outcomes, " "); actual != expected {
		t.Fatalf("outcomes are %q, expected %q: %v", actual, expected, receipts)
	}
}
