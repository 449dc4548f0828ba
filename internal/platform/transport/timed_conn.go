package transport

import (
	"errors"
	"net"
	"os"
	"time"
)

// readTickInterval exceeds pingInterval, so that an idle connection needs no further wakeup.
const readTickInterval = silenceTimeout / 3

// timedConn ends a read that gets no bytes. It counts its own ticks and reads the socket again after each, since a single
// deadline also expires for bytes that arrived while this process had no core.
type timedConn struct {
	net.Conn
	// timeout belongs to the reading goroutine.
	timeout      time.Duration
	scaleTimeout func(time.Duration) time.Duration
}

func (c *timedConn) Read(buffer []byte) (int, error) {
	for elapsed := readTickInterval; ; elapsed += readTickInterval {
		if err := c.SetReadDeadline(time.Now().Add(readTickInterval)); err != nil {
			return 0, err
		}
		if count, err := c.Conn.Read(buffer); !errors.Is(err, os.ErrDeadlineExceeded) || elapsed >= c.scaleTimeout(c.timeout) {
			return count, err
		}
	}
}
