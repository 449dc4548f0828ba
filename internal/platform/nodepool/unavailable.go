package nodepool

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
)

// CallUnavailableNodes runs request on each node in turn, although its probes fail, and reports whether one call
// succeeded. It is for the diagnosis of a cluster in which no node is available.
func (p *Pool) CallUnavailableNodes(ctx context.Context, request func(context.Context, *connect.Client) error) bool {
	return slices.ContainsFunc(p.listNodes(), func(node *Node) bool { return node.callBriefly(ctx, request) == nil })
}

func (p *Pool) listNodes() []*Node {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Clone(p.nodes)
}

func (n *Node) callBriefly(ctx context.Context, request func(context.Context, *connect.Client) error) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	err := request(ctx, n.Calls)
	if errors.Is(err, errUnknownLength) {
		err = request(ctx, n.Calls) // The client has changed its protocol.
	}
	return err
}

// CallRunningNode is Call for a request that a node serves although it is not available. It tries the nodes in the order in
// which they answer anything, so a silent one delays nothing. timeout limits each attempt, and the start of the last one.
func (p *Pool) CallRunningNode(ctx context.Context, timeout time.Duration, request func(context.Context, *connect.Client) error) error {
	type probeResult struct {
		node *Node
		err  error
	}
	var callErr, probeErr error
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline) && ctx.Err() == nil; time.Sleep(ComputeBackoff(maxBackoffDoublings)) {
		nodes := p.listNodes()
		results := make(chan probeResult, len(nodes))
		for _, node := range nodes {
			go func() {
				results <- probeResult{node, node.callBriefly(ctx, func(ctx context.Context, connection *connect.Client) error {
					_, err := pollardv1connect.NewLedgerServiceClient(connection).GetRouting(ctx, new(pollardv1.GetRoutingRequest))
					return err
				})}
			}()
		}
		for range nodes {
			result := <-results
			if result.err != nil && !isNodeAnswer(result.err) && !IsPermanent(result.err) {
				probeErr = fmt.Errorf("no node is reachable: %s: %w", result.node.Endpoint, result.err)
			} else if time.Now().Before(deadline) {
				attemptContext, cancel := context.WithTimeout(ctx, timeout)
				callErr = request(attemptContext, result.node.Calls)
				cancel()
				if callErr == nil || IsPermanent(callErr) {
					return callErr
				}
			}
		}
	}
	return cmp.Or(ctx.Err(), callErr, probeErr, ErrNoNode)
}
