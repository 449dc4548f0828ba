package location

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// formatVersion covers a manifest and the objects that it lists.
	formatVersion = 3

	// A manifest's number is split over manifestDepth levels, so three short listings find the newest of billions.
	manifestDirectory = "manifests/numbered"
	manifestDepth     = 3
)

var (
	// ErrNoBackup means that a location has no manifest.
	ErrNoBackup = errors.New("holds no backup")
	// ErrConflict means that another writer has created the next manifest.
	ErrConflict = errors.New("another process has written to the location")
	// ErrUnconditionalWrites means that a store replaces an object that it is asked only to create.
	ErrUnconditionalWrites = errors.New("ignores the header If-None-Match, which continuous upload needs: upgrade the server")

	manifestElementPattern = regexp.MustCompile(`^([0-9]{3}|[0-9]{6})$`)
)

// Manifest describes a location at Height. It is written after the objects that it lists, and never modified.
type Manifest struct {
	Version int
	// Number starts at 1. A manifest of format 1 has none.
	Number uint64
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
	// ChainState names the orderers' state at a recent height, from which the next writer continues.
	ChainState string `json:",omitempty"`
	// Snapshot names the newest wire.HistorySnapshot that was read back, and PendingSnapshot a newer one.
	Snapshot        string `json:",omitempty"`
	PendingSnapshot string `json:",omitempty"`
	// RepairedManifest is the last wire.HistoryConfig.DamagedManifest that the uploader has acted on.
	RepairedManifest uint64 `json:",omitempty"`
	// RelistedManifest is the first manifest of the last `pollard backup --repair`. Earlier ones may list lost objects.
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
	// IsProbe asks the owner, if it is alive, to write the next manifest.
	IsProbe bool `json:",omitempty"`
	// Nonce distinguishes the manifests of concurrent restores.
	Nonce string `json:",omitempty"`

	// checksum is that of the object that was read or created. Number does not identify a manifest, since a location
	// that has lost its last manifests uses their numbers again.
	checksum string
}

// Settings is the part of the cluster's configuration that a restored cluster continues.
type Settings struct {
	ConfigVersion     uint64
	ProofIterations   uint64
	ProofTime         time.Duration
	MaxBlocksPerProof uint32
	LocalRetention    time.Duration `json:",omitempty"`
}

// NewSettings returns the settings of config.
func NewSettings(config *wire.Config) Settings {
	return Settings{
		ConfigVersion: config.GetVersion(), ProofIterations: config.GetProofIterations(),
		ProofTime: time.Duration(config.GetProofTimeMicros()) * time.Microsecond, MaxBlocksPerProof: config.GetMaxBlocksPerProof(),
		LocalRetention: time.Duration(config.GetHistory().GetRetentionMicros()) * time.Microsecond,
	}
}

// GetLastTime returns the time at which Height was ordered, or 0.
func (m *Manifest) GetLastTime() block.Timestamp {
	if len(m.Spans) == 0 {
		return 0
	}
	return m.Spans[len(m.Spans)-1].LastTime
}

// IsOwnedByOther reports whether a cluster of another generation has the sole right to upload.
func (m *Manifest) IsOwnedByOther(generation block.Generation) bool {
	return m.Owner != nil && *m.Owner != generation
}

func formatManifestName(number uint64) string {
	return fmt.Sprintf("%s/%06d/%03d/%03d", manifestDirectory, number/1e6, number/1e3%1e3, number%1e3)
}

// encode returns a line with the SHA-256 hash of the rest, which is JSON. It sets m.checksum to that hash.
func (m *Manifest) encode() ([]byte, error) {
	content, err := json.Marshal(m)
	m.checksum = formatDigest(content)
	return append([]byte(m.checksum+"\n"), content...), err
}

// readManifest returns objectstore.ErrNotFound itself if the number is free.
func readManifest(ctx context.Context, objects objectstore.Store, number uint64) (manifest Manifest, _ error) {
	name := formatManifestName(number)
	data, err := objects.ReadObject(ctx, name)
	if errors.Is(err, objectstore.ErrNotFound) {
		return manifest, objectstore.ErrNotFound
	} else if err != nil {
		return manifest, wrapReadError(objects, name, err)
	}
	digest, content, _ := bytes.Cut(data, []byte("\n"))
	if string(digest) != formatDigest(content) {
		return manifest, newDamageError(objects, name, "its checksum does not match. Before removing it, read \"Damaged manifests\" in docs/backup.md")
	}
	manifest.checksum = string(digest)
	switch err = json.Unmarshal(content, &manifest); {
	case manifest.Version != formatVersion:
		return manifest, fmt.Errorf("%s/%s has format version %d, but this release supports up to %d", objects, name, manifest.Version, formatVersion)
	case manifest.Number != number:
		return manifest, newDamageError(objects, name, "it has the number %d", manifest.Number)
	}
	return manifest, err
}

// createManifest returns ErrConflict if the manifest's number is taken.
func createManifest(ctx context.Context, objects objectstore.Store, manifest *Manifest) error {
	data, err := manifest.encode()
	if err != nil {
		return err
	}
	name := formatManifestName(manifest.Number)
	if err = objects.CreateObject(ctx, name, data); errors.Is(err, objectstore.ErrExists) {
		// A request whose response was lost is repeated, and then finds its own object.
		var existing []byte
		if existing, err = objects.ReadObject(ctx, name); err == nil && !bytes.Equal(existing, data) {
			return ErrConflict
		}
	}
	if err != nil {
		return fmt.Errorf("write %s/%s: %w", objects, name, err)
	}
	return nil
}

// findNewestManifest returns the greatest manifest number, or 0. A listing can be stale, as from an NFS client's cache,
// whereas a read is not.
func findNewestManifest(ctx context.Context, objects objectstore.Store) (uint64, error) {
	number, err := findNewestNumber(ctx, objects, manifestDirectory, "", manifestDepth)
	for ; err == nil; number++ {
		name := formatManifestName(number + 1)
		if _, err = objects.ReadObject(ctx, name); errors.Is(err, objectstore.ErrNotFound) {
			return number, nil
		}
		err = wrapReadError(objects, name, err)
	}
	return 0, err
}

// findNewestNumber returns the greatest manifest number below directory, whose own digits are prefix, or 0. It
// ignores stray files and empty subdirectories.
func findNewestNumber(ctx context.Context, objects objectstore.Store, directory, prefix string, depth int) (uint64, error) {
	if depth == 0 {
		return strconv.ParseUint(prefix, 10, 64)
	}
	children, err := objects.ListChildren(ctx, directory)
	if err != nil {
		return 0, fmt.Errorf("list %s: %w", objects, err)
	}
	for _, child := range slices.Backward(children.ListNames()) {
		if manifestElementPattern.MatchString(child) {
			if number, err := findNewestNumber(ctx, objects, path.Join(directory, child), prefix+child, depth-1); number != 0 || err != nil {
				return number, err
			}
		}
	}
	return 0, nil
}

// CheckConditionalWrites returns an error unless the location accepts a write and refuses to repeat it. Without that,
// a restore could not fence the old cluster.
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
