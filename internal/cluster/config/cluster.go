// Package config creates and maintains a cluster directory, which stays with the operator:
//
//	cluster.json, genesis.pb   the cluster's identity
//	client.json                the endpoints and the first admin token
//	authority/                 the certificate authority, which no process needs
//	monitoring/                a client certificate and scrape targets for Prometheus
//	config/NAME/               one process's settings, genesis, certificates and keys
//	data/NAME/                 one process's first data, or all its data in a local cluster
package config

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/cluster/datadir"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	formatVersion = 1

	// ClientFile is the client configuration in a cluster directory.
	ClientFile = "client.json"
	// MonitoringDirectory holds the files that Prometheus needs.
	MonitoringDirectory = "monitoring"

	manifestFile       = "cluster.json"
	genesisFile        = "genesis.pb"
	processFile        = "process.yaml"
	proverKeyFile      = "prover-key.pem"
	tokenFile          = "admin-token"
	targetsFile        = "targets.json"
	authorityDirectory = "authority"
	configDirectory    = "config"
	dataDirectory      = "data"
)

// ErrNoCluster is the error of Open for a directory that holds no cluster.
var ErrNoCluster = errors.New("holds no cluster")

// Manifest is the content of cluster.json.
type Manifest struct {
	FormatVersion int    `json:"format_version"`
	ClusterID     string `json:"cluster_id"`
	// BasePort is the first port of a local cluster, and 0 for a cluster from a topology file.
	BasePort int `json:"base_port,omitempty"`
	// ImportHash is the SHA-256 hash of the file that the opening balances came from, if any.
	ImportHash string `json:"import_hash,omitempty"`
}

// Cluster is a cluster directory.
type Cluster struct {
	Manifest
	// Directory is an absolute path.
	Directory string
	Genesis   *wire.Genesis
	// Processes has the orderers, then the nodes, then the provers.
	Processes []*Process
}

