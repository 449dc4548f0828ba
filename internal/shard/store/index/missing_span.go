package index

// NewMissingSpan returns a span of the blocks from 1 to lastNumber whose entries cannot be read. A read of a key in its
// KeyRanges fails with ErrUnavailable. Those are taken from tables and spans, which must cover these blocks together.
func NewMissingSpan(lastNumber, lastHeight uint64, tables []TableInfo, spans []Span) Span {
	missing := Span{FirstNumber: 1, LastNumber: lastNumber, LastHeight: lastHeight, KeyRanges: emptyKeyRanges}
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

// IsMissing reports whether s is a result of NewMissingSpan. It needs no field of its own, which an earlier release would drop from a manifest.
func (s *Span) IsMissing() bool { return s.Name == "" && !s.IsLost }
