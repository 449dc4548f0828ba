package config

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/cluster/datadir"
	"github.com/pollard-pay/pollard/internal/cluster/genesis"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// stagingDirectory holds a cluster until it is complete, so a failed creation leaves nothing.
const stagingDirectory = ".creating"

// CreateOptions configure Create.
type CreateOptions struct {
	Topology          *Topology
	ShardCount        int
	ProofTime         time.Duration
	ProofIterations   uint64
	MaxBlocksPerProof uint32
	// BuildGenesis returns a genesis with config as its Config. It may change config and
	// staged.ImportHash, and writes imported balances to staged.Directory.
	BuildGenesis func(staged *Cluster, config *wire.Config) (*wire.Genesis, error)
	// InitializeData writes the first data of an orderer or a node. If it is nil, the cluster gets no data directories.
	InitializeData func(process *Process, dataDirectory string) error
	// BeforeCommit, if not nil, runs once all data is durable. Its error discards the cluster.
	BeforeCommit func() error
}

// Create makes a new cluster in directory, which the caller has locked with datadir.Lock.
func Create(directory string, options CreateOptions) (*Cluster, error) {
	for _, name := range []string{
		manifestFile, genesisFile, ClientFile, authorityDirectory, configDirectory, dataDirectory, MonitoringDirectory,
		genesis.BalancesDirectory, genesis.AccountMapFile,
	} {
		if path := filepath.Join(directory, name); fileExists(path) {
			return nil, fmt.Errorf("cannot create a cluster in %s: %s already exists", directory, path)
		}
	}
	staged := &Cluster{Directory: filepath.Join(directory, stagingDirectory)}
	if err := cmp.Or(os.RemoveAll(staged.Directory), os.Mkdir(staged.Directory, 0o700)); err != nil {
		return nil, err
	}
	if err := staged.writeNewCluster(options); err != nil {
		return nil, errors.Join(err, os.RemoveAll(staged.Directory))
	}
	return Open(directory)
}

func (c *Cluster) writeNewCluster(options CreateOptions) error {
	config, err := c.createConfig(options)
	if err != nil {
		return err
	}
	if c.Genesis, err = options.BuildGenesis(c, config); err != nil {
		return err
	}
	encodedGenesis, err := proto.Marshal(c.Genesis)
	if err != nil {
		return err
	}
	c.FormatVersion, c.ClusterID, c.BasePort = formatVersion, computeClusterID(encodedGenesis), options.Topology.basePort
	if err := cmp.Or(datadir.WriteFile(c.GetPath(genesisFile), encodedGenesis), c.generateAuthority(currentAuthorityFile)); err != nil {
		return err
	}
	for _, member := range options.Topology.ListMembers() {
		process, err := c.writeProcess(member, nil)
		if err != nil {
			return err
		}
		c.Processes = append(c.Processes, process)
		if err := c.initializeData(process, options); err != nil {
			return fmt.Errorf("initialize the data of %s: %w", process.Name, err)
		}
	}
	if err := cmp.Or(c.writeMonitoringCredentials(), c.writeScrapeTargets(), syncDirectories(c.Directory)); err != nil {
		return err
	}
	if options.BeforeCommit != nil {
		if err := options.BeforeCommit(); err != nil {
			return err
		}
	}
	return datadir.WriteJSON(c.GetPath(manifestFile), c.Manifest)
}

// createConfig returns the first configuration, and writes the secrets whose public parts it holds.
func (c *Cluster) createConfig(options CreateOptions) (*wire.Config, error) {
	if err := genesis.CheckShardCount(options.ShardCount); err != nil {
		return nil, err
	}
	config, err := options.Topology.buildConfig(options.ShardCount)
	if err != nil {
		return nil, err
	}
	config.ProofIterations, config.ProofTimeMicros = options.ProofIterations, uint64(options.ProofTime.Microseconds())
	config.MaxBlocksPerProof, config.ActiveVersion = options.MaxBlocksPerProof, version.Max
	publicKeys := map[string][]byte{}
	for _, member := range options.Topology.ListMembers() {
		var id string
		if id, publicKeys[member.Name], err = c.startEnrollment(member.Name, member.Role); err != nil {
			return nil, err
		}
		chain.SetEnrollmentID(config, member.Name, id)
	}
	for _, prover := range config.Provers {
		prover.PublicKey = publicKeys[prover.Name]
	}
	token := rand.Text()
	tokenHash := sha256.Sum256([]byte(token))
	config.Tokens = []*wire.TokenConfig{{Name: "admin", Hash: tokenHash[:], Scopes: []string{"read", "transfer", "admin"}}}
	return config, cmp.Or(chain.ValidateConfig(config, options.ShardCount),
		datadir.WriteFile(c.GetPath(authorityDirectory, tokenFile), []byte(token)))
}

