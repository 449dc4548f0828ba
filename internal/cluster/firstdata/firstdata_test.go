package firstdata

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pollard-pay/pollard/internal/cluster/config"
	"github.com/pollard-pay/pollard/internal/cluster/genesis"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/proof"
	"github.com/pollard-pay/pollard/internal/ordering/storage"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("got error %v, expected %q", err, expected)
	}
}

type publishedCluster struct {
	*config.Cluster
	objects *objectstoretest.Memory
}

func publishCluster(t *testing.T) publishedCluster {
	t.Helper()
	topology := new(config.Topology)
	for _, group := range []struct {
		members  *[]*config.Member
		role     wire.Role
		suffixes string
	}{{&topology.Orderers, wire.RoleOrderer, "12345"}, {&topology.Nodes, wire.RoleNode, "123"}, {&topology.Provers, wire.RoleProver, "1"}} {
		for _, suffix := range group.suffixes {
			name := string(group.role) + "-" + string(suffix)
			member := &config.Member{Name: name, Role: group.role, Host: name + ".test", Zone: name}
			requireNoError(t, member.Resolve())
			*group.members = append(*group.members, member)
		}
	}
	topology.Replicas = config.DefaultReplicaCount
	cluster, err := config.Create(t.TempDir(), config.CreateOptions{
		Topology: topology, ShardCount: 2, ProofTime: proof.MinProofTime, ProofIterations: 1000,
		BuildGenesis: func(staged *config.Cluster, settings *wire.Config) (*wire.Genesis, error) {
			built, err := genesis.Import(t.Context(), strings.NewReader("reference,shard,balance\nalice,0,70\nbob,1,5\n"),
				genesis.ImportOptions{ShardCount: 2, OutputDirectory: staged.Directory, Progress: t.Output()})
			if err == nil {
				built.Config = settings
			}
			return built, err
		},
	})
	requireNoError(t, err)
	c := publishedCluster{cluster, objectstoretest.New("memory")}
	requireNoError(t, Publish(t.Context(), cluster, c.objects))
	return c
}

// bootstrapNewVolume returns whether an empty directory has got an orderer's data.
func (c publishedCluster) bootstrapNewVolume(t *testing.T, name string) (bool, error) {
	directory := t.TempDir()
	isCreated, err := BootstrapOrderer(t.Context(), c.FindProcess(name), directory, c.objects)
	if hasData := storage.Exists(vfs.Default, directory); hasData != isCreated {
		t.Errorf("the result for %s is %t, but the existence of its data is %t", name, isCreated, hasData)
	}
	return isCreated, err
}

func (c publishedCluster) requireBootstrapResults(t *testing.T, expected bool) {
	t.Helper()
	for _, process := range c.ListProcesses(wire.RoleOrderer) {
		if isCreated, err := c.bootstrapNewVolume(t, process.Name); isCreated != expected || err != nil {
			t.Fatalf("the result for %s is %t with error %v, expected %t", process.Name, isCreated, err, expected)
		}
	}
}

func (c publishedCluster) deleteObjects(t *testing.T, prefix string) {
	t.Helper()
	names := c.objects.ListNames(prefix)
	if len(names) == 0 {
		t.Fatalf("no object has the prefix %q", prefix)
	}
	for _, name := range names {
		c.objects.DeleteObject(name)
	}
}

// writeManifest does what the first upload of the running cluster does.
func (c publishedCluster) writeManifest(t *testing.T) {
	t.Helper()
	head, err := location.OpenOrEmpty(t.Context(), c.objects)
	requireNoError(t, err)
	references, err := genesis.OpenReferences(c.Genesis, c.Directory)
	requireNoError(t, err)
	source := location.OriginSource{Genesis: c.Genesis, LoadState: c.FindProcess("node-1").LoadGenesisState, ReadReferences: references.ReadPart}
	writer, err := location.CreateWriter(t.Context(), head, source)
	requireNoError(t, err)
	requireNoError(t, writer.Commit(t.Context()))
}

func TestLostVolumesGetNoFirstData(t *testing.T) {
	c := publishCluster(t)
	c.requireBootstrapResults(t, true)
	c.requireBootstrapResults(t, false)
}

func TestEmptiedLocationGrantsNoFirstData(t *testing.T) {
	c := publishCluster(t)
	c.requireBootstrapResults(t, true)
	c.deleteObjects(t, "")
	_, err := c.bootstrapNewVolume(t, "orderer-1")
	requireError(t, err, "seeds/"+c.ClusterID+"/origin is missing")
}

