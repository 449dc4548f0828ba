package harness

import "syscall"

// newProcessAttributes gives a child its own process group, and stops it if the test process dies.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGINT}
}
