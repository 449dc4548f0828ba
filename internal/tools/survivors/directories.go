// Package survivors assembles a chain from what remains of a cluster: its history location, and the data directories of
// its stopped nodes and orderers. It changes none of them. journal/restore-from-survivors.md has the reasons for its rules.
package survivors

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pollard-pay/pollard/internal/cluster/config"
	"github.com/pollard-pay/pollard/internal/cluster/datadir"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/proof"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/orderer"
	"github.com/pollard-pay/pollard/internal/ordering/storage"
	"github.com/pollard-pay/pollard/internal/platform/disk"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// Directories are the locked data directories of one cluster. The zero value has none.
type Directories struct {
	// Config is the newest configuration that any of them has, or nil.
	Config *wire.Config

	members []*directory
	// owner is that of identified, the first member whose owner is readable.
	owner      datadir.Owner
	identified *directory
	// formatVersion is the greatest cluster version whose formats a member may hold.
	formatVersion int
}

type directory struct {
	// path is absolute, and has no symbolic link.
	path        string
	processName string
	lock        io.Closer
	// log is nil unless this is an orderer with a readable checkpoint. isLogComplete means that it has no damage.
	log           *orderer.ReplayedLog
	isLogComplete bool
}

// Open locks and identifies the data directories at paths. A cluster directory stands for all that it contains. It
// refuses a directory that a process uses, that holds no data, or that belongs to another cluster than the others.
func Open(paths []string, warn func(string)) (_ *Directories, err error) {
	d := new(Directories)
	defer func() {
		if err != nil {
			d.Close()
		}
	}()
	for _, path := range paths {
		if path == "" {
			return nil, errors.New("the path of a data directory is empty")
		}
		contained, err := config.ListDataDirectories(path)
		if err != nil {
			return nil, err
		}
		if len(contained) == 0 {
			contained = []string{path}
		}
		for _, path := range contained {
			if err := d.addMember(path, warn); err != nil {
				return nil, err
			}
		}
	}
	if d.Config == nil {
		// A process saves no configuration before it has learned one from the chain.
		if genesis, _, err := d.FindGenesis(""); err == nil {
			d.Config = genesis.GetConfig()
		}
	}
	if d.Config != nil && (&chain.View{Config: d.Config}).Generation() == block.ReadOnlyGeneration {
		return nil, fmt.Errorf("%s belongs to a read-only copy, whose newest blocks are not the ledger's: restore from the location of that copy", d.members[0].path)
	}
	return d, nil
}

// IsEmpty reports whether there is no data directory.
func (d *Directories) IsEmpty() bool { return len(d.members) == 0 }

// Close releases the locks.
func (d *Directories) Close() {
	for _, member := range d.members {
		_ = member.lock.Close() // Nothing was written.
	}
}

func (d *Directories) addMember(path string, warn func(string)) error {
	path, err := resolvePath(path)
	if err != nil || slices.ContainsFunc(d.members, func(other *directory) bool { return other.path == path }) {
		return err
	}
	// The lock would create a missing directory.
	if _, err := os.ReadDir(path); err != nil {
		return fmt.Errorf("read the data directory: %w", err)
	}
	lock, err := datadir.Lock(path)
	if err != nil {
		return fmt.Errorf("%w; a restore reads only the directories of stopped processes", err)
	}
	member := &directory{path: path, lock: lock}
	d.members = append(d.members, member)
	if err := d.identifyMember(member, warn); err != nil {
		return err
	}
	if saved, err := datadir.LoadChainConfig(path); err != nil {
		warn(fmt.Sprintf("Continuing without a configuration from %s: %v", path, err))
	} else {
		d.Config = selectNewerConfig(d.Config, saved)
	}
	if !storage.Exists(vfs.Default, path) {
		return nil
	}
	if err := member.replayLog(); errors.Is(err, disk.ErrCorrupt) {
		warn(fmt.Sprintf("Using only the readable part of the raft log in %s: %v", path, err))
	} else if err != nil {
		return fmt.Errorf("read the raft log in %s: %w", path, err)
	}
	if member.log != nil {
		d.Config = selectNewerConfig(d.Config, member.log.CommittedView.Config)
	}
	return nil
}

func (d *Directories) identifyMember(member *directory, warn func(string)) error {
	owner, formatVersion, err := datadir.ReadOwner(member.path)
	switch {
	case errors.Is(err, disk.ErrCorrupt) && (storage.Exists(vfs.Default, member.path) || len(member.listStores()) > 0):
		warn(fmt.Sprintf("Using only those blocks in %s that continue the chain, since its owner is unknown: %v", member.path, err))
		return nil
	case errors.Is(err, disk.ErrCorrupt):
		return fmt.Errorf("%s holds no data of a node or an orderer: check that its disk is mounted, or omit it", member.path)
	case err != nil:
		return fmt.Errorf("data directory %s: %w", member.path, err)
	case d.identified == nil:
		d.identified, d.owner = member, owner
	case owner.ChainID != d.owner.ChainID:
		return fmt.Errorf("%s belongs to chain %s, but %s to chain %s", member.path, owner.ChainID, d.identified.path, d.owner.ChainID)
	case owner.ClusterID != d.owner.ClusterID:
		return fmt.Errorf("%s and %s belong to different generations of this ledger: pass only the directories of the one that ran last", d.identified.path, member.path)
	}
	member.processName, d.formatVersion = owner.Name, max(d.formatVersion, formatVersion)
	return nil
}

