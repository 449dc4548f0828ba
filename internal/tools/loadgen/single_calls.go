package loadgen

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/platform/nodepool"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
	"github.com/pollard-pay/pollard/internal/platform/syntax"
	"github.com/pollard-pay/pollard/internal/tools/loadgen/callclient"
)

const (
	// overloadRetryDelay is a node's hint with resource_exhausted.
	overloadRetryDelay = 250 * time.Millisecond
	// indirectAttemptTimeout bounds an attempt on a node that forwards it, since its probes do not show whether it reaches the leader.
	indirectAttemptTimeout = 10 * time.Second
	// connectDelay lets the pool probe every node before the load starts.
	connectDelay = 100 * time.Millisecond
)

// singleCaller sends one transfer or read in each call, at a fraction of the SDK's cost. It shares the SDK's routing and
// detection of failed nodes.
type singleCaller struct {
	options  *Options
	pool     *nodepool.Pool
	encoding encoding
	stop     context.CancelCauseFunc

	clientOptions callclient.Options
	// table belongs to the pool's newest routes that a call has seen. mutex guards its replacement, and clients.
	table atomic.Pointer[clientTable]
	mutex sync.Mutex
	// clients has an entry for each nodepool.Target.Available that had not ended at the last replacement.
	clients map[context.Context]*callclient.Client
}

// clientTable has a client for each of the routes' targets.
type clientTable struct {
	routes  *nodepool.Routes
	clients []*callclient.Client
}

// newSingleCaller returns once its connections are open. The caller closes the pool.
func newSingleCaller(options *Options, stop context.CancelCauseFunc) (*singleCaller, error) {
	s := &singleCaller{
		options: options, encoding: binaryEncoding{}, stop: stop, clients: map[context.Context]*callclient.Client{},
		clientOptions: callclient.Options{Token: options.Config.Token, ConnectionCount: options.getConnectionCount()},
	}
	if options.UsesHTTP1 {
		s.encoding, s.clientOptions.Protocol = jsonEncoding{}, callclient.ProtocolJSONOverHTTP1
	} else if options.Interface == InterfaceJSON {
		s.encoding, s.clientOptions.Protocol = jsonEncoding{}, callclient.ProtocolJSON
	}
	if options.Config.CACertificate != "" {
		s.clientOptions.RootCAs = x509.NewCertPool()
		s.clientOptions.RootCAs.AppendCertsFromPEM([]byte(options.Config.CACertificate)) // The SDK has validated it.
	}
	var err error
	s.pool, err = nodepool.New(nodepool.Options{
		Endpoints: options.Config.Endpoints, Token: options.Config.Token, RootCAs: s.clientOptions.RootCAs, Discover: true, UseJSON: true,
	})
	if err != nil {
		return nil, err
	}
	time.Sleep(connectDelay)
	if table, err := s.getTable(time.Now()); err == nil {
		for _, connections := range table.clients {
			connections.WaitForConnections()
		}
	}
	return s, nil
}

// getTable has the errors of nodepool.Pool.GetRoutes.
func (s *singleCaller) getTable(startedAt time.Time) (*clientTable, error) {
	routes, err := s.pool.GetRoutes(startedAt)
	if err != nil {
		return nil, err
	}
	if table := s.table.Load(); table != nil && table.routes == routes {
		return table, nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.clients, func(available context.Context, _ *callclient.Client) bool { return available.Err() != nil })
	table := &clientTable{routes: routes}
	for _, target := range routes.Targets {
		if s.clients[target.Available] == nil {
			endpoint, _ := syntax.ParseURL(target.Endpoint) // The pool has validated it.
			s.clients[target.Available] = callclient.New(target.Available, endpoint, s.clientOptions)
		}
		table.clients = append(table.clients, s.clients[target.Available])
	}
	s.table.Store(table)
	return table, nil
}

