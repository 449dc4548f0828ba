//go:build !linux

package datadir

import "syscall"

func syncFileSystem(string) error { return syscall.Sync() }
