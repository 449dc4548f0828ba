package gateway

import (
	"fmt"
	"net/http"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/internal/ordering"
)

var (
	errDraining   = connect.NewError(connect.CodeUnavailable, "this node is shutting down: use another endpoint")
	errStarting   = connect.NewError(connect.CodeUnavailable, "this node has not reached the orderers since it started")
	errNotMember  = connect.NewError(connect.CodeUnavailable, "this node is not in the cluster's configuration")
	errOldConfig  = connect.NewError(connect.CodeUnavailable, "this node is cut off from the orderers and lacks a change of the configuration: use another endpoint")
	errNoMajority = connect.NewError(connect.CodeUnavailable, "this node cannot reach an ordering majority")
)

func (g *Gateway) checkServing() error {
	switch view := g.chain.View(); {
	case g.draining.Err() != nil:
		return errDraining
	case view == nil:
		return errStarting
	case view.Config.GetVersion() < g.peerConfigVersion.Load():
		return errOldConfig
	case ordering.FindNode(view.Config, g.node.Name()) == nil:
		return errNotMember
	}
	return nil
}

// serveReadiness tells a load balancer whether to send calls to this node.
func (g *Gateway) serveReadiness(writer http.ResponseWriter, _ *http.Request) {
	err := g.checkServing()
	if err == nil && !g.chain.Health().Healthy {
		err = errNoMajority
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(writer, "ok")
}
