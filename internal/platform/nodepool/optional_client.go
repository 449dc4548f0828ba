package nodepool

import (
	"context"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
)

// optionalProbeInterval is the least time between two probes of an optional port.
const optionalProbeInterval = time.Second

// optionalClient is the client of a port that a node advertises, but that a firewall or its listen address may hide.
type optionalClient struct {
	// ctx ends when the port is no longer advertised.
	ctx                    context.Context
	client                 *connect.Client
	isReachable, isProbing atomic.Bool
}

// checkReachable reports whether the port has answered a probe since its last failure. If not, it starts one.
func (c *optionalClient) checkReachable() bool {
	if c.isReachable.Load() {
		return true
	}
	if c.isProbing.CompareAndSwap(false, true) {
		go c.probePort()
	}
	return false
}

func (c *optionalClient) probePort() {
	ctx, cancel := context.WithTimeout(c.ctx, probeTimeout)
	defer cancel()
	_, err := pollardv1connect.NewLedgerServiceClient(c.client).GetRouting(ctx, &pollardv1.GetRoutingRequest{})
	c.isReachable.Store(err == nil)
	time.AfterFunc(optionalProbeInterval, func() { c.isProbing.Store(false) })
}
