package genesis

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sort"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/text/unicode/norm"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/disk"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// The reference table lets every node find an imported account by its reference, without an operation for each. It has
// one record per account, sorted by digest. The checksum also covers the chain and the record's position.
// The digest is that of the NFC form; in an import from before cluster version 4, that of the imported bytes.
//
//	digest of the reference (12) | account ID (8) | checksum (4)
const (
	referencesFile       = "references"
	referenceDigestBytes = 12
	referenceRecordBytes = referenceDigestBytes + 8 + 4
	// referencePartRecords keeps a part of the table below the limit of one message.
	referencePartRecords = 1 << 17
)

type referenceRecord [referenceRecordBytes]byte

func digestReference(reference []byte) []byte {
	hash := sha256.Sum256(reference)
	return hash[:referenceDigestBytes]
}

func (r *referenceRecord) computeChecksum(genesis *wire.Genesis, position int) uint32 {
	return disk.ComputeChecksum(binary.LittleEndian.Uint64(genesis.GetSaltKey())+uint64(position), r[:referenceRecordBytes-4])
}

// writeReferences writes the table, with the IDs of writeAccountMap, and sets genesis.ReferencesHash.
func (m *importer) writeReferences(ctx context.Context, genesis *wire.Genesis, groupShards []block.ShardID) error {
	records, nextIndexes := make([]referenceRecord, m.rowCount), make([]uint64, m.ShardCount)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, current := range m.chunks {
		chunkRecords := records[current.firstRow:]
		for index := range current.rows {
			shard := groupShards[current.rows[index].group]
			binary.LittleEndian.PutUint64(chunkRecords[index][referenceDigestBytes:], uint64(block.NewAccountID(shard, nextIndexes[shard], m.ShardCount)))
			nextIndexes[shard]++
		}
		group.Go(func() error {
			for index := range current.rows {
				copy(chunkRecords[index][:], digestReference(norm.NFC.Bytes(current.getReference(&current.rows[index]))))
			}
			return ctx.Err()
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	sortRecords(records)
	return writeReferencesFile(m.OutputDirectory, func(writer io.Writer) (err error) {
		genesis.ReferencesHash, err = writeRecords(writer, genesis, records)
		return err
	})
}

// writeRecords sets the checksums of the sorted records, writes them, and returns the hash of the table.
func writeRecords(writer io.Writer, genesis *wire.Genesis, records []referenceRecord) ([]byte, error) {
	hasher := sha256.New()
	buffered := bufio.NewWriterSize(io.MultiWriter(writer, hasher), 1<<20)
	for position := range records {
		record := &records[position]
		binary.LittleEndian.PutUint32(record[referenceRecordBytes-4:], record.computeChecksum(genesis, position))
		_, _ = buffered.Write(record[:]) // Flush returns the first error.
	}
	err := buffered.Flush()
	return hasher.Sum(nil), err
}

// MayBeAccountMap reports whether rows give the imported accounts exactly their imported references, in any order and Unicode form.
// It ignores repeated rows and those of later accounts. It is always true if genesis has no ReferencesHash.
func MayBeAccountMap(genesis *wire.Genesis, rows iter.Seq2[string, block.AccountID]) bool {
	if len(genesis.GetReferencesHash()) == 0 {
		return true
	}
	shards, records := genesis.GetShards(), make([]referenceRecord, 0, CountAccounts(genesis))
	for reference, account := range rows {
		if account.Index(len(shards)) < shards[account.Shard(len(shards))].GetAccountCount() {
			var record referenceRecord
			copy(record[:], digestReference(norm.NFC.Bytes([]byte(reference))))
			binary.LittleEndian.PutUint64(record[referenceDigestBytes:], uint64(account))
			records = append(records, record)
		}
	}
	sortRecords(records)
	hash, _ := writeRecords(io.Discard, genesis, slices.Compact(records)) // io.Discard returns no error.
	return bytes.Equal(hash, genesis.GetReferencesHash())
}

// sortRecords partitions records by their first byte in place, and sorts the partitions in parallel.
func sortRecords(records []referenceRecord) {
	var next, ends [256]int
	for index := range records {
		ends[records[index][0]]++
	}
	for value := 1; value < len(ends); value++ {
		next[value] = ends[value-1]
		ends[value] += ends[value-1]
	}
	var sorters sync.WaitGroup
	for value, start := 0, 0; value < len(ends); value, start = value+1, ends[value] {
		for next[value] < ends[value] {
			target := records[next[value]][0]
			records[next[value]], records[next[target]] = records[next[target]], records[next[value]]
			next[target]++
		}
		partition := records[start:ends[value]]
		sorters.Go(func() {
			slices.SortFunc(partition, func(a, b referenceRecord) int { return bytes.Compare(a[:], b[:]) })
		})
	}
	sorters.Wait()
}

// ReferenceTable reads the references of an imported genesis. It is safe for concurrent use.
type ReferenceTable struct {
	file    *os.File
	genesis *wire.Genesis
}

// OpenReferences returns nil if directory has no table, as after an import by an earlier release.
func OpenReferences(genesis *wire.Genesis, directory string) (*ReferenceTable, error) {
	file, err := os.Open(filepath.Join(directory, BalancesDirectory, referencesFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return &ReferenceTable{file: file, genesis: genesis}, nil
}

// readRecords fills buffer with verified records, from the one at position on.
func (t *ReferenceTable) readRecords(buffer []byte, position int) error {
	_, err := t.file.ReadAt(buffer, int64(position)*referenceRecordBytes)
	if err != nil && !errors.Is(disk.WrapReadError(t.file.Name(), err), disk.ErrCorrupt) {
		return err
	}
	for record := range slices.Chunk(buffer, referenceRecordBytes) {
		if err != nil || (*referenceRecord)(record).computeChecksum(t.genesis, position) != binary.LittleEndian.Uint32(record[referenceRecordBytes-4:]) {
			return errors.Join(disk.NewCorruptionError("record %d of %s is damaged: copy the file from another node", position, t.file.Name()), err)
		}
		position++
	}
	return nil
}

// ReadPart returns one part of the table for a backup, and nothing after the last one. t may be nil.
func (t *ReferenceTable) ReadPart(part int) ([]byte, error) {
	if t == nil {
		return nil, nil
	}
	first := part * referencePartRecords
	data := make([]byte, min(max(int(CountAccounts(t.genesis))-first, 0), referencePartRecords)*referenceRecordBytes)
	return data, t.readRecords(data, first)
}

// SaveReferences stores the table that write produces. It fails if genesis has the hash of another one, and the caller must
// then discard directory.
func SaveReferences(genesis *wire.Genesis, directory string, write func(io.Writer) error) error {
	return writeReferencesFile(directory, func(file io.Writer) error {
		hash := sha256.New()
		if err := write(io.MultiWriter(file, hash)); err != nil {
			return err
		}
		return CheckReferencesHash(hash.Sum(nil), genesis.GetReferencesHash())
	})
}

func writeReferencesFile(directory string, write func(io.Writer) error) error {
	return disk.WriteFile(vfs.Default, filepath.Join(directory, BalancesDirectory, referencesFile), write)
}

// FindAccount returns the imported account whose digest is that of the bytes of reference, or 0.
func (t *ReferenceTable) FindAccount(reference string) (account block.AccountID, err error) {
	digest := digestReference([]byte(reference))
	sort.Find(int(CountAccounts(t.genesis)), func(position int) int {
		var record referenceRecord
		if readErr := t.readRecords(record[:], position); readErr != nil {
			err = readErr
			return 0
		}
		order := bytes.Compare(digest, record[:referenceDigestBytes])
		if order == 0 {
			account = block.AccountID(binary.LittleEndian.Uint64(record[referenceDigestBytes:]))
		}
		return order
	})
	return account, err
}
