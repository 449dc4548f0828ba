package firstdata

import (
	"crypto/sha256"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/cluster/genesis"
	"github.com/pollard-pay/pollard/internal/cluster/genesis/genesistest"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
)

func TestDownloadRefusesReboundReferences(t *testing.T) {
	c := publishCluster(t)
	node, directory := c.FindProcess("node-1"), t.TempDir()
	table, err := genesis.OpenReferences(c.Genesis, c.Directory)
	requireNoError(t, err)
	records, err := table.ReadPart(0)
	requireNoError(t, err)
	forged := genesistest.SwapAccounts(records, c.Genesis.GetSaltKey())
	forgedHash := sha256.Sum256(forged)
	for _, test := range []struct {
		storedHash []byte
		expected   string
	}{
		{c.Genesis.GetReferencesHash(), "imported references has the SHA-256 hash"},
		{forgedHash[:], "holds chain"},
		{nil, "holds chain"},
	} {
		stored, rewritten := proto.CloneOf(c.Genesis), objectstoretest.New("memory")
		stored.ReferencesHash = test.storedHash
		source := location.OriginSource{Genesis: stored, LoadState: node.LoadGenesisState, ReadReferences: func(part int) ([]byte, error) {
			return [][]byte{forged, nil}[part], nil
		}}
		requireNoError(t, location.Seed{Objects: rewritten, ClusterID: c.ClusterID}.Write(t.Context(), source))
		requireError(t, DownloadBalances(t.Context(), node, directory, rewritten), test.expected)
	}

	// The refused downloads have left nothing that counts as the table.
	requireNoError(t, DownloadBalances(t.Context(), node, directory, c.objects))
	downloaded, err := genesis.OpenReferences(c.Genesis, directory)
	requireNoError(t, err)
	if account, err := downloaded.FindAccount("alice"); err != nil || account != 2 {
		t.Errorf("alice has account %d and error %v, expected account 2", account, err)
	}
}