// replayLog sets log also if it returns an ErrCorrupt, unless the damage covers the checkpoint.
func (d *directory) replayLog() error {
	content, damage := storage.SalvageLog(vfs.Default, d.path)
	if len(content.Checkpoint.GetState()) == 0 || damage != nil && !errors.Is(damage, disk.ErrCorrupt) {
		return damage
	}
	var err error
	d.log, err = orderer.ReplayLog(content, proof.NewVerifier())
	d.isLogComplete = err == nil && damage == nil
	return cmp.Or(err, damage)
}

// storeDirectory is a replica's store, or a copy of one that a repair has left.
type storeDirectory struct {
	path  string
	shard block.ShardID
}

func (d *directory) listStores() (stores []storeDirectory) {
	entries, _ := os.ReadDir(d.path) // addMember has read it.
	for _, entry := range entries {
		found := storeDirectory{path: filepath.Join(d.path, entry.Name())}
		if _, err := fmt.Sscanf(entry.Name(), "shard-%d", &found.shard); err == nil && !entry.Type().IsRegular() {
			stores = append(stores, found)
		}
	}
	return stores
}

// selectNewerConfig takes configurations of one history, or nil.
func selectNewerConfig(first, second *wire.Config) *wire.Config {
	if first == nil || second.GetVersion() > first.GetVersion() {
		return second
	}
	return first
}

// findNewestLog returns the index of the member whose raft log has the greatest term and index, or -1.
func (d *Directories) findNewestLog() int {
	newestIndex := -1
	for index, member := range d.members {
		if member.log != nil && (newestIndex < 0 || d.members[newestIndex].log.Position.IsBefore(member.log.Position)) {
			newestIndex = index
		}
	}
	return newestIndex
}

// hasMajorityAt reports whether the members include the whole logs of an ordering majority, the newest of which reaches
// height. No later block can then be final.
func (d *Directories) hasMajorityAt(height block.Height) bool {
	names := map[string]bool{}
	for _, member := range d.members {
		if member.isLogComplete && member.processName != "" {
			names[member.processName] = true
		}
	}
	if len(names) <= config.OrdererCount/2 {
		return false
	}
	newest := d.members[d.findNewestLog()].log
	return newest.CommittedView.Height+block.Height(len(newest.UncommittedRecords)) >= height
}

// raiseFinalHeight adds the heights that checkpoints and configurations name, whose records may be lost.
func (d *Directories) raiseFinalHeight(final *FinalHeight) {
	for _, member := range d.members {
		if member.log != nil {
			final.Raise(member.log.CommittedView.Height, member.path)
		}
	}
	height := max(d.Config.GetHistory().GetVerifiedHeight(), d.Config.GetArchivedHeight())
	for _, generation := range d.Config.GetGenerations() {
		height = max(height, generation.GetParentHeight())
	}
	final.Raise(block.Height(height), "the configuration in the data directories")
}

// CheckChain returns an error unless the directories belong to the chain chainID, that of sourceName.
func (d *Directories) CheckChain(chainID block.Hash, sourceName string) error {
	for _, member := range d.members {
		actual := chainID.String()
		if member.log != nil {
			actual = member.log.CommittedView.ChainID.String()
		} else if member == d.identified {
			actual = d.owner.ChainID
		}
		if actual != chainID.String() {
			return fmt.Errorf("%s belongs to chain %s, but %s holds chain %s", member.path, actual, sourceName, chainID)
		}
	}
	return nil
}

// FindGenesis returns the cluster's genesis, and a directory for genesis.LoadState. It looks in configDirectory or, if that
// is empty, in and beside the data directories.
func (d *Directories) FindGenesis(configDirectory string) (_ *wire.Genesis, genesisDirectory string, _ error) {
	if d.identified == nil {
		return nil, "", fmt.Errorf("no data directory has an intact %s, so the chain is unknown: add another one, or --from", datadir.OwnerFile)
	}
	candidates := []string{configDirectory}
	if configDirectory == "" {
		candidates = nil
		for _, member := range d.members {
			candidates = append(candidates, config.ListGenesisDirectories(member.path, member.processName)...)
		}
	}
	missing := "the genesis"
	for _, candidate := range candidates {
		switch genesis, hasBalances, err := config.ReadGenesis(candidate, d.owner.ClusterID); {
		case err == nil && hasBalances:
			return genesis, candidate, nil
		case err == nil:
			missing = "the imported opening balances"
		case configDirectory != "":
			return nil, "", err
		}
	}
	return nil, "", fmt.Errorf("no source has %s: pass --from-config-dir with the old cluster directory or the config directory of any of its nodes, or pass --from", missing)
}

// CheckOutside returns an error if path, which need not exist, is in or above a data directory.
func (d *Directories) CheckOutside(path string) error {
	var sourcePaths []string
	for _, member := range d.members {
		sourcePaths = append(sourcePaths, member.path)
	}
	return CheckOutsidePaths(path, sourcePaths)
}

// CheckOutsidePaths returns an error if path is in or above one of sourcePaths. None of them need exist.
func CheckOutsidePaths(path string, sourcePaths []string) error {
	path, err := resolvePath(path)
	if err != nil {
		return err
	}
	for _, source := range sourcePaths {
		if source, err = resolvePath(source); err != nil {
			return err
		}
		if isWithin(path, source) || isWithin(source, path) {
			return fmt.Errorf("%s overlaps the source %s: restore into a new directory", path, source)
		}
	}
	return nil
}

func isWithin(path, directory string) bool {
	relative, err := filepath.Rel(directory, path)
	return err == nil && filepath.IsLocal(relative)
}

// resolvePath returns path as an absolute one without symbolic links. Its last elements need not exist.
func resolvePath(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	resolved, err := filepath.EvalSymlinks(path)
	if errors.Is(err, os.ErrNotExist) {
		resolved, err = resolvePath(filepath.Dir(path))
		resolved = filepath.Join(resolved, filepath.Base(path))
	}
	return resolved, err
}
