package orderer

import (
	"slices"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// maxTermSpans limits a termHistory, and so what it adds to a checkpoint.
const maxTermSpans = 4096

// termHistory has the terms of the applied entries, oldest first, also of those that the log has compacted. Terms may be missing.
type termHistory []termSpan

type termSpan struct{ term, firstIndex, lastIndex uint64 }

func decodeTermHistory(checkpoint *wire.ChainSnapshot) (history termHistory) {
	for _, span := range checkpoint.GetTermSpans() {
		history = append(history, termSpan{span.GetTerm(), span.GetFirstIndex(), span.GetLastIndex()})
	}
	if position := checkpoint.GetPosition(); position != nil {
		history.appendPosition(position)
	}
	return history
}

func (h *termHistory) encodeSpans() (spans []*wire.TermSpan) {
	for _, span := range *h {
		spans = append(spans, &wire.TermSpan{Term: span.term, FirstIndex: span.firstIndex, LastIndex: span.lastIndex})
	}
	return spans
}

func (h *termHistory) appendPosition(position *wire.LogPosition) {
	if count := len(*h); count > 0 && (*h)[count-1].term == position.GetTerm() {
		(*h)[count-1].lastIndex = position.GetIndex()
	} else {
		*h = append((*h)[max(0, count+1-maxTermSpans):], termSpan{position.GetTerm(), position.GetIndex(), position.GetIndex()})
	}
}

// excludesPosition reports whether the applied entry at the index of position is known to have another term. Terms never
// decrease along a log.
func (h *termHistory) excludesPosition(position *wire.LogPosition) bool {
	return slices.ContainsFunc(*h, func(span termSpan) bool {
		return span.term > position.GetTerm() && span.firstIndex <= position.GetIndex() || span.term < position.GetTerm() && span.lastIndex >= position.GetIndex()
	})
}

// includesPosition reports whether the applied entry at the index of position is known to have its term.
func (h *termHistory) includesPosition(position *wire.LogPosition) bool {
	return slices.ContainsFunc(*h, func(span termSpan) bool {
		return span.term == position.GetTerm() && span.firstIndex <= position.GetIndex() && position.GetIndex() <= span.lastIndex
	})
}
