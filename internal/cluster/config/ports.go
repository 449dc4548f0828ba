package config

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"sync"
)

const (
	minFreePort, maxFreePort = 10000, 65535
	ephemeralRangePath       = "/proc/sys/net/ipv4/ip_local_port_range"
	// portsPerReservation is the size of the aligned groups in which ports are reserved.
	portsPerReservation = 16
)

// portReservations keeps the garbage collector from closing the sockets of reservePorts.
var portReservations sync.Map

// FindFreePorts returns the first of count consecutive free loopback ports. Until this process exits, no other
// call on the machine returns them, even while nothing listens on them.
func FindFreePorts(count int) (int, error) {
	// The default covers the ephemeral ranges of the systems that lack the file.
	firstEphemeral, lastEphemeral := 32768, 65535
	if content, err := os.ReadFile(ephemeralRangePath); err == nil {
		if _, err := fmt.Sscan(string(content), &firstEphemeral, &lastEphemeral); err != nil {
			return 0, fmt.Errorf("%s: %w", ephemeralRangePath, err)
		}
	}
	var err error
	for _, basePort := range listBasePorts(count, firstEphemeral, lastEphemeral) {
		if err = reservePorts(basePort, count); err == nil {
			return basePort, nil
		}
	}
	return 0, fmt.Errorf("found no %d consecutive free ports: %w", count, err)
}

// listBasePorts returns the candidates for count ports in random order. Those that overlap the ephemeral range come last,
// since an outgoing connection can take such a port from a process that is restarting.
func listBasePorts(count, firstEphemeral, lastEphemeral int) []int {
	var outside, overlapping []int
	for _, group := range rand.Perm((maxFreePort - minFreePort - count) / portsPerReservation) {
		if basePort := minFreePort + group*portsPerReservation; basePort+count <= firstEphemeral || basePort > lastEphemeral {
			outside = append(outside, basePort)
		} else {
			overlapping = append(overlapping, basePort)
		}
	}
	return append(outside, overlapping...)
}

// reservePorts locks each group of TCP ports by binding the UDP port with the group's first number.
func reservePorts(basePort, count int) (err error) {
	var sockets []net.PacketConn
	for offset := 0; offset < count && err == nil; offset += portsPerReservation {
		var socket net.PacketConn
		if socket, err = net.ListenPacket("udp", formatLoopbackAddress(basePort+offset)); err == nil {
			sockets = append(sockets, socket)
		}
	}
	for offset := 0; offset < count && err == nil; offset++ {
		err = checkAddressFree(formatLoopbackAddress(basePort + offset))
	}
	if err != nil {
		for _, socket := range sockets {
			_ = socket.Close() // It was never used.
		}
		return err
	}
	portReservations.Store(basePort, sockets)
	return nil
}
