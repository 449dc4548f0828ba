package genesis

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"hash"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/disk"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// hashRetryInterval separates the reads of a part of the table that has failed.
const hashRetryInterval = time.Second

// CheckReferencesHash returns an error if the SHA-256 hash of a table is not expected. An empty expected admits every table.
func CheckReferencesHash(actual, expected []byte) error {
	if len(expected) == 0 || bytes.Equal(actual, expected) {
		return nil
	}
	return fmt.Errorf("the table of imported references has the SHA-256 hash %x, expected %x", actual, expected)
}

// ComputeHash returns the SHA-256 hash of the table, after verifying each record.
func (t *ReferenceTable) ComputeHash() ([]byte, error) {
	hasher := tableHasher{table: t, hash: sha256.New()}
	return hasher.hashRemainingParts()
}

// tableHasher can continue after a failed read.
type tableHasher struct {
	table    *ReferenceTable
	hash     hash.Hash
	nextPart int
}

func (h *tableHasher) hashRemainingParts() ([]byte, error) {
	for ; ; h.nextPart++ {
		data, err := h.table.ReadPart(h.nextPart)
		if err != nil {
			return nil, err
		}
		if len(data) == 0 {
			return h.hash.Sum(nil), nil
		}
		h.hash.Write(data)
	}
}

// CheckedTable is a node's table of references. A genesis from before cluster version 6 does not cover that, so the node hashes
// it at each start, and uses it only if the configuration has the same hash, or none. It is safe for concurrent use.
type CheckedTable struct {
	table     *ReferenceTable
	getConfig func() *wire.Config
	result    atomic.Pointer[hashResult]
	// hasResult is closed once result is set. It is nil if the genesis covers the table.
	hasResult chan struct{}
}

type hashResult struct {
	hash []byte
	err  error
}

// OpenCheckedTable is OpenReferences for a node. It hashes the table in the background, at most until ctx ends.
func OpenCheckedTable(ctx context.Context, genesis *wire.Genesis, directory string, getConfig func() *wire.Config, logger *slog.Logger) (*CheckedTable, error) {
	table, err := OpenReferences(genesis, directory)
	if table == nil {
		return nil, err
	}
	t := &CheckedTable{table: table, getConfig: getConfig}
	if len(genesis.GetReferencesHash()) == 0 {
		t.hasResult = make(chan struct{})
		go t.hashTable(ctx, logger)
	}
	return t, nil
}

func (t *CheckedTable) hashTable(ctx context.Context, logger *slog.Logger) {
	hasher := tableHasher{table: t.table, hash: sha256.New()}
	var firstResult sync.Once
	for {
		sum, err := hasher.hashRemainingParts()
		t.result.Store(&hashResult{sum, err})
		firstResult.Do(func() {
			if err != nil {
				logger.Error("cannot hash the table of imported references", "error", err)
			}
			close(t.hasResult)
		})
		if err == nil {
			return
		}
		select {
		case <-time.After(hashRetryInterval):
		case <-ctx.Done():
			return
		}
	}
}

// GetHash does not block. It returns neither result if t is nil, or if the genesis covers the table.
func (t *CheckedTable) GetHash() (sum []byte, isHashing bool) {
	if t == nil || t.hasResult == nil {
		return nil, false
	}
	if result := t.result.Load(); result != nil && result.err == nil {
		return result.hash, false
	}
	return nil, true
}

// checkHash blocks until the first attempt to hash the table has ended, if the configuration has a hash.
func (t *CheckedTable) checkHash() error {
	expected := t.getConfig().GetReferencesHash()
	if t.hasResult == nil || len(expected) == 0 {
		return nil
	}
	<-t.hasResult
	result := t.result.Load()
	if result.err != nil {
		return result.err
	}
	if err := CheckReferencesHash(result.hash, expected); err != nil {
		return disk.NewCorruptionError("%v: copy %s from another node, and restart", err, t.table.file.Name())
	}
	return nil
}

// FindAccount is that of ReferenceTable.
func (t *CheckedTable) FindAccount(reference string) (block.AccountID, error) {
	if err := t.checkHash(); err != nil {
		return 0, err
	}
	return t.table.FindAccount(reference)
}

// ReadPart is that of ReferenceTable. t may be nil.
func (t *CheckedTable) ReadPart(part int) ([]byte, error) {
	if t == nil {
		return nil, nil
	}
	if err := t.checkHash(); err != nil {
		return nil, err
	}
	return t.table.ReadPart(part)
}
