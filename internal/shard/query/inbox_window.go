package query

import (
	"math/bits"
	"slices"
	"sort"
	"sync"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

const (
	// windowBlocks are 3 s of a shard. A read's height is older than the replica's by about a round trip to the orderers.
	windowBlocks = 12
	// minWindowCredits is the smallest capacity of an InboxWindow. It must be a power of two.
	minWindowCredits = 16
	// A page is pageCredits consecutive sequence numbers, from a multiple of it.
	pageCredits = 512
)

// InboxWindow indexes a shard's credits by payee: the unconsumed ones, and those that its newest blocks have consumed. With it, a
// read at a recent height visits only its own accounts' credits, and decodes no block. It follows the chain and not the store,
// and is safe for concurrent use. See journal/inbox-window.md.
//
// A cursor counts the credits that the shard was ever sent, as Header.InboxCursor does. The credit that makes it n has the
// sequence number n.
type InboxWindow struct {
	shardCount int

	mutex sync.Mutex
	// blocks is never empty, and ascends. The window covers the heights from that of the first on.
	blocks []windowBlock
	// segments ascends, and has at least those that blocks[0] has not consumed.
	segments []windowSegment
	// ring has the credits above the cursor of blocks[0], up to endCursor, each at its sequence number modulo the length.
	ring      []windowCredit
	endCursor uint64
	// heads has the newest sequence number of each hash bucket, which may have left the ring. It is as long as ring.
	heads []uint64
}

// windowBlock describes the shard from height until its next block.
type windowBlock struct {
	height block.Height
	number block.Number
	cursor uint64
	// timestamp is 0 if the window started after the block.
	timestamp block.Timestamp
}

type windowSegment struct {
	height    block.Height
	endCursor uint64
}

type windowCredit struct {
	amount uint64
	// previous is the sequence number of the bucket's next older credit.
	previous uint64
	// A run is this credit and its direct predecessors in the bucket that have its account and its page. runAmount is their
	// sum, and runPrevious the previous of the oldest. So the sum for a busy account takes about one step for each page.
	runAmount, runPrevious uint64
	accountIndex           uint32
	kind                   block.Kind
	isForced               bool
}

// NewInboxWindow starts at height, where the shard's newest block is number, has consumed cursor credits, and has left inbox.
func NewInboxWindow(shardCount int, height block.Height, number block.Number, cursor uint64, inbox []block.InboxSegment) *InboxWindow {
	w := &InboxWindow{shardCount: shardCount, blocks: []windowBlock{{height: height, number: number, cursor: cursor}}, endCursor: cursor}
	w.resizeRing(0)
	for _, segment := range inbox {
		w.AddSegment(segment)
	}
	return w
}

// AddSegment adds the shard's next ordered segment.
func (w *InboxWindow) AddSegment(segment block.InboxSegment) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if count := w.countCredits() + len(segment.Credits); count > len(w.ring) {
		w.resizeRing(count)
	}
	for index := range segment.Credits {
		credit := &segment.Credits[index]
		w.endCursor++
		w.linkCredit(w.endCursor, windowCredit{
			amount: credit.Amount, accountIndex: uint32(credit.To.Index(w.shardCount)), kind: credit.Kind, isForced: credit.IsForced(),
		})
	}
	w.segments = append(w.segments, windowSegment{height: segment.Height, endCursor: w.endCursor})
}

// AddBlock adds the shard's next ordered block.
func (w *InboxWindow) AddBlock(entry *block.Entry) {
	const maxSparseness = 8
	w.mutex.Lock()
	defer w.mutex.Unlock()
	header, keptCount := &entry.Header, min(len(w.blocks), windowBlocks-1)
	// The store would read the earlier limit rules from its disk, so a read before this block is not cheap.
	if header.Rules != (block.RulesID{}) {
		keptCount = 0
	}
	w.blocks = append(slices.Delete(w.blocks, 0, len(w.blocks)-keptCount),
		windowBlock{height: entry.Height, number: header.Number, cursor: header.InboxCursor, timestamp: header.Timestamp})
	for len(w.segments) > 0 && w.segments[0].endCursor <= w.blocks[0].cursor {
		w.segments = w.segments[1:]
	}
	if count := w.countCredits(); maxSparseness*max(count, minWindowCredits) < len(w.ring) {
		w.resizeRing(count)
	}
}

func (w *InboxWindow) countCredits() int { return int(w.endCursor - w.blocks[0].cursor) }

// resizeRing makes room for more than count credits.
func (w *InboxWindow) resizeRing(count int) {
	previous, size := w.ring, max(minWindowCredits, 1<<bits.Len(uint(count)))
	w.ring, w.heads = make([]windowCredit, size), make([]uint64, size)
	for sequence := w.blocks[0].cursor + 1; sequence <= w.endCursor; sequence++ {
		w.linkCredit(sequence, previous[sequence&uint64(len(previous)-1)])
	}
}

