package faults

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	api "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/cluster/config"
	"github.com/pollard-pay/pollard/internal/platform/callserver"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
	"github.com/pollard-pay/pollard/test/harness"
)

// waitForHealthChecks returns once a load balancer sends calls to exactly readyNodes.
type waitForHealthChecks func(readyNodes ...string)

// loadBalancerStarter takes replacements for adaptConfiguration.
type loadBalancerStarter func(c *testCluster, address string, replacements ...string) waitForHealthChecks

// failNodesBehind makes one node unusable at a time behind a load balancer from deploy/. A client that never
// retries must then get a series of final receipts, which is long enough for each node to have its turn.
func failNodesBehind(startLoadBalancer loadBalancerStarter) func(*testCluster) {
	return func(c *testCluster) {
		c.requireSingleDelivery(startLoadBalancer)
		c.requireCallsToSlowNodes(startLoadBalancer)
		c.requireCallsBesideUnreadResponses(startLoadBalancer)
		address := c.findFreeAddress()
		waitForReadyNodes := startLoadBalancer(c, address)
		for _, injectFault := range []func(...string){c.killProcesses, c.pauseProcesses, c.isolateProcesses} {
			waitForReadyNodes("node-1", "node-2", "node-3")
			injectFault("node-2")
			waitForReadyNodes("node-1", "node-3")
			c.waitUntil(func() error { return c.payThroughLoadBalancer(address, 3*zoneCount) })
			c.healCluster()
		}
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

type fakeNodeHandler func(node string, writer http.ResponseWriter, request *http.Request)

// startFakeNodes serves handler with each node's certificate, and returns the replacements for adaptConfiguration.
func (c *testCluster) startFakeNodes(handler fakeNodeHandler) (replacements []string) {
	for index, node := range c.listNames("node") {
		path := filepath.Join(c.Directory, "config", node, "identity.pem")
		identity, err := tls.LoadX509KeyPair(path, path)
		harness.RequireNoError(c.t, err)
		server, err := callserver.New(callserver.Options{NewHandler: callserver.ServeWith(http.HandlerFunc(
			func(writer http.ResponseWriter, request *http.Request) { handler(node, writer, request) }))})
		harness.RequireNoError(c.t, err)
		c.t.Cleanup(server.Close)
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		harness.RequireNoError(c.t, err)
		go func() { _ = server.Serve(listener, &tls.Config{Certificates: []tls.Certificate{identity}}) }()
		replacements = append(replacements, fmt.Sprintf("node%d.example.com:7422", index+1), listener.Addr().String())
	}
	return replacements
}

// requireSingleDelivery requires each failed call to reach exactly one node. A second node could refuse a transfer
// that the first has executed, and no node would be left for other callers if failed calls counted against them.
func (c *testCluster) requireSingleDelivery(startLoadBalancer loadBalancerStarter) {
	var deliveredCalls sync.Map
	address, plainClient := c.findFreeAddress(), c.newPlainClient()
	defer plainClient.CloseIdleConnections()
	startLoadBalancer(c, address, c.startFakeNodes(func(_ string, writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodPost {
			return
		}
		if _, isRepeated := deliveredCalls.Swap(request.URL.RequestURI(), true); isRepeated {
			c.t.Errorf("the call %s reached a second node, expected only one", request.URL)
		}
		if mark := request.Header.Get("Pollard-Replay"); !rpc.IsPossibleReplay(mark) {
			c.t.Errorf("a node got Pollard-Replay %q, expected that of a possible replay", mark)
		}
		status, err := strconv.Atoi(request.URL.Path[1:])
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		writer.WriteHeader(status)
	})...)
	// A stall of this process is a failure of every fake node.
	c.waitUntilSteady(func() error {
		for _, outcome := range []string{"200", "503", "504", "500", "abort", "200"} {
			for range 2 * zoneCount {
				target := fmt.Sprintf("/%s?call=%s", outcome, uuid.NewString())
				err := postEmptyCall(plainClient, address, target)
				if _, isDelivered := deliveredCalls.Load(target); !isDelivered {
					return fmt.Errorf("the call %s reached no node (error: %v), expected one", target, err)
				}
			}
		}
		return nil
	})
}

// requireCallsToSlowNodes requires a series of calls to pass while every answer is too slow for the load balancer's short
// timeouts, and one node is not ready.
func (c *testCluster) requireCallsToSlowNodes(startLoadBalancer loadBalancerStarter) {
	const slowAnswerTime = 500 * time.Millisecond
	address, plainClient := c.findFreeAddress(), c.newPlainClient()
	defer plainClient.CloseIdleConnections()
	startLoadBalancer(c, address, c.startFakeNodes(func(node string, writer http.ResponseWriter, request *http.Request) {
		time.Sleep(slowAnswerTime)
		if node == "node-2" && request.URL.Path != "/healthz" {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
	})...)
	c.waitUntil(func() error {
		for range zoneCount + 1 {
			if err := postEmptyCall(plainClient, address, "/call"); err != nil {
				return err
			}
		}
		return nil
	})
}

// Without sni, HAProxy 3.3 and later verify a node's certificate against the call's Host. Earlier versions do not show that.
func TestHAProxyServersHaveTheirOwnServerName(t *testing.T) {
	content, err := os.ReadFile("../../deploy/haproxy/haproxy.cfg")
	harness.RequireNoError(t, err)
	servers := regexp.MustCompile(`(?m)^ *server (\S+) .*`).FindAllStringSubmatch(string(content), -1)
	if len(servers) == 0 {
		t.Fatal("the file has no server line")
	}
	for _, server := range servers {
		if expected := " sni str(" + server[1] + ") "; !strings.Contains(server[0], expected) {
			t.Errorf("the line %q lacks %q", server[0], expected)
		}
	}
}

// failNodesBehindHAProxy adds the checks that apply only to HAProxy.
func failNodesBehindHAProxy(c *testCluster) {
	c.requireOneConnectionForABurst()
	c.requireOpenCallsDuringHandshakes()
	c.requireAbortedRequestFails()
	failNodesBehind(startHAProxy)(c)
}

// requireOpenCallsDuringHandshakes opens many connections at once. Their handshakes must not fail the checks, which would end every call.
func (c *testCluster) requireOpenCallsDuringHandshakes() {
	const connectionCount = 200
	address := c.findFreeAddress()
	waitForReadyNodes := startHAProxy(c, address, append(c.startFakeNodes(keepCallOpen), "\nglobal\n", "\nglobal\nnbthread 1\n")...)
	waitForReadyNodes(c.listNames("node")...)
	c.waitUntilSteady(func() error {
		ctx, cancel := context.WithCancel(c.t.Context())
		defer cancel()
		var group errgroup.Group
		var endedCount atomic.Int64
		for range connectionCount {
			group.Go(func() error {
				response, err := c.openCall(ctx, c.newHTTP2Client(), address, "/open") //nolint:bodyclose // ctx closes it.
				if err == nil {
					go func() {
						_, _ = io.Copy(io.Discard, response.Body)
						endedCount.Add(1)
					}()
				}
				return err
			})
		}
		if err := group.Wait(); err != nil || endedCount.Load() > 0 {
			return fmt.Errorf("%d of %d calls ended during their handshakes (error: %v), expected none", endedCount.Load(), connectionCount, err)
		}
		return nil
	})
}

// newHTTP2Client has one connection, which the end of the test closes.
func (c *testCluster) newHTTP2Client() *http.Client {
	plainClient := c.newPlainClient()
	transport := plainClient.Transport.(*http.Transport)
	plainClient.Timeout, transport.ForceAttemptHTTP2, transport.MaxConnsPerHost = callTimeout, true, 1
	c.t.Cleanup(plainClient.CloseIdleConnections)
	return plainClient
}

// openCall returns a response with status 200, which the end of ctx closes together with the client's connection.
func (c *testCluster) openCall(ctx context.Context, plainClient *http.Client, address, path string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+path, strings.NewReader("{}"))
	harness.RequireNoError(c.t, err)
	response, err := plainClient.Do(request)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() {
		response.Body.Close()
		plainClient.CloseIdleConnections()
	})
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("the call %s has status %d, expected 200", path, response.StatusCode)
	}
	return response, nil
}

