package faults

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	api "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/cluster/config"
	"github.com/pollard-pay/pollard/test/harness"
	"github.com/pollard-pay/pollard/test/knownbug"
)

// waitForHealthChecks returns once a load balancer sends calls to exactly readyNodes.
type waitForHealthChecks func(readyNodes ...string)

// loadBalancerStarter takes replacements for adaptConfiguration.
type loadBalancerStarter func(c *testCluster, address string, replacements ...string) waitForHealthChecks

// On a slow machine, every check with the shipped timeouts could fail. HAProxy's handshakes have the shorter of inter and
// timeout connect, and the answer has timeout check.
var (
	longHAProxyTimeouts = []string{"inter 60ms", "inter 1s", "timeout connect 500ms", "timeout connect 1s", "timeout check 100ms", "timeout check 1s"}
	longNginxTimeouts   = []string{" 250ms", " 1s"}
)

// failNodesBehind makes one node unusable at a time behind a load balancer from deploy/. A client that never
// retries must then get a series of final receipts, which is long enough for each node to have its turn.
func failNodesBehind(startLoadBalancer loadBalancerStarter, longTimeouts []string) func(*testCluster) {
	return func(c *testCluster) {
		c.requireSingleDelivery(startLoadBalancer, longTimeouts)
		address := c.findFreeAddress()
		waitForReadyNodes := startLoadBalancer(c, address, longTimeouts...)
		for _, injectFault := range []func(...string){c.killProcesses, c.pauseProcesses, c.isolateProcesses} {
			waitForReadyNodes("node-1", "node-2", "node-3")
			injectFault("node-2")
			waitForReadyNodes("node-1", "node-3")
			c.waitUntil(func() error { return c.payThroughLoadBalancer(address, 3*zoneCount) })
			c.healCluster()
		}
		c.checkShippedTimeouts(startLoadBalancer)
	}
}

func (c *testCluster) findFreeAddress() string {
	port, err := config.FindFreePorts(1)
	harness.RequireNoError(c.t, err)
	return fmt.Sprint("127.0.0.1:", port)
}

func (c *testCluster) newPlainClient() *http.Client {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(c.ClientConfig.CACertificate))
	return &http.Client{Timeout: callTimeout / 2, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots, ServerName: "node-1"}}}
}

// startFakeNodes serves handler with each node's certificate, and returns the replacements for adaptConfiguration.
func (c *testCluster) startFakeNodes(handler http.Handler) (replacements []string) {
	for index, node := range c.listNames("node") {
		path := filepath.Join(c.Directory, "config", node, "identity.pem")
		identity, err := tls.LoadX509KeyPair(path, path)
		harness.RequireNoError(c.t, err)
		server := httptest.NewUnstartedServer(handler)
		server.EnableHTTP2, server.TLS = true, &tls.Config{Certificates: []tls.Certificate{identity}, NextProtos: []string{"h2", "http/1.1"}}
		server.Config.ErrorLog = log.New(io.Discard, "", 0)
		server.StartTLS()
		c.t.Cleanup(server.Close)
		replacements = append(replacements, fmt.Sprintf("node%d.example.com:7422", index+1), server.Listener.Addr().String())
	}
	return replacements
}

