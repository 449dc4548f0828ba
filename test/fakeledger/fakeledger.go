// Package fakeledger serves plain transfers and reads of the public API from memory, on several
// loopback endpoints. Tests of clients use it to script answers that a real cluster gives rarely or,
// for a checker, never.
package fakeledger

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/client"
)

// Shard s is led by node s, and accounts 1 to AccountCount open with InitialBalance.
const (
	NodeCount      = 3
	AccountCount   = 3000
	InitialBalance = 1_000_000
	token          = "test-token"
)

// Hooks replace the correct behavior. They run under the cluster's mutex.
type Hooks struct {
	// Submit returns the receipts for one attempt of a transfer, of which the last one ends the attempt.
	// If that is nil, the attempt never ends. The default is Accept(cluster.Execute(transfer)).
	Submit func(cluster *Cluster, node int, transfer *pollardv1.Transfer) []*pollardv1.Receipt
	// Route, Read and Lookup may change an answer.
	Route  func(node int, response *pollardv1.GetRoutingResponse)
	Read   func(*pollardv1.GetAccountsResponse)
	Lookup func(*pollardv1.TransferKey, *pollardv1.Receipt) *pollardv1.Receipt
}

// Cluster is a set of endpoints with one shared state.
type Cluster struct {
	Config client.Config
	Nodes  [NodeCount]*Node
	// Changes has each balance less InitialBalance. Only hooks may use it.
	Changes map[uint64]int64

	hooks    Hooks
	mutex    sync.Mutex
	height   uint64
	outcomes map[outcomeKey]*pollardv1.Receipt
}

type outcomeKey struct {
	id   string
	from uint64
}

// Node is one endpoint.
type Node struct {
	pollardv1connect.UnimplementedLedgerServiceHandler
	// Paused makes the node accept requests and answer none. Stale makes it report height 0.
	Paused, Stale atomic.Bool
	// MaxBatchSize is the size of the largest batch of transfers so far.
	MaxBatchSize atomic.Int64

	cluster *Cluster
	index   int
	server  *httptest.Server
}

// Start serves a new cluster until the test ends.
func Start(t testing.TB, hooks Hooks) *Cluster {
	c := &Cluster{
		Config: client.Config{Token: token}, Changes: map[uint64]int64{}, hooks: hooks,
		outcomes: map[outcomeKey]*pollardv1.Receipt{},
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range c.Nodes {
		node := &Node{cluster: c, index: index}
		node.server = httptest.NewUnstartedServer(node.NewHandler())
		node.server.Config.Protocols = &http.Protocols{}
		node.server.Config.Protocols.SetUnencryptedHTTP2(true)
		node.server.Config.Protocols.SetHTTP1(true)
		node.server.Start()
		t.Cleanup(node.Kill)
		c.Nodes[index], c.Config.Endpoints = node, append(c.Config.Endpoints, node.server.URL)
	}
	return c
}

// StartSingleNode is Start with only node 0 known to clients, so that the answer to each attempt arrives. With a second node,
// the SDK abandons the attempts of one that a busy machine has delayed. A test that counts attempts needs it.
func StartSingleNode(t testing.TB, hooks Hooks) *Cluster {
	changeRouting := hooks.Route
	hooks.Route = func(node int, routing *pollardv1.GetRoutingResponse) {
		routing.Endpoints = routing.GetEndpoints()[:1]
		for _, shard := range routing.GetShards() {
			shard.Endpoint = routing.GetEndpoints()[0]
		}
		if changeRouting != nil {
			changeRouting(node, routing)
		}
	}
	c := Start(t, hooks)
	c.Config.Endpoints = c.Config.Endpoints[:1]
	return c
}

// NewHandler returns the node's API.
func (n *Node) NewHandler() http.Handler {
	server, mux := connect.NewServer(n.interceptCall), http.NewServeMux()
	pollardv1connect.RegisterLedgerServiceHandler(server, n)
	connecthttp.Mount(mux, server)
	return mux
}

// Kill closes the node's listener and connections.
func (n *Node) Kill() { _ = n.server.Config.Close() }

func (n *Node) interceptCall(next connect.ServerFunc) connect.ServerFunc {
	return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
		if info, _ := connect.CallInfoForServerContext(ctx); info.RequestHeader().Get("Authorization") != "Bearer "+token {
			return connect.NewError(connect.CodeUnauthenticated, "the token is unknown")
		}
		if n.Paused.Load() {
			<-ctx.Done()
			return ctx.Err()
		}
		return next(ctx, spec, stream)
	}
}