// requireCallsBesideUnreadResponses leaves endless responses unread on every node until their writes block. Calls of that client and
// of another must still be answered.
func (c *testCluster) requireCallsBesideUnreadResponses(startLoadBalancer loadBalancerStarter) {
	address := c.findFreeAddress()
	var writeCount atomic.Int64
	startLoadBalancer(c, address, c.startFakeNodes(func(_ string, writer http.ResponseWriter, request *http.Request) {
		for chunk := make([]byte, 16<<10); request.URL.Path == "/endless"; writeCount.Add(1) {
			if _, err := writer.Write(chunk); err != nil {
				return
			}
		}
	})...)
	c.waitUntil(func() error {
		ctx, cancel := context.WithCancel(c.t.Context())
		defer cancel()
		clients := []*http.Client{c.newHTTP2Client()}
		for range zoneCount {
			clients = append(clients, c.newHTTP2Client())
			if _, err := c.openCall(ctx, clients[len(clients)-1], address, "/endless"); err != nil { //nolint:bodyclose // ctx closes it.
				return err
			}
		}
		for previousCount := int64(-1); previousCount != writeCount.Load(); time.Sleep(100 * time.Millisecond) {
			previousCount = writeCount.Load()
		}
		for _, plainClient := range slices.Repeat(clients, zoneCount) {
			if err := postEmptyCall(plainClient, address, "/call"); err != nil {
				return err
			}
		}
		return nil
	})
}

