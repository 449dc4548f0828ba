package survivors_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/cluster/datadir"
	"github.com/pollard-pay/pollard/internal/cluster/genesis"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/tools/restore"
	"github.com/pollard-pay/pollard/internal/tools/survivors"
)

// saveConfig gives a process a configuration that change has modified.
func (r *remains) saveConfig(name string, change func(*wire.Config)) {
	saved := proto.CloneOf(r.Genesis.GetConfig())
	saved.Version++
	change(saved)
	requireNoError(r, datadir.SaveChainConfig(r.GetDataDirectory(name), saved))
}

func TestUnusableDirectoryIsRefusedByName(t *testing.T) {
	t.Parallel()
	r, otherGeneration := newRemains(t), newRemains(t)
	r.writeLocation(20)
	r.writeNode("node-1", allShards, r.chain.Blocks, nil)
	empty, missing, otherChain := t.TempDir(), filepath.Join(t.TempDir(), "missing"), t.TempDir()
	lock, err := datadir.Open(otherChain, datadir.Owner{ChainID: "00", ClusterID: "00", Name: "node-1"})
	requireNoError(t, err)
	r.restoreNewest(otherChain).requireFailure(t, otherChain+" is in use by another process")
	requireNoError(t, lock.Close())

	r.restoreNewest(otherChain).requireFailure(t, otherChain+" belongs to chain 00, but memory holds chain")
	r.restoreNewest("node-1", otherChain).requireFailure(t, otherChain+" belongs to chain 00")
	r.restoreNewest("node-1", otherGeneration.GetDataDirectory("node-2")).requireFailure(t, "different generations")
	r.restoreNewest("node-1", empty).requireFailure(t, empty+" holds no data")
	r.restoreNewest("node-1", r.GetPath("config", "node-1")).requireFailure(t, "holds no data")
	r.restoreNewest("node-1", missing).requireFailure(t, missing, "no such file")
	if _, err := os.Stat(missing); err == nil {
		t.Errorf("the restore has created %s", missing)
	}

	r.writeNode("node-2", allShards, forkChain(t, 15).Blocks, nil)
	r.restoreNewest("node-2").requireFailure(t, "memory and "+r.GetDataDirectory("node-2")+" have different final blocks at height 20")
	r.restoreNewest("node-1", "node-2").requireFailure(t, "have different final blocks at height 16")
	r.saveConfig("node-1", func(saved *wire.Config) { saved.Generations = []*wire.Generation{{Number: 7, ParentHeight: 12}} })
	options := restore.Options{HeightRule: restore.NewestHeight, ReplacedGeneration: new(block.Generation(7))}
	r.runRestore(options, "node-1").requireFailure(t, "belongs to generation 7, but memory has blocks of generation 0")
	r.saveConfig("node-1", func(saved *wire.Config) {
		saved.Generations = []*wire.Generation{{Number: uint32(block.ReadOnlyGeneration)}}
	})
	r.restoreNewest("node-1").requireFailure(t, "read-only copy")
}

func TestClusterDirectoryStandsForItsDataDirectories(t *testing.T) {
	t.Parallel()
	r := newRemains(t)
	r.writeLocation(20)
	r.writeNode("node-1", []block.ShardID{0}, r.chain.Blocks, nil)
	r.writeNode("node-2", []block.ShardID{1, 2}, r.chain.Blocks, nil)
	for _, name := range []string{datadir.OwnerFile, ".owner-copy.json", datadir.ChainConfigFile} {
		requireNoError(t, os.WriteFile(filepath.Join(r.GetDataDirectory("node-2"), name), []byte("damaged"), 0o600))
	}
	link := filepath.Join(t.TempDir(), "link")
	requireNoError(t, os.Symlink(r.GetDataDirectory("node-1"), link))
	result := r.restoreNewest(r.Directory, link)
	result.requireChain(t, r.chain.Blocks)
	if !strings.Contains(result.warnings, "owner is unknown") {
		t.Errorf("the warnings are %q, expected one about the damaged owner", result.warnings)
	}

	directories, err := survivors.Open([]string{r.GetDataDirectory("node-1")}, func(string) {})
	requireNoError(t, err)
	defer directories.Close()
	for path, isRefused := range map[string]bool{filepath.Join(link, "new", "cluster"): true, r.Directory: true, r.GetDataDirectory("node-10"): false} {
		if err := directories.CheckOutside(path); (err != nil) != isRefused {
			t.Errorf("the target %s gives error %v, expected a refusal: %t", path, err, isRefused)
		}
	}
}

