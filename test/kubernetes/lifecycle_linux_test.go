package kubernetes

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/cluster/config"
	"github.com/pollard-pay/pollard/test/harness"
)

const openingBalance = 1000

var (
	ordererPods = []string{"pollard-orderer-1-0", "pollard-orderer-2-0", "pollard-orderer-3-0", "pollard-orderer-4-0", "pollard-orderer-5-0"}
	memberPods  = append([]string{"pollard-node-1-0", "pollard-node-2-0", "pollard-node-3-0"}, ordererPods...)
	allPods     = append([]string{"pollard-prover-1"}, memberPods...)
)

// release is the chart, installed as in docs/kubernetes.md.
type release struct {
	*kubelet
	values, location string
	ledger           *client.Client
	paidAmount       uint64
}

// initializeCluster runs `pollard init` on the chart's topology, with a loopback address for each zone and free ports.
func initializeCluster(t *testing.T, values, location string) *config.Cluster {
	var topology config.Topology
	harness.RequireNoError(t, yaml.Unmarshal([]byte(renderTopology(t, values)), &topology))
	basePort, err := config.FindFreePorts(3 * len(topology.ListMembers()))
	harness.RequireNoError(t, err)
	for index, member := range topology.ListMembers() {
		member.Host, member.Port = fmt.Sprint("127.0.0.", 1+slices.Index([]string{"", "a", "b", "c"}, member.Zone)), basePort+3*index
	}
	encoded, err := yaml.Marshal(&topology)
	harness.RequireNoError(t, err)
	directory := t.TempDir()
	balances := fmt.Appendf(nil, "reference,shard,balance\nalice,1,%d\nbob,0,0\n", openingBalance)
	harness.RunCommand(t, "init", "--topology", writeFile(t, filepath.Join(directory, "topology.yaml"), encoded), "--cluster-dir", directory, "--shards=2",
		"--genesis", writeFile(t, filepath.Join(directory, "accounts.csv"), balances), "--history-location", location, "--data-in-location").RequireSuccess(t)
	cluster, err := config.Open(directory)
	harness.RequireNoError(t, err)
	return cluster
}

func installRelease(t *testing.T) *release {
	controlPlane := startControlPlane(t)
	r := &release{location: t.TempDir()}
	r.values = fmt.Sprintf("image=pollard:1,zones={a,b,c},history.location=%s,history.claimName=%s,provers.count=2,provers.workers=1,"+
		"provers.autoscaling.enabled=true,provers.autoscaling.minCount=1", r.location, historyClaim)
	r.kubelet = startKubelet(t, controlPlane, initializeCluster(t, r.values, r.location))
	for _, process := range r.cluster.Processes {
		// Like `kubectl create secret generic --from-file`, this skips the subdirectory of opening balances.
		entries, err := os.ReadDir(process.Directory)
		harness.RequireNoError(t, err)
		files := map[string][]byte{}
		for _, entry := range slices.DeleteFunc(entries, fs.DirEntry.IsDir) {
			files[entry.Name()] = readFile(t, filepath.Join(process.Directory, entry.Name()))
		}
		r.createSecret("pollard-"+process.Name, files)
	}
	r.install()
	clientConfig, err := client.LoadConfig(r.cluster.GetPath(config.ClientFile))
	harness.RequireNoError(t, err)
	r.ledger, err = client.New(clientConfig, client.Options{Timeout: harness.Timeout})
	harness.RequireNoError(t, err)
	t.Cleanup(func() { r.ledger.Close() })
	r.waitUntilHealthy()
	clientConfig.Token = strings.TrimSpace(r.runCommand("token", "create", "status", "--scopes=read").RequireSuccess(t))
	encoded, err := json.Marshal(clientConfig)
	harness.RequireNoError(t, err)
	r.createSecret("pollard-status", map[string][]byte{config.ClientFile: encoded})
	return r
}

func readFile(t *testing.T, path string) []byte {
	t.Helper()
	content, err := os.ReadFile(path)
	harness.RequireNoError(t, err)
	return content
}

func (r *release) createSecret(name string, files map[string][]byte) {
	harness.RequireNoError(r.t, r.call(http.MethodPost, "secrets", map[string]any{"metadata": map[string]string{"name": name}, "data": files}, nil))
}

func (r *release) runCommand(arguments ...string) harness.Result {
	return harness.RunCommand(r.t, append(arguments, "--client-config", r.cluster.GetPath(config.ClientFile))...)
}

func (r *release) runHelm(arguments ...string) harness.Result {
	return runHelm(r.t, r.controlPlane.kubeconfigPath, append(arguments, "--timeout", harness.Timeout.String())...)
}

func (r *release) install() {
	r.runHelm("install", "pollard", chartDirectory, "--set", r.values).RequireSuccess(r.t)
}

