//go:build !portablepoller

package callserver

import (
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// maxEvents bounds a batch.
const maxEvents = 512

// poller has the sockets in an epoll instance of its own. It waits in the runtime's poller, since a blocking system
// call would keep a processor from the goroutines that the loop has just started.
type poller struct {
	descriptor int
	// file registers descriptor with the runtime. Its read deadline ends a wait.
	file      *os.File
	waiter    syscall.RawConn
	isWoken   atomic.Bool
	rawEvents [maxEvents]unix.EpollEvent
	events    []event
}

func newPoller() (*poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	_ = unix.SetNonblock(descriptor, true) // It fails only for an invalid descriptor.
	p := &poller{descriptor: descriptor, file: os.NewFile(uintptr(descriptor), "epoll")}
	p.waiter, _ = p.file.SyscallConn() // It fails only for a nil file.
	// This fails if the runtime could not register the file.
	if err := p.file.SetReadDeadline(time.Time{}); err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

func (p *poller) close() { _ = p.file.Close() }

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
	count, _ := unix.EpollWait(p.descriptor, p.rawEvents[:], 0) // After an interruption, the next call has the events.
	p.events = p.events[:0]
	for _, raw := range p.rawEvents[:max(count, 0)] {
		p.events = append(p.events, event{
			descriptor: int(raw.Fd), interest: interest{read: raw.Events&unix.EPOLLIN != 0, write: raw.Events&unix.EPOLLOUT != 0},
			isBroken: raw.Events&(unix.EPOLLERR|unix.EPOLLHUP) != 0,
		})
	}
	return p.events
}

// wait is poll, but returns no sooner than a socket is ready, wake is called or deadline passes.
func (p *poller) wait(deadline time.Time) []event {
	defer p.isWoken.Store(false)
	_ = p.file.SetReadDeadline(deadline) // newPoller has checked it.
	if p.isWoken.Load() || p.waiter.Read(func(uintptr) bool { return len(p.poll()) > 0 }) != nil {
		return p.poll()
	}
	return p.events
}

// wake ends the current or the next wait. Any goroutine may call it.
func (p *poller) wake() {
	p.isWoken.Store(true)
	_ = p.file.SetReadDeadline(time.Unix(1, 0)) // It fails only after close.
}
