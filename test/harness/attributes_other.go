//go:build !linux

package harness

import "syscall"

// newProcessAttributes gives a child its own process group.
func newProcessAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