func (r *release) uninstall() {
	r.runHelm("uninstall", "pollard").RequireSuccess(r.t)
	harness.WaitUntil(r.t, func() error {
		var list struct{ Items []pod }
		if err := r.call(http.MethodGet, "pods?labelSelector=app.kubernetes.io/component!%3Drollout", nil, &list); err != nil || len(list.Items) > 0 {
			return fmt.Errorf("%d pods are left, with error %v", len(list.Items), err)
		}
		return nil
	})
}

func (r *release) upgrade(values string) harness.Result {
	return r.runHelm("upgrade", "pollard", chartDirectory, "--set", r.values+","+values)
}

func (r *release) waitUntilHealthy() {
	harness.WaitUntil(r.t, func() error {
		if index := slices.IndexFunc(allPods, func(name string) bool { return !r.getPod(name).isReady }); index >= 0 {
			return fmt.Errorf("%s is not ready", allPods[index])
		}
		return r.checkProblems("")
	})
}

// checkProblems returns an error unless the status has a problem that contains expected or, if that is empty, none.
func (r *release) checkProblems(expected string) error {
	status, err := r.ledger.GetStatus(r.t.Context())
	if problems := strings.Join(status.GetProblems(), "; "); err != nil || !strings.Contains(problems, expected) || expected == "" && problems != "" {
		return fmt.Errorf("the problems are %q with error %v, expected %q", problems, err, expected)
	}
	return nil
}

func (r *release) payAndCheckBalances() {
	harness.RequireFinal(r.t, r.ledger, client.Transfer{From: 1, To: 2, Amount: 1})
	r.paidAmount++
	harness.RequireBalances(r.t, r.ledger, map[uint64]uint64{1: openingBalance - r.paidAmount, 2: r.paidAmount})
}

func (r *release) deleteClaims(names ...string) {
	for _, name := range names {
		harness.RequireNoError(r.t, r.call(http.MethodDelete, "persistentvolumeclaims/data-"+name, nil, nil))
	}
}

// waitForNewPods calls change, and returns once each of the named pods has a successor with its volumes.
func (r *release) waitForNewPods(names []string, change func()) {
	previousUIDs := map[string]string{}
	for _, name := range names {
		previousUIDs[name] = r.getPod(name).Metadata.UID
	}
	change()
	for _, name := range names {
		harness.WaitUntil(r.t, func() error {
			if p := r.getPod(name); p.Metadata.UID == previousUIDs[name] || p.volumeDirectories == nil {
				return fmt.Errorf("%s has no successor", name)
			}
			return nil
		})
	}
}

func (r *release) deletePods(names ...string) {
	r.waitForNewPods(names, func() {
		for _, name := range names {
			harness.RequireNoError(r.t, r.call(http.MethodDelete, "pods/"+name, nil, nil))
		}
	})
}

func (r *release) replaceVolumes(names ...string) {
	r.deleteClaims(names...)
	r.deletePods(names...)
}

// requireSerialRestarts fails unless exactly the named pods have stopped since the last takeStops, each while all others were ready.
func (r *release) requireSerialRestarts(expectedNames ...string) {
	r.t.Helper()
	var names []string
	for _, stop := range r.takeStops() {
		names = append(names, stop.name)
		if len(stop.unreadyNames) > 0 {
			r.t.Errorf("%s was stopped while %q were not ready", stop.name, stop.unreadyNames)
		}
	}
	slices.Sort(names)
	if !slices.Equal(names, slices.Sorted(slices.Values(expectedNames))) {
		r.t.Fatalf("the pods %q were stopped, expected %q", names, expectedNames)
	}
}

func (r *release) requireLog(podName, expected string) {
	r.t.Helper()
	if log := string(readFile(r.t, r.getPod(podName).logPath)); !strings.Contains(log, expected) {
		r.t.Fatalf("the log of %s lacks %q:\n%s", podName, expected, log)
	}
}

func (r *release) scaleProvers(count int) {
	scale := map[string]any{"metadata": map[string]string{"name": "pollard-prover"}, "spec": map[string]int{"replicas": count}}
	harness.RequireNoError(r.t, r.controlPlane.Call(r.t.Context(), http.MethodPut, "apis/apps/v1", "statefulsets/pollard-prover/scale", scale, nil))
	harness.WaitUntil(r.t, func() error {
		status, err := r.ledger.GetStatus(r.t.Context())
		if err != nil || status.GetProvers()[1].GetStopped() != (count == 1) {
			return fmt.Errorf("the provers are %v with error %v, expected %d in the pool", status.GetProvers(), err, count)
		}
		return nil
	})
	r.waitUntilHealthy()
}

// requireNoChain returns once the first orderer has found all others empty, in which state no chain can start.
func (r *release) requireNoChain() {
	r.t.Helper()
	const expected = "empty: orderer-2, orderer-3, orderer-4, orderer-5"
	readiness := r.getPod(ordererPods[0]).Spec.Containers[0].ReadinessProbe
	harness.WaitUntil(r.t, func() error {
		if page, err := r.fetchProbe(ordererPods[0], readiness); !strings.Contains(fmt.Sprint(err), expected) {
			return fmt.Errorf("the readiness is %q with error %v, expected %q", page, err, expected)
		}
		return nil
	})
	for _, name := range ordererPods {
		r.requireLog(name, "gets no first data")
	}
}

