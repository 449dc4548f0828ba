package gateway

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/shard/peers"
	"github.com/pollard-pay/pollard/test/knownbug"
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

func TestRemovedNodeDoesNotCountAsALiveClusterForARestore(t *testing.T) {
	f := newFixture(t)
	chainID := chain.ComputeChainID(f.node.Genesis()).String()
	for _, isRemoved := range []bool{false, true} {
		if isRemoved {
			f.chain.commit(func(view *chain.View) { view.Config.Nodes = view.Config.GetNodes()[1:] })
			f.chain.catchUp()
		}
		response, err := f.server.Client().Get(f.server.URL + "/healthz?chainId=" + chainID)
		requireNoError(t, err)
		requireNoError(t, response.Body.Close())
		if header := response.Header.Get("Pollard-Writable"); (header == "") != isRemoved {
			t.Errorf("with isRemoved %t, the header Pollard-Writable is %q", isRemoved, header)
		}
	}
}

// See journal/backup-removed-node-blocks-restore.md.
func TestKnownBugNodeThatHasMissedItsRemovalBlocksARestore(t *testing.T) {
	f := newFixture(t)
	f.chain.commit(func(view *chain.View) { view.Config.Nodes = view.Config.GetNodes()[1:] })
	response, err := f.server.Client().Get(f.server.URL + "/healthz?chainId=" + chain.ComputeChainID(f.node.Genesis()).String())
	requireNoError(t, err)
	requireNoError(t, response.Body.Close())
	if response.Header.Get("Pollard-Writable") != "" {
		err = errors.New("a removed node reports itself as writable")
	}
	knownbug.ExpectFailure(t, "reports itself as writable", err)
}