// Execute applies a transfer once and returns its outcome. Only hooks may call it.
func (c *Cluster) Execute(transfer *pollardv1.Transfer) *pollardv1.Receipt {
	key := outcomeKey{id: transfer.Id, from: transfer.From}
	if c.outcomes[key] != nil {
		return c.outcomes[key]
	}
	c.height++
	outcome := &pollardv1.Receipt{
		Status: client.StatusFinal, Shard: uint32(transfer.From % NodeCount), Epoch: 1, Number: c.height, Height: c.height,
	}
	if amount := int64(transfer.Amount); amount > InitialBalance+c.Changes[transfer.From] {
		outcome.Status, outcome.Reason = client.StatusRejected, "insufficient_funds"
	} else {
		c.Changes[transfer.From] -= amount
		c.Changes[transfer.To] += amount
	}
	c.outcomes[key] = outcome
	return outcome
}

// Accept returns the pending receipt that precedes an outcome, and the outcome.
func Accept(outcome *pollardv1.Receipt) []*pollardv1.Receipt {
	pending := &pollardv1.Receipt{Status: client.StatusAccepted, Shard: outcome.Shard, Epoch: outcome.Epoch, Number: outcome.Number}
	if outcome.Status == client.StatusRejected {
		pending.Status = client.StatusRejectionPending
	}
	return []*pollardv1.Receipt{pending, outcome}
}

func (n *Node) submitBatch(transfers []*pollardv1.Transfer) *pollardv1.BatchReceipts {
	c := n.cluster
	c.mutex.Lock()
	defer c.mutex.Unlock()
	n.MaxBatchSize.Store(max(n.MaxBatchSize.Load(), int64(len(transfers))))
	batch := &pollardv1.BatchReceipts{}
	for index, transfer := range transfers {
		var receipts []*pollardv1.Receipt
		if c.hooks.Submit != nil {
			receipts = c.hooks.Submit(c, n.index, transfer)
		} else {
			receipts = Accept(c.Execute(transfer))
		}
		for position, receipt := range receipts {
			if receipt != nil {
				batch.Receipts, batch.Indexes = append(batch.Receipts, receipt), append(batch.Indexes, uint32(index))
				batch.Last = append(batch.Last, position == len(receipts)-1)
			}
		}
	}
	return batch
}

// SubmitTransfers implements pollard.v1.LedgerService.
func (n *Node) SubmitTransfers(_ context.Context, stream pollardv1connect.LedgerServiceSubmitTransfersServerStream) error {
	for {
		request, err := stream.Receive()
		if err != nil {
			return err
		}
		if n.Paused.Load() {
			continue
		}
		batch := n.submitBatch(request.Transfers)
		batch.BatchId = request.BatchId
		if err := stream.Send(&pollardv1.SubmitTransfersResponse{Batches: []*pollardv1.BatchReceipts{batch}}); err != nil {
			return err
		}
	}
}

// CreateTransfers implements pollard.v1.LedgerService.
func (n *Node) CreateTransfers(ctx context.Context, request *pollardv1.CreateTransfersRequest) (*pollardv1.CreateTransfersResponse, error) {
	batch, response := n.submitBatch(request.Transfers), &pollardv1.CreateTransfersResponse{}
	for position, receipt := range batch.Receipts {
		if batch.Last[position] {
			transfer := request.Transfers[batch.Indexes[position]]
			response.Receipts = append(response.Receipts, addKey(receipt, transfer.Id, transfer.From))
		}
	}
	if len(response.Receipts) < len(request.Transfers) {
		<-ctx.Done()
	}
	return response, ctx.Err()
}