// TestLifecycle has steps instead of subtests, since each continues with the state of the one before.
func TestLifecycle(t *testing.T) {
	if harness.HasRaceDetector() {
		t.Skip("the other packages run these processes with the race detector")
	}
	harness.WaitForCapacity(t, harness.DefaultProcessCount+4)
	r := installRelease(t)
	for _, name := range ordererPods {
		r.requireLog(name, "Created the first data")
	}
	r.payAndCheckBalances()
	for _, step := range []struct {
		name string
		run  func(*release)
	}{
		{"restart a pod and replace volumes", checkReplacements},
		{"upgrade", checkUpgrade},
		{"roll back", checkRollback},
		{"scale the provers", func(r *release) { r.scaleProvers(2); r.scaleProvers(1) }},
		{"install again on the same volumes", func(r *release) { r.uninstall(); r.install() }},
	} {
		harness.LogStep(t, step.name)
		step.run(r)
		r.waitUntilHealthy()
		r.payAndCheckBalances()
	}
	checkLossOfAllVolumes(r)
}

func checkReplacements(r *release) {
	r.deletePods("pollard-node-1-0")
	r.waitUntilHealthy()
	r.payAndCheckBalances()
	r.replaceVolumes("pollard-orderer-1-0", "pollard-node-2-0")
	r.waitUntilHealthy()
	r.requireLog("pollard-orderer-1-0", "gets no first data")
	node := r.cluster.FindProcess("node-2")
	clientConfig, err := r.cluster.BuildClientConfig()
	harness.RequireNoError(r.t, err)
	clientConfig.Endpoints, clientConfig.ViaProxy = []string{node.Endpoint}, true
	encoded, err := json.Marshal(clientConfig)
	harness.RequireNoError(r.t, err)
	harness.RunCommand(r.t, "account", "find", "bob", "--client-config", writeFile(r.t, filepath.Join(r.t.TempDir(), config.ClientFile), encoded)).RequireSuccess(r.t)
}

func checkUpgrade(r *release) {
	// With an invalid certificate file, the pod stays ready and only the status has a problem.
	const problem = "cannot restart with its certificate files"
	path := filepath.Join(r.getPod("pollard-node-3-0").volumeDirectories["config"], "identity.pem")
	identity := readFile(r.t, path)
	writeFile(r.t, path, nil)
	harness.WaitUntil(r.t, func() error { return r.checkProblems(problem) })
	r.takeStops()
	r.upgrade("image=pollard:2,rollout.stepTimeout=1s").RequireFailure(r.t, "pollard-rollout")
	r.requireSerialRestarts()

	writeFile(r.t, path, identity)
	r.upgrade("image=pollard:2").RequireSuccess(r.t)
	r.requireSerialRestarts(allPods...)
}

func checkRollback(r *release) {
	// On a busy machine, the short timeout can also end an upgrade before its first restart.
	harness.WaitUntil(r.t, func() error {
		r.upgrade("image=pollard:2,rollout.stepTimeout=2s,nodes.podAnnotations."+neverStartsAnnotation+"=yes").RequireFailure(r.t, "pollard-rollout")
		if r.getPod("pollard-node-3-0").isReady {
			return errors.New("the upgrade has restarted no node")
		}
		return nil
	})
	r.requireSerialRestarts("pollard-node-3-0")
	r.payAndCheckBalances()
	eviction := map[string]any{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": map[string]string{"name": ordererPods[0]}}
	if err := r.call(http.MethodPost, "pods/"+ordererPods[0]+"/eviction", eviction, nil); !strings.Contains(fmt.Sprint(err), "disruption budget") {
		r.t.Fatalf("the eviction of an orderer beside a pending node has the error %v, expected a refusal", err)
	}
	r.runHelm("rollback", "pollard", "3").RequireSuccess(r.t)
	r.requireSerialRestarts("pollard-node-3-0")
}

func checkLossOfAllVolumes(r *release) {
	r.deleteClaims(memberPods...)
	r.waitForNewPods(memberPods, func() { r.uninstall(); r.install() })
	r.requireNoChain()

	// Without its manifests, the location has only the claims to show that the chain has started.
	for _, name := range []string{"generations", "manifests"} {
		harness.RequireNoError(r.t, os.RemoveAll(filepath.Join(r.location, name)))
	}
	for _, change := range []func(){
		func() {},
		func() { r.upgrade("rollout.stepTimeout=1m").RequireSuccess(r.t) },
		func() { r.runHelm("rollback", "pollard", "1").RequireSuccess(r.t) },
	} {
		change()
		r.replaceVolumes(ordererPods...)
		r.requireNoChain()
	}
}
