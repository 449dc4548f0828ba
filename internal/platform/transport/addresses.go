package transport

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// maxSuggestedAddresses limits the addresses of one peer that other processes have reported.
const maxSuggestedAddresses = 4

// addressList holds the addresses at which one peer may be, and chooses the one to dial.
//
// The configured address comes first. It can be out of date, and correcting it on the chain needs an ordering
// majority, of which the peer may be a part. So each failure moves on to the next candidate: where the peer
// was last reached, what it has advertised, and what others have suggested. A wrong one costs only time, since TLS checks the name.
//
// An orderer's replacement can therefore vote before the chain revokes its predecessor. Two processes must never
// vote under one name, so reaching a newer certificate at another address excludes the predecessor at once.
type addressList struct {
	mutex                  sync.Mutex
	configured, advertised string
	suggested              []string
	// next is empty or one of the candidates. reached is the address of the last successful handshake.
	next, reached string
	replacement   atomic.Pointer[replacement]
	// saveReplacement, if set, makes a new replacement durable.
	saveReplacement func(address string, notBefore time.Time) error
}

// replacement is a process that was reached at another address than the configured one.
type replacement struct {
	address   string
	notBefore time.Time
}

// WatchReplacement calls save before anything is sent to a replacement of the named peer. An error refuses the connection.
func (t *Transport) WatchReplacement(name string, save func(address string, notBefore time.Time) error) {
	l := &t.getPeer(name).addresses
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.saveReplacement = save
}

// SetReplacement restores what WatchReplacement reported to an earlier start of this process.
func (t *Transport) SetReplacement(name, address string, notBefore time.Time) {
	t.getPeer(name).addresses.replacement.Store(&replacement{address, notBefore})
}

func (l *addressList) setConfigured(address string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if address != l.configured {
		l.configured, l.next, l.reached = address, "", ""
	}
}

func (l *addressList) setAdvertised(address string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.advertised = address
}

func (l *addressList) addSuggested(address string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !slices.Contains(l.listCandidates(), address) {
		l.suggested = append(l.suggested[max(len(l.suggested)+1-maxSuggestedAddresses, 0):], address)
	}
}

// listCandidates returns the distinct addresses in the order of dialing. The caller holds the mutex.
func (l *addressList) listCandidates() (candidates []string) {
	for _, address := range append([]string{l.configured, l.reached, l.advertised}, l.suggested...) {
		if address != "" && !slices.Contains(candidates, address) {
			candidates = append(candidates, address)
		}
	}
	return candidates
}

// getNext returns the address to dial, or "" if none is known.
func (l *addressList) getNext() string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return cmp.Or(l.next, cmp.Or(l.listCandidates()...))
}

func (l *addressList) listAll() []string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.listCandidates()
}

func (l *addressList) listKnown() []string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.DeleteFunc(l.listCandidates(), func(address string) bool {
		return address != l.configured && address != l.reached && address != l.advertised
	})
}

// noteFailure selects the candidate after address, unless the peer's other connection has already moved on.
func (l *addressList) noteFailure(address string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if candidates := l.listCandidates(); len(candidates) > 0 && address == cmp.Or(l.next, candidates[0]) {
		l.next = candidates[(slices.Index(candidates, address)+1)%len(candidates)]
	}
}

// noteSuccess records a handshake with a certificate that is valid from notBefore, unless it was replaced.
func (l *addressList) noteSuccess(address string, notBefore time.Time) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err := l.checkReplaced(address, notBefore); err != nil {
		return err
	}
	if known := l.replacement.Load(); address != l.configured && (known == nil || known.address != address || !known.notBefore.Equal(notBefore)) {
		if l.saveReplacement != nil {
			if err := l.saveReplacement(address, notBefore); err != nil {
				return fmt.Errorf("record the replacement at %s: %w", address, err)
			}
		}
		l.replacement.Store(&replacement{address, notBefore})
	}
	l.next, l.reached = address, address
	return nil
}

// checkReplaced admits an older certificate at the replacement's own address, which has only renewed its certificate.
func (l *addressList) checkReplaced(address string, notBefore time.Time) error {
	if newer := l.replacement.Load(); newer != nil && address != newer.address && notBefore.Before(newer.notBefore) {
		return fmt.Errorf("the process at %s was replaced by one with a newer certificate at %s", address, newer.address)
	}
	return nil
}
