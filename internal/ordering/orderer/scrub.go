package orderer

import (
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

const (
	// scrubRecords every backgroundTicks are 20 times the growth of a chain with 64 shards.
	scrubRecords    = 1024
	scrubStartTicks = int(10 * time.Second / tickInterval)
	scrubPauseTicks = int(10 * time.Minute / tickInterval)
)

// scrubber reads the stored chain in the background, so that damage which no query meets does not build up on several orderers.
type scrubber struct {
	*environment
	records *chainStore
	peers   *peerSet

	nextHeight block.Height
	dueTick    int
	isReading  bool
}

// newScrubber begins a long chain at a random height, so that frequent restarts leave no part unread.
func newScrubber(env *environment, records *chainStore, peers *peerSet) *scrubber {
	s := &scrubber{environment: env, records: records, peers: peers, dueTick: env.drawTicks(scrubStartTicks)}
	if base := records.base.height; records.completeHeight > base+scrubRecords {
		s.nextHeight = base + block.Height(env.loop.Random())%(records.completeHeight-base)
	}
	return s
}

// tick reads only while all orderers are healthy, since damage makes this one recover from them.
func (s *scrubber) tick() {
	if s.isReading || s.tickCount < s.dueTick {
		return
	}
	if s.records.unverifiedTip != nil || slices.ContainsFunc(s.peers.all, func(other *peer) bool { return !s.peers.canLead(other) }) {
		s.dueTick = s.tickCount + s.drawTicks(scrubStartTicks)
		return
	}
	s.isReading = true
	first, next, err := s.nextHeight, block.Height(0), error(nil)
	s.loop.Go(func() { next, err = s.records.storage.VerifyRecords(first, scrubRecords) }, func() {
		s.isReading, s.dueTick = false, s.tickCount+backgroundTicks
		if err != nil {
			s.records.handleReadError(err, func() error {
				_, err := s.records.storage.VerifyRecords(first, scrubRecords)
				return err
			})
		} else {
			s.nextHeight = next
			if next == 0 {
				s.dueTick += scrubPauseTicks
			}
		}
	})
}
