// Package client is the Go SDK of the Pollard ledger. A Client sends each operation to the leader of
// its shard, merges concurrent calls into batches, and resends across failures under the same ID.
//
// A lone call is sent at once, and a busy stream pauses for 0.25 to 1 ms between batches. Concurrent GetAccount and GetTransfer
// calls share requests. A merged read without an answer after 250 ms is repeated for each shard apart, so that a stalled shard
// does not delay the others.
//
// The client probes a node that owes answers after 60 ms of silence, and leaves it after 150 to 300 ms if another node answers.
// It also leaves a node whose height stays behind for about 1.5 s, and one that does not lead the shard and gives no outcome
// within 10 s. A node that is over 10 ms farther than the nearest gets only the payments of the shards that it leads.
//
// A resend keeps each payer's order: a dropped transfer goes ahead of its payer's later ones, and a refused one waits until the
// earlier ones have their outcomes. If a payer does not exist, its later transfers are not resent, nor are those of the payers
// that are linked to it. After an attempt whose outcome is in doubt, the client never reports StatusRefused.
package client

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/internal/platform/nodepool"
)

const (
	// DefaultTimeout bounds a call whose context has no deadline.
	DefaultTimeout = time.Minute
)

// ErrClosed is the error of every call after Close.
var ErrClosed = nodepool.ErrClosed

// Protocol selects how transfers are sent. All protocols use HTTP/2, unless Config.ViaProxy is set.
type Protocol int

const (
	// ProtocolStream merges concurrent calls into batches on one stream per node. It is the fastest.
	ProtocolStream Protocol = iota
	// ProtocolGRPC sends one unary gRPC request per call and node. It reports no interim receipts.
	ProtocolGRPC
	// ProtocolJSON is like ProtocolGRPC, with JSON requests.
	ProtocolJSON
)

// Options tune a Client. The zero value is right for most callers.
type Options struct {
	// Timeout replaces DefaultTimeout.
	Timeout  time.Duration
	Protocol Protocol
	// MaxMergedTransfers limits the batches that are merged from several calls. The default is MaxBatchSize.
	MaxMergedTransfers int
	// DisableDiscovery restricts the client to Config.Endpoints, which forward to the other nodes.
	DisableDiscovery bool
}

// Client is safe for concurrent use. A process needs only one.
type Client struct {
	options Options
	pool    *nodepool.Pool
	// streams maps each *nodepool.Node to its open *submitStream.
	streams        sync.Map
	observedHeight heightTracker
	accountReads   readBatcher[uint64, Account]
	receiptReads   readBatcher[Key, Receipt]
}

// Open returns a client with default options for the cluster that a client.json file describes.
func Open(configPath string) (*Client, error) {
	config, err := LoadConfig(configPath)
	if err != nil {
		return nil, err
	}
	return New(config, Options{})
}

// New returns a client, which connects in the background.
func New(config Config, options Options) (*Client, error) {
	if config.Token == "" {
		return nil, errors.New("client config: token is empty")
	}
	poolOptions := nodepool.Options{Endpoints: config.Endpoints, Token: config.Token, Discover: !options.DisableDiscovery, ViaProxy: config.ViaProxy}
	if config.CACertificate != "" {
		poolOptions.RootCAs = x509.NewCertPool()
		if !poolOptions.RootCAs.AppendCertsFromPEM([]byte(config.CACertificate)) {
			return nil, errors.New("client config: ca_certificate is not the PEM text of a certificate")
		}
	}
	switch options.Protocol {
	case ProtocolStream, ProtocolGRPC:
		if config.ViaProxy {
			options.Protocol = ProtocolGRPC
		}
	case ProtocolJSON:
		poolOptions.UseJSON = true
	default:
		return nil, fmt.Errorf("protocol %d is unknown", options.Protocol)
	}
	pool, err := nodepool.New(poolOptions)
	if err != nil {
		return nil, fmt.Errorf("client config: %w", err)
	}
	options.Timeout = cmp.Or(options.Timeout, DefaultTimeout)
	options.MaxMergedTransfers = min(cmp.Or(options.MaxMergedTransfers, MaxBatchSize), MaxBatchSize)
	c := &Client{options: options, pool: pool}
	c.accountReads.pool, c.accountReads.readAll = pool, c.GetAccounts
	c.receiptReads.pool, c.receiptReads.readAll = pool, c.GetTransfers
	return c, nil
}

// Close releases the connections. Calls in progress end with ErrClosed and their newest known receipts.
func (c *Client) Close() { c.pool.Close() }

// Call runs an RPC that the SDK does not wrap; pass connection to a generated client's constructor.
// After a temporary error, request runs again on another node, so it must be idempotent or resume
// where it stopped. The client's timeout bounds the retries, but not a request that is running. An
// error that is not a *connect.Error ends the call.
func (c *Client) Call(ctx context.Context, request func(ctx context.Context, connection *connect.Client) error) error {
	return c.pool.Call(ctx, rand.Uint64(), c.options.Timeout, request)
}

// service is the generated client. Its method expressions are the arguments of callUnary.
type service = pollardv1connect.LedgerServiceClient

// callUnary runs an idempotent RPC with retries, first on a near node, which is the leader of the shard of account if possible.
func callUnary[Request, Response any](ctx context.Context, c *Client, account uint64,
	method func(service, context.Context, *Request) (*Response, error), request *Request,
) (response *Response, err error) {
	deadline := c.computeDeadline(ctx, time.Now())
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	err = c.pool.Call(ctx, account, time.Until(deadline), func(ctx context.Context, connection *connect.Client) (err error) {
		response, err = method(pollardv1connect.NewLedgerServiceClient(connection), ctx, request)
		return err
	})
	if err == nil {
		c.observeResponse(response)
	}
	return response, err
}

func (c *Client) computeDeadline(ctx context.Context, now time.Time) time.Time {
	if deadline, ok := ctx.Deadline(); ok {
		return deadline
	}
	return now.Add(c.options.Timeout)
}

// observeResponse makes GetRecentAccounts include what response shows.
func (c *Client) observeResponse(response any) {
	switch response := response.(type) {
	case interface{ GetHeight() uint64 }:
		c.observeHeight(response.GetHeight())
	case interface{ GetEvidence() *pollardv1.Evidence }:
		c.observeHeight(response.GetEvidence().GetAnchorHeight())
	case *pollardv1.WatchTransfersResponse:
		if events := response.GetEvents(); len(events) > 0 {
			c.observeHeight(events[len(events)-1].GetHeight())
		}
	}
}

func (c *Client) observeHeight(height uint64) { c.observedHeight.observeHeight(height) }

func checkResponseLength(actual, expected int) error {
	if actual != expected {
		return fmt.Errorf("the response has %d elements, expected %d", actual, expected)
	}
	return nil
}
