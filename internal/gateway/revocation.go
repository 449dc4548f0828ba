package gateway

import (
	"context"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/internal/rpc"
	"github.com/pollard-pay/pollard/internal/wire"
)

// peerPollInterval is the interval and the timeout of the polls of a node that is cut off from the orderers.
const peerPollInterval = time.Second

// revocableStream checks the token again for each message, since any time can pass between the headers of
// a call, its request and its response.
type revocableStream struct {
	connect.ServerStream
	ctx     context.Context
	gateway *Gateway
	policy  *policy
	holder  *caller
}

// Receive passes no request once the token is revoked or the node stops serving.
func (s *revocableStream) Receive(message any) error {
	if err := s.ServerStream.Receive(message); err != nil {
		return err
	}
	if s.policy.needsCurrentConfig {
		if _, err := s.gateway.readCurrentHeight(s.ctx); err != nil {
			return err
		}
	}
	if s.gateway.findCaller(s.holder.hash) == nil {
		return errUnknownToken
	}
	return s.gateway.checkServing()
}

// Send passes nothing once the token is revoked, except the response of a unary call that may have had
// an effect: errUnknownToken would state that it had none.
func (s *revocableStream) Send(message any) error {
	if (s.policy.isStream || s.policy.isRead) && s.gateway.findCaller(s.holder.hash) == nil {
		return errUnknownToken
	}
	return s.ServerStream.Send(message)
}

// pollPeerConfigs keeps peerConfigVersion current while the orderers cannot tell this node of a revocation.
// Such a node still forwards lookups and submissions to its peers. It returns when the gateway drains.
func (g *Gateway) pollPeerConfigs() {
	for ticks := time.Tick(peerPollInterval); g.draining.Err() == nil; <-ticks {
		if g.chain.View() == nil || g.chain.Health().Healthy {
			continue
		}
		// The only error is the end of the context.
		reports, _ := rpc.AwaitValue(g.draining, func(done func([]*wire.ReplicaReport)) { g.node.GetReplicaReports(peerPollInterval, done) })
		for _, report := range reports {
			g.peerConfigVersion.Store(max(g.peerConfigVersion.Load(), report.GetConfigVersion()))
		}
	}
}
