package config

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"

	"go.yaml.in/yaml/v3"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/cluster/datadir"
	"github.com/pollard-pay/pollard/internal/cluster/genesis"
	"github.com/pollard-pay/pollard/internal/cluster/pki"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/syntax"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// Process is a config directory: everything but data that one process needs.
type Process struct {
	FormatVersion int `yaml:"format_version"`
	// ClusterID is the SHA-256 hash of the genesis file, and so its checksum. It covers the first prover
	// keys, so a restored cluster has a new one.
	ClusterID string `yaml:"cluster_id"`
	Member    `yaml:",inline"`
	// Peers replace the addresses in the genesis, until the process has learned those on the chain.
	Peers map[string]Peer `yaml:"peers,omitempty"`
	// PinPeers makes Peers replace the addresses on the chain too. It is set when every process moves at once.
	PinPeers bool `yaml:"pin_peers,omitempty"`

	Directory string        `yaml:"-"`
	Genesis   *wire.Genesis `yaml:"-"`
	// BalancesParent, if not empty, has the imported opening balances instead of Directory.
	BalancesParent string `yaml:"-"`
}

// Peer holds the addresses at which a process is reached.
type Peer struct {
	Address  string `yaml:"address"`
	Endpoint string `yaml:"endpoint,omitempty"`
}

// LoadProcess reads and checks a config directory.
func LoadProcess(directory string) (*Process, error) {
	process, path := &Process{Directory: directory}, filepath.Join(directory, processFile)
	err := readYAML(path, process)
	// A newer format has unknown fields, and its version is the clearer error.
	if err != nil && process.FormatVersion <= formatVersion {
		return nil, err
	}
	if err := cmp.Or(checkFormatVersion(process.FormatVersion), process.Resolve(), process.checkPeers()); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if process.Genesis, err = readGenesis(directory, process.ClusterID); err != nil {
		return nil, err
	}
	return process, nil
}

func (p *Process) checkPeers() error {
	for name, peer := range p.Peers {
		if _, isURL := syntax.ParseURL(peer.Endpoint); !syntax.IsDialableAddress(peer.Address) || peer.Endpoint != "" && !isURL {
			return fmt.Errorf("peer %s has address %q and endpoint %q, expected HOST:PORT and, for a node, a URL", name, peer.Address, peer.Endpoint)
		}
	}
	return nil
}

// GetOwner returns the identity that the process's data directory records.
func (p *Process) GetOwner() datadir.Owner {
	return datadir.Owner{ChainID: chain.ComputeChainID(p.Genesis).String(), ClusterID: p.ClusterID, Name: p.Name}
}

// OpenDataDirectory locks directory and checks that it is empty or belongs to the process.
func (p *Process) OpenDataDirectory(directory string) (release func() error, err error) {
	lock, err := datadir.Open(directory, p.GetOwner())
	if err != nil {
		return nil, err
	}
	return lock.Close, nil
}

// LoadCredentials reads the process's certificates.
func (p *Process) LoadCredentials() (*pki.Credentials, error) {
	return pki.LoadCredentials(p.Directory, p.Name, string(p.Role))
}

// LoadProverKey reads the key with which a prover signs proofs.
func (p *Process) LoadProverKey() (ed25519.PrivateKey, error) {
	key, err := pki.LoadProverKey(filepath.Join(p.Directory, proverKeyFile))
	return key.PrivateKey, err
}

// LoadGenesisState returns a shard's state at height 0.
func (p *Process) LoadGenesisState(shard block.ShardID) (*state.State, error) {
	return genesis.LoadState(p.Genesis, p.GetBalancesParent(), shard)
}

// GetBalancesParent returns the directory that has genesis.BalancesDirectory, if the opening balances were imported.
func (p *Process) GetBalancesParent() string {
	return cmp.Or(p.BalancesParent, p.Directory)
}

// ApplyPeers returns a copy of config with the addresses of Peers.
func (p *Process) ApplyPeers(config *wire.Config) *wire.Config {
	config = proto.CloneOf(config)
	for _, orderer := range config.GetOrderers() {
		orderer.Address = cmp.Or(p.Peers[orderer.Name].Address, orderer.Address)
	}
	for _, prover := range config.GetProvers() {
		prover.Address = cmp.Or(p.Peers[prover.Name].Address, prover.Address)
	}
	for _, node := range config.GetNodes() {
		peer := p.Peers[node.Name]
		node.Address, node.Endpoint = cmp.Or(peer.Address, node.Address), cmp.Or(peer.Endpoint, node.Endpoint)
	}
	return config
}

// Save writes the process's settings to its config directory.
func (p *Process) Save() error {
	content, err := yaml.Marshal(p)
	if err != nil {
		return err
	}
	return datadir.WriteFile(filepath.Join(p.Directory, processFile), content)
}

func mapPeers(members []*Member) map[string]Peer {
	peers := map[string]Peer{}
	for _, member := range members {
		peers[member.Name] = Peer{Address: member.Advertise, Endpoint: member.Endpoint}
	}
	return peers
}

func checkFormatVersion(version int) error {
	if version != formatVersion {
		return fmt.Errorf("format_version %d is unknown to this release, which reads version %d", version, formatVersion)
	}
	return nil
}

func computeClusterID(encodedGenesis []byte) string {
	return block.Hash(sha256.Sum256(encodedGenesis)).String()
}

func readGenesis(directory, clusterID string) (*wire.Genesis, error) {
	path := filepath.Join(directory, genesisFile)
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if actual := computeClusterID(content); actual != clusterID {
		return nil, fmt.Errorf("%s is damaged or belongs to another chain: its SHA-256 hash is %s, but cluster_id is %s", path, actual, clusterID)
	}
	decoded := &wire.Genesis{}
	if err := cmp.Or(proto.Unmarshal(content, decoded), chain.ValidateGenesis(decoded)); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return decoded, nil
}
