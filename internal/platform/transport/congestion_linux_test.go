package transport

import (
	"net"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestPeerConnectionReplacesOnlyBBR(t *testing.T) {
	listener := mustSucceed(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	readControl := func(socket net.Conn) (name string) {
		defer socket.Close()
		if err := mustSucceed(socket.(*net.TCPConn).SyscallConn()).Control(func(descriptor uintptr) {
			name = mustSucceed(unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION))
		}); err != nil {
			t.Fatal(err)
		}
		return name
	}
	address := listener.Addr().String()
	expected := readControl(mustSucceed(net.Dial("tcp", address)))
	if strings.HasPrefix(expected, "bbr") {
		expected = selectLossBasedControl()
	}
	socket := mustSucceed(newOutboundQueue(new(Transport), "node-2").dialer.dialContext(t.Context(), "tcp", address))
	if name := readControl(socket); name != expected {
		t.Errorf("the congestion control is %q, expected %q", name, expected)
	}
}
