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

// accountSet is an immutable bitmap of one asset's accounts, counted from its first index. A page without a member is nil. Views share the pages.
type accountSet []*accountPage

type accountPage [pageAccounts / 64]uint64

// closedAccounts is an immutable list of each asset's set. It ends with the last one that has a member.
type closedAccounts []accountSet

func (c closedAccounts) getSet(asset block.AssetID) accountSet {
	if int(asset) >= len(c) {
		return nil
	}
	return c[asset]
}

// putSet modifies c.
func (c closedAccounts) putSet(asset block.AssetID, set accountSet) closedAccounts {
	if len(set) > 0 {
		c = append(c, make(closedAccounts, max(int(asset)+1-len(c), 0))...)
		c[asset] = set
	}
	return c
}

// IsClosed reports whether the closure of an existing account is ordered.
func (v *View) IsClosed(id block.AccountID) bool {
	closed := v.Shards[id.Shard(len(v.Shards))].closed
	if len(closed) == 0 {
		return false
	}
	asset := id.Asset(len(v.Shards))
	index := id.Index(len(v.Shards)) - asset.GetFirstIndex()
	page := closed.getSet(asset).getPage(index / pageAccounts)
	return page != nil && page[index%pageAccounts/64]&(1<<(index%64)) != 0
}

func (s accountSet) getPage(pageIndex uint64) *accountPage {
	if pageIndex >= uint64(len(s)) {
		return nil
	}
	return s[pageIndex]
}

// addClosures returns the union, and leaves c unchanged.
func (c closedAccounts) addClosures(closures block.Closures) closedAccounts {
	if closures == "" {
		return c
	}
	union, isCopied := slices.Clone(c), [block.MaxAssetCount]bool{}
	closures.VisitIndexes(func(index uint64) {
		asset := block.GetIndexAsset(index)
		set := union.getSet(asset)
		if !isCopied[asset] {
			set, isCopied[asset] = slices.Clone(set), true
		}
		union = union.putSet(asset, set.addIndex(index-asset.GetFirstIndex(), c.getSet(asset)))
	})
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