func (c *Cluster) initializeData(process *Process, options CreateOptions) error {
	if process.Role == wire.RoleProver || options.InitializeData == nil {
		return nil
	}
	directory := c.GetDataDirectory(process.Name)
	release, err := process.OpenDataDirectory(directory)
	if err != nil {
		return err
	}
	return errors.Join(options.InitializeData(process, directory), release())
}

// IssueProcess writes the config directory of a process that joins the running cluster, or replaces that
// of a process with the same name. It gets a new enrollment ID, and a prover a new key. peers are the orderers at their current
// addresses, or nil for those of the genesis. It changes nothing on the chain.
func (c *Cluster) IssueProcess(member *Member, peers []*Member) (*Process, error) {
	if err := member.Resolve(); err != nil {
		return nil, err
	}
	if member.Role == wire.RoleOrderer && !slices.ContainsFunc(c.Genesis.GetConfig().GetOrderers(),
		func(orderer *wire.OrdererConfig) bool { return orderer.GetName() == member.Name }) {
		return nil, fmt.Errorf("the cluster has no orderer %s: a replacement keeps the name of the orderer that it replaces", member.Name)
	}
	if _, _, err := c.startEnrollment(member.Name, member.Role); err != nil {
		return nil, err
	}
	process, err := c.writeProcess(member, peers)
	if err != nil {
		return nil, err
	}
	replaced := c.FindProcess(member.Name)
	if err := c.loadProcesses(); err != nil {
		return nil, err
	}
	return process, cmp.Or(c.updatePinnedPeer(member), c.writeScrapeTargets(), c.writeClientEndpoint(process, replaced))
}

func (c *Cluster) writeProcess(member *Member, peers []*Member) (*Process, error) {
	process := &Process{
		FormatVersion: formatVersion, ClusterID: c.ClusterID, Member: *member, Peers: mapPeers(peers),
		Directory: c.GetPath(configDirectory, member.Name), Genesis: c.Genesis,
	}
	process.Stopped = false // Only the genesis records it.
	sharedFiles := []string{genesisFile}
	if member.Role == wire.RoleNode {
		balanceFiles, err := fs.Glob(os.DirFS(c.Directory), genesis.BalancesDirectory+"/*")
		if err != nil {
			return nil, err
		}
		sharedFiles = append(sharedFiles, slices.DeleteFunc(balanceFiles, func(path string) bool { return datadir.IsSystemEntry(filepath.Base(path)) })...)
	}
	// Hard links keep each config directory self-contained at the cost of one copy.
	for _, name := range sharedFiles {
		link := filepath.Join(process.Directory, name)
		if err := cmp.Or(os.MkdirAll(filepath.Dir(link), 0o700), os.RemoveAll(link), vfs.LinkOrCopy(vfs.Default, c.GetPath(name), link)); err != nil {
			return nil, err
		}
	}
	return process, cmp.Or(process.Save(), c.writeProcessCredentials(process))
}

// commitStagedCluster moves a complete staged cluster into directory, the manifest last. It resumes an
// interrupted move, and does nothing if no complete cluster is staged.
func commitStagedCluster(directory string) error {
	staging := filepath.Join(directory, stagingDirectory)
	if !fileExists(filepath.Join(staging, manifestFile)) {
		return nil
	}
	moveEntry := func(name string) error {
		return cmp.Or(os.Rename(filepath.Join(staging, name), filepath.Join(directory, name)), datadir.SyncDirectory(directory))
	}
	entries, err := os.ReadDir(staging)
	for _, entry := range entries {
		if err == nil && entry.Name() != manifestFile {
			err = moveEntry(entry.Name())
		}
	}
	if err != nil {
		return err
	}
	return cmp.Or(moveEntry(manifestFile), os.Remove(staging))
}

func syncDirectories(root string) error {
	return filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() {
			return err
		}
		return datadir.SyncDirectory(path)
	})
}

func fileExists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}
