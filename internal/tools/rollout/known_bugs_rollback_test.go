package rollout

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pollard-pay/pollard/test/knownbug"
)

// A failed rollout has left node-3 with a wrong history volume, which /readyz does not cover. Only its restart ends the problem.
func TestKnownBugRollbackReplacesAReadyPodThatCausesAProblem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &fakeCluster{isReplacementReady: true}
		for _, name := range []string{"node-1", "node-2", "node-3"} {
			cluster.pods = append(cluster.pods, Pod{Name: name, IsRunning: true, IsReady: true, IsOutdated: name == "node-3"})
		}
		checkHealth := func(context.Context) error {
			if slices.Contains(cluster.restartedNames, "node-3") {
				return nil
			}
			return errors.New("history on node-3: the location is empty: mount it")
		}
		err := Run(t.Context(), Options{Cluster: cluster, StepTimeout: time.Minute, Progress: t.Output(), CheckHealth: checkHealth})
		knownbug.ExpectFailure(t, "stopped after 0 restarts: timeout .* history on node-3", err)
	})
}
