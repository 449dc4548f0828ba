package gateway

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"github.com/google/uuid"
	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/follower"
	"github.com/pollard-pay/pollard/internal/grpcbridge"
	"github.com/pollard-pay/pollard/internal/ordering"
	"github.com/pollard-pay/pollard/internal/receipt"
	"github.com/pollard-pay/pollard/internal/wire"
)

const (
	testShardCount = 4
	testHeight     = 10
	testID         = "0194f0a2-7c1e-7d3a-9b55-3f2a1c9e8d40"
	otherID        = "0194f0a2-7c1e-7d3a-9b55-3f2a1c9e8d41"
	// The fake node withholds its answers about stalledAccount until resume is called.
	stalledAccount = 3
)

// fakeNode finalizes every operation at once.
type fakeNode struct {
	Node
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

func (n *fakeNode) Lookup(lookups []receipt.Lookup, _ time.Duration, done func([]receipt.Receipt)) {
	if hook := n.onLookup.Load(); hook != nil {
		(*hook)()
	}
	answers := make([]receipt.Receipt, len(lookups))
	for index, lookup := range lookups {
		answers[index] = receipt.Receipt{Status: receipt.StatusFinal, Epoch: lookup.Epoch, HoldEnding: block.KindVoid}
	}
	done(answers)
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
	Chain
	view, committed atomic.Pointer[ordering.View]
	lacksMajority   atomic.Bool
}

func (c *fakeChain) View() *ordering.View { return c.view.Load() }

func (c *fakeChain) Health() follower.Health {
	return follower.Health{Healthy: !c.lacksMajority.Load()}
}

func (c *fakeChain) ReadIndex(done func(block.Height, error)) {
	if c.lacksMajority.Load() {
		done(0, errors.New("no ordering majority"))
		return
	}
	c.view.Store(c.committed.Load())
	done(c.View().Height, nil)
}

// commit changes the chain without updating the node's view.
func (c *fakeChain) commit(change func(*ordering.View)) {
	view := c.committed.Load().Clone()
	view.Config = proto.CloneOf(view.Config)
	view.Config.Version++
	change(view)
	c.committed.Store(view)
}

type fixture struct {
	node          *fakeNode
	chain         *fakeChain
	gateway       *Gateway
	server        *httptest.Server
	h2c           *http.Client
	grpcTransport connect.Transport
}

// newTestToken returns a token whose text is its name.
func newTestToken(name string, rateLimit uint64, scopes ...string) *wire.TokenConfig {
	hash := sha256.Sum256([]byte(name))
	return &wire.TokenConfig{Name: name, Hash: hash[:], Scopes: scopes, RateLimit: rateLimit}
}

func newFixture(t testing.TB, services ...func(*connect.Server)) *fixture {
	view := &ordering.View{Height: testHeight, Config: &wire.Config{
		Nodes: []*wire.NodeConfig{{Name: "node-1", Endpoint: "http://node-1"}, {Name: "node-2", Endpoint: "http://node-2", Draining: true}},
		Tokens: []*wire.TokenConfig{
			newTestToken("read", 0, "read"), newTestToken("transfer", 0, "transfer"), newTestToken("admin", 0, "admin"),
			newTestToken("limited", 1, "read", "transfer"),
		},
	}}
	for range testShardCount {
		view.Shards = append(view.Shards, ordering.ShardStatus{Epoch: 1, Leader: "node-1", AccountCount: 100})
	}
	f := &fixture{node: new(fakeNode), chain: new(fakeChain)}
	f.chain.view.Store(view)
	f.chain.committed.Store(view)
	f.gateway = New(Options{Node: f.node, Chain: f.chain, Services: services})

	var serverProtocols, clientProtocols http.Protocols
	serverProtocols.SetHTTP1(true)
	serverProtocols.SetUnencryptedHTTP2(true)
	clientProtocols.SetUnencryptedHTTP2(true)
	f.server = httptest.NewUnstartedServer(f.gateway)
	f.server.Config.Protocols = &serverProtocols
	grpcListener, httpListener := grpcbridge.SplitListener(f.server.Listener, time.Minute)
	f.server.Listener = httpListener
	f.server.Start()
	grpcServer := f.gateway.NewGRPCServer()
	go func() { _ = grpcServer.Serve(grpcListener) }()
	f.h2c = &http.Client{Transport: &http.Transport{Protocols: &clientProtocols}}
	f.grpcTransport = connecthttp.NewTransport(f.h2c, f.server.URL, connecthttp.WithGRPC())
	if strings.HasPrefix(t.Name(), "TestGRPCLibrary") {
		f.grpcTransport = dialWithLibrary(t, f.server.Listener.Addr().String())
	}
	t.Cleanup(func() {
		defer grpcServer.Stop()
		f.gateway.Drain()
		f.server.CloseClientConnections()
		f.server.Close()
	})
	return f
}

// dialGRPC returns a gRPC client that sends token.
func (f *fixture) dialGRPC(token string) *connect.Client {
	return connect.NewClient(f.grpcTransport,
		func(next connect.ClientFunc) connect.ClientFunc {
			return func(ctx context.Context, spec connect.Spec) (connect.ClientStream, error) {
				info, _ := connect.CallInfoForClientContext(ctx)
				info.RequestHeader().Set("Authorization", "Bearer "+token)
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
	request, err := http.NewRequest(http.MethodPost, f.server.URL+"/pollard.v1.LedgerService/"+method, strings.NewReader(body))
	requireNoError(t, err)
	request.Header.Set("Content-Type", "application/json")
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := f.server.Client().Do(request)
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
