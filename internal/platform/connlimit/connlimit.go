// Package connlimit bounds the connections of a server, without letting unauthenticated ones keep others out.
package connlimit

import (
	"container/list"
	"math"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxCandidates limits the unauthenticated connections that are compared to close one.
	maxCandidates = 1024
	// gracePeriod is the age up to which a connection is expected to authenticate or to leave by itself.
	gracePeriod = time.Second
	// waitPerConnection is what each new connection adds to the time that CloseExcess may wait, up to gracePeriod in all.
	// So a flood cannot bring the rate of accepted connections below 1,000 a second.
	waitPerConnection = time.Millisecond
)

// Options configure a Limiter.
type Options struct {
	// GetLimit returns the greatest number of open connections. It is called for each new one.
	GetLimit func() int
	// GetAuthenticatedLimit, if not nil, returns how many of those may be authenticated. The rest is for health checks
	// and refusals, which end soon, so CloseExcess first waits for them.
	GetAuthenticatedLimit func() int
	// ExemptAuthenticated counts only unauthenticated connections.
	ExemptAuthenticated bool
	// OnLimit, if not nil, is called for each connection that the limit closes.
	OnLimit func()
}

// Limiter counts connections. Above the limit it closes unauthenticated ones: the oldest of the source that has the most.
type Limiter struct {
	options Options
	// removals is signaled when openCount falls.
	removals chan struct{}

	mutex                                  sync.Mutex
	openCount                              int
	authenticatedCount, authenticatedLimit int
	waitBudget                             time.Duration
	// unauthenticated has elements of type *Slot, the oldest first.
	unauthenticated list.List
	// sources has the source of each unauthenticated connection.
	sources map[netip.Prefix]*source
}

// source is an IPv4 address or an IPv6 /64 network, all of which one host can use.
type source struct {
	prefix               netip.Prefix
	unauthenticatedCount int
}

func getSourcePrefix(remote net.Addr) netip.Prefix {
	tcpAddress, _ := remote.(*net.TCPAddr)
	address := tcpAddress.AddrPort().Addr().Unmap()
	return netip.PrefixFrom(address, min(address.BitLen(), 64)).Masked()
}

// NewLimiter returns a limiter without connections.
func NewLimiter(options Options) *Limiter {
	return &Limiter{
		options: options, removals: make(chan struct{}, 1), authenticatedLimit: math.MaxInt, waitBudget: gracePeriod,
		sources: map[netip.Prefix]*source{},
	}
}

// Add counts a new connection. CloseExcess must follow, and may call closeConnection.
func (l *Limiter) Add(remote net.Addr, closeConnection func()) *Slot {
	slot := &Slot{limiter: l, closeConnection: closeConnection, startTime: time.Now()}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.options.GetAuthenticatedLimit != nil {
		l.authenticatedLimit = l.options.GetAuthenticatedLimit()
	}
	l.waitBudget = min(l.waitBudget+waitPerConnection, gracePeriod)
	slot.element = l.unauthenticated.PushBack(slot)
	l.openCount++
	prefix := getSourcePrefix(remote)
	if l.sources[prefix] == nil {
		l.sources[prefix] = &source{prefix: prefix}
	}
	slot.source = l.sources[prefix]
	slot.source.unauthenticatedCount++
	return slot
}

// CloseExcess returns once the connections are within the limit. The newest may be among those that it closes.
func (l *Limiter) CloseExcess() {
	for limit := l.options.GetLimit(); ; {
		excess, timeout := l.selectExcess(limit)
		switch {
		case excess == nil:
			return
		case timeout > 0:
			l.waitForRemoval(timeout)
		default:
			if l.options.OnLimit != nil {
				l.options.OnLimit()
			}
			excess.closeConnection()
		}
	}
}

// selectExcess returns the next connection to close, or nil, and how long to wait first. Without a wait, it removes that connection.
func (l *Limiter) selectExcess(limit int) (excess *Slot, timeout time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.openCount <= limit || l.unauthenticated.Len() == 0 {
		return nil, 0
	}
	for element, index := l.unauthenticated.Front(), 0; element != nil && index < maxCandidates; element, index = element.Next(), index+1 {
		if candidate := element.Value.(*Slot); excess == nil || candidate.source.unauthenticatedCount > excess.source.unauthenticatedCount {
			excess = candidate
		}
	}
	if l.options.GetAuthenticatedLimit != nil {
		timeout = min(gracePeriod-time.Since(excess.startTime), l.waitBudget)
	}
	if timeout <= 0 {
		excess.remove()
	}
	return excess, timeout
}

func (l *Limiter) waitForRemoval(timeout time.Duration) {
	startTime := time.Now()
	select {
	case <-l.removals:
	case <-time.After(timeout):
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.waitBudget -= time.Since(startTime)
}

// Slot is one connection of a Limiter. Any goroutine may call its methods.
type Slot struct {
	limiter         *Limiter
	closeConnection func()
	startTime       time.Time
	element         *list.Element
	isAuthenticated atomic.Bool
	// The limiter's mutex guards the remaining fields. source is nil once the slot is authenticated or removed.
	source    *source
	isRemoved bool
}

// MarkAuthenticated keeps the limiter from closing the connection, unless IsExcess is true.
func (s *Slot) MarkAuthenticated() {
	if s.isAuthenticated.Load() {
		return
	}
	l := s.limiter
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case s.source == nil:
	case l.options.ExemptAuthenticated:
		s.remove()
	case l.authenticatedCount < l.authenticatedLimit:
		s.unlist()
		l.authenticatedCount++
		s.isAuthenticated.Store(true)
	}
}

// IsAuthenticated reports whether MarkAuthenticated has protected the connection.
func (s *Slot) IsAuthenticated() bool { return s.isAuthenticated.Load() }

// IsExcess reports whether the connection is unauthenticated while the authenticated ones are at their limit.
func (s *Slot) IsExcess() bool {
	if s.isAuthenticated.Load() {
		return false
	}
	s.limiter.mutex.Lock()
	defer s.limiter.mutex.Unlock()
	return !s.isAuthenticated.Load() && s.limiter.authenticatedCount >= s.limiter.authenticatedLimit
}

// Remove stops counting the connection. It may be repeated.
func (s *Slot) Remove() {
	s.limiter.mutex.Lock()
	defer s.limiter.mutex.Unlock()
	s.remove()
}

func (s *Slot) remove() {
	if s.isRemoved {
		return
	}
	s.isRemoved = true
	s.limiter.openCount--
	if s.isAuthenticated.Load() {
		s.limiter.authenticatedCount--
	} else {
		s.unlist()
	}
	select {
	case s.limiter.removals <- struct{}{}:
	default:
	}
}

func (s *Slot) unlist() {
	s.limiter.unauthenticated.Remove(s.element)
	s.source.unauthenticatedCount--
	if s.source.unauthenticatedCount == 0 {
		delete(s.limiter.sources, s.source.prefix)
	}
	s.source = nil
}
