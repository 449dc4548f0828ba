package transport

import (
	"net"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// keepsIdleWindows reports whether a congestion window outlasts a pause, without which a warm-up is useless.
var keepsIdleWindows = sync.OnceValue(func() bool {
	setting, err := os.ReadFile("/proc/sys/net/ipv4/tcp_slow_start_after_idle")
	return err == nil && strings.TrimSpace(string(setting)) == "0"
})

// readSocketState returns the zero value after an error.
func readSocketState(socket net.Conn) socketState {
	info := readTCPInfo(socket)
	if info == nil {
		return socketState{}
	}
	return socketState{
		minRoundTrip: time.Duration(info.Min_rtt) * time.Microsecond, windowBytes: int(info.Snd_cwnd) * int(info.Snd_mss),
		isIdle: info.Unacked <= 1 && info.Notsent_bytes == 0,
	}
}

// readAcknowledgedBytes returns 0 after an error.
func readAcknowledgedBytes(socket net.Conn) uint64 {
	if info := readTCPInfo(socket); info != nil {
		return info.Bytes_acked
	}
	return 0
}

// readTCPInfo returns nil after an error.
func readTCPInfo(socket net.Conn) (info *unix.TCPInfo) {
	connection, isTCP := socket.(*net.TCPConn)
	if !isTCP {
		return nil
	}
	if raw, err := connection.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			if read, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				info = read
			}
		})
	}
	return info
}
