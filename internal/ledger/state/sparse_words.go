package state

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
)

// A long record is a list of words. Its encoding is a varint with bit i set if word i is not 0, and then a varint for each such
// word. So a word can be added to the end of a list without changing any stored record or hash.

// maxWordCount keeps every list within maxLongRecordBytes.
const maxWordCount = maxLongRecordBytes/binary.MaxVarintLen64 - 1

func appendSparseWords(buffer []byte, words []uint64) []byte {
	if len(words) > maxWordCount {
		panic(fmt.Sprintf("long record has %d words, above the limit of %d", len(words), maxWordCount))
	}
	// A fixed array with an index of one byte needs no check of bounds or capacity.
	var encoded [maxLongRecordBytes + 1]byte
	var present uint64
	var size uint8
	for position, word := range words {
		if word == 0 {
			continue
		}
		for present |= 1 << (position & 63); word >= 0x80; word >>= 7 {
			encoded[size] = byte(word) | 0x80
			size++
		}
		encoded[size] = byte(word)
		size++
	}
	return append(binary.AppendUvarint(buffer, present), encoded[:size]...)
}

// decodeSparseWords requires words to be zero. A word past their end is an error.
func decodeSparseWords(data []byte, words []uint64) error {
	present, size := binary.Uvarint(data)
	if size <= 0 || bits.Len64(present) > len(words) {
		return fmt.Errorf("word %d is unknown, expected one below %d", bits.Len64(present)-1, len(words))
	}
	// One pass over the bytes takes half the time of a call of binary.Uvarint for each word.
	var word uint64
	var shift uint
	for _, part := range data[size:] {
		if part >= 0x80 {
			word, shift = word|uint64(part&0x7f)<<(shift&63), shift+7
			continue
		}
		if present == 0 || shift >= 63 && (shift > 63 || part > 1) {
			return errMalformedWords
		}
		words[bits.TrailingZeros64(present)] = word | uint64(part)<<(shift&63)
		word, shift, present = 0, 0, present&(present-1)
	}
	if present != 0 || shift != 0 {
		return errMalformedWords
	}
	return nil
}

var errMalformedWords = errors.New("words are not one varint for each bit of their mask")

// mustDecodeSparseWords is for a record of a state, which checks each one that it reads from outside.
func mustDecodeSparseWords(data []byte, words []uint64) {
	if err := decodeSparseWords(data, words); err != nil {
		panic(fmt.Sprintf("long record of %d bytes: %v", len(data), err))
	}
}