// answerHandler interprets the attempts of one call. Its methods never overlap.
type answerHandler interface {
	// handleAnswer gets an attempt's response or its temporary error, and then ends the call or resends it.
	handleAnswer(call *singleCall, response []byte, err error)
	// handleAbort ends the call after its timeout or a permanent error.
	handleAbort(err error)
}

// singleCall is a request with its attempts, of which one at a time is open.
type singleCall struct {
	caller    *singleCaller
	procedure string
	request   []byte
	// account selects the node.
	account   uint64
	handler   answerHandler
	startedAt time.Time

	// node has the newest attempt, and the next one avoids failedNode.
	node, failedNode *nodepool.Node
	isIndirect       bool
	resendCount      int
}

func (s *singleCaller) startCall(procedure string, request []byte, account uint64, handler answerHandler) {
	call := &singleCall{caller: s, procedure: procedure, request: request, account: account, handler: handler, startedAt: time.Now()}
	call.sendAttempt(s.options.Timeout)
}

func (c *singleCall) sendAttempt(remaining time.Duration) {
	table, err := c.caller.getTable(c.startedAt)
	if errors.Is(err, nodepool.ErrNoNode) {
		c.scheduleResend(0)
		return
	} else if err != nil {
		go c.handler.handleAbort(err)
		return
	}
	index := table.routes.SelectTarget(c.account, c.failedNode)
	c.node, c.failedNode = table.routes.Targets[index].Node, nil
	c.isIndirect = table.routes.IsIndirect(c.account, c.node)
	timeout := min(remaining, cmp.Or(c.caller.options.AttemptTimeout, remaining))
	if c.isIndirect {
		timeout = min(timeout, indirectAttemptTimeout)
	}
	c.node.AddRequests(1)
	table.clients[index].Send(&callclient.Call{Procedure: c.procedure, Request: c.request, Timeout: timeout, Done: c.finishAttempt})
}

func (c *singleCall) finishAttempt(response []byte, err error) {
	c.node.AddRequests(-1)
	switch {
	case err == nil || isRefusal(err):
		c.node.RecordAnswer()
	case nodepool.IsPermanent(err):
		c.handler.handleAbort(err)
		return
	case connect.CodeOf(err) != connect.CodeDeadlineExceeded || c.isIndirect:
		c.failedNode = c.node
		c.caller.pool.ReportFailure(c.node)
	}
	c.handler.handleAnswer(c, response, err)
}

// isRefusal reports whether a node at a limit has failed the call without executing it.
func isRefusal(err error) bool {
	return err != nil && connect.CodeOf(err) == connect.CodeResourceExhausted
}

// scheduleResend makes another attempt after at least delay, or aborts the call at its timeout.
func (c *singleCall) scheduleResend(delay time.Duration) {
	deadline := c.startedAt.Add(c.caller.options.Timeout)
	delay = max(rpc.AddJitter(delay), nodepool.ComputeBackoff(c.resendCount))
	c.resendCount++
	time.AfterFunc(min(delay, time.Until(deadline)), func() {
		if remaining := time.Until(deadline); remaining > 0 {
			c.sendAttempt(remaining)
		} else {
			c.handler.handleAbort(context.DeadlineExceeded)
		}
	})
}

func (s *singleCaller) submitBatch(b *batch, onUpdates func([]client.Update)) {
	next := &b.transfers[0].payment
	handler := &transferHandler{caller: s, onUpdates: onUpdates}
	handler.update[0].ID, handler.update[0].From = next.id, next.from
	s.startCall(pollardv1connect.LedgerServiceCreateTransfersProcedure, s.encoding.encodeTransfer(next), next.from, handler)
}

// transferHandler resends a transfer under its ID until it has an outcome, by the SDK's rules.
type transferHandler struct {
	caller    *singleCaller
	onUpdates func([]client.Update)
	// update has the receipt to report if the call ends now.
	update [1]client.Update
	// isInDoubt is set once an attempt may have executed the transfer. A refusal describes one attempt, so from then on none is reported.
	isInDoubt bool
}

