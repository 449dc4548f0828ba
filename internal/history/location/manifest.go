package location

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// formatVersion covers a manifest and the objects that it lists.
	formatVersion = 4
	// sharedFormatVersion is that of the shared prefix, which releases without cluster version 5 read. They refuse formatVersion.
	sharedFormatVersion = 3
)

var (
	// ErrNoBackup means that a location has no manifest.
	ErrNoBackup = errors.New("holds no backup")
	// ErrConflict means that another writer has created the next manifest.
	ErrConflict = errors.New("another process has written to the location")
	// ErrUnconditionalWrites means that a store replaces an object that it is asked only to create.
	ErrUnconditionalWrites = errors.New("ignores the header If-None-Match, without which two writers overwrite each other: use a store that docs/backup.md lists")
)

// Manifest describes a location at Height. It is written after the objects that it lists, and never modified.
type Manifest struct {
	Version int
	// Number includes the prefix: see GetFirstManifestNumber. A manifest of format 1 has none.
	Number uint64
	// NextGeneration is set only in the last manifest of the shared prefix. The next one starts that generation's prefix.
	NextGeneration *block.Generation `json:",omitempty"`
	// Location is where the manifest was written, so that a copy can be recognized.
	Location string
	ChainID  string
	// Origin names the object with the genesis.
	Origin    string
	Height    block.Height
	ChainHash string
	// Weight is that of all blocks.
	Weight   uint64
	Settings Settings
	// Spans cover the heights from 1 to Height, in order.
	Spans []Span
	// LostRanges are the heights of the lost spans, in order. Only a generation's own prefix has any.
	LostRanges []LostRange `json:",omitempty"`
	// Substitutions are the blocks that the chunks have as substitutes. Only a generation's own prefix has any.
	Substitutions Substitutions `json:",omitempty"`
	// ChainState names the orderers' state at a recent height, from which the next writer continues. After a loss it may be above Height.
	ChainState string `json:",omitempty"`
	// Snapshot names the newest wire.HistorySnapshot that was read back, and PendingSnapshot a newer one.
	Snapshot        string `json:",omitempty"`
	PendingSnapshot string `json:",omitempty"`
	// RepairedManifest is the last wire.HistoryConfig.DamagedManifest that the uploader has acted on.
	RepairedManifest uint64 `json:",omitempty"`
	// RelistedManifest is that of the last Repair, which has read back all that it lists. Earlier ones may list lost objects.
	RelistedManifest uint64 `json:",omitempty"`

	// LastGeneration is the greatest generation that the location knows of.
	LastGeneration block.Generation
	// Restores has the height that each generation was restored at, also if that generation has uploaded no block.
	Restores map[block.Generation]block.Height `json:",omitempty"`
	// Owner is the generation that alone may upload. It is nil if no cluster has ever uploaded continuously.
	Owner *block.Generation `json:",omitempty"`
	// Uploader is the node that has last written blocks, and UploaderHost its host.
	Uploader     string `json:",omitempty"`
	UploaderHost string `json:",omitempty"`
	// Endpoints are the API addresses of the cluster that has last uploaded or been restored.
	Endpoints []string `json:",omitempty"`
	// SealLocation is set once the owner's chain is sealed and Height is its last one. It is the location that the seal names.
	SealLocation string `json:",omitempty"`
	// IsProbe, only in the shared prefix, asks the owner to write the next manifest if it is alive.
	IsProbe bool `json:",omitempty"`
	// Nonce distinguishes the manifests of concurrent restores.
	Nonce string `json:",omitempty"`

	// checksum is that of the object that was read or created. Number does not identify a manifest, since a location
	// that has lost its last manifests uses their numbers again.
	checksum string
	// isTakeover means that the manifest has NextGeneration, and must fence a cluster of version 4. See maskTakeover.
	isTakeover bool
}

// Settings is the part of the cluster's configuration that a restored cluster continues.
type Settings struct {
	ConfigVersion     uint64
	ProofIterations   uint64
	ProofTime         time.Duration
	MaxBlocksPerProof uint32
	LocalRetention    time.Duration   `json:",omitempty"`
	Assets            []AssetSettings `json:",omitempty"`
	// HistoryLocation is not continued, but a restore from a copy checks it. No block names a location that was set after the last one.
	HistoryLocation string `json:",omitempty"`
}