// requireOneConnectionForABurst makes concurrent lookups on one new HTTP/2 connection.
func (c *testCluster) requireOneConnectionForABurst() {
	const callCount = 20
	address, plainClient := c.findFreeAddress(), c.newHTTP2Client()
	startHAProxy(c, address, c.startFakeNodes(func(node string, writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Node-Connection", node+" from "+request.RemoteAddr)
	})...)
	connections := make([]string, callCount)
	c.waitUntil(func() error {
		var group errgroup.Group
		for index := range callCount {
			group.Go(func() error {
				response, err := plainClient.Post("https://"+address+"/pollard.v1.LedgerService/GetTransfers", "application/json", strings.NewReader("{}"))
				if err != nil {
					return err
				}
				connections[index] = response.Header.Get("Node-Connection")
				response.Body.Close()
				if response.StatusCode != http.StatusOK {
					return fmt.Errorf("a lookup has status %d, expected 200", response.StatusCode)
				}
				return nil
			})
		}
		return group.Wait()
	})
	slices.Sort(connections)
	if len(slices.Compact(connections)) > 1 {
		c.t.Fatalf("%d concurrent lookups of one client used the connections %q, expected one", callCount, connections)
	}
}

// keepCallOpen is a fakeNodeHandler that names its connection in a response that never ends.
func keepCallOpen(node string, writer http.ResponseWriter, request *http.Request) {
	if request.Method == http.MethodPost {
		_, _ = io.Copy(io.Discard, request.Body) // An HTTP/1.1 server notices a disconnection only after the body.
		writer.Header().Set("Node-Connection", node+" from "+request.RemoteAddr)
		fmt.Fprintln(writer, "first message")
		_ = http.NewResponseController(writer).Flush() // The caller reports a failure.
		<-request.Context().Done()
	}
}

