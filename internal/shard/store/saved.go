package store

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

const hashBytes = len(block.Hash{})

// SavedBody identifies a body that is saved, or being saved, and not committed.
type SavedBody struct {
	Hash   block.Hash
	Epoch  block.Epoch
	Number block.Number
}

type savedBody struct {
	epoch  block.Epoch
	number block.Number
	start  logPosition // of its log record
	size   int
}

// SaveBody copies an encoded body to the log and calls done on the loop once it is durable. hash must be
// its block.HashBody. Nothing is written if the body is saved already or its number is committed.
func (s *Store) SaveBody(hash block.Hash, encoded []byte, done func()) {
	body, err := block.PeekBody(encoded)
	if err != nil {
		s.jobs.reportError(fmt.Errorf("save body %v: %w", hash, err))
		return
	}
	if _, isSaved := s.saved[hash]; !isSaved && body.Number > s.tip.Header.Number {
		start := s.log.appendRecord(kindBody, body.Number, hash[:], encoded)
		s.mutex.Lock()
		s.saved[hash] = savedBody{epoch: body.Epoch, number: body.Number, start: start, size: len(encoded)}
		s.mutex.Unlock()
	}
	s.log.sync(done)
}

// HasBody reports whether the body is durable and not yet committed.
func (s *Store) HasBody(hash block.Hash) bool {
	saved, isSaved := s.saved[hash]
	return isSaved && s.log.isDurable(saved.start)
}

// ListSavedBodies returns the uncommitted bodies in order of number.
func (s *Store) ListSavedBodies() []SavedBody {
	bodies := make([]SavedBody, 0, len(s.saved))
	for hash, saved := range s.saved {
		bodies = append(bodies, SavedBody{Hash: hash, Epoch: saved.epoch, Number: saved.number})
	}
	slices.SortFunc(bodies, func(a, b SavedBody) int {
		return cmp.Or(cmp.Compare(a.Number, b.Number), bytes.Compare(a.Hash[:], b.Hash[:]))
	})
	return bodies
}

// DiscardBodies forgets the uncommitted bodies that satisfy isExcluded. They may reappear after a restart.
func (s *Store) DiscardBodies(isExcluded func(block.Epoch, block.Number) bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.discardBodies(isExcluded)
}

// discardBodies also forgets the bodies whose number is committed. It requires the mutex.
func (s *Store) discardBodies(isExcluded func(block.Epoch, block.Number) bool) {
	maps.DeleteFunc(s.saved, func(_ block.Hash, saved savedBody) bool {
		return isExcluded(saved.epoch, saved.number) || saved.number <= s.tip.Header.Number
	})
}
