package callserver

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// testTimeout only ends a test that hangs.
	testTimeout = 30 * time.Second
	// shortTimeout is for the one timeout that a test expects to pass.
	shortTimeout = 100 * time.Millisecond
)

// getTLSConfigs returns a server's configuration, and that of a client which trusts it.
var getTLSConfigs = sync.OnceValues(func() (*tls.Config, *tls.Config) {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	return server.TLS, server.Client().Transport.(*http.Transport).TLSClientConfig
})

type testServer struct {
	*Server
	address, tlsAddress string
}

func startServer(t testing.TB, options Options) *testServer {
	t.Helper()
	server, err := New(options)
	requireNoError(t, err)
	t.Cleanup(server.Close)
	listen := func(config *tls.Config) string {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		requireNoError(t, err)
		go func() { _ = server.Serve(listener, config) }()
		return listener.Addr().String()
	}
	config, _ := getTLSConfigs()
	return &testServer{Server: server, address: listen(nil), tlsAddress: listen(config)}
}

// variant is a protocol, with or without TLS.
type variant struct {
	name            string
	isHTTP2, hasTLS bool
}

func forEachVariant(t *testing.T, run func(*testing.T, variant)) {
	for _, v := range []variant{{"HTTP1", false, false}, {"HTTP1 with TLS", false, true}, {"HTTP2", true, false}, {"HTTP2 with TLS", true, true}} {
		t.Run(v.name, func(t *testing.T) {
			t.Parallel()
			run(t, v)
		})
	}
}

type testClient struct {
	*http.Client
	url string
}

func (s *testServer) newClient(t testing.TB, v variant) testClient {
	_, config := getTLSConfigs()
	transport := &http.Transport{TLSClientConfig: config.Clone(), Protocols: new(http.Protocols), MaxIdleConnsPerHost: 100, ExpectContinueTimeout: 2 * testTimeout}
	transport.Protocols.SetHTTP1(!v.isHTTP2)
	transport.Protocols.SetHTTP2(v.isHTTP2)
	transport.Protocols.SetUnencryptedHTTP2(v.isHTTP2)
	t.Cleanup(transport.CloseIdleConnections)
	client := testClient{&http.Client{Transport: transport, Timeout: testTimeout}, "http://" + s.address}
	if v.hasTLS {
		client.url = "https://" + s.tlsAddress
	}
	return client
}

type testResponse struct {
	status          int
	header, trailer http.Header
	body            string
}

func (c testClient) send(request *http.Request) (testResponse, error) {
	response, err := c.Do(request)
	if err != nil {
		return testResponse{}, err
	}
	return readResponse(response)
}

func readResponse(response *http.Response) (testResponse, error) {
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return testResponse{response.StatusCode, response.Header, response.Trailer, string(body)}, err
}

func (c testClient) post(path string, body io.Reader) (testResponse, error) {
	request, _ := http.NewRequest(http.MethodPost, c.url+path, body)
	return c.send(request)
}

// testOwner answers by the path, and counts the callbacks of its receivers.
//
//	/refuse   answers 429 before the body
//	/shed     sheds the call, unless its authorization is "light". With "urgent" the refusal is urgent
//	/handler  passes the call to handler
//	/handover does so during the body's second part, or after the body
//	/hold     sends the receiver to held after the body
//	/deadline is /hold with a deadline
//	/drop     refuses at once, after DropRequest
//	/large    answers with largeBody
//	/short    answers with the start of largeBody
//	/excess   answers with IsExcess
//	/panic    panics
//	any other echoes the body from another goroutine
type testOwner struct {
	handler               http.Handler
	held                  chan *testReceiver
	startCount, openCount atomic.Int64
	sendTimeoutCount      atomic.Int64
}

var largeBody = bytes.Repeat([]byte("0123456789abcdef"), 1<<20)

func newTestOwner() *testOwner {
	return &testOwner{held: make(chan *testReceiver, 1000), handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(writer, request.Body)
	})}
}

// start completes options, and starts a server.
func (o *testOwner) start(t testing.TB, options Options) *testServer {
	options.NewHandler = func(*Loop) Handler { return o }
	return startServer(t, options)
}

