package loadgen

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"maps"
	"path"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/internal/gateway/codec"
	"github.com/pollard-pay/pollard/internal/platform/nodepool"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
	"github.com/pollard-pay/pollard/internal/platform/syntax"
	"github.com/pollard-pay/pollard/internal/tools/loadgen/callclient"
	"github.com/pollard-pay/pollard/internal/tools/loadgen/timerbatch"
)

const (
	typicalRequestBytes = 128
	// indirectAttemptTimeout bounds an attempt on a node that forwards it, since its probes do not show whether it reaches the leader.
	indirectAttemptTimeout = 10 * time.Second
	// connectDelay lets the pool probe every node before the load starts.
	connectDelay = 100 * time.Millisecond
)

// singleCaller sends each call as one request to one node, at a fraction of the SDK's cost. It shares the SDK's routing and
// detection of failed nodes.
type singleCaller struct {
	options  *Options
	pool     *nodepool.Pool
	encoding codec.Codec
	stop     context.CancelCauseFunc
	resends  *timerbatch.Group
	recorder *recorder

	clientOptions callclient.Options
	// noNodeTime is when the pool last had no node. The calls of the next milliseconds do not ask it, since that takes its mutex.
	noNodeTime atomic.Pointer[time.Time]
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
func newSingleCaller(options *Options, recorder *recorder, stop context.CancelCauseFunc) (*singleCaller, error) {
	s := &singleCaller{
		options: options, encoding: codec.Binary, stop: stop, resends: timerbatch.NewGroup(), recorder: recorder,
		clients:       map[context.Context]*callclient.Client{},
		clientOptions: callclient.Options{Token: options.Config.Token, ConnectionCount: options.getConnectionCount()},
	}
	if options.UsesHTTP1 {
		s.encoding, s.clientOptions.Protocol = codec.JSON, callclient.ProtocolJSONOverHTTP1
	} else if options.Interface == InterfaceJSON {
		s.encoding, s.clientOptions.Protocol = codec.JSON, callclient.ProtocolJSON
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
	if failedAt := s.noNodeTime.Load(); failedAt != nil && time.Since(*failedAt) < timerbatch.Resolution {
		return nil, nodepool.ErrNoNode
	}
	routes, err := s.pool.GetRoutes(startedAt)
	if errors.Is(err, nodepool.ErrNoNode) {
		s.noNodeTime.Store(new(time.Now()))
	}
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

func (s *singleCaller) startCall(procedure string, message any, account uint64, handler answerHandler) {
	request, _ := s.encoding.MarshalAppend(make([]byte, 0, typicalRequestBytes), message) // The generator's messages are valid.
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
	selectTarget := table.routes.SelectReadTarget
	if c.procedure == pollardv1connect.LedgerServiceCreateTransfersProcedure && !c.caller.options.SendsWholeCalls {
		selectTarget = table.routes.SelectTarget
	}
	index := selectTarget(c.account, c.failedNode)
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
	if err != nil {
		c.caller.recorder.recordFailedAttempt(path.Base(c.procedure) + ": " + describeCause(err))
	}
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
	c.caller.resends.StartTimer(min(delay, time.Until(deadline)), func() {
		if remaining := time.Until(deadline); remaining > 0 {
			c.sendAttempt(remaining)
		} else {
			c.handler.handleAbort(context.DeadlineExceeded)
		}
	})
}
