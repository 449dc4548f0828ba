package store

import (
	"encoding/binary"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/shard/store/index"
)

// entryValueBytes is the size of an index entry's two values.
const entryValueBytes = 16

// appendByteEntries appends consecutive entries under key that hold the length of data, at most 255, and its bytes.
func appendByteEntries(entries []index.Entry, key uint64, number block.Number, data []byte) []index.Entry {
	for part := range slices.Chunk(append([]byte{byte(len(data))}, data...), entryValueBytes) {
		var padded [entryValueBytes]byte
		copy(padded[:], part)
		values := [2]uint64{binary.LittleEndian.Uint64(padded[:]), binary.LittleEndian.Uint64(padded[8:])}
		entries = append(entries, index.Entry{Key: key, Number: uint64(number), Values: values})
	}
	return entries
}

// readByteEntries returns the first data of appendByteEntries that query finds in tree, or nil.
func readByteEntries(tree *index.Tree, query index.Query) ([]byte, error) {
	var encoded []byte
	err := tree.ScanEntries(query, func(part index.Entry) bool {
		encoded = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(encoded, part.Values[0]), part.Values[1])
		return len(encoded) <= int(encoded[0])
	})
	if err != nil || len(encoded) == 0 || len(encoded) <= int(encoded[0]) {
		return nil, err
	}
	return encoded[1:][:encoded[0]], nil
}