// Open reads a cluster directory.
func Open(directory string) (*Cluster, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	if err := commitStagedCluster(directory); err != nil {
		return nil, err
	}
	c := &Cluster{Directory: directory}
	content, err := os.ReadFile(c.GetPath(manifestFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s %w: it has no %s", directory, ErrNoCluster, manifestFile)
	}
	if err == nil {
		err = json.Unmarshal(content, &c.Manifest)
	}
	if err := cmp.Or(err, checkFormatVersion(c.FormatVersion)); err != nil {
		return nil, fmt.Errorf("%s: %w", c.GetPath(manifestFile), err)
	}
	if c.Genesis, err = readGenesis(directory, c.ClusterID); err != nil {
		return nil, err
	}
	return c, c.loadProcesses()
}

func (c *Cluster) loadProcesses() error {
	entries, err := os.ReadDir(c.GetPath(configDirectory))
	if err != nil {
		return err
	}
	c.Processes = nil
	for _, entry := range entries {
		if !entry.IsDir() || !namePattern.MatchString(entry.Name()) {
			continue
		}
		process, err := LoadProcess(c.GetPath(configDirectory, entry.Name()))
		if err != nil {
			return err
		}
		if process.ClusterID != c.ClusterID {
			return fmt.Errorf("%s belongs to another chain: its cluster_id is %s, expected %s", process.Directory, process.ClusterID, c.ClusterID)
		}
		c.Processes = append(c.Processes, process)
	}
	roles := []wire.Role{wire.RoleOrderer, wire.RoleNode, wire.RoleProver}
	slices.SortFunc(c.Processes, func(a, b *Process) int {
		// Comparing lengths first puts node-9 before node-10.
		return cmp.Or(slices.Index(roles, a.Role)-slices.Index(roles, b.Role), len(a.Name)-len(b.Name), cmp.Compare(a.Name, b.Name))
	})
	return nil
}

// GetPath returns a path in the cluster directory.
func (c *Cluster) GetPath(elements ...string) string {
	return filepath.Join(c.Directory, filepath.Join(elements...))
}

// GetDataDirectory returns the data directory of the named process.
func (c *Cluster) GetDataDirectory(name string) string { return c.GetPath(dataDirectory, name) }

// FindProcess returns the named process, or nil.
func (c *Cluster) FindProcess(name string) *Process {
	if index := slices.IndexFunc(c.Processes, func(process *Process) bool { return process.Name == name }); index >= 0 {
		return c.Processes[index]
	}
	return nil
}

// ListProcesses returns the processes of one role.
func (c *Cluster) ListProcesses(role wire.Role) []*Process {
	return slices.DeleteFunc(slices.Clone(c.Processes), func(process *Process) bool { return process.Role != role })
}

// BuildClientConfig returns every node's endpoint, the first admin token and the trusted authorities.
func (c *Cluster) BuildClientConfig() (client.Config, error) {
	token, err := os.ReadFile(c.GetPath(authorityDirectory, tokenFile))
	config, needsTLS := client.Config{Token: string(token)}, false
	for _, node := range c.ListProcesses(wire.RoleNode) {
		config.Endpoints = append(config.Endpoints, node.Endpoint)
		needsTLS = needsTLS || node.HasTLSEndpoint()
	}
	if err != nil || !needsTLS {
		return config, err
	}
	trusted, err := c.encodeTrustedAuthorities()
	config.CACertificate = string(trusted)
	return config, err
}

// WriteClientConfig writes ClientFile. In an existing file it updates only the authorities, since the operator may
// have replaced the token or deleted the endpoint of a removed node.
func (c *Cluster) WriteClientConfig() error { return c.updateClientConfig(func(*client.Config) {}) }

// writeClientEndpoint is WriteClientConfig that also lists a newly issued node, instead of replaced if that is not nil.
func (c *Cluster) writeClientEndpoint(issued, replaced *Process) error {
	return c.updateClientConfig(func(config *client.Config) {
		previousCount := len(config.Endpoints)
		config.Endpoints = slices.DeleteFunc(config.Endpoints, func(endpoint string) bool {
			return replaced != nil && endpoint == replaced.Endpoint && endpoint != issued.Endpoint
		})
		listsNodes := !config.ViaProxy || len(config.Endpoints) < previousCount
		if issued.Role == wire.RoleNode && listsNodes && !slices.Contains(config.Endpoints, issued.Endpoint) {
			config.Endpoints = append(config.Endpoints, issued.Endpoint)
		}
	})
}

// updateClientConfig applies change only to an existing file.
func (c *Cluster) updateClientConfig(change func(*client.Config)) error {
	config, err := c.BuildClientConfig()
	if err != nil {
		return err
	}
	if existing, err := client.LoadConfig(c.GetPath(ClientFile)); err == nil {
		existing.CACertificate = cmp.Or(config.CACertificate, existing.CACertificate)
		config = existing
		change(&config)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return datadir.WriteJSON(c.GetPath(ClientFile), config)
}

// RemoveClientConfig deletes ClientFile, and saves its token for the next WriteClientConfig.
func (c *Cluster) RemoveClientConfig() error {
	if existing, err := client.LoadConfig(c.GetPath(ClientFile)); err == nil {
		if err := datadir.WriteFile(c.GetPath(authorityDirectory, tokenFile), []byte(existing.Token)); err != nil {
			return err
		}
	}
	return os.RemoveAll(c.GetPath(ClientFile))
}

// writeScrapeTargets lists the processes in the format of Prometheus's file-based service discovery.
func (c *Cluster) writeScrapeTargets() error {
	var groups []map[string]any
	for _, process := range c.Processes {
		scheme, address, _ := strings.Cut(process.GetMonitoringURL(), "://")
		groups = append(groups, map[string]any{
			"targets": []string{address},
			"labels":  map[string]any{"__scheme__": scheme, "instance": process.Name, "role": process.Role},
		})
	}
	return datadir.WriteJSON(c.GetPath(MonitoringDirectory, targetsFile), groups)
}
