package store

import (
	"context"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/reference"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/store/index"
)

// A unique reference names its account for ever, also after an archive has taken the blocks that bound it. So the history
// tree has a copy of each reservation, and of each creation whose ID derives from its reference. The key of a copy is
// firstCopyKey plus the operation's position in its block. Its encoding has fewer than 256 bytes.
const firstCopyKey = firstHoldKey | 1<<59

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

// readRecordCopy returns the encoding of the archived record that an entry of the ID tree names, or ErrArchived.
func (s *Store) readRecordCopy(entry index.Entry) ([]byte, error) {
	if entry.Values[0]&creditFlag != 0 {
		return nil, ErrArchived
	}
	query := index.Query{Key: firstCopyKey + entry.Values[0]%creditFlag, First: entry.Number, Last: entry.Number}
	for _, tree := range [...]*index.Tree{s.trees[historyTree], s.copyTree} {
		if data, err := readByteEntries(tree, query); err != nil || data != nil {
			return data, err
		}
	}
	return nil, ErrArchived
}

// CountHistoryEntries returns the entries in the top-level history tables of snapshot, which include the copies. It reads
// only the snapshot's descriptor, and blocks.
func CountHistoryEntries(ctx context.Context, location Location, chainID block.Hash, snapshot *wire.ShardSnapshot) (count int, _ error) {
	descriptor, err := readDescriptor(ctx, location, chainID, snapshot)
	if err != nil {
		return 0, err
	}
	for _, span := range descriptor.Spans[historyTree] {
		count += span.EntryCount
	}
	return count, nil
}