// requireAbortedRequestFails aborts a binary HTTP/2 request that has no Content-Length. The node must not see a normal end of its body.
func (c *testCluster) requireAbortedRequestFails() {
	address, plainClient := c.findFreeAddress(), c.newPlainClient()
	plainClient.Transport.(*http.Transport).ForceAttemptHTTP2 = true
	defer plainClient.CloseIdleConnections()
	var abortRequest atomic.Pointer[context.CancelFunc]
	var isBodyComplete atomic.Pointer[bool]
	startHAProxy(c, address, c.startFakeNodes(func(_ string, _ http.ResponseWriter, request *http.Request) {
		if count, _ := request.Body.Read(make([]byte, 1)); count > 0 {
			(*abortRequest.Load())()
			_, err := io.Copy(io.Discard, request.Body)
			isBodyComplete.Store(new(err == nil))
		}
	})...)
	c.waitUntil(func() error {
		if isBodyComplete.Load() != nil {
			return nil
		}
		ctx, cancel := context.WithTimeout(c.t.Context(), callTimeout)
		defer cancel()
		abortRequest.Store(&cancel)
		prefix := bytes.NewReader(make([]byte, 32<<10))
		remainder, _ := io.Pipe()
		context.AfterFunc(ctx, func() { remainder.Close() })
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+"/pollard.v1.LedgerService/CreateTransfers", io.MultiReader(prefix, remainder))
		harness.RequireNoError(c.t, err)
		request.Header.Set("Content-Type", "application/proto")
		response, err := plainClient.Do(request)
		if err == nil {
			cancel()
			response.Body.Close()
		}
		return fmt.Errorf("no node has reached the end of an aborted request (last error: %v)", err)
	})
	if *isBodyComplete.Load() {
		c.t.Fatal("a node read an aborted request to a normal end, expected a read error")
	}
}

// requireSeparateConnections keeps responses unread. Each must have its own connection to a node.
func (c *testCluster) requireSeparateConnections(startLoadBalancer loadBalancerStarter) {
	address := c.findFreeAddress()
	startLoadBalancer(c, address, c.startFakeNodes(keepCallOpen)...)
	c.waitUntil(func() error {
		ctx, cancel := context.WithCancel(c.t.Context())
		defer cancel()
		openCalls := map[string]string{}
		for range zoneCount + 1 {
			plainClient := c.newPlainClient()
			plainClient.Timeout, plainClient.Transport.(*http.Transport).ForceAttemptHTTP2 = callTimeout, true
			defer plainClient.CloseIdleConnections()
			for _, procedure := range append(listStreamProcedures(), "/pollard.v1.LedgerService/CreateTransfers") {
				request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+procedure, strings.NewReader("{}"))
				harness.RequireNoError(c.t, err)
				response, err := plainClient.Do(request)
				if err != nil {
					return err
				}
				defer response.Body.Close()
				connection := response.Header.Get("Node-Connection")
				if other, isShared := openCalls[connection]; isShared || connection == "" {
					return fmt.Errorf("%s has status %d and shares the connection %q with %q, expected its own", procedure, response.StatusCode, connection, other)
				}
				openCalls[connection] = procedure
			}
		}
		return nil
	})
}

func listStreamProcedures() (procedures []string) {
	protoregistry.GlobalFiles.RangeFilesByPackage("pollard.v1", func(file protoreflect.FileDescriptor) bool {
		for serviceIndex := range file.Services().Len() {
			service := file.Services().Get(serviceIndex)
			for methodIndex := range service.Methods().Len() {
				if method := service.Methods().Get(methodIndex); method.IsStreamingServer() {
					procedures = append(procedures, fmt.Sprintf("/%s/%s", service.FullName(), method.Name()))
				}
			}
		}
		return true
	})
	return procedures
}

func postEmptyCall(plainClient *http.Client, address, target string) error {
	response, err := plainClient.Post("https://"+address+target, "application/json", strings.NewReader("{}"))
	if err != nil {
		return err
	}
	response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("the call %s has status %d, expected 200", target, response.StatusCode)
	}
	return nil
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
		response.Body.Close()
		if !bytes.Contains(answer, []byte("STATUS_FINAL")) {
			return fmt.Errorf("call %d has status %s, answer %q and error %v, expected STATUS_FINAL", index, response.Status, answer, err)
		}
	}
	return nil
}