// requireSingleDelivery requires each failed call to reach exactly one node. A second node could refuse a transfer
// that the first has executed, and no node would be left for other callers if failed calls counted against them.
func (c *testCluster) requireSingleDelivery(startLoadBalancer loadBalancerStarter, longTimeouts []string) {
	var deliveryCount atomic.Int32
	address, plainClient := c.findFreeAddress(), c.newPlainClient()
	defer plainClient.CloseIdleConnections()
	fakeNodes := c.startFakeNodes(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodPost {
			return
		}
		deliveryCount.Add(1)
		if mark := request.Header.Get("Pollard-Replay"); mark != "possible" {
			c.t.Errorf("a node got Pollard-Replay %q, expected possible", mark)
		}
		status, err := strconv.Atoi(request.URL.Path[1:])
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		writer.WriteHeader(status)
	}))
	startLoadBalancer(c, address, slices.Concat(fakeNodes, longTimeouts)...)("node-1", "node-2", "node-3")
	sendCall := func(outcome string) error {
		response, err := plainClient.Post("https://"+address+"/"+outcome, "application/json", strings.NewReader("{}"))
		if err != nil {
			return err
		}
		return response.Body.Close()
	}
	c.waitUntil(func() error { return sendCall("200") })
	for _, outcome := range []string{"503", "504", "500", "abort", "200"} {
		for range zoneCount {
			deliveryCount.Store(0)
			if err := sendCall(outcome); deliveryCount.Load() != 1 {
				c.t.Errorf("a call with outcome %s and error %v reached %d nodes, expected 1", outcome, err, deliveryCount.Load())
			}
		}
	}
}

// checkShippedTimeouts requires a call to pass with unchanged timeouts. It should also pass once all nodes are slow.
func (c *testCluster) checkShippedTimeouts(startLoadBalancer loadBalancerStarter) {
	const slowAnswerTime = 500 * time.Millisecond
	var isSlow atomic.Bool
	address, plainClient := c.findFreeAddress(), c.newPlainClient()
	defer plainClient.CloseIdleConnections()
	startLoadBalancer(c, address, c.startFakeNodes(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/slow" {
			isSlow.Store(true)
		}
		if isSlow.Load() {
			time.Sleep(slowAnswerTime)
		}
	}))...)
	sendCall := func(path string) error {
		response, err := plainClient.Post("https://"+address+path, "application/json", strings.NewReader("{}"))
		if err != nil {
			return fmt.Errorf("a call has no answer: %w", err)
		}
		if response.Body.Close(); response.StatusCode != http.StatusOK {
			return fmt.Errorf("a call has status %d, expected 200", response.StatusCode)
		}
		return nil
	}
	c.waitUntil(func() error { return sendCall("/fast") })
	knownbug.ExpectIntermittentFailure(c.t, `^a call has (no answer|status 50[234])`, errors.Join(sendCall("/slow"), sendCall("/slow")))
	c.waitUntil(func() error {
		isSlow.Store(false)
		return sendCall("/fast")
	})
}

func (c *testCluster) payThroughLoadBalancer(address string, transferCount int) error {
	plainClient := c.newPlainClient()
	defer plainClient.CloseIdleConnections()
	for index := range transferCount {
		body := protojson.Format(&api.CreateTransfersRequest{Transfers: []*api.Transfer{newGenesisTransfer(uint32(index % shardCount))}})
		request, err := http.NewRequestWithContext(c.t.Context(), http.MethodPost, "https://"+address+"/pollard.v1.LedgerService/CreateTransfers", strings.NewReader(body))
		harness.RequireNoError(c.t, err)
		request.Header = http.Header{"Authorization": {"Bearer " + c.ClientConfig.Token}, "Content-Type": {"application/json"}}
		response, err := plainClient.Do(request)
		if err != nil {
			return err
		}
		answer, err := io.ReadAll(response.Body)
		if response.Body.Close(); !bytes.Contains(answer, []byte("STATUS_FINAL")) {
			return fmt.Errorf("call %d has status %s, answer %q and error %v, expected STATUS_FINAL", index, response.Status, answer, err)
		}
	}
	return nil
}

