package operations

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/cluster/config"
	"github.com/pollard-pay/pollard/internal/cluster/datadir"
	"github.com/pollard-pay/pollard/internal/cluster/launcher"
	"github.com/pollard-pay/pollard/test/harness"
)

const logTailBytes = 1 << 20

func requireExitWith(t *testing.T, process *harness.Process, expected string) {
	t.Helper()
	process.WaitForExit(t)
	if log := process.ReadLogTail(logTailBytes); !strings.Contains(log, expected) {
		t.Fatalf("the log of %s lacks %q:\n%s", process.Name, expected, log)
	}
}

// createFullPipe returns the path of a named pipe whose buffer is full, and a function that closes its only reader.
func createFullPipe(t *testing.T) (path string, closeReader func() error) {
	path = filepath.Join(t.TempDir(), "pipe")
	harness.RequireNoError(t, syscall.Mkfifo(path, 0o600))
	descriptor, err := syscall.Open(path, syscall.O_RDWR|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0)
	harness.RequireNoError(t, err)
	for err == nil {
		_, err = syscall.Write(descriptor, make([]byte, 512))
	}
	return path, func() error { return syscall.Close(descriptor) }
}

// restartInShell runs script before the process, which is "$@" in it.
func restartInShell(t *testing.T, process *harness.Process, script string) {
	process.Argv = append([]string{"sh", "-c", script, "sh"}, process.Argv...)
	process.Restart(t)
}

func TestProcessesServeWithUnreadAndClosedStandardError(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Shards: 1, Accounts: 10, Provers: 1})
	pipePath, closeReader := createFullPipe(t)
	for _, name := range []string{"orderer-1", "node-1", "prover-1"} {
		restartInShell(t, cluster.GetProcess(name), fmt.Sprintf(`exec "$@" 2>%q`, pipePath))
	}
	cluster.WaitUntilReady(t)
	ledger := cluster.NewNodeClient(t, "node-1")
	harness.RequireFinal(t, ledger, client.Transfer{From: 1, To: 2, Amount: 1})

	harness.RequireNoError(t, closeReader())
	harness.WaitUntil(t, func() error {
		if count := cluster.GetProcess("node-1").GetMetric(t, "pollard_log_lost_lines_total"); count == 0 {
			return fmt.Errorf("node-1 counts %v lost lines, expected more", count)
		}
		return nil
	})
	harness.RequireFinal(t, ledger, client.Transfer{From: 1, To: 2, Amount: 1})
	cluster.WaitUntilReady(t)
}

func TestProcessExitsAndRefillsAfterItsDataDirectoryIsMoved(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Shards: 1, Accounts: 10, Provers: 1})
	harness.RequireFinal(t, cluster.NewClient(t), client.Transfer{From: 1, To: 2, Amount: 1})
	for _, name := range []string{"orderer-1", "node-1"} {
		process := cluster.GetProcess(name)
		harness.RequireNoError(t, os.Rename(process.DataDirectory, process.DataDirectory+".old"))
		requireExitWith(t, process, "was deleted, moved or replaced")
		harness.RequireNoError(t, os.MkdirAll(filepath.Join(process.DataDirectory, ".snapshot", "hourly.0"), 0o700))
		process.Start(t)
	}
	cluster.WaitUntilReady(t)
	harness.RequireBalances(t, cluster.NewNodeClient(t, "node-1"), map[uint64]uint64{2: harness.InitialBalance + 1})
}

// newRoutingCaller returns a function that calls GetRouting with a token, and also returns its connection's local address.
func newRoutingCaller(t *testing.T, cluster *harness.Cluster, address string) func() (*pollardv1.GetRoutingResponse, string) {
	connection, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	harness.RequireNoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return func() (*pollardv1.GetRoutingResponse, string) {
		routing, server := new(pollardv1.GetRoutingResponse), new(peer.Peer)
		ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+cluster.ClientConfig.Token)
		harness.RequireNoError(t, connection.Invoke(ctx, harness.ServicePath+"GetRouting", &pollardv1.GetRoutingRequest{}, routing, grpc.Peer(server)))
		return routing, server.LocalAddr.String()
	}
}