// NewSettings returns the settings of config.
func NewSettings(config *wire.Config) Settings {
	return Settings{
		Assets:        ListAssetSettings(config.GetAssets()),
		ConfigVersion: config.GetVersion(), ProofIterations: config.GetProofIterations(),
		ProofTime: time.Duration(config.GetProofTimeMicros()) * time.Microsecond, MaxBlocksPerProof: config.GetMaxBlocksPerProof(),
		LocalRetention: time.Duration(config.GetHistory().GetRetentionMicros()) * time.Microsecond, HistoryLocation: config.GetHistory().GetLocation(),
	}
}

// GetLastTime returns the time at which Height was ordered, or 0.
func (m *Manifest) GetLastTime() block.Timestamp {
	if len(m.Spans) == 0 {
		return 0
	}
	return m.Spans[len(m.Spans)-1].LastTime
}

// clearTransientFields removes what describes only m itself, and not the manifests that continue it.
func (m *Manifest) clearTransientFields() {
	m.IsProbe, m.Nonce, m.NextGeneration, m.isTakeover = false, "", nil, false
}

// IsOwnedByOther reports whether a cluster of another generation has the sole right to upload.
func (m *Manifest) IsOwnedByOther(generation block.Generation) bool {
	return m.Owner != nil && *m.Owner != generation
}

// encode returns a line with the SHA-256 hash of the rest, which is JSON. It sets m.checksum to that hash, and m.Version.
func (m *Manifest) encode() (data []byte, _ error) {
	m.Version = formatVersion
	if m.ContinuesSharedPrefix() || m.isTakeover {
		m.Version = sharedFormatVersion
	}
	stored := *m
	if m.isTakeover {
		stored = maskTakeover(stored)
	}
	content, err := json.Marshal(&stored)
	data, m.checksum = prependChecksum(content)
	return data, err
}

// readManifest returns objectstore.ErrNotFound itself if the number is free.
func readManifest(ctx context.Context, objects objectstore.Store, number uint64) (manifest Manifest, _ error) {
	name := FormatManifestName(number)
	data, err := objects.ReadObject(ctx, name)
	if errors.Is(err, objectstore.ErrNotFound) {
		return manifest, objectstore.ErrNotFound
	} else if err != nil {
		return manifest, wrapReadError(objects, name, err)
	}
	content, checksum, isIntact := splitChecksum(data)
	if !isIntact {
		return manifest, newDamageError(objects, name, "its checksum does not match. Before removing it, read \"Damaged manifests\" in docs/backup.md")
	}
	manifest.checksum = checksum
	switch err = json.Unmarshal(content, &manifest); {
	case manifest.Version != formatVersion && manifest.Version != sharedFormatVersion:
		return manifest, fmt.Errorf("%s/%s has format version %d, but this release supports up to %d", objects, name, manifest.Version, formatVersion)
	case manifest.Number != number:
		return manifest, newDamageError(objects, name, "it has the number %d", manifest.Number)
	}
	manifest.unmaskTakeover()
	return manifest, err
}

// createManifest returns ErrConflict if the manifest's number is taken.
func createManifest(ctx context.Context, objects objectstore.Store, manifest *Manifest) error {
	data, err := manifest.encode()
	if err != nil {
		return err
	}
	return createObject(ctx, objects, FormatManifestName(manifest.Number), data)
}

// CheckConditionalWrites returns an error unless the location accepts a write and refuses to repeat it. Without that,
// nothing would order its writers.
func CheckConditionalWrites(ctx context.Context, objects objectstore.Store) error {
	const name = "conditional-write-check"
	for range 2 {
		if err := objects.CreateObject(ctx, name, []byte(name)); errors.Is(err, objectstore.ErrExists) {
			return nil
		} else if err != nil {
			return fmt.Errorf("write %s/%s: %w", objects, name, err)
		}
	}
	return fmt.Errorf("%s %w", objects, ErrUnconditionalWrites)
}

// CheckFreeSpace writes a small object. CheckConditionalWrites may succeed on a full location, which still has its object.
func CheckFreeSpace(ctx context.Context, objects objectstore.Store) error {
	const name = "free-space-check"
	if err := objects.WriteObject(ctx, name, []byte(name)); err != nil {
		return fmt.Errorf("write %s/%s: %w", objects, name, err)
	}
	return nil
}
