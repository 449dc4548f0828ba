package faults

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/pollard-pay/pollard/test/harness"
)

// slowDisk delays some system calls of one unmodified process. A seccomp filter, which needs no
// privilege, suspends those system calls until the test lets them continue.
type slowDisk struct {
	delay atomic.Int64
	// hasStoreCall is set by an intercepted call on any file except the disk monitor's probe.
	hasStoreCall atomic.Bool
}

// seccompNotification and seccompResponse are struct seccomp_notif and struct seccomp_notif_resp.
type (
	seccompNotification struct {
		id        uint64
		threadID  uint32
		_         [20]byte
		arguments [6]uint64
	}
	seccompResponse struct {
		id    uint64
		_     [12]byte
		flags uint32
	}
)

// attachSlowDisk restarts a process with a disk whose fsync and fdatasync have no delay yet.
func (c *testCluster) attachSlowDisk(name string) *slowDisk {
	disk := c.attachSystemCallDelay(name, unix.SYS_FSYNC, unix.SYS_FDATASYNC)
	if !disk.hasStoreCall.Load() {
		c.t.Fatalf("%s serves without an intercepted fsync, apart from the disk monitor's probe", name)
	}
	return disk
}

func (c *testCluster) attachSystemCallDelay(name string, systemCalls ...uint32) *slowDisk {
	c.killProcesses(name)
	var listener int
	var filterErr error
	err := c.GetProcess(name).StartFromThread(func() error {
		listener, filterErr = installNotificationFilter(systemCalls)
		return filterErr
	})
	if filterErr != nil {
		c.startProcesses(name)
		c.finishWorkload()
		c.t.Skip("seccomp notifications are unavailable:", filterErr)
	}
	harness.RequireNoError(c.t, err)
	delete(c.isDown, name)
	harness.LogStep(c.t, "start with a seccomp filter", name)
	disk := &slowDisk{}
	go disk.serveNotifications(c.t.Context(), listener)
	c.slowDisks = append(c.slowDisks, disk)
	c.healCluster()
	return disk
}

func installNotificationFilter(systemCalls []uint32) (listener int, err error) {
	// The Go runtime reads its CPU quota from the lowest descriptors, on the thread that also frees the processors of blocked
	// system calls. The offsets are those of the system call's number and, in little-endian order, of its first argument.
	const maxRuntimeDescriptor, numberOffset, descriptorOffset = 4, 0, 16
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: descriptorOffset},
		{Code: unix.BPF_JMP | unix.BPF_JGT | unix.BPF_K, K: maxRuntimeDescriptor, Jf: uint8(len(systemCalls) + 1)},
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: numberOffset},
	}
	for index, number := range systemCalls {
		filter = append(filter, unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: number, Jt: uint8(len(systemCalls) - index)})
	}
	filter = append(filter,
		unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
		unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_USER_NOTIF})
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return 0, err
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	result, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return 0, errno
	}
	return int(result), nil
}

// isStoreCall reports whether the suspended call's first argument is the descriptor of a file other than the disk monitor's probe.
func (n seccompNotification) isStoreCall() bool {
	path, err := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", n.threadID, n.arguments[0]))
	return err == nil && !strings.Contains(path, "/.disk-probe")
}

// serveNotifications closes listener when ctx ends. It ignores errors, which mean that a signal has interrupted the call or ended the process.
func (d *slowDisk) serveNotifications(ctx context.Context, listener int) {
	defer unix.Close(listener)
	type suspendedCall struct {
		id    uint64
		since time.Time
	}
	var calls []suspendedCall
	for ctx.Err() == nil {
		descriptors := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		_, _ = unix.Poll(descriptors, int(linkPollInterval.Milliseconds()))
		if descriptors[0].Revents&unix.POLLIN != 0 {
			var notification seccompNotification
			if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(listener), unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&notification))); errno == 0 {
				calls = append(calls, suspendedCall{notification.id, time.Now()})
				if !d.hasStoreCall.Load() {
					d.hasStoreCall.Store(notification.isStoreCall())
				}
			}
		}
		for ; len(calls) > 0 && time.Since(calls[0].since) >= time.Duration(d.delay.Load()); calls = calls[1:] {
			response := seccompResponse{id: calls[0].id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
			_, _, _ = unix.Syscall(unix.SYS_IOCTL, uintptr(listener), unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&response)))
		}
	}
}

// setDelay also applies to the calls that are suspended.
func (d *slowDisk) setDelay(delay time.Duration) { d.delay.Store(int64(delay)) }