func TestIdleConnectionsLeaveDescriptorsAndKeepNoCallerOut(t *testing.T) {
	t.Parallel()
	const descriptorLimit = 256
	cluster := harness.Start(t, harness.Options{Shards: 1, Accounts: 10, Provers: 1})
	node := cluster.GetProcess("node-1")
	restartInShell(t, node, fmt.Sprintf(`ulimit -n %d && exec "$@" --grpc-listen=127.0.0.1:0`, descriptorLimit))
	cluster.WaitUntilReady(t)
	apiAddress := strings.TrimPrefix(node.Endpoint, "http://")
	routing, _ := newRoutingCaller(t, cluster, apiAddress)()
	openIdleConnections := func(address, greeting string) {
		for range descriptorLimit {
			socket, err := net.Dial("tcp", address)
			harness.RequireNoError(t, err)
			t.Cleanup(func() { socket.Close() })
			_, _ = io.WriteString(socket, greeting) // The node may have closed the connection.
		}
	}
	openIdleConnections(node.Address, "")
	openIdleConnections(strings.TrimPrefix(node.MonitoringURL, "http://"), "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")
	for _, address := range []string{apiAddress, fmt.Sprint("127.0.0.1:", routing.GetGrpcPort())} {
		const emptySettingsFrame = "\x00\x00\x00\x04\x00\x00\x00\x00\x00"
		getRouting := newRoutingCaller(t, cluster, address)
		_, before := getRouting()
		openIdleConnections(address, http2.ClientPreface+emptySettingsFrame)
		newRoutingCaller(t, cluster, address)()
		if _, after := getRouting(); after != before {
			t.Errorf("the connection from %s to %s was closed, although it has sent a token", before, address)
		}
	}
	harness.RequireFinal(t, cluster.NewNodeClient(t, "node-1"), client.Transfer{From: 1, To: 2, Amount: 1})
	if count := node.GetMetric(t, "process_open_fds"); count >= descriptorLimit*7/8 {
		t.Errorf("the node has %v of %d descriptors open, expected an eighth to be free", count, descriptorLimit)
	}
}

func TestCopyOfARunningProcessExitsAndIsNamed(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Shards: 1, Accounts: 10, Provers: 1})
	directory := cluster.LoadDirectory(t)
	for _, name := range []string{"orderer-1", "node-1"} {
		settings, configDirectory := directory.FindProcess(name), t.TempDir()
		port, err := config.FindFreePorts(3)
		harness.RequireNoError(t, errors.Join(err, os.CopyFS(configDirectory, os.DirFS(settings.Directory))))
		for offset, address := range []*string{&settings.Listen, &settings.MonitoringListen, &settings.APIListen} {
			if *address != "" {
				*address = fmt.Sprint("127.0.0.1:", port+offset)
			}
		}
		settings.Directory = configDirectory
		harness.RequireNoError(t, settings.Save())
		duplicate := &harness.Process{ProcessRecord: launcher.ProcessRecord{
			Name: name + "-copy", LogFile: directory.GetPath("logs", name+"-copy.log"),
			Argv: []string{harness.GetBinary(t), string(settings.Role), "--config", configDirectory, "--data-dir", t.TempDir()},
		}}
		// The status names a copy only for a while, so it is restarted as by a service manager.
		harness.WaitUntil(t, func() error {
			duplicate.Start(t)
			requireExitWith(t, duplicate, "another running process with the identity "+name)
			if status := cluster.RunCommand(t, "status").Stdout; !strings.Contains(status, "two processes have the identity "+name) {
				return fmt.Errorf("the status does not name the copy of %s:\n%s", name, status)
			}
			return nil
		})
	}
	cluster.WaitUntilReady(t)
}

func TestStatusNamesAnExpiringAuthorityUntilItIsReplaced(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Shards: 1, Accounts: 10, Provers: 1})
	directory := cluster.LoadDirectory(t)
	path, expiry := directory.GetPath("authority", "current.pem"), time.Now().UTC().AddDate(0, 0, 60)
	content, readErr := os.ReadFile(path)
	authority, err := tls.X509KeyPair(content, content)
	harness.RequireNoError(t, errors.Join(readErr, err))
	authority.Leaf.NotAfter = expiry
	certificate, key := pem.Decode(content)
	certificate.Bytes, err = x509.CreateCertificate(rand.Reader, authority.Leaf, authority.Leaf, authority.Leaf.PublicKey, authority.PrivateKey)
	harness.RequireNoError(t, errors.Join(err, datadir.WriteFile(path, append(pem.EncodeToMemory(certificate), key...)), directory.AddAuthority()))

	waitForStatusText(t, cluster, "the certificate authority of node-1, node-2, node-3, orderer-1, orderer-2, orderer-3, orderer-4, orderer-5, prover-1 expires on "+expiry.Format(time.DateOnly))
	if seconds := cluster.GetProcess("prover-1").GetMetric(t, "pollard_certificate_authority_expiry_timestamp_seconds"); int64(seconds) != expiry.Unix() {
		t.Errorf("the metric is %v, expected %d", seconds, expiry.Unix())
	}
	harness.RequireNoError(t, directory.SwitchAuthority())
	if status := waitForStatusText(t, cluster, "no problems").Stdout; !strings.Contains(status, "first certificate expiry: ") {
		t.Errorf("the status lacks the first expiry:\n%s", status)
	}
}