func TestRestoreWithoutALocationFindsTheGenesis(t *testing.T) {
	t.Parallel()
	r := newRemains(t)
	r.writeNode("node-1", allShards, r.chain.Blocks, nil)
	result := r.restoreNewest("node-1")
	if unproven := result.requireChain(t, r.chain.Blocks); len(unproven) != chainHeight {
		t.Errorf("the heights %v lack proofs, expected all", unproven)
	}
	_, err := genesis.LoadState(r.Genesis, result.cluster.GetPath("config", "node-3"), 2)
	requireNoError(t, err)

	moved := filepath.Join(t.TempDir(), "disk")
	requireNoError(t, os.Rename(r.GetDataDirectory("node-1"), moved))
	r.restoreNewest(moved).requireFailure(t, "no source has the genesis", "--from-config-dir")
	requireNoError(t, r.FindProcess("node-1").CopyGenesis(moved))
	r.restoreNewest(moved).requireFailure(t, "no source has the imported opening balances", "--from-config-dir")
	options := restore.Options{HeightRule: restore.NewestHeight, ConfigDirectory: newRemains(t).Directory}
	r.runRestore(options, moved).requireFailure(t, "is damaged or belongs to another chain")
	options.ConfigDirectory = r.GetPath("config", "node-2")
	r.runRestore(options, moved).requireChain(t, r.chain.Blocks)
}

func TestRestoreWithoutALocationNamesTheOneWithTheExpiredBlocks(t *testing.T) {
	t.Parallel()
	r := newRemains(t)
	r.writeNode("node-1", allShards, r.chain.Blocks, nil)
	r.saveConfig("node-1", func(saved *wire.Config) { saved.ArchiveLocation, saved.ArchivedHeight = "s3://ledger", 30 })
	requireNoError(t, os.Remove(filepath.Join(r.getStorePath("node-1", 0), "00000001.log")))
	r.restoreNewest("node-1").requireFailure(t, "add --from s3://ledger")
}

func TestRestoreWithoutALocationWarnsOfTheOneThatItBypasses(t *testing.T) {
	t.Parallel()
	r := newRemains(t)
	r.writeNode("node-1", allShards, r.chain.Blocks, nil)
	r.saveConfig("node-1", func(saved *wire.Config) { saved.History = &wire.HistoryConfig{Location: "s3://ledger"} })
	r.restoreNewest("node-1").requireFailure(t, "s3://ledger cannot be checked", "--waive-location-check")
	result := r.runRestore(restore.Options{HeightRule: restore.NewestHeight, WaiveLocationCheck: true}, "node-1")
	result.requireChain(t, r.chain.Blocks)
	if !strings.Contains(result.warnings, "s3://ledger does not learn of this restore") {
		t.Errorf("the warnings are %q, expected one about the old location", result.warnings)
	}
}

func TestNewTokenInheritsNoCallerOfALostConfiguration(t *testing.T) {
	t.Parallel()
	r := newRemains(t)
	r.writeLocation(20)
	r.chain.AppendBlock(1, func(builder *state.Builder) {
		builder.Execute(&block.Operation{ID: block.OperationID{0xf1}, Kind: block.KindUnfreeze, From: 1, Caller: 300})
	})
	r.writeNode("node-1", allShards, r.chain.Blocks, nil)
	r.saveConfig("node-1", func(saved *wire.Config) { saved.CallerNames = []string{"admin", "wallet"} })
	result := r.restoreNewest("node-1")
	result.requireChain(t, r.chain.Blocks)
	if names := chain.ListCallerNames(result.cluster.Genesis.GetConfig()); len(names) != 300 || !slices.Equal(names[:3], []string{"admin", "wallet", "lost-token-3"}) {
		t.Errorf("the new cluster has the callers %v, expected admin, wallet and 298 lost ones", names)
	}
}
