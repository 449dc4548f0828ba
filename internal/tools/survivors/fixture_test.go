package survivors_test

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/cluster/config"
	"github.com/pollard-pay/pollard/internal/cluster/genesis"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/history/locationtest"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/ledgertest"
	"github.com/pollard-pay/pollard/internal/ledger/proof"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/node"
	"github.com/pollard-pay/pollard/internal/ordering/orderer"
	"github.com/pollard-pay/pollard/internal/ordering/storage"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/store"
	"github.com/pollard-pay/pollard/internal/tools/restore"
	"github.com/pollard-pay/pollard/internal/tools/survivors"
)

const (
	chainHeight = 40
	// chunkBlocks is the number of blocks in each chunk of a location.
	chunkBlocks = 5
)

var allShards = []block.ShardID{0, 1, 2}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// remains is a stopped cluster whose data a test writes, with imported opening balances.
type remains struct {
	*testing.T
	*config.Cluster
	chain *locationtest.Chain
	// objects is nil without a location.
	objects *objectstoretest.Memory
}

func newTopology(t testing.TB) *config.Topology {
	topology, err := config.NewLocalTopology(config.LocalOptions{NodeCount: 3, ReplicaCount: 3, ProverCount: 1, BasePort: config.DefaultBasePort})
	requireNoError(t, err)
	return topology
}

func newRemains(t *testing.T) *remains {
	r := &remains{T: t, chain: locationtest.NewChain(t, 1, chainHeight)}
	var err error
	r.Cluster, err = config.Create(t.TempDir(), config.CreateOptions{
		Topology: newTopology(t), ShardCount: ledgertest.ShardCount, ProofIterations: 1,
		BuildGenesis: func(staged *config.Cluster, chainConfig *wire.Config) (*wire.Genesis, error) {
			for _, shard := range allShards {
				requireNoError(t, genesis.SaveState(staged.Directory, ledgertest.NewGenesisState(shard)))
			}
			// A restore asks these endpoints whether the old cluster runs.
			for _, member := range chainConfig.GetNodes() {
				member.Endpoint = ""
			}
			created := proto.CloneOf(r.chain.Genesis)
			created.Config = chainConfig
			return created, nil
		},
		InitializeData: func(*config.Process, string) error { return nil },
	})
	requireNoError(t, err)
	return r
}

// forkChain returns a chain that shares the blocks up to height, and then has other ones of the same epoch.
func forkChain(t *testing.T, height int) *locationtest.Chain {
	fork := locationtest.NewChain(t, 1, height)
	for index := range chainHeight - height {
		fork.AppendBlock(1, func(builder *state.Builder) {
			builder.Execute(&block.Operation{ID: block.OperationID{0xf0, byte(index)}, Kind: block.KindUnfreeze, From: 1})
		})
	}
	return fork.Extend(0)
}

// writeLocation uploads the blocks up to height.
func (r *remains) writeLocation(height int) {
	r.objects = objectstoretest.New("memory")
	head, err := location.OpenOrEmpty(r.Context(), r.objects)
	requireNoError(r, err)
	writer, err := location.CreateWriter(r.Context(), head, r.chain.GetOrigin())
	requireNoError(r, err)
	writer.Next.Settings.ProofIterations = 1
	for blocks := range slices.Chunk(r.chain.Raw[:height], chunkBlocks) {
		requireNoError(r, writer.AppendBlocks(r.Context(), blocks))
	}
	requireNoError(r, writer.Commit(r.Context()))
}

// writeNode gives the node's stores of shards the commits of committed, and the bodies of those and of uncommitted.
func (r *remains) writeNode(name string, shards []block.ShardID, committed, uncommitted []ledgertest.Block) {
	loop := eventloop.NewProcess(r.Context()).NewLoop("store")
	done := make(chan error)
	for _, shard := range shards {
		opened, err := store.Open(store.Options{
			FS: vfs.Default, Directory: r.getStorePath(name, shard), Loop: loop, ChainID: r.chain.ChainID, Shard: shard, ShardCount: ledgertest.ShardCount,
			LoadGenesis: func() (*state.State, error) { return ledgertest.NewGenesisState(shard), nil }, Tuning: store.Tuning{SegmentBytes: 4 << 10},
		})
		requireNoError(r, err)
		// The uncommitted bodies come first, so that they are in the oldest segment.
		for index, saved := range slices.Concat(uncommitted, committed) {
			if saved.Header.Shard != shard {
				continue
			}
			loop.Post(func() {
				opened.SaveBody(saved.Header.BodyHash, saved.EncodedBody, func() {
					if index < len(uncommitted) {
						done <- nil
					} else {
						done <- opened.Commit(&saved.Entry, nil)
					}
				})
			})
			requireNoError(r, <-done)
		}
		loop.Post(func() { opened.Close(func() { done <- nil }) })
		requireNoError(r, <-done)
	}
}

