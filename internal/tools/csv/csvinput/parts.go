package csvinput

import (
	"bytes"
	"io"
	"iter"
)

// partBytes exceeds maxRowBytes, so a full part without the end of a row is invalid.
const partBytes = 2 * maxRowBytes

// SplitParts returns readers of consecutive parts of the file, which may be used concurrently. Up to the
// first error they give the rows and the error that r would. It replaces all calls of r.Next.
func (r *Reader) SplitParts() iter.Seq[*Reader] {
	return func(yield func(*Reader) bool) {
		var remainder []byte
		for line := r.line; ; {
			buffer := make([]byte, partBytes)
			count, err := io.ReadFull(r.source.source, buffer[copy(buffer, remainder):])
			buffer = buffer[:len(remainder)+count]
			end := findLastRowEnd(buffer)
			if err != nil || end == 0 {
				// The source repeats its error.
				yield(newRowReader(io.MultiReader(bytes.NewReader(buffer), r.source.source), r.columns, r.header, line))
				return
			}
			if !yield(newRowReader(bytes.NewReader(buffer[:end]), r.columns, r.header, line)) {
				return
			}
			remainder, line = buffer[end:], line+bytes.Count(buffer[:end], []byte("\n"))
		}
	}
}

// findLastRowEnd returns the offset after the last line break outside quotes, or 0. text starts with a row.
func findLastRowEnd(text []byte) int {
	quoteCount := bytes.Count(text, []byte(`"`))
	for {
		end := bytes.LastIndexByte(text, '\n') + 1
		if quoteCount -= bytes.Count(text[end:], []byte(`"`)); end == 0 || quoteCount%2 == 0 {
			return end
		}
		text = text[:end-1]
	}
}
