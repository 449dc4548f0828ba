package callserver

import (
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
)

func TestPipelinedRequestsAreAnsweredInOrder(t *testing.T) {
	const requests = "POST /echo HTTP/1.1\r\nContent-Length: 5\r\n\r\nfirst\r\n" +
		"POST /refuse HTTP/1.1\r\nContent-Length: 18\r\n\r\nGET / HTTP/1.1\r\n\r\n" +
		"POST /handler HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nth\r\n3;a=b\r\nird\r\n0\r\nA: b\r\n\r\n" +
		"POST http://test/echo HTTP/1.0\nConnection: keep-alive\nContent-Length: 6\n\nfourth" +
		"POST /trailer HTTP/1.0\r\nContent-Length: 4\r\n\r\nlast"
	server := newTestOwner().start(t, withOtherTimeoutsLong(Options{}))
	for _, partSize := range []int{1, 2, 7, len(requests)} {
		c := server.dial(t)
		for start := 0; start < len(requests); start += partSize {
			c.writeText(requests[start:min(start+partSize, len(requests))])
			server.waitForBatch()
		}
		for _, expected := range []string{"first", "refused", "third", "fourth", "last"} {
			requireEqual(t, "the body", c.readHTTP1Response().body, expected)
		}
	}
}

// waitForBatch makes it likely that the server has read what was sent.
func (s *testServer) waitForBatch() {
	for _, loop := range s.loops {
		done := make(chan struct{})
		loop.Post(func() { close(done) })
		<-done
	}
}

func TestAmbiguousRequestClosesTheConnection(t *testing.T) {
	owner := newTestOwner()
	server := owner.start(t, withOtherTimeoutsLong(Options{}))
	for headers, status := range map[string]int{
		"Content-Length: 1\r\nContent-Length: 2":         http.StatusBadRequest,
		"Content-Length: -1":                             http.StatusBadRequest,
		"Content-Length : 1":                             http.StatusBadRequest,
		"Transfer-Encoding: gzip, chunked":               http.StatusBadRequest,
		"Host: a\r\nHost: b":                             http.StatusBadRequest,
		"Host: a b":                                      http.StatusBadRequest,
		"A: b\x00":                                       http.StatusBadRequest,
		"A: " + strings.Repeat("b", maxHeaderBytes):      http.StatusRequestHeaderFieldsTooLarge,
		"A: " + strings.Repeat("b", 20*maxHeaderBytes):   http.StatusRequestHeaderFieldsTooLarge,
		"Transfer-Encoding: chunked\r\n\r\n1\nx\r\n0":    0,
		"Transfer-Encoding: chunked\r\n\r\n1\r\nxy\r\n0": 0,
	} {
		c := server.dial(t)
		c.writeText("POST /hold HTTP/1.1\r\n" + headers + "\r\n\r\nGET /hold HTTP/1.1\r\n\r\n")
		if status != 0 {
			requireEqual(t, fmt.Sprintf("the status for %.50q", headers), c.readHTTP1Response().status, status)
		}
		c.waitForClose()
	}
	requireEqual(t, "the number of delivered bodies", len(owner.held), 0)
}

func TestRefusalReachesAClientThatWritesEverythingFirst(t *testing.T) {
	c := newTestOwner().start(t, Options{}).dial(t)
	c.writeText(fmt.Sprintf("POST /refuse HTTP/1.1\r\nContent-Length: %d\r\n\r\n%s%[2]s", 2*len(largeBody), largeBody))
	requireEqual(t, "the body", c.readHTTP1Response().body, "refused")
}

func TestHalfClosedConnectionGetsItsResponse(t *testing.T) {
	owner := newTestOwner()
	c := owner.start(t, withOtherTimeoutsLong(Options{})).dial(t)
	c.writeText("GET /hold HTTP/1.1\r\n\r\n")
	requireNoError(t, c.Conn.(*net.TCPConn).CloseWrite())
	receiver := receive(t, owner.held)
	requireEqual(t, "the cause", receive(t, receiver.cancellations), ErrCanceled)
	receiver.answer()
	requireEqual(t, "the body", c.readHTTP1Response().body, "late")
	c.waitForClose()
}

func TestCleartextRequestToTLSPortIsExplained(t *testing.T) {
	server := newTestOwner().start(t, Options{})
	server.address = server.tlsAddress
	c := server.dial(t)
	c.writeText("GET / HTTP/1.1\r\n\r\n")
	requireEqual(t, "the body", c.readHTTP1Response().body, "Client sent an HTTP request to an HTTPS server.\n")
}

func TestHTTP1Timeouts(t *testing.T) {
	for name, test := range map[string]struct {
		options Options
		input   string
	}{
		"silence":            {Options{HeaderTimeout: shortTimeout}, ""},
		"no handshake":       {Options{HeaderTimeout: shortTimeout}, ""},
		"incomplete preface": {Options{HeaderTimeout: shortTimeout}, "PRI * "},
		"incomplete head":    {Options{HeaderTimeout: shortTimeout}, "GET / HTTP/1.1\r\n\r\nGET / "},
		"incomplete body":    {Options{BodyTimeout: shortTimeout}, "POST / HTTP/1.1\r\nContent-Length: 2\r\n\r\n{"},
		"incomplete chunk":   {Options{BodyTimeout: shortTimeout}, "POST /handler HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n{"},
		"refused body":       {Options{BodyTimeout: shortTimeout}, "POST /refuse HTTP/1.1\r\nContent-Length: 2\r\n\r\n{"},
		"no reads":           {Options{SendTimeout: shortTimeout}, "GET /large HTTP/1.1\r\n\r\n"},
		"idle":               {Options{IdleTimeout: shortTimeout}, "GET / HTTP/1.1\r\n\r\n"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			owner := newTestOwner()
			server := owner.start(t, withOtherTimeoutsLong(test.options))
			if name == "no handshake" {
				server.address = server.tlsAddress
			}
			c := server.dial(t)
			c.writeText(test.input)
			if name == "no reads" {
				waitUntil(t, "the receiver learns of the timeout", func() bool { return owner.sendTimeoutCount.Load() == 1 })
			}
			c.waitForClose()
			owner.waitForRelease(t)
		})
	}
}

// A proxy may end such a body elsewhere, and the rest would then be a request that it has not seen.
func TestRequestWithAmbiguousFramingIsRefused(t *testing.T) {
	for _, head := range []string{
		"POST /echo HTTP/1.1\r\nContent-Length: 27\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
		"POST /echo HTTP/1.0\r\nConnection: keep-alive\r\ntransfer-ENCODING: chunked\r\n\r\n",
	} {
		owner := newTestOwner()
		c := owner.start(t, Options{}).dial(t)
		c.writeText(head + "GET /echo HTTP/1.1\r\n\r\n")
		requireEqual(t, "the status", c.readHTTP1Response().status, http.StatusBadRequest)
		c.waitForClose()
		requireEqual(t, "the number of calls", owner.startCount.Load(), 0)
	}
}
