package csvinput

import (
	"bytes"
	"io"
	"iter"
)

// partBytes exceeds maxRowBytes, so a full part without the end of a row is invalid.
const partBytes = 2 * maxRowBytes

// SplitParts returns readers of consecutive parts of the file, which may be used concurrently. It replaces all
// calls of r.Next. With AddPart for each and then CheckParts, they give the rows and the first error that r would.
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
				yield(r.newPart(io.MultiReader(bytes.NewReader(buffer), r.source.source), line))
				return
			}
			if !yield(r.newPart(bytes.NewReader(buffer[:end]), line)) {
				return
			}
			remainder, line = buffer[end:], line+bytes.Count(buffer[:end], []byte("\n"))
		}
	}
}

func (r *Reader) newPart(source io.Reader, precedingLines int) *Reader {
	part := newRowReader(source, r.columns, r.header, precedingLines)
	part.isPart = true
	return part
}

// AddPart checks the rows that part has read against those of the earlier parts.
func (r *Reader) AddPart(part *Reader) error { return r.widths.merge(part.widths) }

// CheckParts follows the last AddPart. It returns an error if no row shows whether a number such as 1,230 is one value or two.
func (r *Reader) CheckParts() error { return r.widths.checkFile() }

// findLastRowEnd returns the offset after the last line break outside quotes, or 0. text starts with a row.
func findLastRowEnd(text []byte) int {
	quoteCount := bytes.Count(text, []byte(`"`))
	for {
		end := bytes.LastIndexByte(text, '\n') + 1
		quoteCount -= bytes.Count(text[end:], []byte(`"`))
		if end == 0 || quoteCount%2 == 0 {
			return end
		}
		text = text[:end-1]
	}
}
