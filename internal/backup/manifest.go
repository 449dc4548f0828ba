// Package backup copies a chain to an object store and reads it back. A backup is logical: the genesis and
// the ordered blocks with their proofs, from which all other data derives. Every object's name contains its
// SHA-256 hash, so no write ever changes an object and concurrent backups cannot damage each other.
package backup

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/evidence"
	"github.com/pollard-pay/pollard/internal/objectstore"
	"github.com/pollard-pay/pollard/internal/wire"
)

const (
	// formatVersion covers a manifest and the objects that it lists.
	formatVersion = 1

	manifestGroup = "manifests"
	chunkGroup    = "blocks"
	stateGroup    = "genesis"
)

// ErrNoBackup means that a location has no manifest.
var ErrNoBackup = errors.New("holds no backup")

// Manifest describes a complete backup at Height. It is written after the objects that it lists.
type Manifest struct {
	Version   int
	Height    block.Height
	ChainHash string
	// Genesis is an encoded wire.Genesis without Config.
	Genesis []byte
	// OpeningStates names one object per shard if the opening balances were imported.
	OpeningStates []string
	Settings      Settings
	// Chunks hold the blocks that follow those of the manifest Previous, which is empty in the first one.
	Previous string
	Chunks   []Chunk
}

// Settings is the part of the cluster's configuration that a restored cluster continues.
type Settings struct {
	ConfigVersion     uint64
	ProofIterations   uint64
	ProofTime         time.Duration
	MaxBlocksPerProof uint32
}

// Chunk describes an object with the blocks from First to Last, as a pollardv1.ListRawBlocksResponse.
type Chunk struct {
	Name        string
	First, Last block.Height
	// PreviousHash and ChainHash are the chain hashes at First - 1 and at Last.
	PreviousHash, ChainHash string
}

// DecodeGenesis returns the chain's genesis, without Config.
func (m *Manifest) DecodeGenesis() (*wire.Genesis, error) {
	return evidence.DecodeGenesis(m.Genesis)
}

func formatDigest(data []byte) string {
	digest := sha256.Sum256(data)
	return hex.EncodeToString(digest[:])
}

// writeObject stores data and returns its name, which is prefix and then its hash.
func writeObject(ctx context.Context, objects objectstore.Store, prefix string, data []byte) (string, error) {
	name := prefix + "-" + formatDigest(data)
	if err := objects.WriteObject(ctx, name, data); err != nil {
		return "", fmt.Errorf("write %s/%s: %w", objects, name, err)
	}
	return name, nil
}

func readObject(ctx context.Context, objects objectstore.Store, name string) ([]byte, error) {
	data, err := objects.ReadObject(ctx, name)
	if err != nil {
		return nil, fmt.Errorf("read %s/%s: %w", objects, name, err)
	}
	if digest := formatDigest(data); !strings.HasSuffix(name, digest) {
		return nil, fmt.Errorf("%s/%s is damaged: its SHA-256 hash is %s", objects, name, digest)
	}
	return data, nil
}

func writeManifest(ctx context.Context, objects objectstore.Store, manifest *Manifest) (string, error) {
	data, err := json.MarshalIndent(manifest, "", " ")
	if err != nil {
		return "", err
	}
	return writeObject(ctx, objects, fmt.Sprintf("%s/%020d-%010d", manifestGroup, manifest.Height, manifest.Settings.ConfigVersion), data)
}

func readManifest(ctx context.Context, objects objectstore.Store, name string) (*Manifest, error) {
	data, err := readObject(ctx, objects, name)
	if err != nil {
		return nil, err
	}
	manifest := new(Manifest)
	if err = json.Unmarshal(data, manifest); manifest.Version != formatVersion {
		return nil, fmt.Errorf("%s/%s has format version %d, but this release supports only %d", objects, name, manifest.Version, formatVersion)
	}
	return manifest, err
}
