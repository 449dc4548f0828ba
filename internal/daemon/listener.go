package daemon

import (
	"bufio"
	"net"
)

// bufferedListener buffers the reads of its TCP connections. Without TLS, the HTTP/2 server otherwise makes
// two system calls for each frame: see journal/single-transfer-calls.md.
type bufferedListener struct{ net.Listener }

// halfCloser has the method with which net/http delivers a response to a request that it has not fully read.
type halfCloser interface {
	net.Conn
	CloseWrite() error
}

type bufferedConnection struct {
	halfCloser
	reader *bufio.Reader
}

func (l bufferedListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &bufferedConnection{connection.(halfCloser), bufio.NewReader(connection)}, nil
}

func (c *bufferedConnection) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }
