package config

import (
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
)

const (
	// Free ports are chosen below the ephemeral range, so that no outgoing connection takes the port of a
	// process that is restarting.
	minFreePort, maxFreePort = 10000, 32000
	maxPortAttempts          = 100
	// portsPerReservation is the size of the aligned groups in which ports are reserved.
	portsPerReservation = 16
)

// portReservations keeps the garbage collector from closing the sockets of reservePorts.
var portReservations sync.Map

// FindFreePorts returns the first of count consecutive free loopback ports. Until this process exits, no other
// call on the machine returns them, even while nothing listens on them.
func FindFreePorts(count int) (int, error) {
	var err error
	for range maxPortAttempts {
		basePort := minFreePort + rand.IntN(maxFreePort-minFreePort-count)/portsPerReservation*portsPerReservation
		if err = reservePorts(basePort, count); err == nil {
			return basePort, nil
		}
	}
	return 0, fmt.Errorf("found no %d consecutive free ports: %w", count, err)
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
