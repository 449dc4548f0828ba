package genesis

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/disk"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestCheckedTableOfAnEarlierImportFollowsTheConfiguration(t *testing.T) {
	plain, directory := importReferences(t, referencePartRecords+1)
	hash, config := plain.genesis.GetReferencesHash(), new(wire.Config)
	plain.genesis.ReferencesHash = nil
	table, err := OpenCheckedTable(t.Context(), plain.genesis, directory, func() *wire.Config { return config }, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		hash     []byte
		expected error
	}{{nil, nil}, {hash, nil}, {make([]byte, len(hash)), disk.ErrCorrupt}} {
		config.ReferencesHash = test.hash
		if account, err := table.FindAccount("user-1"); !errors.Is(err, test.expected) || (account == 0) != (err != nil) {
			t.Errorf("hash %x: got account %d and error %v, expected the error %v", test.hash, account, err, test.expected)
		}
		if _, err := table.ReadPart(0); !errors.Is(err, test.expected) {
			t.Errorf("hash %x: ReadPart has the error %v, expected %v", test.hash, err, test.expected)
		}
	}
}

func TestCheckedTableResumesAfterAFailedRead(t *testing.T) {
	plain, directory := importReferences(t, referencePartRecords+1)
	config := &wire.Config{ReferencesHash: plain.genesis.GetReferencesHash()}
	plain.genesis.ReferencesHash = nil
	content, err := os.ReadFile(plain.file.Name())
	if err = errors.Join(err, os.Truncate(plain.file.Name(), int64(len(content)-1))); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		table, err := OpenCheckedTable(t.Context(), plain.genesis, directory, func() *wire.Config { return config }, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		_, err = table.ReadPart(0)
		if _, isHashing := table.GetHash(); !isHashing || !errors.Is(err, disk.ErrCorrupt) {
			t.Errorf("isHashing is %t and the error is %v, expected true and damage", isHashing, err)
		}
		if err := os.WriteFile(plain.file.Name(), content, 0o600); err != nil {
			t.Fatal(err)
		}
		time.Sleep(hashRetryInterval)
		synctest.Wait()
		if hash, isHashing := table.GetHash(); isHashing || !bytes.Equal(hash, config.GetReferencesHash()) {
			t.Errorf("isHashing is %t and the hash is %x, expected false and %x", isHashing, hash, config.GetReferencesHash())
		}
	})
}
