package store

import (
	"errors"
	"sort"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/shard/store/index"
)

// Earlier releases indexed blocks without the copies of reference_records.go, and the history tree takes only newer blocks. So
// before an archive deletes such a block, its copies go to a tree of their own, with the same keys. That tree is never merged.

const copyTreeName = "copies"

func (s *Store) openCopyTree() (err error) {
	options := index.Options{FS: s.options.FS, Directory: s.options.Directory, Name: copyTreeName, Seed: s.catalog.seed}
	s.copyTree, err = index.Open(options, s.catalog.current.CopyTables, index.Cold{})
	return err
}

// copyReferenceRecords returns the number up to which the blocks from first to last have their copies, so that their bodies
// may be deleted. With mayWrite, that is last.
func (s *Store) copyReferenceRecords(slot *jobSlot, first, last block.Number, mayWrite bool) (block.Number, error) {
	if tables := s.catalog.getManifest().CopyTables; len(tables) > 0 {
		first = max(first, block.Number(tables[len(tables)-1].LastNumber)+1)
	}
	first, err := s.skipDeletedBlocks(first, last)
	if err != nil {
		return 0, err
	}
	var decoder block.BodyDecoder
	unflushedCount := 0
	for number := first; number <= last; number++ {
		if err := s.ctx.Err(); err != nil {
			return 0, err
		}
		info, err := s.getBlockInfo(number)
		if err != nil {
			return 0, err
		}
		body, err := s.decodeBodyAt(&decoder, info.bodyStart, info.bodySize)
		if errors.Is(err, ErrArchived) {
			continue
		} else if err != nil {
			return 0, err
		}
		if body.Format >= block.Format4 { // No earlier release has indexed it or a later block.
			break
		}
		entries, err := s.listMissingCopies(body)
		if err != nil {
			return 0, err
		}
		if len(entries) > 0 && !mayWrite {
			return number - 1, nil
		}
		s.copyTree.AddEntries(entries)
		if unflushedCount += len(entries); unflushedCount >= s.options.Tuning.MemtableEntries {
			if err := s.flushCopies(slot); err != nil {
				return 0, err
			}
			unflushedCount = 0
		}
	}
	return last, s.flushCopies(slot)
}

// skipDeletedBlocks returns the lowest number from first on whose commit record is still in the log. A body precedes that record.
func (s *Store) skipDeletedBlocks(first, last block.Number) (_ block.Number, err error) {
	count := sort.Search(int(max(last+1, first)-first), func(offset int) bool {
		info, readErr := s.getBlockInfo(first + block.Number(offset))
		err = errors.Join(err, readErr)
		return info.commitStart.getSegment() >= s.log.firstSegment.Load()
	})
	return first + block.Number(count), err
}

// listMissingCopies returns the entries of appendReferenceEntries, unless the history tree has them.
func (s *Store) listMissingCopies(body *block.Body) ([]index.Entry, error) {
	entries := appendReferenceEntries(nil, body)
	if len(entries) == 0 {
		return nil, nil
	}
	data, err := readByteEntries(s.trees[historyTree], index.Query{Key: entries[0].Key, First: entries[0].Number, Last: entries[0].Number})
	if data != nil {
		return nil, nil
	}
	return entries, err
}

func (s *Store) flushCopies(slot *jobSlot) error {
	s.copyTree.FreezeMemtable()
	edit, err := s.copyTree.FlushMemtable(&slot.sortBuffer)
	if err != nil || edit.IsEmpty() {
		return err
	}
	return s.catalog.updateManifest(func(next *manifest) { next.CopyTables = s.copyTree.ApplyEdit(edit) })
}
