package codec

import (
	"bytes"
	"encoding/binary"
	"testing"
)

// The inputs have every sequence of five boundary bytes, with and without enough further bytes for the fast path.
func TestReadUvarintAcceptsExactlyTheShortestForms(t *testing.T) {
	boundaries := [...]byte{0x00, 0x01, 0x55, 0x7f, 0x80, 0x81, 0xaa, 0xff}
	for combination := range 1 << 15 {
		data := []byte{5: 0x01, 8: 0xff}
		for position := range 5 {
			data[position] = boundaries[combination>>(3*position)&7]
		}
		expected, size := binary.Uvarint(data)
		isCanonical := bytes.Equal(binary.AppendUvarint(nil, expected), data[:size])
		for _, input := range [][]byte{data, data[:size]} {
			reader := NewReader(input)
			value := reader.ReadUvarint()
			if (reader.Err() == nil) != isCanonical || isCanonical && (value != expected || reader.Offset() != size) {
				t.Fatalf("%x gave %d in %d bytes and the error %v, expected %d in %d bytes (canonical: %t)",
					input, value, reader.Offset(), reader.Err(), expected, size, isCanonical)
			}
		}
	}
}
