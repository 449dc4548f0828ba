//go:build !linux || portablepoller

package callserver

import (
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// poller uses poll(2), whose cost grows with the number of sockets. The build tag portablepoller selects it on Linux, for tests.
type poller struct {
	// watched starts with wakeReader.
	watched                []unix.PollFd
	wakeReader, wakeWriter *os.File
	events                 []event
}

func newPoller() (*poller, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	return &poller{watched: []unix.PollFd{{Fd: int32(reader.Fd()), Events: unix.POLLIN}}, wakeReader: reader, wakeWriter: writer}, nil
}

func (p *poller) close() {
	_ = p.wakeWriter.Close()
	_ = p.wakeReader.Close()
}

func (p *poller) add(descriptor int) error {
	p.watched = append(p.watched, unix.PollFd{Fd: int32(descriptor), Events: unix.POLLIN})
	return nil
}

func (p *poller) modify(descriptor int, watched interest) error {
	entry := &p.watched[slices.IndexFunc(p.watched, func(entry unix.PollFd) bool { return int(entry.Fd) == descriptor })]
	entry.Events = 0
	if watched.read {
		entry.Events |= unix.POLLIN
	}
	if watched.write {
		entry.Events |= unix.POLLOUT
	}
	return nil
}

func (p *poller) remove(descriptor int) {
	p.watched = slices.DeleteFunc(p.watched, func(entry unix.PollFd) bool { return int(entry.Fd) == descriptor })
}

// poll returns the ready sockets at once. The result is valid until the next call.
func (p *poller) poll() []event { return p.wait(time.Time{}) }

// pollAfter is poll after delay.
func (p *poller) pollAfter(delay time.Duration) []event {
	time.Sleep(delay)
	return p.poll()
}

// wait is poll, but returns no sooner than a socket is ready, wake is called or deadline passes.
func (p *poller) wait(deadline time.Time) []event {
	p.events = p.events[:0]
	timeout := max(time.Until(deadline), 0) + time.Millisecond - 1
	if _, err := unix.Poll(p.watched, int(timeout.Milliseconds())); err != nil {
		return nil // After an interruption, the next call has the events.
	}
	if p.watched[0].Revents != 0 {
		_, _ = p.wakeReader.Read(make([]byte, 64)) // The pipe is open and has data.
	}
	for _, entry := range p.watched[1:] {
		if entry.Revents != 0 {
			p.events = append(p.events, event{
				descriptor: int(entry.Fd), interest: interest{read: entry.Revents&unix.POLLIN != 0, write: entry.Revents&unix.POLLOUT != 0},
				isBroken: entry.Revents&(unix.POLLERR|unix.POLLHUP) != 0,
			})
		}
	}
	return p.events
}

// wake ends the current or the next wait. Any goroutine may call it.
func (p *poller) wake() {
	_, _ = p.wakeWriter.Write([]byte{0}) // It fails only after close.
}
