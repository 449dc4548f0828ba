package gateway

import (
	"net/http"
	"testing"
	"time"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/auth"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/peers"
)

func TestReconnectedNodeIsReadyOnceItHearsEveryLeader(t *testing.T) {
	f := newFixture(t)
	// A time in the future stays within reconnectionTimeout however slowly the test runs.
	recently, longAgo := time.Now().Add(time.Hour), time.Now().Add(-reconnectionTimeout)
	for _, step := range []struct {
		healthySince time.Time
		silentNode   string
		expected     int
	}{
		{recently, "node-1", http.StatusServiceUnavailable},
		{recently, "node-2", http.StatusOK},
		{longAgo, "node-1", http.StatusOK},
	} {
		f.chain.healthySince.Store(step.healthySince.UnixMilli())
		f.condition.Store(&peers.Condition{ImpairedNodes: []string{step.silentNode}})
		if code := f.getStatusCode(t, "/readyz"); code != step.expected {
			t.Errorf("/readyz has status %d after %+v, where node-1 leads", code, step)
		}
	}
}

func TestReturningNodeIsAvoidedUntilItHasCaughtUp(t *testing.T) {
	f := newFixture(t)
	f.chain.hasLeader.Store(true)
	f.chain.staleness.Store(int64(auth.MaxTokenStaleness + time.Second))
	f.requireAvoided(t, true)

	f.chain.staleness.Store(0)
	f.isCatchingUp.Store(true)
	routing, err := f.newClient("read").GetRouting(t.Context(), &pollardv1.GetRoutingRequest{})
	requireNoError(t, err)
	if code := f.getStatusCode(t, "/readyz"); !routing.GetAvoid() || code != http.StatusOK {
		t.Errorf("while the replicas catch up, avoid is %t and /readyz has status %d, expected true and 200", routing.GetAvoid(), code)
	}

	f.isCatchingUp.Store(false)
	f.requireAvoided(t, false)
}

func TestOnlyAMemberOfAnUnsealedClusterWithAMajorityBlocksARestore(t *testing.T) {
	for name, change := range map[string]func(*fakeChain){
		"live":        func(*fakeChain) {},
		"no majority": func(c *fakeChain) { c.lacksMajority.Store(true) },
		// The node's own view has neither of these yet.
		"removed": func(c *fakeChain) {
			c.commit(func(view *chain.View) { view.Config.Nodes = view.Config.GetNodes()[1:] })
		},
		"sealed": func(c *fakeChain) { c.commit(func(view *chain.View) { view.Config.Seal = new(wire.Seal) }) },
	} {
		f := newFixture(t)
		change(f.chain)
		response, err := f.server.Client().Get(f.server.URL + "/healthz?chainId=" + chain.ComputeChainID(f.node.Genesis()).String())
		requireNoError(t, err)
		requireNoError(t, response.Body.Close())
		if header := response.Header.Get("Pollard-Writable"); (header != "") != (name == "live") || response.StatusCode != http.StatusOK {
			t.Errorf("%s: the status is %d and the header Pollard-Writable %q", name, response.StatusCode, header)
		}
	}
}
