package nodepool

import (
	"context"
	"errors"
	"slices"

	"connectrpc.com/connect/v2"
)

// CallUnavailableNodes runs request on each node in turn, although its probes fail, and reports whether one call
// succeeded. It is for the diagnosis of a cluster in which no node is available.
func (p *Pool) CallUnavailableNodes(ctx context.Context, request func(context.Context, *connect.Client) error) bool {
	p.mutex.Lock()
	nodes := slices.Clone(p.nodes)
	p.mutex.Unlock()
	return slices.ContainsFunc(nodes, func(node *Node) bool {
		ctx, cancel := context.WithTimeout(ctx, probeTimeout)
		defer cancel()
		err := request(ctx, node.Calls)
		if errors.Is(err, errUnknownLength) {
			err = request(ctx, node.Calls) // The client has changed its protocol.
		}
		return err == nil
	})
}
