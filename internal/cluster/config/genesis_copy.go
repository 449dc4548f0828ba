package config

import (
	"os"
	"path/filepath"

	"github.com/pollard-pay/pollard/internal/cluster/datadir"
	"github.com/pollard-pay/pollard/internal/cluster/genesis"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// CopyGenesis gives the process's data directory the genesis file, so that a restore can use it without the config directory.
func (p *Process) CopyGenesis(directory string) error {
	if _, err := readGenesis(directory, p.ClusterID); err == nil {
		return nil
	}
	content, err := os.ReadFile(filepath.Join(p.Directory, genesisFile))
	if err != nil {
		return err
	}
	return datadir.WriteFile(filepath.Join(directory, genesisFile), content)
}

// ListDataDirectories returns the data directories in a cluster directory, or nothing if directory is not one. It changes nothing.
func ListDataDirectories(directory string) (paths []string, _ error) {
	if !fileExists(filepath.Join(directory, manifestFile)) {
		return nil, nil
	}
	entries, err := os.ReadDir(filepath.Join(directory, dataDirectory))
	for _, entry := range entries {
		path := filepath.Join(directory, dataDirectory, entry.Name())
		if content, _ := os.ReadDir(path); len(content) > 0 && !datadir.IsSystemEntry(entry.Name()) {
			paths = append(paths, path)
		}
	}
	return paths, err
}

// ListGenesisDirectories returns the directories that may hold the genesis of the process whose data is in directory:
// that one and, if it lies in a cluster directory, the process's config directory and the cluster's.
func ListGenesisDirectories(directory, processName string) []string {
	clusterDirectory := filepath.Dir(filepath.Dir(directory))
	return []string{directory, filepath.Join(clusterDirectory, configDirectory, processName), clusterDirectory}
}

// ReadGenesis returns the genesis of the cluster clusterID from directory. hasBalances reports whether genesis.LoadState can use that directory.
func ReadGenesis(directory, clusterID string) (_ *wire.Genesis, hasBalances bool, _ error) {
	decoded, err := readGenesis(directory, clusterID)
	return decoded, decoded.GetUniformBalance() != 0 || fileExists(genesis.GetStatePath(directory, 0)), err
}
