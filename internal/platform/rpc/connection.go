package rpc

import (
	"bufio"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// A write waits for flushDelayPerCall times the connection's open calls. Open calls are the call rate times the
// mean duration of a call, so at 10,000 calls a second the delay is at most 4% of that duration.
// See journal/single-transfer-calls.md.
const (
	flushDelayPerCall = 4 * time.Microsecond
	maxFlushDelay     = 2 * time.Millisecond
	// minCoalescedCalls is the number of open calls below which every write is sent at once.
	minCoalescedCalls = 64
	writeBufferBytes  = 32 << 10
)

// Connection is a client's connection that merges small writes while it carries many calls, and buffers reads. The
// HTTP/2 code of net/http otherwise sends a packet, and without TLS reads twice, for nearly every frame.
type Connection struct {
	net.Conn
	// OpenCalls is maintained by the connection's user.
	OpenCalls atomic.Int64
	reader    *bufio.Reader

	mutex sync.Mutex
	// writer is nil until the first delayed write. It keeps the error of a delayed flush for the next write.
	writer           *bufio.Writer
	isFlushScheduled bool
}

// NewConnection wraps connection.
func NewConnection(connection net.Conn) *Connection {
	return &Connection{Conn: connection, reader: bufio.NewReader(connection)}
}

func (c *Connection) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

// Write may return before data is sent, and Close discards such data.
func (c *Connection) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	openCalls := c.OpenCalls.Load()
	if openCalls < minCoalescedCalls {
		if c.writer != nil {
			if err := c.writer.Flush(); err != nil {
				return 0, err
			}
		}
		return c.Conn.Write(data)
	}
	if c.writer == nil {
		c.writer = bufio.NewWriterSize(c.Conn, writeBufferBytes)
	}
	if !c.isFlushScheduled {
		c.isFlushScheduled = true
		time.AfterFunc(min(time.Duration(openCalls)*flushDelayPerCall, maxFlushDelay), c.flushWrites)
	}
	return c.writer.Write(data)
}

func (c *Connection) flushWrites() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isFlushScheduled = false
	if c.writer.Flush() != nil {
		_ = c.Close() // The reader then fails the open calls, even if no write follows.
	}
}