// writeWitness records that the node has exposed the view after ordered, in the first slot of its position file.
func (r *remains) writeWitness(name string, ordered ledgertest.Block) {
	slot := append(append([]byte{1}, r.chain.ChainID[:]...), 2, 100, 2, 2)
	slot = append(append(binary.AppendUvarint(slot, uint64(ordered.Entry.Height)), 1, 0), ordered.Entry.ChainHash[:]...)
	slot = append(append(slot, 100), make([]byte, 4096-crc32.Size-len(slot)-1)...)
	requireNoError(r, os.WriteFile(filepath.Join(r.GetDataDirectory(name), "witness"), binary.LittleEndian.AppendUint32(slot, crc32.ChecksumIEEE(slot)), 0o600))
}

func (r *remains) getStorePath(name string, shard block.ShardID) string {
	return node.GetShardDirectory(vfs.Default, r.GetDataDirectory(name), shard)
}

// writeOrderer gives the orderer a raft log of term that orders blocks, of which it knows committedCount to be committed.
func (r *remains) writeOrderer(name string, term uint64, blocks []ledgertest.Block, committedCount int) {
	directory := r.GetDataDirectory(name)
	requireNoError(r, orderer.Bootstrap(vfs.Default, directory, name, r.Genesis))
	key, err := r.FindProcess("prover-1").LoadProverKey()
	requireNoError(r, err)
	var entries []*raftpb.Entry
	appendEntry := func(command *wire.Command, timestamp block.Timestamp) {
		data, err := proto.Marshal(&wire.Proposal{Command: command, Timestamp: uint64(timestamp), LeaderVersion: version.Max})
		requireNoError(r, err)
		entries = append(entries, &raftpb.Entry{Term: &term, Index: new(uint64(len(entries) + 2)), Data: data})
	}
	var epochs [ledgertest.ShardCount]block.Epoch
	hardState := &raftpb.HardState{Term: &term, Commit: new(uint64(1))}
	for index, ordered := range blocks {
		for shard := ordered.Header.Shard; epochs[shard] < ordered.Header.Epoch; epochs[shard]++ {
			claim := &wire.EpochClaim{Shard: uint32(shard), PreviousEpoch: uint64(epochs[shard]), Leader: "node-1", Incarnation: 1}
			appendEntry(&wire.Command{Command: &wire.Command_EpochClaim{EpochClaim: claim}}, 0)
		}
		run := block.Run{Blocks: []block.RunBlock{{Header: ordered.Header, Outbox: ordered.Outbox}}, Proof: proof.Prove(key, []block.Hash{ordered.Header.Hash()}, 1)}
		appendEntry(&wire.Command{Command: &wire.Command_Run{Run: run.Encode()}}, ordered.Entry.Timestamp)
		if index < committedCount {
			hardState.Commit = entries[len(entries)-1].Index
		}
	}
	data, err := storage.Open(storage.Options{FS: vfs.Default, Directory: directory, ChainID: r.chain.ChainID, Name: name, DisableBackgroundWork: true})
	requireNoError(r, err)
	_, err = data.Log.Load()
	requireNoError(r, errors.Join(err, data.Log.Write([]storage.LogChange{{Entries: entries, HardState: hardState}}), data.Close()))
}

// damageBytes changes the first byte of content in the one file below directory that has it.
func (r *remains) damageBytes(directory string, content []byte) {
	damagedCount := 0
	requireNoError(r, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		data, _ := os.ReadFile(path) // A directory has none.
		if offset := strings.Index(string(data), string(content)); offset >= 0 {
			data[offset]++
			damagedCount++
			return os.WriteFile(path, data, 0o600)
		}
		return err
	}))
	if damagedCount != 1 {
		r.Fatalf("%d files in %s have the content to damage, expected 1", damagedCount, directory)
	}
}

// outcome describes a restore.
type outcome struct {
	err      error
	warnings string
	cluster  *config.Cluster
	// records are those of the new cluster's orderers.
	records []*wire.ChainRecord
	// unrestored, missingHeights and uncheckedSources are from restore.UnrestoredFile.
	unrestored       []*pollardv1.TransferEvent
	missingHeights   []int
	uncheckedSources []string
}

