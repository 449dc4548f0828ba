package rollout

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// fakeCluster replaces a restarted pod at once.
type fakeCluster struct {
	pods           []Pod
	restartedNames []string
	// isReplacementReady is the readiness of each new pod.
	isReplacementReady bool
	// crashingName is the pod whose container fails after the first restart.
	crashingName string
}

func (c *fakeCluster) ListPods(context.Context) ([]Pod, error) { return slices.Clone(c.pods), nil }

func (c *fakeCluster) RestartPod(_ context.Context, pod Pod) error {
	c.pods[slices.Index(c.pods, pod)] = Pod{Name: pod.Name, IsRunning: true, IsReady: c.isReplacementReady}
	c.restartedNames = append(c.restartedNames, pod.Name)
	if index := slices.IndexFunc(c.pods, func(other Pod) bool { return other.Name == c.crashingName }); index >= 0 && len(c.restartedNames) == 1 {
		c.pods[index].IsRunning, c.pods[index].IsReady = false, false
	}
	return nil
}

func TestRunWaitsForHealth(t *testing.T) {
	ready := func(name string) Pod { return Pod{Name: name, IsOutdated: true, IsRunning: true, IsReady: true} }
	unready := func(name string) Pod { return Pod{Name: name, IsOutdated: true, IsRunning: true} }
	stopped := func(name string) Pod { return Pod{Name: name, IsOutdated: true} }
	for name, test := range map[string]struct {
		pods               []Pod
		hasBadImage        bool
		crashingName       string
		healthyCheckCount  int
		expectedNames      string
		expectedErrorCause string
	}{
		"healthy":                      {pods: []Pod{ready("a"), ready("b")}, healthyCheckCount: 3, expectedNames: "b a"},
		"nothing outdated":             {pods: []Pod{{Name: "a"}}},
		"problem before the first pod": {pods: []Pod{ready("a"), ready("b")}, expectedErrorCause: "catching up"},
		"problem after the first pod":  {pods: []Pod{ready("a"), ready("b")}, healthyCheckCount: 1, expectedNames: "b", expectedErrorCause: "catching up"},
		"problem after the last pod":   {pods: []Pod{ready("a"), ready("b")}, healthyCheckCount: 2, expectedNames: "b a", expectedErrorCause: "catching up"},
		"bad image":                    {pods: []Pod{ready("a"), ready("b")}, hasBadImage: true, healthyCheckCount: 3, expectedNames: "b", expectedErrorCause: "b is not ready"},
		"crash beside a bad image":     {pods: []Pod{ready("a"), ready("b")}, hasBadImage: true, crashingName: "a", healthyCheckCount: 3, expectedNames: "b", expectedErrorCause: "b is not ready"},
		"rollback of an unready pod":   {pods: []Pod{unready("a"), ready("b")}, healthyCheckCount: 2, expectedNames: "a b"},
		"two unready pods":             {pods: []Pod{unready("a"), unready("b")}, healthyCheckCount: 3, expectedErrorCause: "b is not ready"},
		"absent pod":                   {pods: []Pod{{Name: "a"}, ready("b")}, healthyCheckCount: 3, expectedErrorCause: "a is not ready"},
		"pods that never started":      {pods: []Pod{stopped("a"), stopped("b")}, healthyCheckCount: 1, expectedNames: "b a"},
		"unready pod in a later step":  {pods: []Pod{unready("a"), stopped("b")}, healthyCheckCount: 3, expectedNames: "b", expectedErrorCause: "a is not ready"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster, checkCount := &fakeCluster{pods: test.pods, isReplacementReady: !test.hasBadImage, crashingName: test.crashingName}, 0
				err := Run(t.Context(), Options{Cluster: cluster, StepTimeout: time.Minute, Progress: t.Output(), CheckHealth: func(context.Context) error {
					checkCount++
					if checkCount > test.healthyCheckCount {
						return errors.New("a node is catching up")
					}
					return nil
				}})
				if (err == nil) != (test.expectedErrorCause == "") || err != nil && !strings.Contains(err.Error(), test.expectedErrorCause) {
					t.Errorf("got error %v, expected %q", err, test.expectedErrorCause)
				}
				if actual := strings.Join(cluster.restartedNames, " "); actual != test.expectedNames {
					t.Errorf("restarted %q, expected %q", actual, test.expectedNames)
				}
			})
		})
	}
}
