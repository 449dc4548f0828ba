package firstdata

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/pollard-pay/pollard/internal/cluster/genesis"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/disk"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
	"github.com/pollard-pay/pollard/test/knownbug"
)

func findImportedAccount(t *testing.T, c publishedCluster, directory, reference string) block.AccountID {
	t.Helper()
	table, err := genesis.OpenReferences(c.Genesis, directory)
	requireNoError(t, err)
	account, err := table.FindAccount(reference)
	requireNoError(t, err)
	return account
}

// swapAccounts exchanges the accounts of the two records of a table. Their checksums need only saltKey, which the location has too.
func swapAccounts(records, saltKey []byte) {
	const accountOffset, checksumOffset, recordBytes = 12, 20, 24
	original := slices.Clone(records)
	for position := range 2 {
		record, other := records[position*recordBytes:], original[(1-position)*recordBytes:]
		copy(record[accountOffset:], other[accountOffset:checksumOffset])
		checksum := disk.ComputeChecksum(binary.LittleEndian.Uint64(saltKey)+uint64(position), record[:checksumOffset])
		binary.LittleEndian.PutUint32(record[checksumOffset:], checksum)
	}
}

// The genesis has the root of each shard, but no hash of the table of references.
func TestKnownBugDownloadRefusesReboundReferences(t *testing.T) {
	c := publishCluster(t)
	node := c.FindProcess("node-1")
	table, err := genesis.OpenReferences(c.Genesis, c.Directory)
	requireNoError(t, err)
	readSwappedPart := func(part int) ([]byte, error) {
		records, err := table.ReadPart(part)
		if part == 0 && err == nil {
			swapAccounts(records, c.Genesis.GetSaltKey())
		}
		return records, err
	}
	rewritten := objectstoretest.New("memory")
	source := location.OriginSource{Genesis: c.Genesis, LoadState: node.LoadGenesisState, ReadReferences: readSwappedPart}
	requireNoError(t, location.Seed{Objects: rewritten, ClusterID: c.ClusterID}.Write(t.Context(), source))

	expected := findImportedAccount(t, c, c.Directory, "alice")
	checkBinding := func(directory string) error {
		if actual := findImportedAccount(t, c, directory, "alice"); actual != expected {
			return fmt.Errorf("the downloaded table binds alice to account %d, expected %d or a refusal", actual, expected)
		}
		return nil
	}
	intactDirectory, directory := t.TempDir(), t.TempDir()
	requireNoError(t, DownloadBalances(t.Context(), node, intactDirectory, c.objects))
	requireNoError(t, checkBinding(intactDirectory))
	var bindingErr error
	if DownloadBalances(t.Context(), node, directory, rewritten) == nil {
		bindingErr = checkBinding(directory)
	}
	knownbug.ExpectFailure(t, "the downloaded table binds alice", bindingErr)
}

// The orderer has stopped after its claim, so its volume has no data. With three such orderers the chain never starts.
func TestKnownBugInterruptedBootstrapResumesOnTheSameVolume(t *testing.T) {
	c := publishCluster(t)
	process, directory := c.FindProcess("orderer-1"), t.TempDir()
	interrupted := c.objects.Connect()
	interrupted.Hook = func(operation objectstoretest.Operation, _ string) error {
		if operation == objectstoretest.AfterWrite {
			return errors.New("injected failure")
		}
		return nil
	}
	_, err := BootstrapOrderer(t.Context(), process, directory, interrupted)
	requireError(t, err, "injected failure")
	if claims := c.objects.ListNames("seeds/" + c.ClusterID + "/claims/"); len(claims) != 1 {
		t.Fatalf("the claims are %v, expected one", claims)
	}
	isCreated, err := BootstrapOrderer(t.Context(), process, directory, c.objects)
	if !isCreated {
		err = cmp.Or(err, fmt.Errorf("%s gets no first data after its own claim", process.Name))
	}
	knownbug.ExpectFailure(t, "gets no first data after its own claim", err)
}