func TestStartedLedgerGrantsNoFirstDataAfterTheLossOfItsClaims(t *testing.T) {
	c := publishCluster(t)
	c.requireBootstrapResults(t, true)
	c.writeManifest(t)
	c.deleteObjects(t, "seeds/"+c.ClusterID+"/claims/")
	c.requireBootstrapResults(t, false)
}

func TestRetriedBootstrapGrantsAtMostOnce(t *testing.T) {
	for failedOperation, isGrantedLater := range map[objectstoretest.Operation]bool{
		objectstoretest.List: true, objectstoretest.Read: true, objectstoretest.BeforeWrite: true, objectstoretest.AfterWrite: false,
	} {
		c := publishCluster(t)
		c.objects.Hook = func(operation objectstoretest.Operation, _ string) error {
			if operation == failedOperation {
				return errors.New("injected failure")
			}
			return nil
		}
		for _, process := range c.ListProcesses(wire.RoleOrderer) {
			_, err := c.bootstrapNewVolume(t, process.Name)
			requireError(t, err, "injected failure")
		}
		c.objects.Hook = nil
		c.requireBootstrapResults(t, isGrantedLater)
		c.requireBootstrapResults(t, false)
	}
}

func TestConcurrentBootstrapsGrantOnce(t *testing.T) {
	c := publishCluster(t)
	var grantCount atomic.Int32
	var attempts sync.WaitGroup
	for range 8 {
		attempts.Go(func() {
			if isCreated, err := c.bootstrapNewVolume(t, "orderer-1"); err != nil {
				t.Error(err)
			} else if isCreated {
				grantCount.Add(1)
			}
		})
	}
	attempts.Wait()
	if grantCount.Load() != 1 {
		t.Errorf("%d attempts got the first data, expected 1", grantCount.Load())
	}
}

func TestRestartNeedsNoLocation(t *testing.T) {
	c, ordererDirectory, nodeDirectory := publishCluster(t), t.TempDir(), t.TempDir()
	for _, expected := range []bool{true, false} {
		if isCreated, err := BootstrapOrderer(t.Context(), c.FindProcess("orderer-1"), ordererDirectory, c.objects); isCreated != expected || err != nil {
			t.Fatalf("the result is %t with error %v, expected %t", isCreated, err, expected)
		}
		requireNoError(t, DownloadBalances(t.Context(), c.FindProcess("node-1"), nodeDirectory, c.objects))
		c.objects.Hook = func(objectstoretest.Operation, string) error { return errors.New("injected failure") }
	}
}

func (c publishedCluster) requireDownload(t *testing.T, directory string) {
	t.Helper()
	requireNoError(t, DownloadBalances(t.Context(), c.FindProcess("node-1"), directory, c.objects))
	for _, name := range []string{"shard-0.state", "shard-1.state", "references"} {
		expected, err := os.ReadFile(c.GetPath(genesis.BalancesDirectory, name))
		requireNoError(t, err)
		if actual, err := os.ReadFile(filepath.Join(directory, genesis.BalancesDirectory, name)); !slices.Equal(actual, expected) {
			t.Errorf("the copy of %s differs, with error %v", name, err)
		}
	}
}

func TestBalancesComeFromTheManifestOfALocationWithoutTheSeed(t *testing.T) {
	c := publishCluster(t)
	c.writeManifest(t)
	c.deleteObjects(t, "seeds/")
	c.requireDownload(t, t.TempDir())

	other := publishCluster(t)
	requireError(t, DownloadBalances(t.Context(), other.FindProcess("node-1"), t.TempDir(), c.objects), "memory holds chain ")
}

func TestDamagedOrMissingObjectIsNamedAndLeavesNoBalances(t *testing.T) {
	c := publishCluster(t)
	names := c.objects.ListNames("")
	if len(names) != 5 {
		t.Fatalf("the objects are %q, expected the seed, the origin, 2 states and the references", names)
	}
	for _, name := range names {
		directory := t.TempDir()
		damaged, incomplete := c.objects.Copy("memory"), c.objects.Copy("memory")
		requireNoError(t, damaged.WriteObject(t.Context(), name, []byte("other content")))
		incomplete.DeleteObject(name)
		requireError(t, DownloadBalances(t.Context(), c.FindProcess("node-1"), directory, damaged), name+" is damaged")
		requireError(t, DownloadBalances(t.Context(), c.FindProcess("node-1"), directory, incomplete), name+" is missing")
		c.requireDownload(t, directory)
	}
}