func (o *testOwner) FinishBatch() {}

func (o *testOwner) StartCall(call *Call) {
	o.startCount.Add(1)
	if call.GetHeader("authorization") != "" {
		call.MarkAuthenticated()
	}
	if call.Path == "/shed" && call.GetHeader("authorization") != "light" {
		call.Shed(&Refusal{Response: testRefusal, KeyHeaders: [3]string{"authorization"}, IsUrgent: call.GetHeader("authorization") == "urgent"})
		return
	}
	switch call.Path {
	case "/refuse":
		call.Respond(Response{Status: http.StatusTooManyRequests, Body: []byte("refused")})
	case "/handler":
		call.ServeHTTP(o.handler)
	case "/excess":
		call.Respond(Response{Status: http.StatusOK, Body: fmt.Append(nil, call.IsExcess())})
	case "/panic":
		panic("planted")
	default:
		o.openCount.Add(1)
		call.ReadBody(&testReceiver{owner: o, call: call, path: call.Path, cancellations: make(chan error, 2)})
		if call.Path == "/deadline" {
			call.SetDeadline(time.Now().Add(time.Hour))
			call.SetDeadline(time.Now().Add(shortTimeout))
		}
		if call.Path == "/drop" {
			call.DropRequest()
			call.Respond(Response{Status: http.StatusTooManyRequests})
		}
	}
}

type testReceiver struct {
	owner               *testOwner
	call                *Call
	path                string
	partCount           int
	hasBody, isReleased bool
	cancellations       chan error
}

func (r *testReceiver) requireOpen() {
	if r.isReleased {
		go panic("a callback followed ReleaseCall") // The server would recover a panic on this goroutine.
	}
}

func (r *testReceiver) ReserveBody(int) {
	r.requireOpen()
	r.partCount++
	if r.path == "/handover" && r.partCount == 2 {
		r.call.ServeHTTP(r.owner.handler)
	}
}

func (r *testReceiver) ReceiveBody(body []byte) {
	r.requireOpen()
	r.hasBody = true
	switch r.path {
	case "/handover":
		r.call.ServeHTTP(r.owner.handler)
	case "/hold", "/deadline":
		r.owner.held <- r
	case "/short":
		r.call.Respond(Response{Status: http.StatusOK, Body: largeBody[:100]})
	case "/large":
		r.call.Respond(Response{Status: http.StatusOK, Body: largeBody})
	default:
		response := Response{Status: http.StatusOK, Header: []Field{{Name: "x-echo", Value: r.call.GetHeader("x-echo")}}, Body: body}
		if r.path == "/trailer" {
			response.Trailer = []Field{{Name: "grpc-status", Value: "0"}}
		}
		go r.call.Respond(response)
	}
}

func (r *testReceiver) CancelCall(cause error) {
	r.requireOpen()
	r.cancellations <- cause
	if !r.hasBody {
		r.answer()
	}
}

func (r *testReceiver) answer() {
	r.call.Respond(Response{Status: http.StatusOK, Body: []byte("late")})
}

func (r *testReceiver) ReleaseCall(cause error) {
	r.requireOpen()
	r.isReleased = true
	if cause == ErrSendTimeout { //nolint:errorlint // The cause is not wrapped.
		r.owner.sendTimeoutCount.Add(1)
	}
	r.owner.openCount.Add(-1)
}

func (o *testOwner) waitForRelease(t testing.TB) {
	t.Helper()
	waitUntil(t, "every receiver is released", func() bool { return o.openCount.Load() == 0 })
}

// rawConnection is a cleartext client without any logic.
type rawConnection struct {
	net.Conn
	t      testing.TB
	reader *bufio.Reader
	// The other fields are for HTTP/2.
	framer  *http2.Framer
	encoder *hpack.Encoder
	encoded bytes.Buffer
}

func (s *testServer) dial(t testing.TB) *rawConnection {
	t.Helper()
	return s.dialWith(t, new(net.Dialer))
}

func (s *testServer) dialWith(t testing.TB, dialer *net.Dialer) *rawConnection {
	t.Helper()
	socket, err := dialer.Dial("tcp", s.address)
	requireNoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	requireNoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
	return &rawConnection{Conn: socket, t: t, reader: bufio.NewReader(socket)}
}