func (h *transferHandler) handleAnswer(call *singleCall, response []byte, err error) {
	key := h.update[0].Key()
	answer := client.Receipt{ID: key.ID, From: key.From}
	if isRefusal(err) {
		answer.Status, answer.Reason, answer.RetryAfter = client.StatusRefused, receipt.RefusalOverloaded.String(), overloadRetryDelay
	} else if err == nil {
		if err := h.caller.encoding.decodeReceipt(response, &answer); err != nil {
			h.handleAbort(fmt.Errorf("the answer to transfer %s of account %d: %w", key.ID, key.From, err))
			return
		}
	}
	isRefused := answer.Status == client.StatusRefused
	switch {
	case answer.IsOrdered(), isRefused && !h.isInDoubt && (answer.RetryAfter == 0 || !h.caller.options.RetryRefusals):
		h.reportReceipt(&answer, true)
		return
	case isRefused && h.isInDoubt && answer.RetryAfter == 0:
		h.handleAbort(context.DeadlineExceeded)
		return
	case answer.IsPending(), answer.Status == client.StatusDropped, isRefused && !h.isInDoubt:
		h.reportReceipt(&answer, false)
	}
	if !isRefused && answer.Status != client.StatusDropped {
		h.isInDoubt = true
	}
	if err == nil && (answer.Status == client.StatusUnknown || answer.Reason == receipt.RefusalUnavailable.String() || call.isIndirect && !isRefused) {
		call.failedNode = call.node
	}
	call.scheduleResend(answer.RetryAfter)
}

func (h *transferHandler) handleAbort(err error) {
	if !errors.Is(err, context.DeadlineExceeded) {
		h.caller.stop(err)
	}
	last := h.update[0].Receipt
	if h.isInDoubt || last.Status != client.StatusRefused {
		last = client.Receipt{ID: last.ID, From: last.From}
	}
	h.reportReceipt(&last, true)
}

func (h *transferHandler) reportReceipt(answer *client.Receipt, isLast bool) {
	h.update[0].Receipt, h.update[0].Last = *answer, isLast
	h.onUpdates(h.update[:])
}

// readHandler resends a read after a temporary error. It gets the response or the error that ends the call.
type readHandler func(response []byte, err error)

func (h readHandler) handleAnswer(call *singleCall, response []byte, err error) {
	switch {
	case err == nil || isRefusal(err) && !call.caller.options.RetryRefusals:
		h(response, err)
	case isRefusal(err):
		call.scheduleResend(overloadRetryDelay)
	default:
		call.scheduleResend(0)
	}
}

func (h readHandler) handleAbort(err error) { h(nil, err) }

func (s *singleCaller) readAccounts(ids []uint64, done func([]client.Account, error)) {
	request := s.encoding.encodeAccountRead(ids[0])
	s.startCall(pollardv1connect.LedgerServiceGetAccountsProcedure, request, ids[0], readHandler(func(response []byte, err error) {
		accounts := make([]client.Account, 1)
		if err == nil {
			err = s.checkDecoded(s.encoding.decodeAccount(response, &accounts[0]))
		}
		done(accounts, err)
	}))
}

func (s *singleCaller) readReceipts(keys []client.Key, done func([]client.Receipt, error)) {
	request := s.encoding.encodeReceiptRead(keys[0])
	s.startCall(pollardv1connect.LedgerServiceGetTransfersProcedure, request, keys[0].From, readHandler(func(response []byte, err error) {
		receipts := []client.Receipt{{ID: keys[0].ID, From: keys[0].From}}
		if err == nil {
			err = s.checkDecoded(s.encoding.decodeReceipt(response, &receipts[0]))
		}
		done(receipts, err)
	}))
}

// checkDecoded ends the run after a malformed response, and returns err.
func (s *singleCaller) checkDecoded(err error) error {
	if err != nil {
		s.stop(fmt.Errorf("the answer to a read: %w", err))
	}
	return err
}
