package datadir

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// ChainConfigFile holds the newest configuration that the process has learned from the chain: the SHA-256 hash of an
// encoded wire.Config, and that encoding.
const ChainConfigFile = "chain-config"

// SaveChainConfig replaces the ChainConfigFile of directory.
func SaveChainConfig(directory string, config *wire.Config) error {
	encoded, err := proto.Marshal(config)
	if err != nil {
		return err
	}
	checksum := sha256.Sum256(encoded)
	return WriteFile(filepath.Join(directory, ChainConfigFile), append(checksum[:], encoded...))
}

// LoadChainConfig returns nil if directory has no ChainConfigFile.
func LoadChainConfig(directory string) (*wire.Config, error) {
	path := filepath.Join(directory, ChainConfigFile)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	encoded := content[min(len(content), sha256.Size):]
	if checksum := sha256.Sum256(encoded); !bytes.HasPrefix(content, checksum[:]) {
		return nil, fmt.Errorf("%s is damaged: its checksum does not match", path)
	}
	config := new(wire.Config)
	if err := proto.Unmarshal(encoded, config); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return config, nil
}
