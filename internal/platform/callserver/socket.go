package callserver

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"net"
	"sync"

	"golang.org/x/sys/unix"
)

// errWouldBlock is a temporary net.Error, after which crypto/tls keeps a partial record and can read again.
var errWouldBlock net.Error = unix.EAGAIN

// maxPooledBufferBytes is above what a connection buffers unless its peer reads nothing.
const maxPooledBufferBytes = 4 * maxBacklogBytes

var bufferPool = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// pooledBuffer holds memory only while it has content, so that an idle connection has none.
type pooledBuffer struct{ buffer *bytes.Buffer }

func (b *pooledBuffer) acquire() *bytes.Buffer {
	if b.buffer == nil {
		b.buffer = bufferPool.Get().(*bytes.Buffer)
	}
	return b.buffer
}

func (b *pooledBuffer) Write(data []byte) (int, error) { return b.acquire().Write(data) }

func (b *pooledBuffer) getBytes() []byte {
	if b.buffer == nil {
		return nil
	}
	return b.buffer.Bytes()
}

func (b *pooledBuffer) getSize() int { return len(b.getBytes()) }

func (b *pooledBuffer) getCapacity() int {
	if b.buffer == nil {
		return 0
	}
	return b.buffer.Cap()
}

// shrink moves the content out of a buffer that is far larger.
func (b *pooledBuffer) shrink() {
	if b.getCapacity() > 4*b.getSize()+maxRetainedBytes {
		content := bytes.Clone(b.getBytes())
		b.reset()
		b.buffer = bytes.NewBuffer(content)
	}
}

// discard removes the first byteCount bytes.
func (b *pooledBuffer) discard(byteCount int) {
	if byteCount < b.getSize() {
		b.buffer.Next(byteCount)
	} else if b.buffer != nil {
		b.buffer.Reset()
		if b.buffer.Cap() <= maxPooledBufferBytes {
			bufferPool.Put(b.buffer)
		}
		b.buffer = nil
	}
}

func (b *pooledBuffer) reset() { b.discard(b.getSize()) }

// socket is the net.Conn below TLS. It blocks during the handshake. After detach, Read and Write use only memory, and the
// loop moves the bytes with receive and send.
type socket struct {
	net.Conn
	// permits is set for the handshake, which holds one except while it reads or writes.
	permits handshakePermits
	// descriptor is negative before detach.
	descriptor int
	// received is the part of the last receive that Read has not returned.
	received []byte
	unsent   pooledBuffer
}

// detach takes the socket from the runtime's poller, which would wake a thread for each packet.
func (s *socket) detach() error {
	defer s.Close()
	raw, err := s.Conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		return err
	}
	var duplicationError error
	err = raw.Control(func(original uintptr) {
		s.descriptor, duplicationError = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0)
	})
	return cmp.Or(err, duplicationError)
}

func (s *socket) Read(buffer []byte) (int, error) {
	if s.descriptor < 0 {
		s.permits.release()
		defer s.permits.acquire()
		return s.Conn.Read(buffer)
	}
	if len(s.received) == 0 {
		return 0, errWouldBlock
	}
	count := copy(buffer, s.received)
	s.received = s.received[count:]
	return count, nil
}

func (s *socket) Write(data []byte) (int, error) {
	if s.descriptor < 0 {
		s.permits.release()
		defer s.permits.acquire()
		return s.Conn.Write(data)
	}
	return s.unsent.Write(data)
}

// receive returns what the kernel has, which may be nothing.
func (s *socket) receive(buffer []byte) ([]byte, error) {
	count, err := receiveBytes(s.descriptor, buffer)
	if count == 0 && err == nil {
		return nil, io.EOF
	}
	return buffer[:max(count, 0)], ignoreTemporary(err)
}

// send passes as much of unsent to the kernel as that takes.
func (s *socket) send() (byteCount int, err error) {
	if s.unsent.getSize() == 0 {
		return 0, nil
	}
	count, err := sendBytes(s.descriptor, s.unsent.getBytes())
	s.unsent.discard(max(count, 0))
	return max(count, 0), ignoreTemporary(err)
}

func ignoreTemporary(err error) error {
	if err == nil || errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EINTR) {
		return nil
	}
	return err
}
