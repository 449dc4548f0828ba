package location

import (
	"context"
	"fmt"
	"regexp"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/evidence"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
)

const legacyManifestDirectory = "manifests"

var legacyManifestPattern = regexp.MustCompile(`^[0-9]{20}-[0-9]{10}-[0-9a-f]{64}$`)

// legacyManifest is a manifest of format 1. It is named by its height and hash, and lists the chunks that follow
// those of Previous.
type legacyManifest struct {
	Origin
	Height    block.Height
	ChainHash string
	Settings  Settings
	Previous  string
	Chunks    []Span
}

// openLegacyHead returns the newest manifest of format 1 as one without a number.
func openLegacyHead(ctx context.Context, objects objectstore.Store) (*Head, error) {
	children, err := objects.ListChildren(ctx, legacyManifestDirectory)
	if err != nil {
		return nil, fmt.Errorf("list %s: %w", objects, err)
	}
	names := slices.DeleteFunc(children.ListNames(), func(name string) bool { return !legacyManifestPattern.MatchString(name) })
	if len(names) == 0 {
		return nil, fmt.Errorf("%s %w", objects, ErrNoBackup)
	}
	var newest legacyManifest
	if err := readJSON(ctx, objects, legacyManifestDirectory+"/"+names[len(names)-1], &newest); err != nil {
		return nil, err
	}
	genesis, err := evidence.DecodeGenesis(newest.Genesis)
	if err != nil {
		return nil, err
	}
	groups := [][]Span{newest.Chunks}
	for name := newest.Previous; name != ""; {
		var earlier legacyManifest
		if err := readJSON(ctx, objects, name, &earlier); err != nil {
			return nil, err
		}
		groups, name = append(groups, earlier.Chunks), earlier.Previous
	}
	slices.Reverse(groups)
	return &Head{objects: objects, legacyOrigin: &newest.Origin, Manifest: Manifest{
		ChainID: chain.ComputeChainID(genesis).String(), Height: newest.Height, ChainHash: newest.ChainHash,
		Settings: newest.Settings, Spans: slices.Concat(groups...),
	}}, nil
}

// writeVersionMarker makes earlier releases refuse the location. They take the last name for the newest manifest,
// and would otherwise restore a stale one.
func writeVersionMarker(ctx context.Context, objects objectstore.Store) error {
	_, err := writeJSON(ctx, objects, legacyManifestDirectory+"/version", struct{ Version int }{sharedFormatVersion})
	return err
}
