package transport

import (
	"os"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// replaceBBR is a net.Dialer's Control. BBR limits a connection to four packets for 200 ms in every 10 s, which delays
// blocks and the orderers' log by as much: see journal/orderer-lag.md. The "congctl" of a route overrides this choice.
func replaceBBR(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(descriptor uintptr) {
		if name, _ := unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION); strings.HasPrefix(name, "bbr") {
			// After an error, the connection works with BBR.
			_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, selectLossBasedControl())
		}
	})
}

// selectLossBasedControl returns CUBIC if the host allows it, and otherwise Reno, which every host does.
func selectLossBasedControl() string {
	allowed, _ := os.ReadFile("/proc/sys/net/ipv4/tcp_allowed_congestion_control")
	if slices.Contains(strings.Fields(string(allowed)), "cubic") {
		return "cubic"
	}
	return "reno"
}
