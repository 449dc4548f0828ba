package rollout

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
)

// Pod is what a rollout needs to know of a pod.
type Pod struct {
	Name, UID string
	// IsOutdated means that the pod's StatefulSet has another template by now. It is false for a terminating pod.
	IsOutdated bool
	// IsRunning refers to the pod's container, which has not failed or is not waiting for its start.
	IsRunning, IsReady bool
}

// StatefulSets implements Cluster for the StatefulSets and pods that match Selector.
type StatefulSets struct {
	API      *API
	Selector string
}

type objectMetadata struct {
	Name, UID, DeletionTimestamp string
	Generation                   int64
	Labels                       map[string]string
}

type statefulSetObject struct {
	Metadata objectMetadata
	Spec     struct {
		Replicas int
		Ordinals struct{ Start int }
	}
	Status struct {
		ObservedGeneration int64
		UpdateRevision     string
	}
}

type podCondition struct{ Type, Status string }

type podObject struct {
	Metadata objectMetadata
	Status   struct {
		Conditions        []podCondition
		ContainerStatuses []struct{ State struct{ Running *struct{} } }
	}
}

// ListPods implements Cluster.
func (s StatefulSets) ListPods(ctx context.Context) ([]Pod, error) {
	var sets struct{ Items []statefulSetObject }
	var objects struct{ Items []podObject }
	query := "?labelSelector=" + url.QueryEscape(s.Selector)
	if err := s.API.Call(ctx, http.MethodGet, "apis/apps/v1", "statefulsets"+query, nil, &sets); err != nil {
		return nil, err
	}
	if err := s.API.Call(ctx, http.MethodGet, "api/v1", "pods"+query, nil, &objects); err != nil {
		return nil, err
	}
	if len(sets.Items) == 0 {
		return nil, fmt.Errorf("no StatefulSet matches %q", s.Selector)
	}
	var pods []Pod
	for _, set := range sets.Items {
		if set.Status.ObservedGeneration < set.Metadata.Generation {
			return nil, fmt.Errorf("the controller has not seen the change of StatefulSet %s yet", set.Metadata.Name)
		}
		for offset := range set.Spec.Replicas {
			pod := Pod{Name: fmt.Sprintf("%s-%d", set.Metadata.Name, set.Spec.Ordinals.Start+offset)}
			index := slices.IndexFunc(objects.Items, func(object podObject) bool { return object.Metadata.Name == pod.Name })
			if index >= 0 && objects.Items[index].Metadata.DeletionTimestamp == "" {
				metadata, status := objects.Items[index].Metadata, objects.Items[index].Status
				pod.UID, pod.IsOutdated = metadata.UID, metadata.Labels["controller-revision-hash"] != set.Status.UpdateRevision
				pod.IsRunning = len(status.ContainerStatuses) > 0 && status.ContainerStatuses[0].State.Running != nil
				pod.IsReady = slices.Contains(status.Conditions, podCondition{"Ready", "True"})
			}
			pods = append(pods, pod)
		}
	}
	return pods, nil
}

// RestartPod implements Cluster. A running pod is evicted, so that a concurrent drain and the rollout share one disruption budget.
func (s StatefulSets) RestartPod(ctx context.Context, pod Pod) error {
	options := map[string]any{"preconditions": map[string]string{"uid": pod.UID}}
	if !pod.IsRunning {
		return s.API.Call(ctx, http.MethodDelete, "api/v1", "pods/"+pod.Name, options, nil)
	}
	eviction := map[string]any{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": map[string]string{"name": pod.Name}, "deleteOptions": options}
	return s.API.Call(ctx, http.MethodPost, "api/v1", "pods/"+pod.Name+"/eviction", eviction, nil)
}
