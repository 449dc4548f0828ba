package callclient

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"strconv"

	"github.com/pollard-pay/pollard/internal/platform/rpc"
)

const (
	// maxConcurrentDials keeps a burst of calls from filling the server's listen queue and both sides' cores with handshakes.
	maxConcurrentDials = 8
	http1BufferBytes   = 1024
)

// http1Set gives each call the connection that has been idle for longest.
type http1Set struct {
	client *Client
	// headerSuffix is the part of each request between the path and the body's length.
	headerSuffix string
	// connectionCount includes the dialCount connections that are being opened.
	connectionCount, dialCount int
	idle                       []*http1Connection
}

func newHTTP1Set(c *Client) *http1Set {
	s := &http1Set{client: c, headerSuffix: fmt.Sprintf(
		" HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\nContent-Type: application/json\r\n%s: %s\r\nContent-Length: ",
		c.endpoint.Host, c.options.Token, rpc.ReplayHeader, rpc.ReplayNever)}
	context.AfterFunc(c.ctx, s.closeIdleConnections)
	return s
}

func (s *http1Set) startCall(call *Call) bool {
	if len(s.idle) == 0 {
		s.addConnections()
		return false
	}
	connection := s.idle[0]
	s.idle[0], s.idle = nil, s.idle[1:]
	call.carrier = connection
	connection.calls <- call
	return true
}

// addConnections starts a dial for each queued call, within the limits.
func (s *http1Set) addConnections() {
	c := s.client
	for s.dialCount < min(len(c.queue)+1, maxConcurrentDials) && s.connectionCount < c.options.ConnectionCount && c.ctx.Err() == nil {
		s.connectionCount++
		s.dialCount++
		go s.runConnection()
	}
}

func (s *http1Set) runConnection() {
	c := s.client
	socket, closeSocket, err := c.dial("http/1.1")
	if err != nil {
		c.waitToRedial()
	}
	c.mutex.Lock()
	s.dialCount--
	c.mutex.Unlock()
	if err == nil {
		connection := &http1Connection{
			set: s, socket: socket, closeSocket: closeSocket, reader: bufio.NewReaderSize(socket, http1BufferBytes), calls: make(chan *Call, 1),
		}
		for connection.runNextCall() {
		}
		closeSocket()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	s.connectionCount--
	c.startQueuedCalls()
}

// http1Connection has one goroutine, which writes a request and then reads its response.
type http1Connection struct {
	set         *http1Set
	socket      net.Conn
	closeSocket func()
	reader      *bufio.Reader
	calls       chan *Call
	buffer      bytes.Buffer
}

// cancelCall closes the connection, as HTTP/1.1 has no other way to end a call.
func (h *http1Connection) cancelCall(*Call) { go h.closeSocket() }

// runNextCall reports whether the connection can take another call.
func (h *http1Connection) runNextCall() bool {
	c := h.set.client
	c.mutex.Lock()
	if c.ctx.Err() != nil {
		c.mutex.Unlock()
		return false
	}
	h.set.idle = append(h.set.idle, h)
	c.startQueuedCalls()
	c.mutex.Unlock()
	call := <-h.calls
	if call == nil {
		return false
	}
	answer, isReusable, err := h.exchangeMessages(call)
	if err != nil {
		c.endCall(call, nil, newUnavailableError(err))
		return false
	}
	message, err := answer.getMessage(c.options.Protocol)
	return c.endCall(call, message, err) && isReusable
}

func (h *http1Connection) exchangeMessages(call *Call) (_ response, isReusable bool, _ error) {
	h.buffer.Reset()
	for _, part := range [...]string{"POST ", h.set.client.endpoint.Path, call.Procedure, h.set.headerSuffix, strconv.Itoa(len(call.Request)), "\r\n\r\n"} {
		h.buffer.WriteString(part)
	}
	h.buffer.Write(call.Request)
	if _, err := h.buffer.WriteTo(h.socket); err != nil {
		return response{}, false, err
	}
	header, err := http.ReadResponse(h.reader, nil)
	if err != nil {
		return response{}, false, err
	}
	defer header.Body.Close()
	_, err = h.buffer.ReadFrom(http.MaxBytesReader(nil, header.Body, maxResponseBytes))
	return response{status: header.StatusCode, body: h.buffer.Bytes()}, !header.Close, err
}

func (s *http1Set) closeIdleConnections() {
	s.client.mutex.Lock()
	defer s.client.mutex.Unlock()
	for _, connection := range s.idle {
		close(connection.calls)
	}
	s.idle = nil
}
