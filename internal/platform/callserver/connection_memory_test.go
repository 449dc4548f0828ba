package callserver

import (
	"bytes"
	"errors"
	"net"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/http2"
)

// smallBufferDialer sets the receive buffer before the handshake. A later change shrinks the advertised window, after which the
// kernel can discard the server's window updates, and the client's writes stall.
var smallBufferDialer = &net.Dialer{Control: func(_, _ string, socket syscall.RawConn) (err error) {
	controlErr := socket.Control(func(descriptor uintptr) {
		err = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 4096)
	})
	return errors.Join(controlErr, err)
}}

// listBufferFillers returns inputs that fill the buffers of a connection whose peer reads nothing.
func listBufferFillers() map[string][]byte {
	encodeFrames := func(write func(*rawConnection)) []byte {
		frames := bytes.NewBufferString(http2.ClientPreface)
		c := newFrameWriter(frames)
		_ = c.framer.WriteSettings()
		write(c)
		return frames.Bytes()
	}
	longField := encodeFrames(func(c *rawConnection) {
		_ = c.writeHeaders(1, "/refuse", true, "x-first", strings.Repeat("~", 60<<10), "x-second", strings.Repeat("~", 66<<10))
	})
	return map[string][]byte{
		"long field":            longField,
		"incomplete long field": longField[:len(longField)-1],
		"pings": encodeFrames(func(c *rawConnection) {
			for range 30_000 {
				_ = c.framer.WritePing(false, [8]byte{})
			}
		}),
		"pipelined requests":         bytes.Repeat([]byte("GET /hold HTTP/1.1\r\n\r\n"), 20_000),
		"one byte after a long head": []byte("GET /refuse HTTP/1.1\r\nX-Long: " + strings.Repeat("~", 63<<10) + "\r\n\r\nG"),
		"many short fields":          []byte("POST /echo HTTP/1.1\r\nContent-Length: 1\r\n" + strings.Repeat("a:\r\n", 1900) + "\r\n"),
	}
}

func TestAnonymousConnectionsTogetherTakeBoundedMemory(t *testing.T) {
	// usualBytes covers both ends of a connection that the loop does not count.
	const connectionCount, usualBytes = 600, minHeldBytes + 16<<10
	for name, input := range listBufferFillers() {
		t.Run(name, func(t *testing.T) {
			server := newTestOwner().start(t, withOtherTimeoutsLong(Options{LoopCount: 1}))
			initialBytes := server.measureLiveBytes()
			var writers sync.WaitGroup
			for range connectionCount {
				c := server.dial(t)
				requireNoError(t, c.Conn.(*net.TCPConn).SetReadBuffer(4096))
				requireNoError(t, c.SetWriteDeadline(time.Now().Add(10*shortTimeout)))
				writers.Go(func() { _, _ = c.Write(input) }) // The server may close the connection or stop reading.
			}
			writers.Wait()
			client := server.newClient(t, variant{isHTTP2: true})
			request, _ := http.NewRequest(http.MethodPost, client.url+"/echo", bytes.NewReader(largeBody[:1<<20]))
			request.Header.Set("Authorization", "a")
			response, err := client.send(request)
			requireNoError(t, err)
			requireEqual(t, "the size of the other caller's response", len(response.body), 1<<20)
			if usedBytes, maxBytes := server.measureLiveBytes()-initialBytes, int64(maxHeldBytes+connectionCount*usualBytes); usedBytes > maxBytes {
				t.Errorf("the connections hold %d bytes, expected at most %d", usedBytes, maxBytes)
			}
		})
	}
}

func TestAnonymousPeerThatReadsNothingCannotFillTheKernelsBuffer(t *testing.T) {
	server := newTestOwner().start(t, withOtherTimeoutsLong(Options{LoopCount: 1}))
	c := server.dialWith(t, smallBufferDialer)
	go func() { _, _ = c.Write(listBufferFillers()["pings"]) }() // The server stops reading.
	// All answers would fit into the default buffer of the server's socket.
	waitUntil(t, "the answers wait in the loop", func() bool {
		heldBytes := make(chan int)
		server.loops[0].Post(func() { heldBytes <- server.loops[0].heldBytes[heldBuffers] })
		return <-heldBytes >= unreadKernelBytes
	})
	_ = c.Close()
	server.requireEmpty(t)
}

func TestHTTP1CountsEachFieldAsHTTP2Does(t *testing.T) {
	server := newTestOwner().start(t, Options{})
	for fieldCount, expected := range map[int]int{1900: http.StatusOK, 2100: http.StatusRequestHeaderFieldsTooLarge} {
		c := server.dial(t)
		c.writeText("GET /echo HTTP/1.1\r\n" + strings.Repeat("a:\r\n", fieldCount) + "\r\n")
		requireEqual(t, "the status", c.readHTTP1Response().status, expected)
	}
}

// A call's owner charges its Header, which lacks the authority.
func TestLongAuthorityIsRefused(t *testing.T) {
	c := newTestOwner().start(t, Options{}).dialHTTP2(t)
	for index, name := range []string{":authority", "host"} {
		requireNoError(t, c.writeHeaders(uint32(2*index+1), "/echo", false, name, strings.Repeat("a", 2000)))
		requireEqual(t, "the reset's code", readFrame[*http2.RSTStreamFrame](c).ErrCode, http2.ErrCodeProtocol)
	}
}
