package backup

import (
	"crypto/ed25519"
	"testing"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/evidence"
	"github.com/pollard-pay/pollard/internal/ledger/proof"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
)

func TestBackupKeepsProofsThatAlsoCoverUnorderedBlocks(t *testing.T) {
	const blockCount = 12
	cluster, objects := newFakeCluster(t, 1, blockCount), objectstoretest.New("memory")
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	for index, ordered := range cluster.Blocks {
		cluster.Raw[index].Proof = proof.Prove(key, []block.Hash{ordered.Header.Hash(), {byte(index)}}, 1)
	}
	requireNoError(t, cluster.writeBackup(t, objects))
	if count := cluster.requirePrefix(t, objects); count != blockCount {
		t.Fatalf("the backup has %d blocks, expected %d", count, blockCount)
	}
	head, err := location.Open(t.Context(), objects)
	requireNoError(t, err)
	requireNoError(t, Verify(t.Context(), head, 1, blockCount, cluster.newOptions(objects).Progress))
	records, err := head.NewReader().ListRecords(t.Context(), 1, blockCount)
	requireNoError(t, err)
	for index, ordered := range cluster.Blocks {
		run, err := evidence.VerifyProof(records[index].GetProof())
		requireNoError(t, err)
		requireNoError(t, run.CheckCoverage(ordered.Header.Hash()))
	}
}
