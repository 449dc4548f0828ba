package operations

import (
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/test/browser"
	"github.com/pollard-pay/pollard/test/harness"
)

// startNginx balances the path /ledger/ over the nodes with a bare proxy_pass, and returns that URL. It uses node-1's certificate.
func startNginx(t *testing.T, cluster *harness.Cluster, port int) string {
	var upstream strings.Builder
	for _, node := range cluster.ListProcesses(wire.RoleNode) {
		fmt.Fprintf(&upstream, "server %s max_fails=0; ", strings.TrimPrefix(node.Endpoint, "https://"))
	}
	directory, address := t.TempDir(), fmt.Sprint("127.0.0.1:", port)
	configuration := fmt.Sprintf(`daemon off; master_process off; pid nginx.pid; events {}
		http {
			access_log off; client_body_temp_path t; proxy_temp_path t; fastcgi_temp_path t; uwsgi_temp_path t; scgi_temp_path t;
			upstream nodes { %s}
			server {
				listen %s ssl; ssl_protocols TLSv1.3; ssl_certificate %[3]q; ssl_certificate_key %[3]q; proxy_ssl_protocols TLSv1.3;
				location /ledger/ { proxy_pass https://nodes/; }
			}
		}`, &upstream, address, getIdentityPath(cluster))
	harness.RequireNoError(t, os.WriteFile(filepath.Join(directory, "nginx.conf"), []byte(configuration), 0o600))
	command := exec.CommandContext(t.Context(), "nginx", "-e", "stderr", "-p", directory, "-c", "nginx.conf")
	command.Stderr = t.Output()
	harness.RequireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test kills it.
	harness.WaitUntil(t, func() error {
		connection, err := net.Dial("tcp", address)
		if err == nil {
			connection.Close()
		}
		return err
	})
	return "https://" + address + "/ledger"
}

func getIdentityPath(cluster *harness.Cluster) string {
	return filepath.Join(cluster.Directory, "config", "node-1", "identity.pem")
}

func TestLivePageAndCommandsOverTLSAndBehindNginx(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("nginx"); err != nil {
		t.Skip(err)
	}
	deployment, basePort := initializeDeployment(t, "--accounts=4", "--initial-balance=10000")
	cluster := harness.Deploy(t, deployment.Directory)
	identity, err := tls.LoadX509KeyPair(getIdentityPath(cluster), getIdentityPath(cluster))
	harness.RequireNoError(t, err)
	keyHash := sha256.Sum256(identity.Leaf.RawSubjectPublicKeyInfo)
	page := browser.Start(t, chromedp.Flag("ignore-certificate-errors-spki-list", base64.StdEncoding.EncodeToString(keyHash[:])))
	balancer := startNginx(t, cluster, basePort+29)

	proxied := cluster.ClientConfig
	proxied.Endpoints, proxied.ViaProxy = []string{balancer}, true
	configPath := filepath.Join(t.TempDir(), "client.json")
	configText, err := json.Marshal(proxied)
	harness.RequireNoError(t, err)
	harness.RequireNoError(t, os.WriteFile(configPath, configText, 0o600))
	ledger, err := client.New(proxied, client.Options{Timeout: harness.Timeout})
	harness.RequireNoError(t, err)
	t.Cleanup(ledger.Close)
	receipt := harness.RequireFinal(t, ledger, client.Transfer{From: 1, To: 2, Amount: 250})
	for _, arguments := range [][]string{{"balance", "1"}, {"statement", "1"}, {"export"}, {"audit"}, {"token", "list"}, {"backup", "--to", t.TempDir()}} {
		harness.RunCommand(t, append(arguments, "--client-config", configPath)...).RequireSuccess(t)
	}

	for _, endpoint := range []string{cluster.GetProcess("node-1").Endpoint, balancer} {
		page.SignIn(fmt.Sprint(endpoint, "/#from=1&payment=", receipt.ID), proxied.Token)
		page.WaitForText("#health", "^Healthy")
		page.WaitForText("#result", `^Paid.*Consumed: 250 to 2`)
		page.SubmitForm("#account-form", "2")
		page.WaitForText("#result", `Balance\s+10,250.*\+250`)
	}
	cluster.GetProcess("node-1").Kill(t)
	page.WaitForText("#health", "^Degraded: node-1 is unreachable")
	cluster.KillAll(t)
	page.WaitForText("#health", "^No answer since .*HTTP status 502")
	page.WaitForText("#endpoints a", `^node-1\|node-2\|node-3$`)
}
