package gateway

import (
	"fmt"
	"net/http"

	"connectrpc.com/connect/v2"
)

var (
	errDraining = connect.NewError(connect.CodeUnavailable, "this node is shutting down: use another endpoint")
	errStarting = connect.NewError(connect.CodeUnavailable, "this node has not reached the orderers since it started")
)

func (g *Gateway) checkServing() error {
	switch {
	case g.draining.Err() != nil:
		return errDraining
	case g.chain.View() == nil:
		return errStarting
	}
	return nil
}

// serveReadiness tells a load balancer whether to send calls to this node.
func (g *Gateway) serveReadiness(writer http.ResponseWriter, _ *http.Request) {
	if err := g.checkServing(); err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(writer, "ok")
}
