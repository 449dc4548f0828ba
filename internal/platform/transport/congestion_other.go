//go:build !linux

package transport

import "syscall"

func replaceBBR(string, string, syscall.RawConn) error { return nil }
