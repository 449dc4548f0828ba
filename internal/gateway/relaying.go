package gateway

import (
	"context"
	"maps"
	"net/http"

	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/gateway/relay"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
)

func (g *Gateway) getRelayCondition() relay.Condition {
	condition, view := g.getCondition(), g.ledger.Chain.View()
	// Relaying a call costs more CPU time than serving it.
	if !condition.IsSlow || condition.IsStarved || view == nil {
		return relay.Condition{}
	}
	listEndpoints := func(names []string) (endpoints []string) {
		for _, name := range names {
			if peer := chain.FindNode(view.Config, name); peer != nil {
				endpoints = append(endpoints, peer.GetEndpoint())
			}
		}
		return endpoints
	}
	return relay.Condition{IsSlow: true, Faster: listEndpoints(condition.FasterPeers), Impaired: listEndpoints(condition.ImpairedNodes)}
}

// relayCall passes a call to peer. It returns false for a call that this node answers itself: GetRouting, which
// describes this node, one that it refuses, and a change of the configuration without rpc.ConfigVersionHeader. A peer of
// the previous release would accept that one.
func (g *Gateway) relayCall(ctx context.Context, p *policy, e *exchange, peer http.Handler, writer http.ResponseWriter, request *http.Request) bool {
	if p.method == "GetRouting" || p.mayChangeConfig && request.Header.Get(rpc.ConfigVersionHeader) == "" {
		return false
	}
	holder, err := g.authorizeRequest(ctx, request.Header.Get("Authorization"), p.method, p.access)
	if err != nil {
		return false
	}
	// The peer applies the token's rate limit.
	defer e.call.End()
	if e.admitCall(admission.Token{Name: holder.Name}, p.class, maps.All(request.Header)) != nil {
		return false
	}
	// The transport buffers one window of a stream's messages.
	if p.isStream && admission.Reserve(ctx, admission.ReceiveWindowBytes) != nil {
		return false
	}
	g.metrics.relayed.Inc()
	peer.ServeHTTP(writer, request)
	return true
}
