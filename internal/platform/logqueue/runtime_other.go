//go:build !linux

package logqueue

// LimitRuntimeWrites does nothing, since it needs Linux's raw system calls.
func LimitRuntimeWrites() {}