func startHAProxy(c *testCluster, address string, replacements ...string) waitForHealthChecks {
	statsAddress := c.findFreeAddress()
	c.startServer("haproxy", "-f", c.adaptConfiguration("haproxy/haproxy.cfg", append(replacements, ":8443", address,
		"maxconn 10000", "maxconn 1000\nstats socket "+statsAddress)...))
	return func(readyNodes ...string) {
		c.waitUntil(func() error {
			connection, err := net.Dial("tcp", statsAddress)
			if err != nil {
				return err
			}
			defer connection.Close()
			fmt.Fprintln(connection, "show stat")
			table, err := io.ReadAll(connection)
			for _, node := range c.listNames("node") {
				patterns := []string{"ready_nodes,%s,.*,DOWN,", "slow_nodes,%s,.*,DOWN,"}
				if slices.Contains(readyNodes, node) {
					patterns = []string{"ready_nodes,%s,.*,UP,.*L7OK,", "slow_nodes,%s,.*,UP,.*L7OK,", "all_nodes,%s,.*,UP,.*L7OK,"}
				}
				for _, pattern := range patterns {
					if expected := fmt.Sprintf(pattern, node); !regexp.MustCompile("(?m)^" + expected).Match(table) {
						return fmt.Errorf("no line of HAProxy's statistics matches %q (error: %v):\n%s", expected, err, table)
					}
				}
			}
			return nil
		})
	}
}

// failNodesBehindNginx adds a restart after SIGKILL, which leaves nginx no time to remove a file.
func failNodesBehindNginx(c *testCluster) {
	address := c.findFreeAddress()
	arguments := c.configureNginx(address)
	for range 2 {
		killServer := c.startServer("nginx", arguments...)
		c.waitUntil(func() error { return c.payThroughLoadBalancer(address, 1) })
		killServer()
	}
	c.requireSeparateConnections(startNginx)
	failNodesBehind(startNginx)(c)
}

func startNginx(c *testCluster, address string, replacements ...string) waitForHealthChecks {
	c.startServer("nginx", c.configureNginx(address, replacements...)...)
	// nginx checks the node of each call.
	return func(...string) {}
}

func (c *testCluster) configureNginx(address string, replacements ...string) (arguments []string) {
	innerPorts, directory := []string{"8451", "8452", "8453", "8461", "8462", "8463"}, c.t.TempDir()
	basePort, err := config.FindFreePorts(len(innerPorts))
	harness.RequireNoError(c.t, err)
	for index, port := range innerPorts {
		replacements = append(replacements, port, strconv.Itoa(basePort+index))
	}
	included := c.adaptConfiguration("nginx/pollard.conf", append(replacements, "8443", address)...)
	main := "daemon off; master_process off; pid nginx.pid; events {} http { access_log off; include " + included + ";"
	for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		main += " " + kind + "_temp_path temporary;"
	}
	harness.RequireNoError(c.t, os.WriteFile(filepath.Join(directory, "nginx.conf"), []byte(main+"}"), 0o600))
	return []string{"-e", "stderr", "-p", directory, "-c", "nginx.conf"}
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
func (c *testCluster) startServer(program string, arguments ...string) (killServer func()) {
	if _, err := exec.LookPath(program); err != nil {
		c.finishWorkload()
		c.t.Skip(err)
	}
	var output bytes.Buffer
	command := exec.CommandContext(c.t.Context(), program, arguments...)
	command.Stdout, command.Stderr = &output, &output
	harness.RequireNoError(c.t, command.Start())
	waitForExit := sync.OnceValue(command.Wait)
	c.t.Cleanup(func() {
		if err := waitForExit(); c.t.Failed() {
			c.t.Logf("%s ended with %v:\n%s", program, err, &output)
		}
	})
	return func() {
		harness.RequireNoError(c.t, command.Process.Kill())
		_ = waitForExit()
	}
}
