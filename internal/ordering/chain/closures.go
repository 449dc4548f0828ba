package chain

import (
	"math/bits"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/codec"
)

// Closures travel in headers, so that every leader can refuse payments to a closed account of any shard. The
// orderers never refuse a credit for that reason: a payment that was under way still arrives.

// pageAccounts keeps the copy for one closure at 512 bytes, and 8 for each page of the shard.
const pageAccounts = 4096

// accountSet is an immutable bitmap of account indexes. A page without a member is nil. Views share the pages.
type accountSet []*accountPage

type accountPage [pageAccounts / 64]uint64

// IsClosed reports whether the closure of an existing account is ordered.
func (v *View) IsClosed(id block.AccountID) bool {
	set := v.Shards[id.Shard(len(v.Shards))].closed
	if len(set) == 0 {
		return false
	}
	index := id.Index(len(v.Shards))
	page := set.getPage(index / pageAccounts)
	return page != nil && page[index%pageAccounts/64]&(1<<(index%64)) != 0
}

func (s accountSet) getPage(pageIndex uint64) *accountPage {
	if pageIndex >= uint64(len(s)) {
		return nil
	}
	return s[pageIndex]
}

// addClosures returns the union, and leaves s unchanged.
func (s accountSet) addClosures(closures block.Closures) accountSet {
	if closures == "" {
		return s
	}
	union := slices.Clone(s)
	closures.VisitIndexes(func(index uint64) { union = union.addIndex(index, s) })
	return union
}

// addIndex modifies s, after copying the page if s shares it with original.
func (s accountSet) addIndex(index uint64, original accountSet) accountSet {
	pageIndex := index / pageAccounts
	if missing := int(pageIndex) + 1 - len(s); missing > 0 {
		s = append(s, make(accountSet, missing)...)
	}
	if s[pageIndex] == nil {
		s[pageIndex] = new(accountPage)
	} else if s[pageIndex] == original.getPage(pageIndex) {
		s[pageIndex] = new(*s[pageIndex])
	}
	s[pageIndex][index%pageAccounts/64] |= 1 << (index % 64)
	return s
}

// appendEncoding appends the distance of each member from the one before it, counted from -1, and then 0.
func (s accountSet) appendEncoding(buffer []byte) []byte {
	var next uint64
	for pageIndex, page := range s {
		for wordIndex := 0; page != nil && wordIndex < len(page); wordIndex++ {
			for word := page[wordIndex]; word != 0; word &= word - 1 {
				index := uint64(pageIndex*pageAccounts + wordIndex*64 + bits.TrailingZeros64(word))
				buffer, next = appendUvarints(buffer, index+1-next), index+1
			}
		}
	}
	return appendUvarints(buffer, 0)
}

func readAccountSet(reader *codec.Reader, accountCount uint64) (set accountSet) {
	for next := uint64(0); ; {
		distance := reader.ReadBounded("distance between closed accounts", int(min(accountCount, 1<<31)-next))
		if distance == 0 {
			return set
		}
		next += uint64(distance)
		set = set.addIndex(next-1, nil)
	}
}
