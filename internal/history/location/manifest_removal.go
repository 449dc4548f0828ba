package location

import (
	"context"
	"fmt"
	"path"
	"strconv"

	"github.com/pollard-pay/pollard/internal/platform/objectstore"
)

// KeptManifestCount manifests, over a day's, stay below the verified one. No search of the cluster goes back that far, and a
// process that has been paused for longer finds its manifest missing. See journal/bounded-manifests.md.
const KeptManifestCount = 100_000

// RemoveOldManifests removes up to maxCount manifests of the prefix of verifiedNumber that are more than KeptManifestCount below it.
// It goes from the oldest on, so a manifest whose successor is gone is gone too. It leaves the shared
// prefix alone, which earlier releases read.
func RemoveOldManifests(ctx context.Context, objects objectstore.Store, verifiedNumber uint64, maxCount int) error {
	index := verifiedNumber % manifestsPerPrefix
	if isSharedNumber(verifiedNumber) || index <= KeptManifestCount {
		return nil
	}
	remover := manifestRemover{objects: objects, endIndex: index - KeptManifestCount, remainingCount: maxCount}
	return remover.removeBelow(ctx, formatPrefix(verifiedNumber), "", manifestDepth)
}

type manifestRemover struct {
	objects objectstore.Store
	// endIndex is the first that stays.
	endIndex       uint64
	remainingCount int
}

// removeBelow has the parameters of findNewestIndex.
func (r *manifestRemover) removeBelow(ctx context.Context, name, digits string, depth int) error {
	firstIndex, _ := strconv.ParseUint("0"+digits, 10, 64) // It has only digits.
	for range depth {
		firstIndex *= 1000
	}
	if firstIndex >= r.endIndex || r.remainingCount == 0 {
		return nil
	}
	if depth == 0 {
		if err := r.objects.RemoveObject(ctx, name); err != nil {
			return fmt.Errorf("remove %s/%s: %w", r.objects, name, err)
		}
		r.remainingCount--
		return nil
	}
	children, err := r.objects.ListChildren(ctx, name)
	if err != nil {
		return fmt.Errorf("list %s: %w", r.objects, err)
	}
	for _, child := range children.ListNames() {
		if !manifestElementPattern.MatchString(child) {
			continue
		}
		if err := r.removeBelow(ctx, path.Join(name, child), digits+child, depth-1); err != nil {
			return err
		}
	}
	return nil
}
