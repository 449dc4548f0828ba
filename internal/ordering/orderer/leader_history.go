package orderer

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// leaderHistory says which leader incarnation has appended each applied entry. It has the newest spans, and the last entry of each
// incarnation before them, so it grows with the restarts of orderers and not with their elections. Its fields are replaced and
// never modified.
type leaderHistory struct {
	spans   wire.LeaderSpans
	earlier *wire.EarlierLeaders
}

func decodeLeaderHistory(checkpoint *wire.ChainSnapshot) leaderHistory {
	return leaderHistory{checkpoint.GetLeaderSpans(), checkpoint.GetEarlierLeaders()}
}

// appendEntry requires an entry with data.
func (h *leaderHistory) appendEntry(index, incarnation uint64) {
	previous := h.spans
	h.spans = previous.AppendEntry(index, incarnation)
	if len(previous) == 0 || previous[0] == h.spans[0] {
		return
	}
	dropped, earlier := previous[0], proto.CloneOf(h.earlier)
	if earlier == nil {
		earlier = &wire.EarlierLeaders{FirstIndex: dropped.GetFirstIndex()}
	}
	lastIndex := h.spans[0].GetFirstIndex() - 1
	if position := slices.Index(earlier.GetIncarnations(), dropped.GetIncarnation()); position >= 0 {
		earlier.LastIndexes[position] = lastIndex
	} else {
		earlier.Incarnations, earlier.LastIndexes = append(earlier.Incarnations, dropped.GetIncarnation()), append(earlier.LastIndexes, lastIndex)
	}
	h.earlier = earlier
}

// excludesEntry reports whether the applied log is known to lack the entry that incarnation has appended at index. A log that has lost
// that entry continues under other incarnations, since its orderers have restarted. An incarnation of 0 is unknown.
func (h *leaderHistory) excludesEntry(index, incarnation uint64) bool {
	if _, isFound := h.spans.FindIncarnation(index); isFound || h.earlier == nil || index < h.earlier.GetFirstIndex() || incarnation == 0 {
		return h.spans.ExcludesEntry(index, incarnation)
	}
	position := slices.Index(h.earlier.GetIncarnations(), incarnation)
	return position < 0 || h.earlier.GetLastIndexes()[position] < index
}
