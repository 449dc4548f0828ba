package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/internal/gateway/auth"
	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/gateway/relay"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

var (
	errDraining     = connect.NewError(connect.CodeUnavailable, "this node is shutting down: use another endpoint")
	errStarved      = connect.NewError(connect.CodeUnavailable, "this node is starved of CPU time: use another endpoint")
	errNotMember    = connect.NewError(connect.CodeUnavailable, "this node is not in the cluster's configuration")
	errReconnecting = errors.New("this node has just reached the orderers, but not yet every shard's leader")
	errStaleView    = errors.New("this node has reached the orderers again, but has not yet received all of the chain that it has missed")
	errOldConfig    = connect.NewError(connect.CodeUnavailable, "this node is cut off from the orderers and lacks a change of the configuration: use another endpoint")
)

const (
	// peerPollInterval is the interval and the timeout of the polls of a node that is cut off from the orderers.
	peerPollInterval = time.Second
	// reconnectionTimeout keeps a shard that has lost its leader for good from making every node unready.
	reconnectionTimeout = 3 * time.Second
)

func (g *Gateway) checkServing() error {
	switch view := g.ledger.Chain.View(); {
	case g.draining.Err() != nil:
		return errDraining
	case view == nil:
		return backend.ErrStarting
	case view.Config.GetVersion() < g.peerConfigVersion.Load():
		return errOldConfig
	case chain.FindNode(view.Config, g.ledger.Node.Name()) == nil:
		return errNotMember
	}
	return nil
}

// checkServingMethod also admits GetStatus and RecoverCluster before the node has a view: they say what the cluster waits for, and end that wait.
func (g *Gateway) checkServingMethod(method string) error {
	if err := g.checkServing(); method != "GetStatus" && method != "RecoverCluster" || !errors.Is(err, backend.ErrStarting) {
		return err
	}
	return nil
}

// checkPreferred fails while the node serves, but callers are better off with another.
func (g *Gateway) checkPreferred() error {
	if g.isLeaving.Load() {
		return errDraining
	}
	if g.getCondition().IsStarved {
		return errStarved
	}
	// Such a node refuses operations until it has confirmed their tokens, although its height advances.
	if g.ledger.Chain.Health().Leader != "" && !auth.HasRecentConfig(g.ledger) {
		return errStaleView
	}
	if len(g.getRelayCondition().Faster) > 0 || g.relay.IsRelaying() {
		return relay.ErrSlow
	}
	return nil
}

// checkConnected fails without the orderers. After a partition their connections may be back before those to the other
// nodes, so it also fails for up to reconnectionTimeout while a shard's leader is silent.
func (g *Gateway) checkConnected() error {
	health, impairedNodes := g.ledger.Chain.Health(), g.getCondition().ImpairedNodes
	switch {
	case !health.Healthy:
		return backend.ErrNoMajority
	case time.Since(health.Since) < reconnectionTimeout &&
		slices.ContainsFunc(g.ledger.Chain.View().Shards, func(shard chain.ShardStatus) bool { return slices.Contains(impairedNodes, shard.Leader) }):
		return errReconnecting
	}
	return nil
}

// serveReadiness tells a load balancer whether to send calls to this node.
func (g *Gateway) serveReadiness(writer http.ResponseWriter, _ *http.Request) {
	err := cmp.Or(g.checkServing(), g.checkPreferred())
	if err == nil {
		err = g.checkConnected()
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(writer, "ok")
}

// pollPeerConfigs keeps peerConfigVersion current while the orderers cannot tell this node of a revocation.
// Such a node still forwards lookups and submissions to its peers. It returns when the gateway drains.
func (g *Gateway) pollPeerConfigs() {
	for ticks := time.Tick(peerPollInterval); g.draining.Err() == nil; <-ticks {
		if g.ledger.Chain.View() == nil || g.ledger.Chain.Health().Healthy && g.ledger.Chain.GetStaleness() <= auth.MaxTokenStaleness {
			continue
		}
		// The only error is the end of the context.
		reports, _ := rpc.AwaitValue(g.draining, func(done func([]*wire.ReplicaReport)) { g.ledger.Node.GetReplicaReports(peerPollInterval, done) })
		for _, report := range reports {
			g.peerConfigVersion.Store(max(g.peerConfigVersion.Load(), report.GetConfigVersion()))
		}
	}
}
