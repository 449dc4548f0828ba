package index

// NewMissingSpan returns a span of the blocks from 1 to lastNumber whose entries cannot be read. A read of a key in its
// KeyRanges fails with ErrUnavailable. Those are taken from tables and spans, which must cover these blocks together.
func NewMissingSpan(lastNumber, lastHeight uint64, tables []TableInfo, spans []Span) Span {
	missing := Span{IsMissing: true, FirstNumber: 1, LastNumber: lastNumber, LastHeight: lastHeight, KeyRanges: emptyKeyRanges}
	for _, info := range tables {
		if info.FirstNumber <= lastNumber {
			missing.KeyRanges.addRanges(info.KeyRanges)
		}
	}
	for _, span := range spans {
		missing.KeyRanges.addRanges(span.KeyRanges)
	}
	return missing
}