// newFrameWriter returns a rawConnection that can only write frames.
func newFrameWriter(output io.Writer) *rawConnection {
	c := &rawConnection{framer: http2.NewFramer(output, nil)}
	c.encoder = hpack.NewEncoder(&c.encoded)
	return c
}

func (s *testServer) dialHTTP2(t testing.TB, settings ...http2.Setting) *rawConnection {
	t.Helper()
	c := s.dial(t)
	c.framer, c.encoder = http2.NewFramer(c, c.reader), hpack.NewEncoder(&c.encoded)
	c.framer.AllowIllegalWrites, c.framer.ReadMetaHeaders = true, hpack.NewDecoder(headerTableBytes, nil)
	c.writeText(http2.ClientPreface)
	requireNoError(t, c.framer.WriteSettings(settings...))
	return c
}

func (c *rawConnection) writeText(text string) {
	c.t.Helper()
	_, err := io.WriteString(c, text)
	requireNoError(c.t, err)
}

func (c *rawConnection) readHTTP1Response() testResponse {
	c.t.Helper()
	response, err := http.ReadResponse(c.reader, nil)
	requireNoError(c.t, err)
	result, err := readResponse(response)
	requireNoError(c.t, err)
	return result
}

// encodeHeaders returns the header block of a POST request. namesAndValues are further fields.
func (c *rawConnection) encodeHeaders(path string, namesAndValues ...string) []byte {
	c.encoded.Reset()
	namesAndValues = append([]string{":method", "POST", ":scheme", "http", ":path", path}, namesAndValues...)
	for index := 0; index < len(namesAndValues); index += 2 {
		_ = c.encoder.WriteField(Field{Name: namesAndValues[index], Value: namesAndValues[index+1]})
	}
	return c.encoded.Bytes()
}

func (c *rawConnection) writeHeaders(streamID uint32, path string, endsStream bool, namesAndValues ...string) error {
	c.encodeHeaders(path, namesAndValues...)
	fragment := c.encoded.Next(maxFrameBytes)
	err := c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: fragment, EndStream: endsStream, EndHeaders: c.encoded.Len() == 0})
	for err == nil && c.encoded.Len() > 0 {
		fragment = c.encoded.Next(maxFrameBytes)
		err = c.framer.WriteContinuation(streamID, c.encoded.Len() == 0, fragment)
	}
	return err
}

// readFrame skips to the next frame of type F.
func readFrame[F http2.Frame](c *rawConnection) F {
	c.t.Helper()
	for {
		frame, err := c.framer.ReadFrame()
		if err != nil {
			c.t.Fatalf("expected a frame of type %T, got %v", *new(F), err)
		}
		if expected, isExpected := frame.(F); isExpected {
			return expected
		}
	}
}

// waitForClose skips the rest of the input.
func (c *rawConnection) waitForClose() {
	c.t.Helper()
	if _, err := io.Copy(io.Discard, c.reader); isTimeout(err) {
		c.t.Fatal("the server has not closed the connection")
	}
}

func isTimeout(err error) bool {
	netError, isNetError := err.(net.Error) //nolint:errorlint // Sockets return it unwrapped.
	return isNetError && netError.Timeout()
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireEqual[T comparable](t testing.TB, description string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %.200s, expected %.200s", description, fmt.Sprint(actual), fmt.Sprint(expected))
	}
}

func receive[T any](t testing.TB, channel <-chan T) T {
	t.Helper()
	select {
	case value := <-channel:
		return value
	case <-time.After(testTimeout):
		t.Fatalf("no %T has arrived", *new(T))
		panic("unreachable")
	}
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

// withOtherTimeoutsLong keeps the default timeouts from ending what a test expects its own to end.
func withOtherTimeoutsLong(o Options) Options {
	for _, timeout := range []*time.Duration{&o.HeaderTimeout, &o.BodyTimeout, &o.SendTimeout, &o.PingTimeout, &o.IdleTimeout} {
		*timeout = cmp.Or(*timeout, time.Hour)
	}
	return o
}
