package store

import (
	"encoding/binary"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/reference"
	"github.com/pollard-pay/pollard/internal/shard/store/index"
)

// Before cluster version 5, an archive could leave blocks that the nodes cannot read. So the history tree has copies of the
// records that bind references, and of the references of holds. This release reads none. It writes them for blocks of the
// earlier formats, since the previous release may open the store again.
const (
	// The key of a hold's reference is firstHoldKey with a hash of the hold's key.
	firstHoldKey = 1 << 60
	// The key of a record is firstCopyKey plus the operation's position in its block.
	firstCopyKey = firstHoldKey | 1<<59
	// entryValueBytes is the size of an index entry's two values.
	entryValueBytes = 16
)

// appendCopyEntries appends the copies for body, which follows the tip.
func (s *Store) appendCopyEntries(entries []index.Entry, body *block.Body) []index.Entry {
	if body.Format >= block.Format5 {
		return entries
	}
	for position := range body.Operations {
		if hold := &body.Operations[position]; hold.Kind == block.KindHold && hold.Result == block.ResultOK && hold.Reference != "" {
			entries = appendByteEntries(entries, firstHoldKey|s.hashTerm(hold.From, string(hold.ID[:]))>>5, body.Number, []byte(hold.Reference))
		}
	}
	return appendReferenceEntries(entries, body)
}

func appendReferenceEntries(entries []index.Entry, body *block.Body) []index.Entry {
	for position := range body.Operations {
		if operation := &body.Operations[position]; mayBindReference(operation) {
			entries = appendByteEntries(entries, firstCopyKey+uint64(position), body.Number, operation.AppendEncoding(nil))
		}
	}
	return entries
}

func mayBindReference(operation *block.Operation) bool {
	return operation.Kind == block.KindReserveReference || operation.Kind == block.KindCreateAccount &&
		(operation.ID == reference.DeriveUniqueID(operation.Reference) || operation.ID == reference.DeriveCreationID(operation.Reference))
}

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
