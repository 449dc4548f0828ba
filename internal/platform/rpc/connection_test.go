package rpc

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// recordingSocket keeps what is written to it, or fails with writeError.
type recordingSocket struct {
	net.Conn
	written    bytes.Buffer
	writeCount int
	writeError error
	isClosed   bool
}

func (s *recordingSocket) Write(data []byte) (int, error) {
	s.writeCount++
	if s.writeError != nil {
		return 0, s.writeError
	}
	return s.written.Write(data)
}

func (s *recordingSocket) Close() error {
	s.isClosed = true
	return nil
}

func TestWritesAreMergedOnlyWithManyOpenCalls(t *testing.T) {
	for openCalls, expectedCount := range map[int64]int{minCoalescedCalls - 1: 10, minCoalescedCalls: 1, 1 << 20: 1} {
		synctest.Test(t, func(t *testing.T) {
			socket := new(recordingSocket)
			connection := &Connection{Conn: socket}
			connection.OpenCalls.Store(openCalls)
			for range 10 {
				_, _ = io.WriteString(connection, "x")
			}
			waitForFlush()
			if socket.writeCount != expectedCount || socket.written.Len() != 10 {
				t.Errorf("%d open calls: %d bytes in %d writes, expected 10 in %d", openCalls, socket.written.Len(), socket.writeCount, expectedCount)
			}
		})
	}
}

func TestDirectAndDelayedWritesStayInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		socket, random := new(recordingSocket), rand.New(rand.NewPCG(1, 2))
		connection := &Connection{Conn: socket}
		var expected []byte
		for index := range 1000 {
			connection.OpenCalls.Store(random.Int64N(8 * minCoalescedCalls))
			data := bytes.Repeat([]byte{byte(index)}, 1<<random.IntN(17))
			if size, err := connection.Write(data); size != len(data) || err != nil {
				t.Fatalf("wrote %d of %d bytes: %v", size, len(data), err)
			}
			expected = append(expected, data...)
			time.Sleep(maxFlushDelay / 8)
		}
		waitForFlush()
		if !bytes.Equal(socket.written.Bytes(), expected) {
			t.Errorf("the socket's %d bytes differ from the %d that were written", socket.written.Len(), len(expected))
		}
	})
}

func TestFailedFlushClosesTheConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		socket := &recordingSocket{writeError: net.ErrClosed}
		connection := &Connection{Conn: socket}
		connection.OpenCalls.Store(minCoalescedCalls)
		_, _ = io.WriteString(connection, "lost")
		waitForFlush()
		if _, err := io.WriteString(connection, "later"); err == nil || !socket.isClosed {
			t.Errorf("the next write returned %v and isClosed is %t, expected an error and true", err, socket.isClosed)
		}
	})
}

func waitForFlush() {
	time.Sleep(maxFlushDelay)
	synctest.Wait()
}
