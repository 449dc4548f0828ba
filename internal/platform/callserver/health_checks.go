package callserver

import (
	"bytes"
	"context"
	"net"

	"golang.org/x/sys/unix"
)

// isCleartextHealthCheck waits for the first bytes on a TLS port, and leaves them unread. A health check may omit TLS, since
// its handshake would queue behind those of a burst of clients, at the load balancer and here, and fail a healthy node.
func isCleartextHealthCheck(ctx context.Context, accepted *net.TCPConn) (isCheck bool, err error) {
	raw, err := accepted.SyscallConn()
	if err != nil {
		return false, err
	}
	defer context.AfterFunc(ctx, func() { _ = accepted.Close() })()
	var start [len("GET /healthz ")]byte
	err = raw.Read(func(descriptor uintptr) bool {
		_, _, err := unix.Recvfrom(int(descriptor), start[:], unix.MSG_PEEK)
		return err != unix.EAGAIN
	})
	return bytes.HasPrefix(start[:], []byte("GET /healthz ")) || bytes.HasPrefix(start[:], []byte("GET /readyz ")), err
}
