//go:build !portablepoller

package callserver

import (
	"cmp"
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// poller has the sockets in an epoll instance of its own. It waits in the runtime's poller, since a blocking system
// call would keep a processor from the goroutines that the loop has just started.
type poller struct {
	descriptor int
	// gate is a second epoll instance, which the runtime watches. While isGateOpen is set, it watches the first. Otherwise no packet
	// wakes a thread. Its read deadline ends a wait.
	gate           *os.File
	gateDescriptor int
	isGateOpen     bool
	waiter         syscall.RawConn
	isWoken        atomic.Bool
	rawEvents      [maxEvents]unix.EpollEvent
	events         []event
}

func newPoller() (*poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	gateDescriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		_ = unix.Close(descriptor)
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	_ = unix.SetNonblock(gateDescriptor, true) // It fails only for an invalid descriptor.
	p := &poller{descriptor: descriptor, gate: os.NewFile(uintptr(gateDescriptor), "epoll"), gateDescriptor: gateDescriptor}
	p.waiter, _ = p.gate.SyscallConn() // It fails only for a nil file.
	// Setting a deadline fails if the runtime could not register the file.
	err = cmp.Or(p.gate.SetReadDeadline(time.Time{}), unix.EpollCtl(gateDescriptor, unix.EPOLL_CTL_ADD, descriptor, new(unix.EpollEvent)))
	if err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

func (p *poller) close() {
	_ = p.gate.Close()
	_ = unix.Close(p.descriptor)
}

func (p *poller) setGate(isOpen bool) {
	if isOpen == p.isGateOpen {
		return
	}
	p.isGateOpen = isOpen
	var request unix.EpollEvent
	if isOpen {
		request.Events = unix.EPOLLIN
	}
	_ = unix.EpollCtl(p.gateDescriptor, unix.EPOLL_CTL_MOD, p.descriptor, &request) // It fails only for invalid arguments.
}

func (p *poller) add(descriptor int) error {
	return unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(descriptor)})
}

func (p *poller) modify(descriptor int, watched interest) error {
	request := unix.EpollEvent{Fd: int32(descriptor)}
	if watched.read {
		request.Events |= unix.EPOLLIN
	}
	if watched.write {
		request.Events |= unix.EPOLLOUT
	}
	return unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_MOD, descriptor, &request)
}

func (p *poller) remove(descriptor int) {
	_ = unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_DEL, descriptor, nil) // It fails only if add has failed.
}

// poll returns the ready sockets at once. The result is valid until the next call.
func (p *poller) poll() []event {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.descriptor), uintptr(unsafe.Pointer(&p.rawEvents)), maxEvents, 0, 0, 0)
	p.events = p.events[:0]
	if errno != 0 {
		return nil // The next call has the events.
	}
	for _, raw := range p.rawEvents[:count] {
		p.events = append(p.events, event{
			descriptor: int(raw.Fd), interest: interest{read: raw.Events&unix.EPOLLIN != 0, write: raw.Events&unix.EPOLLOUT != 0},
			isBroken: raw.Events&(unix.EPOLLERR|unix.EPOLLHUP) != 0,
		})
	}
	return p.events
}

// pollAfter is poll after delay.
func (p *poller) pollAfter(delay time.Duration) []event {
	p.setGate(false)
	time.Sleep(delay)
	return p.poll()
}

// wait is poll, but returns no sooner than a socket is ready, wake is called or deadline passes.
func (p *poller) wait(deadline time.Time) []event {
	defer p.isWoken.Store(false)
	p.setGate(true)
	_ = p.gate.SetReadDeadline(deadline) // newPoller has checked it.
	if p.isWoken.Load() || p.waiter.Read(func(uintptr) bool { return len(p.poll()) > 0 }) != nil {
		return p.poll()
	}
	return p.events
}

// wake ends the current or the next wait. Any goroutine may call it.
func (p *poller) wake() {
	p.isWoken.Store(true)
	_ = p.gate.SetReadDeadline(time.Unix(1, 0)) // It fails only after close.
}
