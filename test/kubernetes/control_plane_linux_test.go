package kubernetes

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/pollard-pay/pollard/internal/cluster/config"
	"github.com/pollard-pay/pollard/internal/tools/rollout"
	"github.com/pollard-pay/pollard/test/harness"
)

const (
	coreGroup = "api/v1"
	// admissionConfig makes the server refuse every pod that violates the "restricted" Pod Security Standard.
	admissionConfig = `{"apiVersion": "apiserver.config.k8s.io/v1", "kind": "AdmissionConfiguration", "plugins": [{"name": "PodSecurity",
"configuration": {"apiVersion": "pod-security.admission.config.k8s.io/v1", "kind": "PodSecurityConfiguration", "defaults": {"enforce": "restricted"}}}]}`
	kubeconfigFormat = `{"apiVersion": "v1", "kind": "Config", "current-context": "test",
"clusters": [{"name": "test", "cluster": {"server": %q, "certificate-authority": %q}}], "users": [{"name": "test", "user": {"token": %q}}],
"contexts": [{"name": "test", "context": {"cluster": "test", "user": "test", "namespace": "default"}}]}`
)

// controlPlane is etcd, an API server and the controllers, on loopback. Its API has every permission.
type controlPlane struct {
	*rollout.API
	directory, kubeconfigPath string
	port                      int
	authority                 []byte
}

func startControlPlane(t *testing.T) *controlPlane {
	basePort, err := config.FindFreePorts(3)
	harness.RequireNoError(t, err)
	c := &controlPlane{directory: t.TempDir(), port: basePort}
	serverURL, token := fmt.Sprint("https://127.0.0.1:", c.port), rand.Text()
	etcdURL, etcdPeerURL := fmt.Sprint("http://127.0.0.1:", basePort+1), fmt.Sprint("http://127.0.0.1:", basePort+2)
	write := func(name, content string) string {
		return writeFile(t, filepath.Join(c.directory, name), []byte(content))
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	harness.RequireNoError(t, err)
	encodedKey, err := x509.MarshalECPrivateKey(key)
	harness.RequireNoError(t, err)
	keyPath := write("accounts.key", string(pem.EncodeToMemory(&pem.Block{Type: "EC PRIVATE KEY", Bytes: encodedKey})))

	c.startServer(t, "etcd", "--data-dir=etcd", "--listen-client-urls="+etcdURL, "--advertise-client-urls="+etcdURL,
		"--listen-peer-urls="+etcdPeerURL, "--initial-advertise-peer-urls="+etcdPeerURL, "--initial-cluster=default="+etcdPeerURL)
	c.startServer(t, "kube-apiserver", "--etcd-servers="+etcdURL, "--cert-dir=.", "--bind-address=127.0.0.1", fmt.Sprint("--secure-port=", c.port),
		"--advertise-address=127.0.0.1", "--endpoint-reconciler-type=none", "--service-cluster-ip-range=10.0.0.0/24", "--authorization-mode=RBAC",
		"--token-auth-file="+write("tokens.csv", token+",test,test,system:masters\n"), "--admission-control-config-file="+write("admission.json", admissionConfig),
		"--service-account-issuer="+serverURL, "--service-account-key-file="+keyPath, "--service-account-signing-key-file="+keyPath)
	certificatePath := filepath.Join(c.directory, "apiserver.crt")
	harness.WaitUntil(t, func() (err error) {
		if c.authority, err = os.ReadFile(certificatePath); err != nil {
			return err
		}
		if err := c.writeServiceAccount(c.directory, token); err != nil {
			return err
		}
		if c.API, err = rollout.OpenAPI(serverURL, c.directory); err != nil {
			return err
		}
		return c.Call(t.Context(), http.MethodGet, coreGroup, "services/kubernetes", nil, nil)
	})
	c.kubeconfigPath = write("kubeconfig", fmt.Sprintf(kubeconfigFormat, serverURL, certificatePath, token))
	c.startServer(t, "kube-controller-manager", "--kubeconfig="+c.kubeconfigPath, "--secure-port=0", "--leader-elect=false", "--kube-api-qps=500",
		"--kube-api-burst=500", "--flex-volume-plugin-dir=plugins", "--controllers=statefulset,job,disruption,garbagecollector,serviceaccount,pvc-protection")
	return c
}

func (c *controlPlane) writeServiceAccount(directory, token string) error {
	return writeFiles(directory, map[string][]byte{"token": []byte(token), "ca.crt": c.authority, "namespace": []byte("default")})
}

func writeFiles(directory string, files map[string][]byte) (err error) {
	for name, content := range files {
		path := filepath.Join(directory, name)
		err = errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, content, 0o600))
	}
	return err
}

// startServer passes no variable of the environment, so that the server uses only the addresses in arguments.
func (c *controlPlane) startServer(t *testing.T, name string, arguments ...string) {
	command := exec.Command(findTool(t, name), arguments...)
	command.Dir, command.Env = c.directory, []string{}
	logPath := filepath.Join(c.directory, name+".log")
	exited, err := startLogged(command, logPath)
	harness.RequireNoError(t, err)
	t.Cleanup(func() {
		_ = command.Process.Kill() // It may have exited.
		t.Log(name, "has ended:", <-exited)
		logAfterFailure(t, logPath)
	})
}

func startLogged(command *exec.Cmd, logPath string) (exited <-chan error, _ error) {
	file, err := os.OpenFile(logPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	command.Stdout, command.Stderr = file, file
	return harness.StartChild(command)
}

func logAfterFailure(t *testing.T, logPath string) {
	const maxBytes = 1500
	if content, err := os.ReadFile(logPath); err == nil && t.Failed() {
		t.Logf("%s:\n%s", filepath.Base(logPath), content[max(0, len(content)-maxBytes):])
	}
}