// runRestore restores from the location and from the data directories of names. An absolute path stands for itself.
func (r *remains) runRestore(options restore.Options, names ...string) (result outcome) {
	var paths []string
	for _, name := range names {
		if !filepath.IsAbs(name) {
			name = r.GetDataDirectory(name)
		}
		paths = append(paths, name)
	}
	options.Topology, options.ReplacedGeneration = newTopology(r), cmp.Or(options.ReplacedGeneration, new(block.Generation))
	options.Progress, options.Warn = func(string, block.Height, block.Height) {}, func(warning string) { result.warnings += warning + "\n" }
	options.Directories, result.err = survivors.Open(paths, options.Warn)
	if result.err != nil {
		return result
	}
	defer options.Directories.Close()
	if r.objects != nil {
		objects := r.objects.Copy("memory")
		objects.Hook = r.objects.Hook
		var err error
		options.Head, err = location.OpenForRestore(r.Context(), objects)
		requireNoError(r, err)
	}
	directory := r.TempDir()
	result.cluster, result.err = restore.CreateCluster(r.Context(), directory, options)
	if result.err != nil {
		if entries, _ := os.ReadDir(directory); len(entries) > 0 {
			r.Errorf("a restore that failed with %v has left %v", result.err, entries)
		}
		return result
	}
	requireNoError(r, storage.SalvageRecords(vfs.Default, result.cluster.GetDataDirectory("orderer-1"), 0, func(record *wire.ChainRecord) error {
		result.records = append(result.records, record)
		return nil
	}))
	result.readUnrestored(r, filepath.Join(directory, restore.UnrestoredFile))
	return result
}

func (r *remains) restoreNewest(names ...string) outcome {
	return r.runRestore(restore.Options{HeightRule: restore.NewestHeight}, names...)
}

func (r *remains) restoreDiscarding(height int, names ...string) outcome {
	return r.runRestore(restore.Options{HeightRule: restore.DiscardAboveHeight, Height: block.Height(height)}, names...)
}

func (o *outcome) readUnrestored(t testing.TB, path string) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	var file struct {
		UncheckedSources []string
		Operations       []json.RawMessage
		MissingBlocks    []struct {
			FirstHeight, LastHeight int `json:",string"`
		}
	}
	requireNoError(t, errors.Join(err, json.Unmarshal(content, &file)))
	o.uncheckedSources = file.UncheckedSources
	for _, encoded := range file.Operations {
		event := new(pollardv1.TransferEvent)
		requireNoError(t, protojson.Unmarshal(encoded, event))
		o.unrestored = append(o.unrestored, event)
	}
	for _, missing := range file.MissingBlocks {
		o.missingHeights = append(o.missingHeights, listHeights(missing.FirstHeight, missing.LastHeight)...)
	}
}

// requireChain requires that the restore has exactly blocks, and that a recorded range covers each one without a proof.
// It returns the heights of those.
func (o outcome) requireChain(t testing.TB, blocks []ledgertest.Block) (unprovenHeights []int) {
	t.Helper()
	if o.err != nil || len(o.records) != len(blocks) {
		t.Fatalf("the restore has height %d and error %v, expected height %d", len(o.records), o.err, len(blocks))
	}
	var recorded *wire.Config
	for index, record := range o.records {
		if entry, err := block.DecodeEntry(record.GetEntry()); err != nil || entry != blocks[index].Entry {
			t.Fatalf("height %d has another block than expected, with error %v", index+1, err)
		}
		if record.GetConfig() != nil {
			recorded = record.GetConfig()
		}
		if len(record.GetProof()) == 0 {
			unprovenHeights = append(unprovenHeights, index+1)
			if recorded.GetLastUnprovenHeight() <= uint64(index) {
				t.Fatalf("height %d lacks a proof, but the recorded range ends at %d", index+1, recorded.GetLastUnprovenHeight())
			}
		}
	}
	return unprovenHeights
}

func (o outcome) requireFailure(t testing.TB, expected ...string) {
	t.Helper()
	for _, text := range expected {
		if o.err == nil || !strings.Contains(o.err.Error(), text) {
			t.Fatalf("the restore has height %d and error %v, expected %q", len(o.records), o.err, text)
		}
	}
}

// requireUnrestored requires that the list has exactly the operations of ordered, with their heights, and then those of undecided.
func (o outcome) requireUnrestored(t testing.TB, ordered, undecided []ledgertest.Block) {
	t.Helper()
	type listing struct {
		height, from, position uint64
		status                 pollardv1.Status
	}
	counts := map[listing]int{}
	for index, listed := range slices.Concat(ordered, undecided) {
		for position, operation := range listed.Body.Operations {
			expected := listing{uint64(listed.Entry.Height), uint64(operation.From), uint64(position), pollardv1.Status_STATUS_FINAL}
			if index >= len(ordered) {
				expected.height, expected.status = 0, pollardv1.Status_STATUS_UNKNOWN
			} else if operation.Result != block.ResultOK {
				expected.status = pollardv1.Status_STATUS_REJECTED
			}
			counts[expected]++
		}
	}
	for _, event := range o.unrestored {
		counts[listing{event.GetHeight(), event.GetTransfer().GetFrom(), uint64(event.GetPosition()), event.GetStatus()}]--
	}
	for listed, count := range counts {
		if count != 0 {
			t.Fatalf("%s lacks %+v %d times", restore.UnrestoredFile, listed, count)
		}
	}
}
