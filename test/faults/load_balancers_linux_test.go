package faults

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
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
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	api "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/cluster/config"
	"github.com/pollard-pay/pollard/test/harness"
	"github.com/pollard-pay/pollard/test/knownbug"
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
		c.requireSeparateConnections(startLoadBalancer)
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
func (c *testCluster) startFakeNodes(handler fakeNodeHandler) []string {
	return c.startFakeNodesUntil(c.t.Context(), handler)
}

// startFakeNodesUntil refuses connections once ctx ends, which saves the handshakes of the health checks.
func (c *testCluster) startFakeNodesUntil(ctx context.Context, handler fakeNodeHandler) (replacements []string) {
	for index, node := range c.listNames("node") {
		path := filepath.Join(c.Directory, "config", node, "identity.pem")
		identity, err := tls.LoadX509KeyPair(path, path)
		harness.RequireNoError(c.t, err)
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { handler(node, writer, request) }))
		server.EnableHTTP2, server.TLS = true, &tls.Config{Certificates: []tls.Certificate{identity}, NextProtos: []string{"h2", "http/1.1"}}
		server.Config.ErrorLog = log.New(io.Discard, "", 0)
		server.StartTLS()
		c.t.Cleanup(server.Close)
		context.AfterFunc(ctx, func() { server.Listener.Close() })
		replacements = append(replacements, fmt.Sprintf("node%d.example.com:7422", index+1), server.Listener.Addr().String())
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
		if mark := request.Header.Get("Pollard-Replay"); mark != "possible" {
			c.t.Errorf("a node got Pollard-Replay %q, expected possible", mark)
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
		if time.Sleep(slowAnswerTime); node == "node-2" && request.URL.Path != "/healthz" {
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
	c.requireConnectionReuse()
	c.requireSmallCallsShareConnections()
	knownbug.ExpectIntermittentFailure(c.t, "concurrent lookups of one client", c.checkBurstSharesConnections())
	c.requireAbortedRequestFails()
	c.requireWholeSmallRequests()
	failNodesBehind(startHAProxy)(c)
}

// requireSmallCallsShareConnections keeps small HTTP/2 calls without a Content-Length open, each from its own client.
// Only the backends that share a connection among clients also share it during its handshake, as a burst of calls needs.
func (c *testCluster) requireSmallCallsShareConnections() {
	address := c.findFreeAddress()
	serving, stopFakeNodes := context.WithCancel(c.t.Context())
	defer stopFakeNodes()
	// Each thread has its own connections.
	startHAProxy(c, address, append(c.startFakeNodesUntil(serving, keepCallOpen), "\nglobal\n", "\nglobal\nnbthread 1\n")...)
	for _, contentType := range []string{"application/json", "application/proto", "application/grpc"} {
		c.waitUntil(func() error {
			usedConnections := map[string]bool{}
			for range zoneCount + 1 {
				plainClient := c.newPlainClient()
				plainClient.Timeout, plainClient.Transport.(*http.Transport).ForceAttemptHTTP2 = callTimeout, true
				defer plainClient.CloseIdleConnections()
				response, err := plainClient.Post("https://"+address+"/pollard.v1.LedgerService/CreateTransfers", contentType, io.MultiReader(strings.NewReader("{}")))
				if err != nil {
					return err
				}
				defer response.Body.Close()
				connection := response.Header.Get("Node-Connection")
				if usedConnections[connection] && connection != "" {
					return nil
				}
				usedConnections[connection] = true
			}
			return fmt.Errorf("%d open calls in %s each had their own connection to a node, expected a shared one", zoneCount+1, contentType)
		})
	}
}

// checkBurstSharesConnections returns an error if concurrent lookups on one HTTP/2 connection open several connections to a node.
func (c *testCluster) checkBurstSharesConnections() error {
	const callCount = 20
	address, plainClient := c.findFreeAddress(), c.newPlainClient()
	transport := plainClient.Transport.(*http.Transport)
	plainClient.Timeout, transport.ForceAttemptHTTP2, transport.MaxConnsPerHost = callTimeout, true, 1
	defer plainClient.CloseIdleConnections()
	serving, stopFakeNodes := context.WithCancel(c.t.Context())
	defer stopFakeNodes()
	startHAProxy(c, address, c.startFakeNodesUntil(serving, func(node string, writer http.ResponseWriter, request *http.Request) {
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
				if response.Body.Close(); response.StatusCode != http.StatusOK {
					return fmt.Errorf("a lookup has status %d, expected 200", response.StatusCode)
				}
				return nil
			})
		}
		return group.Wait()
	})
	if slices.Sort(connections); len(slices.Compact(connections)) > zoneCount {
		return fmt.Errorf("%d concurrent lookups of one client used more than %d connections to the nodes", callCount, zoneCount)
	}
	return nil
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
	serving, stopFakeNodes := context.WithCancel(c.t.Context())
	defer stopFakeNodes()
	var abortRequest atomic.Pointer[context.CancelFunc]
	var isBodyComplete atomic.Pointer[bool]
	startHAProxy(c, address, c.startFakeNodesUntil(serving, func(_ string, _ http.ResponseWriter, request *http.Request) {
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
		prefix := bytes.NewReader(make([]byte, 32<<10)) // HAProxy passes nothing on until its 16 KB buffer is full.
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

// requireWholeSmallRequests sends small HTTP/2 requests without a Content-Length, for which HAProxy adds one. A node must not take
// a prefix for the whole, neither after an abort nor if the URL has filled HAProxy's buffer.
func (c *testCluster) requireWholeSmallRequests() {
	const bodySize = 900
	address, plainClient := c.findFreeAddress(), c.newPlainClient()
	plainClient.Transport.(*http.Transport).ForceAttemptHTTP2 = true
	defer plainClient.CloseIdleConnections()
	serving, stopFakeNodes := context.WithCancel(c.t.Context())
	defer stopFakeNodes()
	startHAProxy(c, address, c.startFakeNodesUntil(serving, func(_ string, _ http.ResponseWriter, request *http.Request) {
		if size, err := io.Copy(io.Discard, request.Body); request.Method == http.MethodPost && err == nil && size != bodySize {
			c.t.Errorf("a node read %d bytes to a normal end, expected %d", size, bodySize)
		}
	})...)
	post := func(querySize int, body io.Reader) error {
		response, err := plainClient.Post("https://"+address+"/pollard.v1.LedgerService/CreateTransfers?"+strings.Repeat("a", querySize), "application/proto", body)
		if err == nil && response.Body.Close() == nil && response.StatusCode != http.StatusOK {
			return fmt.Errorf("the call with a query of %d bytes has status %d, expected 200", querySize, response.StatusCode)
		}
		return err
	}
	for _, querySize := range []int{0, 14_300} {
		postWhole := func() error { return post(querySize, io.MultiReader(bytes.NewReader(make([]byte, bodySize)))) }
		c.waitUntil(postWhole)
		_ = post(querySize, io.MultiReader(bytes.NewReader(make([]byte, bodySize/2)), iotest.ErrReader(io.ErrClosedPipe))) // It always fails.
		// This call follows the aborted one on its connection, so HAProxy has handled that by its end.
		c.waitUntil(postWhole)
	}
}

// requireConnectionReuse sends each call on a new HTTP/1.1 connection. A TLS handshake with a node for each would make the health checks time out.
// Only a call with a bounded response may use HTTP/2, on which an unread response blocks the others.
func (c *testCluster) requireConnectionReuse() {
	address, plainClient := c.findFreeAddress(), c.newPlainClient()
	plainClient.Transport.(*http.Transport).DisableKeepAlives = true
	serving, stopFakeNodes := context.WithCancel(c.t.Context())
	defer stopFakeNodes()
	startHAProxy(c, address, c.startFakeNodesUntil(serving, func(node string, writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Node-Connection", node+" from "+request.RemoteAddr)
		writer.Header().Set("Node-Protocol", request.Proto)
	})...)
	for _, call := range []struct{ method, contentType, encoding, body, expectedProtocol string }{
		{"CreateTransfers", "application/json", "", strings.Repeat(",", 20), "HTTP/2.0"},
		{"GetAccounts", "application/json", "", strings.Repeat(" ", 1024), "HTTP/2.0"},
		{"CreateTransfers", "application/json", "", strings.Repeat(",\n", 21), "HTTP/1.1"},
		{"CreateTransfers", "application/json", "", strings.Repeat(" ", 1025), "HTTP/1.1"},
		{"CreateTransfers", "application/json", "gzip", "{}", "HTTP/1.1"},
		{"CreateTransfers", "application/proto", "", strings.Repeat("\x0a\x00", 21), "HTTP/2.0"},
		{"CreateTransfers", "application/proto", "", strings.Repeat("\x0a\x00\x8a\x00\x00", 11), "HTTP/1.1"},
		{"CreateTransfers", "application/proto", "", strings.Repeat(" ", 1025), "HTTP/1.1"},
		{"GetAccounts", "application/proto", "", strings.Repeat(" ", 32), "HTTP/2.0"},
		{"GetAccounts", "application/proto", "", strings.Repeat(" ", 33), "HTTP/1.1"},
		{"ListEntries", "application/json", "", "{}", "HTTP/1.1"},
	} {
		usedConnections := map[string]bool{}
		c.waitUntil(func() error {
			request, err := http.NewRequestWithContext(c.t.Context(), http.MethodPost, "https://"+address+"/pollard.v1.LedgerService/"+call.method, strings.NewReader(call.body))
			harness.RequireNoError(c.t, err)
			if request.Header.Set("Content-Type", call.contentType); call.encoding != "" {
				request.Header.Set("Content-Encoding", call.encoding)
			}
			response, err := plainClient.Do(request)
			if err != nil {
				return err
			}
			response.Body.Close()
			if protocol := response.Header.Get("Node-Protocol"); protocol != call.expectedProtocol {
				return fmt.Errorf("the call %+v has status %d and reached a node in %q", call, response.StatusCode, protocol)
			}
			if connection := response.Header.Get("Node-Connection"); !usedConnections[connection] {
				usedConnections[connection] = true
				return fmt.Errorf("%d calls %+v each had a new connection to a node, expected a reused one", len(usedConnections), call)
			}
			return nil
		})
	}
}

// requireSeparateConnections keeps responses unread. Their connection to a node may be shared only by unary calls of one client,
// unless the response is bounded, since HAProxy stops reading a whole connection for one unread response.
func (c *testCluster) requireSeparateConnections(startLoadBalancer loadBalancerStarter) {
	address := c.findFreeAddress()
	serving, stopFakeNodes := context.WithCancel(c.t.Context())
	defer stopFakeNodes()
	startLoadBalancer(c, address, c.startFakeNodesUntil(serving, keepCallOpen)...)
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
	if response.Body.Close(); response.StatusCode != http.StatusOK {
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
				for _, suffix := range []string{"_streams", "_shared", "_http1"} {
					patterns = append(patterns, "ready_nodes"+suffix+",%s,.*,DOWN,", "slow_nodes"+suffix+",%s,.*,DOWN,")
				}
				if slices.Contains(readyNodes, node) {
					// On a busy machine, the checks of ready_nodes may time out, but must fail in no other way.
					patterns = []string{"ready_nodes,%s,.*(L7OK|L[467]TOUT),", "slow_nodes,%s,.*,UP,.*L7OK,", "all_nodes,%s,.*,UP,.*L7OK,"}
					if hasReservedCores() {
						patterns[0] = "ready_nodes,%s,.*,UP,.*L7OK,"
					}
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
