package kubernetes

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/cluster/config"
	"github.com/pollard-pay/pollard/test/harness"
)

const (
	syncInterval = 100 * time.Millisecond
	// neverStartsAnnotation keeps a pod pending, as a missing image or a lack of capacity does.
	neverStartsAnnotation = "never-starts"
	historyClaim          = "history"
)

// kubelet runs the pods' commands with the pollard binary. It replaces each mount path in the arguments with a local directory.
type kubelet struct {
	t            *testing.T
	controlPlane *controlPlane
	cluster      *config.Cluster
	binary       string
	directory    string

	mutex sync.Mutex
	// pods has the newest pod of each name.
	pods map[string]*localPod
	// stops has the pods that were stopped, in order, each with the other pods that were not ready then.
	stops []podStop
}

type podStop struct {
	name         string
	unreadyNames []string
}

type localPod struct {
	pod
	// volumeDirectories is keyed by the volume's name, and complete once isReady has been set.
	volumeDirectories map[string]string
	logPath           string
	stop              context.CancelFunc
	isReady           bool
	isStopping        bool
}

func startKubelet(t *testing.T, controlPlane *controlPlane, cluster *config.Cluster) *kubelet {
	k := &kubelet{t: t, controlPlane: controlPlane, cluster: cluster, binary: harness.GetBinary(t), directory: t.TempDir(), pods: map[string]*localPod{}}
	var workers sync.WaitGroup
	workers.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(syncInterval) {
			var list struct{ Items []pod }
			if k.call(http.MethodGet, "pods", nil, &list) == nil {
				k.syncPods(list.Items, &workers)
			}
		}
	})
	t.Cleanup(func() {
		workers.Wait()
		for _, p := range k.pods {
			logAfterFailure(t, p.logPath)
		}
	})
	return k
}

func (k *kubelet) call(method, resource string, body, result any) error {
	return k.controlPlane.Call(k.t.Context(), method, coreGroup, resource, body, result)
}

func (k *kubelet) syncPods(objects []pod, workers *sync.WaitGroup) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for _, object := range objects {
		name := object.Metadata.Name
		if k.pods[name] == nil || k.pods[name].Metadata.UID != object.Metadata.UID {
			ctx, stop := context.WithCancel(k.t.Context())
			p := &localPod{pod: object, stop: stop, logPath: filepath.Join(k.directory, name+"-"+object.Metadata.UID+".log")}
			k.pods[name] = p
			workers.Go(func() { k.runPod(ctx, p) })
		}
		if p := k.pods[name]; object.Metadata.DeletionTimestamp != "" && !p.isStopping {
			if p.Spec.RestartPolicy == "Always" {
				k.stops = append(k.stops, podStop{name, k.listUnreadyNames(name)})
			}
			p.isStopping, p.isReady = true, false
			p.stop()
		}
	}
}

func (k *kubelet) listUnreadyNames(exceptName string) (names []string) {
	for name, p := range k.pods {
		if !p.isReady && name != exceptName && p.Spec.RestartPolicy == "Always" {
			names = append(names, name)
		}
	}
	return names
}

// getPod returns a copy of the newest pod of that name.
func (k *kubelet) getPod(name string) localPod {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if p := k.pods[name]; p != nil {
		return *p
	}
	return localPod{}
}

// takeStops returns the stops since the last call.
func (k *kubelet) takeStops() (stops []podStop) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	stops, k.stops = k.stops, nil
	return stops
}

// runPod returns once ctx has ended and the pod is deleted.
func (k *kubelet) runPod(ctx context.Context, p *localPod) {
	resource := "pods/" + p.Metadata.Name
	metadata := map[string]string{"name": p.Metadata.Name, "uid": p.Metadata.UID}
	// Only a pod with a machine gets a grace period.
	err := k.call(http.MethodPost, resource+"/binding", map[string]any{"metadata": metadata, "target": map[string]string{"name": "local"}}, nil)
	if err == nil && p.Metadata.Annotations[neverStartsAnnotation] == "" {
		err = k.runContainers(ctx, p)
	}
	if err != nil && ctx.Err() == nil {
		k.t.Errorf("pod %s: %v", p.Metadata.Name, err)
	}
	<-ctx.Done()
	// It fails if the pod is gone already, or the test has ended.
	_ = k.call(http.MethodDelete, resource, map[string]any{"gracePeriodSeconds": 0, "preconditions": map[string]string{"uid": p.Metadata.UID}}, nil)
}