func startHAProxy(c *testCluster, address string, replacements ...string) waitForHealthChecks {
	statsAddress := c.findFreeAddress()
	c.startServer("haproxy", "-f", c.adaptConfiguration("haproxy/haproxy.cfg", append(replacements, ":8443", address,
		"maxconn 10000", "maxconn 100\nstats socket "+statsAddress)...))
	readyPattern := regexp.MustCompile(`(?m)^ready_nodes,(node-\d),.*,UP,.*,L7OK,`)
	return func(readyNodes ...string) {
		c.waitUntil(func() error {
			connection, err := net.Dial("tcp", statsAddress)
			if err != nil {
				return err
			}
			defer connection.Close()
			fmt.Fprintln(connection, "show stat")
			table, err := io.ReadAll(connection)
			var actual []string
			for _, match := range readyPattern.FindAllSubmatch(table, -1) {
				if actual = append(actual, string(match[1])); !regexp.MustCompile(`(?m)^all_nodes,` + string(match[1]) + `,.*,L7OK,`).Match(table) {
					return fmt.Errorf("the fallback backend has no passed check of %s", match[1])
				}
			}
			if !slices.Equal(actual, readyNodes) {
				return fmt.Errorf("the checks of %v pass (error: %v), expected %v", actual, err, readyNodes)
			}
			return nil
		})
	}
}

func startNginx(c *testCluster, address string, replacements ...string) waitForHealthChecks {
	// The path of a socket is limited to 107 bytes, which t.TempDir can exceed.
	directory, err := os.MkdirTemp("", "nginx")
	harness.RequireNoError(c.t, err)
	c.t.Cleanup(func() { os.RemoveAll(directory) })
	included := c.adaptConfiguration("nginx/pollard.conf", append(replacements, "8443", address, "/run/", directory+"/")...)
	main := "daemon off; master_process off; pid nginx.pid; events {} http { access_log off; map_hash_bucket_size 256; include " + included + ";"
	for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		main += " " + kind + "_temp_path temporary;"
	}
	harness.RequireNoError(c.t, os.WriteFile(filepath.Join(directory, "nginx.conf"), []byte(main+"}"), 0o600))
	c.startServer("nginx", "-e", "stderr", "-p", directory, "-c", "nginx.conf")
	// nginx checks the node of each call.
	return func(...string) {}
}

// adaptConfiguration returns the path of a copy of a file in deploy/, with this cluster's addresses and
// certificates, and with the further replacements.
func (c *testCluster) adaptConfiguration(name string, replacements ...string) string {
	content, err := os.ReadFile(filepath.Join("../../deploy", name))
	harness.RequireNoError(c.t, err)
	for pair := range slices.Chunk(replacements, 2) {
		if !bytes.Contains(content, []byte(pair[0])) {
			c.t.Fatalf("%s lacks %q: adapt the replacement to the file", name, pair[0])
		}
	}
	configDirectory := "/etc/" + filepath.Dir(name)
	replacements = append(replacements, configDirectory+"/ca.pem", filepath.Join(c.Directory, "monitoring", "ca.pem"),
		configDirectory+"/pollard.pem", filepath.Join(c.Directory, "config", "node-1", "identity.pem"))
	for index, node := range c.listNames("node") {
		replacements = append(replacements, fmt.Sprintf("node%d.example.com:7422", index+1), strings.TrimPrefix(c.GetProcess(node).Endpoint, "https://"))
	}
	path := filepath.Join(c.t.TempDir(), filepath.Base(name))
	harness.RequireNoError(c.t, os.WriteFile(path, []byte(strings.NewReplacer(replacements...).Replace(string(content))), 0o600))
	return path
}

// startServer runs a program until the test ends, and skips the test if it is not installed.
func (c *testCluster) startServer(program string, arguments ...string) {
	if _, err := exec.LookPath(program); err != nil {
		c.finishWorkload()
		c.t.Skip(err)
	}
	var output bytes.Buffer
	command := exec.CommandContext(c.t.Context(), program, arguments...)
	command.Stdout, command.Stderr = &output, &output
	harness.RequireNoError(c.t, command.Start())
	c.t.Cleanup(func() {
		if err := command.Wait(); c.t.Failed() {
			c.t.Logf("%s ended with %v:\n%s", program, err, &output)
		}
	})
}
