package operations

import (
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/cluster/config"
	"github.com/pollard-pay/pollard/internal/cluster/pki"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/test/harness"
)

const deploymentTopologyFile = "topology.yaml"

// writeDeploymentTopology describes a cluster on loopback whose API uses HTTPS.
func writeDeploymentTopology(t *testing.T, directory string, basePort, proverCount int) string {
	var text strings.Builder
	port := basePort
	for _, group := range []struct {
		role  wire.Role
		count int
	}{{wire.RoleOrderer, 5}, {wire.RoleNode, 3}, {wire.RoleProver, proverCount}} {
		fmt.Fprintf(&text, "%ss:\n", group.role)
		for range group.count {
			fmt.Fprintf(&text, "  - host: 127.0.0.1\n    port: %d\n", port)
			if group.role == wire.RoleNode {
				fmt.Fprintf(&text, "    advertise: localhost:%d\n    endpoint: https://127.0.0.1:%d\n", port, port+2)
			}
			port += 3
		}
	}
	path := filepath.Join(directory, deploymentTopologyFile)
	harness.RequireNoError(t, os.WriteFile(path, []byte(text.String()), 0o600))
	return path
}

// initializeDeployment runs `pollard init` with one prover, and returns the result and its first port.
func initializeDeployment(t *testing.T, flags ...string) (*config.Cluster, int) {
	directory := t.TempDir()
	basePort, err := config.FindFreePorts(30)
	harness.RequireNoError(t, err)
	arguments := []string{"init", "--topology", writeDeploymentTopology(t, directory, basePort, 1), "--cluster-dir", directory, "--shards=2"}
	harness.RunCommand(t, append(arguments, flags...)...).RequireSuccess(t)
	deployment, err := config.Open(directory)
	harness.RequireNoError(t, err)
	return deployment, basePort
}

func TestDeploymentFromImportedBalances(t *testing.T) {
	t.Parallel()
	balancesPath := filepath.Join(t.TempDir(), "balances.csv")
	harness.RequireNoError(t, os.WriteFile(balancesPath, []byte("reference,shard,balance,treasury\nbank,1,9000,yes\nalice,0,70,\nbob,1,0,\n"), 0o600))
	deployment, basePort := initializeDeployment(t, "--genesis", balancesPath, "--expect-accounts=3", "--expect-supply=9070")
	if content, err := os.ReadFile(deployment.GetPath("account-ids.csv")); string(content) != "reference,id\nbank,1\nalice,2\nbob,3\n" {
		t.Fatalf("the account map is %q with error %v", content, err)
	}
	running := harness.Deploy(t, deployment.Directory)
	var response pollardv1.GetAccountsResponse
	harness.CallWithCurl(t, running.ClientConfig.Endpoints[0], running.ClientConfig.Token, "GetAccounts", `{"ids": [1]}`, &response,
		"--cacert", deployment.GetPath(config.MonitoringDirectory, pki.TrustFile))
	if bank := response.GetAccounts()[0]; bank.GetBalance() != 9000 || !bank.GetTreasury() {
		t.Fatalf("the treasury account is %v", bank)
	}
	for _, process := range running.Processes {
		harness.WaitUntil(t, func() error {
			_, err := process.FetchMonitoringPage("/readyz")
			return err
		})
	}

	// The only prover is replaced by a newly issued one.
	issue := []string{"issue", "prover-2", "--topology", writeDeploymentTopology(t, deployment.Directory, basePort, 2), "--cluster-dir", deployment.Directory}
	harness.RunCommand(t, issue...).RequireSuccess(t)
	harness.RunCommand(t, issue...).RequireFailure(t, "already has a key")
	prover, config := running.GetProcess("prover-1"), deployment.GetPath("config", "prover-2")
	prover.Argv = []string{harness.GetBinary(t), "prover", "--config", config}
	prover.Restart(t)
	running.RunCommand(t, "cluster", "add", "--config", config).RequireSuccess(t)
	ledger := running.NewClient(t)
	harness.RequireFinal(t, ledger, client.Transfer{From: 2, To: 3, Amount: 20})
	harness.RequireBalances(t, ledger, map[uint64]uint64{1: 9000, 2: 50, 3: 20})
	running.RunCommand(t, "audit").RequireSuccess(t)
}

