package query

import (
	"fmt"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/test/knownbug"
)

// readCountingFS counts the bytes that ReadAt returns from its opened files.
type readCountingFS struct {
	vfs.FS
	byteCount atomic.Int64
}

func (fs *readCountingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return readCountingFile{file, &fs.byteCount}, nil
}

func (fs *readCountingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name, category, options...)
	if err != nil {
		return nil, err
	}
	return readCountingFile{file, &fs.byteCount}, nil
}

type readCountingFile struct {
	vfs.File
	byteCount *atomic.Int64
}

func (f readCountingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	f.byteCount.Add(int64(count))
	return count, err
}

// Both pages end at maxStatementWeight, so they may read equally many blocks.
func TestKnownBugSearchByReferenceKeepsThePageBudget(t *testing.T) {
	const blockCount, weight = 40, 200
	fs, paymentCount := &readCountingFS{FS: vfs.NewMem()}, 0
	view := newMerchantView(t, fs, 40, blockCount, weight, func(payment *block.Operation) {
		paymentCount++
		payment.Reference = fmt.Sprint("store ", paymentCount%10)
	})
	defer func(original int) { maxStatementWeight = original }(maxStatementWeight)
	maxStatementWeight = blockCount / 2 * (weight + blockReadWeight)
	countReadBytes := func(reference string) int64 {
		fs.byteCount.Store(0)
		statement := &wire.StatementQuery{Account: uint64(merchant), Limit: MaxStatementEntries, Reference: reference}
		answer, err := Answer(view, view.Height, &wire.ShardQuery{Query: &wire.ShardQuery_Statement{Statement: statement}})
		requireNoError(t, err)
		if page := answer.GetStatement(); len(page.GetEntries()) == 0 || page.GetNext() == nil || fs.byteCount.Load() == 0 {
			t.Fatalf("the page for reference %q has %d entries and cursor %v after reading %d bytes, expected a short page from the files",
				reference, len(page.GetEntries()), page.GetNext(), fs.byteCount.Load())
		}
		return fs.byteCount.Load()
	}
	var err error
	if unfilteredBytes, filteredBytes := countReadBytes(""), countReadBytes("store 7"); filteredBytes > 2*unfilteredBytes {
		err = fmt.Errorf("the filtered page read %d bytes, expected at most twice the %d of an unfiltered one", filteredBytes, unfilteredBytes)
	}
	knownbug.ExpectFailure(t, "the filtered page read", err)
}

// Admission reserves no memory for this query, so it must not need any for each account.
func TestKnownBugBalanceEvidenceDoesNotCopyTheState(t *testing.T) {
	const accountCount, maxBytesPerAccount = 1 << 16, 4
	view := newMerchantView(t, vfs.NewMem(), accountCount, 1, 10, nil)
	path := &wire.AccountPathQuery{Account: uint64(block.NewAccountID(1, 5, merchantShardCount))}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	answer, err := Answer(view, view.Height, &wire.ShardQuery{Query: &wire.ShardQuery_AccountPath{AccountPath: path}})
	runtime.ReadMemStats(&after)
	if err != nil || len(answer.GetPath().GetPath()) == 0 {
		t.Fatalf("the answer is %v with error %v, expected a path", answer, err)
	}
	if bytesPerAccount := (after.TotalAlloc - before.TotalAlloc) / accountCount; bytesPerAccount > maxBytesPerAccount {
		err = fmt.Errorf("one path allocated %d bytes for each account of the shard, expected at most %d", bytesPerAccount, maxBytesPerAccount)
	}
	knownbug.ExpectFailure(t, "one path allocated", err)
}
