// Package rollout restarts the outdated pods of a cluster on Kubernetes one at a time, and waits for the ledger's health
// in between. A StatefulSet's own rolling update waits only for /readyz, and not for other StatefulSets.
package rollout

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
)

const pollInterval = 200 * time.Millisecond

// Cluster is the pods of one ledger.
type Cluster interface {
	// ListPods includes the pods that should exist, but are absent or terminating. Those have only a name.
	ListPods(ctx context.Context) ([]Pod, error)
	RestartPod(ctx context.Context, pod Pod) error
}

// Options configure Run.
type Options struct {
	Cluster Cluster
	// CheckHealth returns an error while the ledger has any problem.
	CheckHealth func(context.Context) error
	// StepTimeout limits each wait for health.
	StepTimeout time.Duration
	Progress    io.Writer
}

type runner struct {
	Options
	// initiallyUnready has the pods that were unready before the first restart. One that fails later is left to the kubelet, which
	// restarts it as it was: the new template may be the reason why the rollout is waiting.
	initiallyUnready []Pod
}

// Run returns nil once no pod is outdated and, if it has restarted any, the ledger is healthy.
func Run(ctx context.Context, options Options) error {
	r := &runner{Options: options}
	for restartCount := 0; ; restartCount++ {
		pod, err := r.restartNextPod(ctx, restartCount == 0)
		if err != nil {
			return fmt.Errorf("stopped after %d restarts: %w", restartCount, err)
		}
		if pod == nil {
			fmt.Fprintf(options.Progress, "Every pod is up to date after %d restarts\n", restartCount)
			return nil
		}
		fmt.Fprintf(options.Progress, "Restarting %s\n", pod.Name)
	}
}

// restartNextPod returns nil if the rollout is complete.
func (r *runner) restartNextPod(ctx context.Context, isFirstStep bool) (*Pod, error) {
	var reportedCause string
	for deadline := time.Now().Add(r.StepTimeout); ; time.Sleep(pollInterval) {
		pod, err := r.selectPod(ctx, isFirstStep)
		if err == nil && pod != nil {
			err = r.Cluster.RestartPod(ctx, *pod)
		}
		switch {
		case err == nil:
			return pod, nil
		case ctx.Err() != nil:
			return nil, context.Cause(ctx)
		case time.Now().After(deadline):
			return nil, fmt.Errorf("timeout after %s: %w", r.StepTimeout, err)
		case err.Error() != reportedCause:
			reportedCause = err.Error()
			fmt.Fprintf(r.Progress, "Waiting: %s\n", reportedCause)
		}
	}
}

// selectPod returns an error while no pod may be restarted.
func (r *runner) selectPod(ctx context.Context, isFirstStep bool) (*Pod, error) {
	pods, err := r.Cluster.ListPods(ctx)
	if err != nil {
		return nil, err
	}
	// Descending names put the provers first, whose failure on a bad image costs least.
	slices.SortFunc(pods, func(a, b Pod) int { return strings.Compare(b.Name, a.Name) })
	outdated := slices.DeleteFunc(slices.Clone(pods), func(pod Pod) bool { return !pod.IsOutdated })
	unready := slices.DeleteFunc(pods, func(pod Pod) bool { return pod.IsReady })
	if isFirstStep {
		r.initiallyUnready = unready
	}
	stoppedIndex := slices.IndexFunc(outdated, func(pod Pod) bool {
		return !pod.IsRunning && slices.ContainsFunc(r.initiallyUnready, func(initial Pod) bool { return initial.Name == pod.Name })
	})
	switch {
	case isFirstStep && len(outdated) == 0:
		return nil, nil
	case stoppedIndex >= 0:
		return &outdated[stoppedIndex], nil
	case isFirstStep && len(unready) == 1 && unready[0].IsOutdated:
		// A failed rollout leaves this state, and the ledger stays unhealthy until that pod is replaced.
		return &unready[0], nil
	case len(unready) > 0:
		return nil, fmt.Errorf("pod %s is not ready", unready[0].Name)
	}
	if err := r.CheckHealth(ctx); err != nil || len(outdated) == 0 {
		return nil, err
	}
	return &outdated[0], nil
}
