package kubernetes

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/pollard-pay/pollard/internal/cluster/config"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/test/harness"
)

const validValues = "image=pollard:1,zones={a,b,c},history.location=s3://bucket/ledger,history.credentialsSecret=s3"

type renderedObject struct {
	Kind     string
	Metadata objectMetadata
	Spec     struct {
		Template pod
		Ports    []struct{ Port int }
	}
}

func renderChart(t *testing.T, values string, flags ...string) harness.Result {
	kubeconfigPath := writeFile(t, filepath.Join(t.TempDir(), "kubeconfig"), []byte("apiVersion: v1\nkind: Config\n"))
	return runHelm(t, kubeconfigPath, append([]string{"template", "pollard", chartDirectory, "--namespace=default", "--set", values}, flags...)...)
}

func renderTopology(t *testing.T, values string) string {
	return renderChart(t, values+",printTopology=true", "--show-only", "templates/topology.yaml").RequireSuccess(t)
}

// renderObjects returns the objects by "KIND/NAME".
func renderObjects(t *testing.T, values string) map[string]renderedObject {
	objects := map[string]renderedObject{}
	for decoder := yaml.NewDecoder(strings.NewReader(renderChart(t, values).RequireSuccess(t))); ; {
		var document any
		var object renderedObject
		err := decoder.Decode(&document)
		if errors.Is(err, io.EOF) {
			return objects
		}
		encoded, encodingErr := json.Marshal(document)
		harness.RequireNoError(t, errors.Join(err, encodingErr, json.Unmarshal(encoded, &object)))
		objects[object.Kind+"/"+object.Metadata.Name] = object
	}
}

func TestInvalidValuesAreRefused(t *testing.T) {
	for values, expected := range map[string]string{
		"image=":                         "/image",
		"zones={a,b}":                    "/zones",
		"zones={a,b,a}":                  "/zones",
		"nodes.replicas=4":               "'replicas' not allowed",
		"nodes.storage.size=100":         "/nodes/storage/size",
		"shardReplicas=5":                "nodes.count is 3, expected at least shardReplicas",
		"history.location=bucket/ledger": "/history/location",
		"history.location=/history":      "history.claimName must be set",
		"history.credentialsSecret=":     "needs history.credentialsSecret or history.serviceAccountName",
		"provers.autoscaling.enabled=true,provers.autoscaling.minCount=4": "expected at most provers.count",
	} {
		renderChart(t, validValues, "--set", values).RequireFailure(t, expected)
	}
}

// The test with processes replaces the addresses and has no scheduler, so this one compares them with the topology.
func TestObjectsMatchTheTopology(t *testing.T) {
	const values = validValues + ",nodes.count=4"
	topology, err := config.LoadTopology(writeFile(t, filepath.Join(t.TempDir(), "topology.yaml"), []byte(renderTopology(t, values))))
	harness.RequireNoError(t, err)
	objects := renderObjects(t, values)
	for _, member := range topology.ListMembers() {
		name := "pollard-" + member.Name
		expectedHost := name + ".default.svc"
		if member.Role == wire.RoleProver {
			name, expectedHost = "pollard-prover", name+".pollard-prover.default.svc"
		}
		spec := objects["StatefulSet/"+name].Spec.Template.Spec
		if zone := spec.NodeSelector["topology.kubernetes.io/zone"]; member.Host != expectedHost || zone != member.Zone {
			t.Errorf("%s has the host %s and runs in zone %q, expected %s and %q", member.Name, member.Host, zone, expectedHost, member.Zone)
		}
		var containerAddresses, serviceAddresses []string
		main, monitoringURLs := spec.Containers[0], map[string]string{}
		for index, port := range main.Ports {
			containerAddresses = append(containerAddresses, fmt.Sprint(":", port.ContainerPort))
			serviceAddresses = append(serviceAddresses, fmt.Sprint(":", objects["Service/"+name].Spec.Ports[index].Port))
			monitoringURLs[port.Name] = fmt.Sprintf("://%s:%d", member.Host, port.ContainerPort)
		}
		expected := strings.Fields(member.Listen + " " + member.MonitoringListen + " " + member.APIListen)
		if !slices.Equal(containerAddresses, expected) || !slices.Equal(serviceAddresses, expected) {
			t.Errorf("%s has the ports %q and its Service %q, expected %q", member.Name, containerAddresses, serviceAddresses, expected)
		}
		for _, check := range []probe{main.StartupProbe, main.LivenessProbe, main.ReadinessProbe} {
			if actual := strings.ToLower(check.HTTPGet.Scheme) + monitoringURLs[check.HTTPGet.Port]; actual != member.GetMonitoringURL() {
				t.Errorf("a probe of %s calls %s, expected %s", member.Name, actual, member.GetMonitoringURL())
			}
		}
	}
}

func TestContainersAreConfined(t *testing.T) {
	for _, hasBootstrap := range []bool{true, false} {
		var credentialUsers []string
		for name, object := range renderObjects(t, fmt.Sprint(validValues, ",orderers.bootstrap=", hasBootstrap)) {
			spec := object.Spec.Template.Spec
			for _, c := range slices.Concat(spec.InitContainers, spec.Containers) {
				if !c.SecurityContext.ReadOnlyRootFilesystem || c.Resources.Requests["cpu"] == nil || c.Resources.Limits["memory"] == nil {
					t.Errorf("container %s of %s has a writable root or lacks resources: %+v", c.Name, name, c)
				}
				if len(c.EnvFrom) > 0 && !slices.Contains(credentialUsers, c.Name) {
					credentialUsers = append(credentialUsers, c.Name)
				}
			}
			for _, v := range spec.Volumes {
				if v.Secret != nil && object.Kind == "StatefulSet" && v.Secret.SecretName != object.Metadata.Name {
					t.Errorf("%s mounts the Secret %s", name, v.Secret.SecretName)
				}
			}
		}
		expected := map[bool][]string{true: {"bootstrap", "node"}, false: {"node"}}[hasBootstrap]
		slices.Sort(credentialUsers)
		if !slices.Equal(credentialUsers, expected) {
			t.Errorf("the containers %q have the location's credentials, expected %q", credentialUsers, expected)
		}
	}
}