// runContainers restarts no container: an exit is an error, except in a Job.
func (k *kubelet) runContainers(ctx context.Context, p *localPod) error {
	directories := map[string]string{}
	for _, v := range p.Spec.Volumes {
		directory, err := k.mountVolume(p, v)
		if err != nil {
			return err
		}
		directories[v.Name] = directory
	}
	k.mutex.Lock()
	p.volumeDirectories = directories
	k.mutex.Unlock()
	for _, c := range p.Spec.InitContainers {
		if err := k.runContainer(ctx, p, c, func() {}); err != nil {
			return err
		}
	}
	main := p.Spec.Containers[0]
	if p.Spec.RestartPolicy == "Never" {
		phase := "Succeeded"
		if k.runContainer(ctx, p, main, func() {}) != nil {
			phase = "Failed"
		}
		return k.writeStatus(p, map[string]any{"phase": phase})
	}
	var reportedStatus string
	return errors.Join(errors.New("the container has exited"), k.runContainer(ctx, p, main, func() {
		_, err := k.fetchProbe(p.Metadata.Name, main.ReadinessProbe)
		k.mutex.Lock()
		p.isReady = err == nil && !p.isStopping
		k.mutex.Unlock()
		status := map[bool]string{true: "True", false: "False"}[err == nil]
		if status != reportedStatus && k.writeStatus(p, map[string]any{
			"phase": "Running", "conditions": []any{map[string]string{"type": "Ready", "status": status}},
			"containerStatuses": []any{map[string]any{"name": main.Name, "state": map[string]any{"running": struct{}{}}}},
		}) == nil {
			reportedStatus = status
		}
	}))
}

// runContainer calls poll regularly until the command exits. It sends SIGTERM once ctx ends, and SIGKILL once the test does.
func (k *kubelet) runContainer(ctx context.Context, p *localPod, c container, poll func()) error {
	arguments := slices.Clone(c.Args)
	for index := range arguments {
		for _, variable := range c.Env {
			if variable.ValueFrom.FieldRef.FieldPath == "metadata.name" {
				arguments[index] = strings.ReplaceAll(arguments[index], "$("+variable.Name+")", p.Metadata.Name)
			}
		}
		for _, mount := range c.VolumeMounts {
			if rest, isMounted := strings.CutPrefix(arguments[index], mount.MountPath); isMounted {
				arguments[index] = p.volumeDirectories[mount.Name] + rest
				break
			}
		}
	}
	command := exec.CommandContext(k.t.Context(), k.binary, arguments...)
	command.Env = []string{"KUBERNETES_SERVICE_HOST=127.0.0.1", fmt.Sprint("KUBERNETES_SERVICE_PORT=", k.controlPlane.port)}
	exited, err := startLogged(command, p.logPath)
	if err != nil {
		return err
	}
	for ticks := time.Tick(syncInterval); ; {
		select {
		case err := <-exited:
			return err
		case <-ctx.Done():
			_ = command.Process.Signal(syscall.SIGTERM) // It may have exited.
			return errors.Join(ctx.Err(), <-exited)
		case <-ticks:
			poll()
		}
	}
}

func (k *kubelet) fetchProbe(podName string, check probe) (string, error) {
	name := strings.TrimSuffix(strings.TrimPrefix(podName, "pollard-"), "-0")
	var process harness.Process
	process.MonitoringURL = k.cluster.FindProcess(name).GetMonitoringURL()
	return process.FetchMonitoringPage(check.HTTPGet.Path)
}

func (k *kubelet) writeStatus(p *localPod, status map[string]any) error {
	var object struct {
		Metadata map[string]any `json:"metadata"`
		Status   map[string]any `json:"status"`
	}
	if err := k.call(http.MethodGet, "pods/"+p.Metadata.Name, nil, &object); err != nil {
		return err
	}
	delete(object.Metadata, "resourceVersion")
	object.Metadata["uid"], object.Status = p.Metadata.UID, status
	return k.call(http.MethodPut, "pods/"+p.Metadata.Name+"/status", object, nil)
}

// mountVolume returns a directory with the volume's content. That of a claim lasts as long as the claim.
func (k *kubelet) mountVolume(p *localPod, v volume) (string, error) {
	directory := filepath.Join(k.directory, p.Metadata.UID, v.Name)
	var object struct {
		Metadata objectMetadata
		Data     map[string][]byte
		Status   struct{ Token string }
	}
	switch claim := v.PersistentVolumeClaim; {
	case claim != nil && claim.ClaimName == historyClaim:
		return k.cluster.Genesis.GetConfig().GetHistory().GetLocation(), nil
	case claim != nil:
		err := k.call(http.MethodGet, "persistentvolumeclaims/"+claim.ClaimName, nil, &object)
		return filepath.Join(k.directory, object.Metadata.UID), err
	case v.Secret != nil:
		err := k.call(http.MethodGet, "secrets/"+v.Secret.SecretName, nil, &object)
		return directory, errors.Join(err, writeFiles(directory, object.Data))
	}
	var err error
	for _, source := range v.Projected.Sources {
		if source.ServiceAccountToken != nil {
			err = errors.Join(err, k.call(http.MethodPost, "serviceaccounts/"+p.Spec.ServiceAccountName+"/token", struct{}{}, &object),
				k.controlPlane.writeServiceAccount(directory, object.Status.Token))
		} else if source.Secret != nil {
			err = errors.Join(err, k.call(http.MethodGet, "secrets/"+source.Secret.Name, nil, &object))
			for _, item := range source.Secret.Items {
				err = errors.Join(err, writeFiles(directory, map[string][]byte{item.Path: object.Data[item.Key]}))
			}
		}
	}
	return directory, err
}
