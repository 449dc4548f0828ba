// Package kubernetes tests the Helm chart with a real API server and real controllers. The tests take the kubelet's part,
// and run each container's command as a local process.
package kubernetes

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/pollard-pay/pollard/test/harness"
)

const chartDirectory = "../../deploy/helm/pollard"

func TestMain(m *testing.M) { harness.Main(m) }

func findTool(t *testing.T, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil && os.Getenv("CI") == "true" {
		t.Fatal(err)
	} else if err != nil {
		t.Skipf("%s is not on PATH: .ci/install installs it", name)
	}
	return path
}

func writeFile(t *testing.T, path string, content []byte) string {
	t.Helper()
	harness.RequireNoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	harness.RequireNoError(t, os.WriteFile(path, content, 0o600))
	return path
}

// runHelm passes no variable of the environment, so that Helm can reach only the server of kubeconfigPath.
func runHelm(t *testing.T, kubeconfigPath string, arguments ...string) harness.Result {
	t.Helper()
	harness.LogStep(t, "helm", arguments[0])
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(t.Context(), findTool(t, "helm"), append(arguments, "--kubeconfig", kubeconfigPath)...)
	command.Stdout, command.Stderr, command.Env = &stdout, &stderr, []string{"HOME=" + filepath.Dir(kubeconfigPath)}
	if err := command.Run(); command.ProcessState == nil {
		t.Fatal(err)
	}
	return harness.Result{Stdout: stdout.String(), Stderr: stderr.String(), ExitCode: command.ProcessState.ExitCode()}
}
