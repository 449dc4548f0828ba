//go:build !linux

package transport

import "net"

func keepsIdleWindows() bool { return false }

func readSocketState(net.Conn) socketState { return socketState{} }

func readAcknowledgedBytes(net.Conn) uint64 { return 0 }