func (w *InboxWindow) getHead(accountIndex uint64) *uint64 {
	const hashMultiplier = 0x9e3779b97f4a7c15 // 2^64 divided by the golden ratio
	bucket, _ := bits.Mul64(accountIndex*hashMultiplier, uint64(len(w.heads)))
	return &w.heads[bucket]
}

func (w *InboxWindow) getCredit(sequence uint64) *windowCredit {
	return &w.ring[sequence&uint64(len(w.ring)-1)]
}

func (w *InboxWindow) linkCredit(sequence uint64, credit windowCredit) {
	head := w.getHead(uint64(credit.accountIndex))
	credit.previous, *head = *head, sequence
	credit.runAmount, credit.runPrevious = credit.amount, credit.previous
	if credit.previous/pageCredits == sequence/pageCredits && credit.previous > w.blocks[0].cursor {
		if previous := w.getCredit(credit.previous); previous.accountIndex == credit.accountIndex {
			credit.runAmount, credit.runPrevious = credit.amount+previous.runAmount, previous.runPrevious
		}
	}
	*w.getCredit(sequence) = credit
}

// findBlock returns the shard's newest block at height, and the number of credits that it has not consumed, up to the newest one.
// w may be nil.
func (w *InboxWindow) findBlock(height block.Height) (_ windowBlock, laterCreditCount int, isCovered bool) {
	if w == nil {
		return windowBlock{}, 0, false
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	newest, isCovered := w.findBlockLocked(height)
	return newest, int(w.endCursor - newest.cursor), isCovered
}

func (w *InboxWindow) findBlockLocked(height block.Height) (_ windowBlock, isCovered bool) {
	for _, newest := range slices.Backward(w.blocks) {
		if newest.height <= height {
			return newest, true
		}
	}
	return windowBlock{}, false
}

// visitAccounts calls visit, under the mutex, for each distinct one of indexes. The credits that are ordered at height and not
// consumed there are those above cursor, up to lastSequence. It returns false, and visits nothing, if w is nil or does not cover height.
func (w *InboxWindow) visitAccounts(height block.Height, indexes []uint64, visit func(index, cursor, lastSequence uint64)) (isCovered bool) {
	if w == nil {
		return false
	}
	indexes = slices.Clone(indexes)
	slices.Sort(indexes)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	newest, isCovered := w.findBlockLocked(height)
	orderedCount := sort.Search(len(w.segments), func(position int) bool { return w.segments[position].height > height })
	if !isCovered || orderedCount == 0 {
		return isCovered
	}
	for _, index := range slices.Compact(indexes) {
		visit(index, newest.cursor, w.segments[orderedCount-1].endCursor)
	}
	return true
}

// listIncoming returns the credits of visitAccounts by account, and newest first.
func (w *InboxWindow) listIncoming(height block.Height, indexes []uint64) (credits []windowCredit, isCovered bool) {
	isCovered = w.visitAccounts(height, indexes, func(index, cursor, lastSequence uint64) {
		for sequence := *w.getHead(index); sequence > cursor; sequence = w.getCredit(sequence).previous {
			if credit := w.getCredit(sequence); uint64(credit.accountIndex) == index && sequence <= lastSequence {
				credits = append(credits, *credit)
			}
		}
	})
	return credits, isCovered
}

// sumIncoming returns the amounts of listIncoming by account index.
func (w *InboxWindow) sumIncoming(height block.Height, indexes []uint64) (sums map[uint64]uint64, isCovered bool) {
	isCovered = w.visitAccounts(height, indexes, func(index, cursor, lastSequence uint64) {
		sum := w.sumCredits(index, cursor, lastSequence)
		if sum == 0 {
			return
		}
		if sums == nil {
			sums = make(map[uint64]uint64)
		}
		sums[index] = sum
	})
	return sums, isCovered
}

func (w *InboxWindow) sumCredits(accountIndex, cursor, lastSequence uint64) (sum uint64) {
	for sequence := *w.getHead(accountIndex); sequence > cursor; {
		credit, pageStart := w.getCredit(sequence), sequence-sequence%pageCredits
		switch {
		case uint64(credit.accountIndex) != accountIndex || pageStart > lastSequence:
			sequence = credit.runPrevious
		case sequence > lastSequence:
			sequence = credit.previous
		case pageStart > cursor:
			sum, sequence = sum+credit.runAmount, credit.runPrevious
		default:
			sum, sequence = sum+credit.amount, credit.previous
		}
	}
	return sum
}
