package state

import (
	"encoding/binary"
	"fmt"
	"math/bits"
)

// A long record is a list of words. Its encoding is a varint with bit i set if word i is not 0, and then a varint for each such
// word. So a word can be added to the end of a list without changing any stored record or hash.

func appendSparseWords(buffer []byte, words []uint64) []byte {
	var present uint64
	for position, word := range words {
		present |= min(word, 1) << position
	}
	buffer = binary.AppendUvarint(buffer, present)
	for ; present != 0; present &= present - 1 {
		buffer = binary.AppendUvarint(buffer, words[bits.TrailingZeros64(present)])
	}
	return buffer
}

// decodeSparseWords overwrites words. A word past their end is an error.
func decodeSparseWords(data []byte, words []uint64) error {
	clear(words)
	present, size := binary.Uvarint(data)
	if bits.Len64(present) > len(words) {
		return fmt.Errorf("word %d is unknown, expected one below %d", bits.Len64(present)-1, len(words))
	}
	for ; size > 0 && present != 0; present &= present - 1 {
		data = data[size:]
		words[bits.TrailingZeros64(present)], size = binary.Uvarint(data)
	}
	if size <= 0 || size != len(data) {
		return fmt.Errorf("words end with %d bytes that are not one varint", len(data))
	}
	return nil
}

// mustDecodeSparseWords is for a record of a state, which checks each one that it reads from outside.
func mustDecodeSparseWords(data []byte, words []uint64) {
	if err := decodeSparseWords(data, words); err != nil {
		panic(fmt.Sprintf("long record of %d bytes: %v", len(data), err))
	}
}