func TestAuthorityRotationAndRollingRestartDropNothing(t *testing.T) {
	t.Parallel()
	running, ids := harness.StartSmallLedger(t)
	oldCredentials, err := running.LoadDirectory(t).FindProcess("node-1").LoadCredentials()
	harness.RequireNoError(t, err)
	ledger := running.NewClient(t)
	load := harness.StartLoad(t, ledger, ids)
	for _, step := range []string{"renew", "add-authority", "switch-authority", "retire-authority"} {
		harness.RunCommand(t, "certificates", step, "--cluster-dir", running.Directory).RequireSuccess(t)
		for _, process := range running.LoadDirectory(t).Processes {
			credentials, err := process.LoadCredentials()
			harness.RequireNoError(t, err)
			harness.WaitUntil(t, func() error {
				connection := dialPeer(t, process, credentials, credentials)
				defer connection.Close()
				if !connection.ConnectionState().PeerCertificates[0].Equal(credentials.GetCertificate().Leaf) {
					return fmt.Errorf("%s has not loaded the certificate of step %s", process.Name, step)
				}
				return nil
			})
			if step == "retire-authority" {
				connection := dialPeer(t, process, oldCredentials, credentials)
				if _, err := connection.Read(make([]byte, 1)); err == nil || !strings.Contains(err.Error(), "certificate") {
					t.Errorf("%s answers a certificate of the retired authority with %v, expected a TLS alert", process.Name, err)
				}
				connection.Close()
			}
		}
	}
	for _, process := range running.Processes {
		process.Terminate(t)
		process.Start(t)
		running.WaitUntilReady(t)
	}
	load.WaitForProgress(t)
	harness.RequireBalances(t, ledger, harness.ComputeBalances(ids, load.Finish(t)))
	running.RequireNoDrops(t, load.GetDroppedCounts())
}

func dialPeer(t *testing.T, target *config.Process, identity, trust *pki.Credentials) *tls.Conn {
	connection, err := tls.Dial("tcp", target.Advertise, &tls.Config{
		ServerName: target.Name, RootCAs: trust.GetRoots(), Certificates: []tls.Certificate{*identity.GetCertificate()},
	})
	harness.RequireNoError(t, err)
	return connection
}

func TestEmptyOrderersDoNotStartAChain(t *testing.T) {
	t.Parallel()
	running, _ := harness.StartSmallLedger(t)
	running.KillAll(t)
	for _, process := range running.Processes {
		process.EraseData(t)
		process.Start(t)
	}
	orderers := running.ListProcesses(wire.RoleOrderer)
	harness.WaitUntil(t, func() (err error) {
		for _, orderer := range orderers {
			_, healthErr := orderer.FetchMonitoringPage("/healthz")
			err = errors.Join(err, healthErr)
			if _, cause := orderer.FetchMonitoringPage("/readyz"); cause != nil && (!strings.Contains(cause.Error(), "empty:") || strings.Contains(cause.Error(), "no reply from orderer")) {
				err = errors.Join(err, fmt.Errorf("%s has not heard from all its peers: %w", orderer.Name, cause))
			}
		}
		return err
	})
	// Orderers with data elect a leader in a fraction of this time.
	time.Sleep(2 * time.Second)
	for _, orderer := range orderers {
		if _, err := orderer.FetchMonitoringPage("/readyz"); err == nil || !strings.Contains(err.Error(), "waiting for") {
			t.Errorf("%s has readiness error %v, expected it to wait for its peers", orderer.Name, err)
		}
	}
}

func TestUnusableDataDirectoryIsRefused(t *testing.T) {
	t.Parallel()
	running := harness.Start(t, harness.Options{Shards: 2, Accounts: 10})
	harness.RunCommand(t, "up", "--data-dir", running.Directory).RequireFailure(t, running.Directory, "in use")
	harness.RunCommand(t, running.GetProcess("node-1").Argv[1:]...).RequireFailure(t, "in use")

	first, _ := initializeDeployment(t)
	second, _ := initializeDeployment(t)
	config := first.FindProcess("node-1").Directory
	harness.RunCommand(t, "node", "--config", config, "--data-dir", first.GetDataDirectory("node-2")).RequireFailure(t, "another process", "node-2")
	harness.RunCommand(t, "node", "--config", config, "--data-dir", second.GetDataDirectory("node-1")).RequireFailure(t, "another chain")
	harness.RunCommand(t, "prover", "--config", config).RequireFailure(t, "role is node")
	harness.RunCommand(t, "up", "--data-dir", first.Directory, "--shards=16").RequireFailure(t, "--shards 16 contradicts")

	foreign := first.GetDataDirectory("orderer-2")
	harness.RequireNoError(t, os.RemoveAll(foreign))
	harness.RequireNoError(t, os.Rename(second.GetDataDirectory("orderer-2"), foreign))
	harness.RunCommand(t, "up", "--data-dir", first.Directory).RequireFailure(t, foreign, "another chain")
}
