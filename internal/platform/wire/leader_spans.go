package wire

import (
	"slices"
	"sort"
)

// maxLeaderSpans limits a LeaderSpans, and so what it adds to a checkpoint.
const maxLeaderSpans = 4096

// LeaderSpans has the leader incarnations of the newest entries of a log, oldest first. An incarnation appends at most one
// entry for each position, so two logs with the same one at a position are equal up to there. A term does not prove
// that: orderers with old disks can use it again. Elements are never modified, so copies share them.
type LeaderSpans []*LeaderSpan

// AppendEntry returns the spans with a further entry, which must have data.
func (s LeaderSpans) AppendEntry(index, incarnation uint64) LeaderSpans {
	if len(s) > 0 && s[len(s)-1].GetIncarnation() == incarnation {
		return s
	}
	return append(slices.Clip(s[max(0, len(s)+1-maxLeaderSpans):]), &LeaderSpan{FirstIndex: index, Incarnation: incarnation})
}

func (s LeaderSpans) countStarted(index uint64) int {
	return sort.Search(len(s), func(spanIndex int) bool { return s[spanIndex].GetFirstIndex() > index })
}

// SelectRange returns the spans that cover the entries from firstIndex to lastIndex.
func (s LeaderSpans) SelectRange(firstIndex, lastIndex uint64) LeaderSpans {
	return s[max(0, s.countStarted(firstIndex)-1):s.countStarted(lastIndex)]
}

// FindIncarnation returns 0 and false if the spans start after index, which must not be after the end of their log.
func (s LeaderSpans) FindIncarnation(index uint64) (incarnation uint64, isFound bool) {
	if count := s.countStarted(index); count > 0 {
		return s[count-1].GetIncarnation(), true
	}
	return 0, false
}

// ExcludesEntry reports whether the entry at index is known to have another incarnation. An incarnation of 0 is unknown.
func (s LeaderSpans) ExcludesEntry(index, incarnation uint64) bool {
	own, isFound := s.FindIncarnation(index)
	return isFound && incarnation != 0 && own != incarnation
}
