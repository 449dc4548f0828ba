// Package codec has the primitives of the canonical binary encodings. Protobuf has no canonical
// form, so everything that is hashed uses these instead.
package codec

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/bits"
)

// AppendString appends the length of value and its bytes.
func AppendString[T string | []byte](buffer []byte, value T) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

// Reader decodes a buffer. After the first error every method returns a zero value, so a caller
// checks only the result of Finish.
type Reader struct {
	data   []byte
	offset int
	err    error
}

// NewReader returns a Reader at the start of data.
func NewReader(data []byte) *Reader { return &Reader{data: data} }

// Offset returns the number of bytes consumed.
func (r *Reader) Offset() int { return r.offset }

// GetBytesSince returns what was consumed after offset. The result aliases the buffer.
func (r *Reader) GetBytesSince(offset int) []byte { return r.data[offset:r.offset:r.offset] }

// Err returns the first error.
func (r *Reader) Err() error { return r.err }

// Failf records an error unless there is one already.
func (r *Reader) Failf(format string, arguments ...any) {
	if r.err == nil {
		r.err = fmt.Errorf("at byte %d: %w", r.offset, fmt.Errorf(format, arguments...))
		r.offset = len(r.data)
	}
}

// Finish returns the first error, or an error if bytes remain.
func (r *Reader) Finish() error {
	if r.offset != len(r.data) {
		r.Failf("%d trailing bytes", len(r.data)-r.offset)
	}
	return r.err
}

// ReadUint8 reads one byte.
func (r *Reader) ReadUint8() uint8 {
	if r.offset >= len(r.data) {
		r.Failf("data is truncated")
		return 0
	}
	r.offset++
	return r.data[r.offset-1]
}

// ReadVersion reads a format version and fails unless it is expected.
func (r *Reader) ReadVersion(expected uint8) {
	if version := r.ReadUint8(); version != expected {
		r.Failf("format version is %d, expected %d", version, expected)
	}
}

// ReadUvarint reads an unsigned varint in its shortest form.
func (r *Reader) ReadUvarint() uint64 {
	if len(r.data)-r.offset >= 8 {
		if value, size := decodeShortUvarint(binary.LittleEndian.Uint64(r.data[r.offset:])); size != 0 {
			r.offset += size
			return value
		}
	}
	value, size := binary.Uvarint(r.data[r.offset:])
	if size <= 0 || size > 1 && r.data[r.offset+size-1] == 0 {
		r.Failf("varint is truncated or not canonical")
		return 0
	}
	r.offset += size
	return value
}

// decodeShortUvarint decodes a canonical varint of up to four bytes at the start of word. size is 0 for any other.
func decodeShortUvarint(word uint64) (value uint64, size int) {
	if word&0x80 == 0 {
		return word & 0x7f, 1
	}
	size = bits.TrailingZeros64(^word&0x80808080)/8 + 1
	word &= 1<<(8*size) - 1
	if size > 4 || word>>(8*size-8) == 0 {
		return 0, 0
	}
	return word&0x7f | word>>1&(0x7f<<7) | word>>2&(0x7f<<14) | word>>3&(0x7f<<21), size
}

// ReadCount reads the number of elements that follow. It fails above limit, and above the number of
// remaining bytes, so that the caller can allocate that many.
func (r *Reader) ReadCount(name string, limit int) int {
	count := r.ReadBounded(name, limit)
	if count > len(r.data)-r.offset {
		r.Failf("%s is %d, but only %d bytes remain", name, count, len(r.data)-r.offset)
		return 0
	}
	return count
}

// ReadBounded reads a varint and fails if it exceeds limit.
func (r *Reader) ReadBounded(name string, limit int) int {
	value := r.ReadUvarint()
	if value > uint64(limit) {
		r.Failf("%s is %d, above the limit of %d", name, value, limit)
		return 0
	}
	return int(value)
}

// SkipPrefix consumes prefix if the remaining bytes start with it, and reports whether they do.
func (r *Reader) SkipPrefix(prefix []byte) bool {
	hasPrefix := bytes.HasPrefix(r.data[r.offset:], prefix)
	if hasPrefix {
		r.offset += len(prefix)
	}
	return hasPrefix
}

// ReadFixed fills destination.
func (r *Reader) ReadFixed(destination []byte) {
	if len(destination) > len(r.data)-r.offset {
		r.Failf("data is truncated")
		return
	}
	r.offset += copy(destination, r.data[r.offset:])
}

// ReadBytes reads what AppendString wrote. The result aliases the buffer.
func (r *Reader) ReadBytes(name string, limit int) []byte {
	length := r.ReadCount(name, limit)
	r.offset += length
	return r.data[r.offset-length : r.offset : r.offset]
}
