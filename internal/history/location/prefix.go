package location

import (
	"context"
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strconv"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
)

// From cluster version 5 on, each generation writes its manifests under its own prefix, so no write of a replaced
// cluster can displace or conflict with one of its successor. A manifest's number includes its prefix:
//
//	number = (generation + 1) * manifestsPerPrefix + index, from index 1
//
// Numbers therefore ascend through a location's whole life, and a number alone names an object. Those below
// manifestsPerPrefix belong to the shared prefix, in which all generations wrote before version 5. Its last manifest
// has NextGeneration.
const (
	manifestsPerPrefix   = 1_000_000_000_000
	sharedPrefix         = "manifests/numbered"
	generationsDirectory = "generations"
	// An index is split over manifestDepth levels, so three short listings find the newest of billions.
	manifestDepth = 3
)

var (
	generationElementPattern = regexp.MustCompile(`^[0-9]{7}$`)
	manifestElementPattern   = regexp.MustCompile(`^([0-9]{3}|[0-9]{6})$`)
)

// GetFirstManifestNumber returns the number with which the prefix of generation starts.
func GetFirstManifestNumber(generation block.Generation) uint64 {
	return (uint64(generation)+1)*manifestsPerPrefix + 1
}

func isSharedNumber(number uint64) bool { return number < manifestsPerPrefix }

// getPrefixGeneration is for a number outside the shared prefix.
func getPrefixGeneration(number uint64) block.Generation {
	return block.Generation(number/manifestsPerPrefix - 1)
}

func formatGenerationObjectName(generation block.Generation, name string) string {
	return fmt.Sprintf("%s/%07d/%s", generationsDirectory, generation, name)
}

func formatPrefix(number uint64) string {
	if isSharedNumber(number) {
		return sharedPrefix
	}
	return formatGenerationObjectName(getPrefixGeneration(number), "manifests")
}

// FormatManifestName returns the name of the object that holds the manifest of number.
func FormatManifestName(number uint64) string {
	index := number % manifestsPerPrefix
	return fmt.Sprintf("%s/%06d/%03d/%03d", formatPrefix(number), index/1e6, index/1e3%1e3, index%1e3)
}

// ContinuesSharedPrefix reports whether the next manifest goes to the shared prefix.
func (m *Manifest) ContinuesSharedPrefix() bool { return isSharedNumber(m.getNextNumber()) }

func (m *Manifest) getNextNumber() uint64 {
	if m.NextGeneration != nil {
		return GetFirstManifestNumber(*m.NextGeneration)
	}
	return m.Number + 1
}

// LacksNextManifest reports whether h, the newest head, announces a generation's first manifest. That is lost, or not yet written.
func (h *Head) LacksNextManifest() bool { return h.NextGeneration != nil }

// GetGeneration returns the generation whose manifests follow m.
func (m *Manifest) GetGeneration() block.Generation {
	switch {
	case !m.ContinuesSharedPrefix():
		return getPrefixGeneration(m.getNextNumber())
	case m.Owner != nil:
		return *m.Owner
	default:
		return m.LastGeneration
	}
}

// IsInPrefixBefore reports whether the manifests that follow m have the prefix of a generation below generation. Refresh then
// misses those of generation, since no manifest of that prefix leads to them.
func (m *Manifest) IsInPrefixBefore(generation block.Generation) bool {
	return !m.ContinuesSharedPrefix() && m.GetGeneration() < generation
}

// findNewestManifest returns the greatest manifest number of the last prefix that a listing shows, or 0.
func findNewestManifest(ctx context.Context, objects objectstore.Store) (uint64, error) {
	children, err := objects.ListChildren(ctx, generationsDirectory)
	if err != nil {
		return 0, fmt.Errorf("list %s: %w", objects, err)
	}
	for _, child := range slices.Backward(children.ListNames()) {
		if !generationElementPattern.MatchString(child) {
			continue
		}
		generation, _ := strconv.ParseUint(child, 10, 64) // It has only digits.
		base := GetFirstManifestNumber(block.Generation(generation)) - 1
		if number, err := findNewestInPrefix(ctx, objects, base); number != base || err != nil {
			return number, err
		}
	}
	return findNewestInPrefix(ctx, objects, 0)
}

// findNewestInPrefix returns the greatest manifest number of the prefix that starts after base, or else base. A listing can be
// stale, as from an NFS client's cache, whereas a read is not.
func findNewestInPrefix(ctx context.Context, objects objectstore.Store, base uint64) (uint64, error) {
	index, err := findNewestIndex(ctx, objects, formatPrefix(base), "", manifestDepth)
	for number := base + index; err == nil; number++ {
		name := FormatManifestName(number + 1)
		if _, err = objects.ReadObject(ctx, name); errors.Is(err, objectstore.ErrNotFound) {
			return number, nil
		}
		err = wrapReadError(objects, name, err)
	}
	return 0, err
}

// findNewestIndex returns the greatest manifest index below directory, whose own part of that is digits, or 0. It
// ignores stray files and empty subdirectories.
func findNewestIndex(ctx context.Context, objects objectstore.Store, directory, digits string, depth int) (uint64, error) {
	if depth == 0 {
		return strconv.ParseUint(digits, 10, 64)
	}
	children, err := objects.ListChildren(ctx, directory)
	if err != nil {
		return 0, fmt.Errorf("list %s: %w", objects, err)
	}
	for _, child := range slices.Backward(children.ListNames()) {
		if manifestElementPattern.MatchString(child) {
			if index, err := findNewestIndex(ctx, objects, path.Join(directory, child), digits+child, depth-1); index != 0 || err != nil {
				return index, err
			}
		}
	}
	return 0, nil
}

// openLaterPrefix returns h, or the newest head of a later prefix that a stale listing has hidden.
func (h *Head) openLaterPrefix(ctx context.Context) (*Head, error) {
	if h.ContinuesSharedPrefix() {
		return h, nil
	}
	// A damaged successor object hides no prefix from a current listing, and stops every writer.
	generations, err := listSuccession(ctx, h.objects, h.ChainID, h.GetGeneration())
	if err != nil && !errors.Is(err, ErrInvalidSuccessor) {
		return nil, err
	}
	for _, generation := range slices.Backward(generations) {
		base := GetFirstManifestNumber(generation) - 1
		if base < h.Number {
			break
		}
		if number, err := findNewestInPrefix(ctx, h.objects, base); err != nil {
			return nil, err
		} else if number != base {
			return OpenManifest(ctx, h.objects, number)
		}
	}
	return h, nil
}