// addKey returns a copy of receipt with an identity, unless a hook has given it one.
func addKey(receipt *pollardv1.Receipt, id string, from uint64) *pollardv1.Receipt {
	keyed := &pollardv1.Receipt{Id: id, From: from}
	proto.Merge(keyed, receipt)
	return keyed
}

// GetTransfers implements pollard.v1.LedgerService.
func (n *Node) GetTransfers(_ context.Context, request *pollardv1.GetTransfersRequest) (*pollardv1.GetTransfersResponse, error) {
	c, response := n.cluster, &pollardv1.GetTransfersResponse{}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, key := range request.Keys {
		receipt := c.outcomes[outcomeKey{id: key.Id, from: key.From}]
		if receipt == nil {
			receipt = &pollardv1.Receipt{Status: client.StatusNotFound}
		}
		if c.hooks.Lookup != nil {
			receipt = c.hooks.Lookup(key, receipt)
		}
		response.Receipts = append(response.Receipts, addKey(receipt, key.Id, key.From))
	}
	return response, nil
}

// GetAccounts implements pollard.v1.LedgerService.
func (n *Node) GetAccounts(_ context.Context, request *pollardv1.GetAccountsRequest) (*pollardv1.GetAccountsResponse, error) {
	c := n.cluster
	c.mutex.Lock()
	defer c.mutex.Unlock()
	response := &pollardv1.GetAccountsResponse{Height: c.height}
	if request.MinHeight != nil {
		response.Height = *request.MinHeight
	}
	for _, id := range request.Ids {
		if id > AccountCount {
			return nil, connect.Errorf(connect.CodeNotFound, "account %d does not exist", id)
		}
		balance := uint64(InitialBalance + c.Changes[id])
		response.Accounts = append(response.Accounts, &pollardv1.Account{Id: id, Balance: balance, Available: balance})
	}
	if c.hooks.Read != nil {
		c.hooks.Read(response)
	}
	return response, nil
}

// GetRouting implements pollard.v1.LedgerService.
func (n *Node) GetRouting(context.Context, *pollardv1.GetRoutingRequest) (*pollardv1.GetRoutingResponse, error) {
	c := n.cluster
	c.mutex.Lock()
	defer c.mutex.Unlock()
	response := &pollardv1.GetRoutingResponse{ChainId: "fake", ShardCount: NodeCount}
	if !n.Stale.Load() {
		response.Height = c.height
	}
	for shard, node := range c.Nodes {
		response.Endpoints = append(response.Endpoints, node.server.URL)
		response.Shards = append(response.Shards, &pollardv1.ShardRoute{
			Shard: uint32(shard), Endpoint: node.server.URL, Epoch: 1, AccountCount: AccountCount / NodeCount,
		})
	}
	if c.hooks.Route != nil {
		c.hooks.Route(n.index, response)
	}
	return response, nil
}

// ListBlocks implements pollard.v1.LedgerService. Every proof covers two blocks and takes 200 ms.
func (n *Node) ListBlocks(_ context.Context, request *pollardv1.ListBlocksRequest) (*pollardv1.ListBlocksResponse, error) {
	response := &pollardv1.ListBlocksResponse{}
	for height := request.FromHeight; height < request.FromHeight+uint64(request.Limit); height++ {
		response.Blocks = append(response.Blocks, &pollardv1.Block{
			Height: height, ProofDurationMicros: 200_000, ProofBlockCount: 2, ProofBlockIndex: uint32(height % 2),
		})
	}
	return response, nil
}

// GetTransferEvidence ignores the request's payee, as release 73e1cfb does.
func (*Node) GetTransferEvidence(context.Context, *pollardv1.GetTransferEvidenceRequest) (*pollardv1.GetTransferEvidenceResponse, error) {
	return &pollardv1.GetTransferEvidenceResponse{Evidence: &pollardv1.Evidence{Data: []byte("every credit")}}, nil
}

// GetStatus has no ledger time, like that of an earlier release.
func (n *Node) GetStatus(context.Context, *pollardv1.GetStatusRequest) (*pollardv1.GetStatusResponse, error) {
	return new(pollardv1.GetStatusResponse), nil
}
