package location

import (
	"context"
	"errors"

	"github.com/pollard-pay/pollard/internal/platform/objectstore"
)

// maxDamagedManifests bounds the requests of a node all of whose reads are corrupt. It covers a minute of uploads.
const maxDamagedManifests = 64

// OpenBeforeDamage is Open, but stands in for damaged newest manifests with the last intact one. In the shared prefix, a takeover
// always follows a probe, so the result has IsProbe if that one is a probe or a later one has a probe's marker.
func OpenBeforeDamage(ctx context.Context, objects objectstore.Store) (*Head, error) {
	newest, err := findNewestManifest(ctx, objects)
	if err != nil {
		return nil, err
	} else if newest == 0 {
		return OpenOrEmpty(ctx, objects)
	}
	head, damageErr := OpenManifest(ctx, objects, newest)
	if !errors.Is(damageErr, ErrDamaged) {
		return head, damageErr
	}
	isProbed := false
	for count := uint64(1); count <= maxDamagedManifests; count++ {
		number := newest - count
		if number%manifestsPerPrefix == 0 {
			return openBeforePrefix(ctx, objects, newest, damageErr)
		}
		if head, err = OpenManifest(ctx, objects, number); err == nil {
			head.Number, head.IsDamaged, head.DamagedCount, head.IsProbe = newest, true, count, head.IsProbe || isProbed
			if count > 1 {
				head.PendingSnapshot = "" // A skipped manifest may have superseded it.
			}
			return head, nil
		} else if !errors.Is(err, ErrDamaged) {
			break
		}
		_, err = objects.ReadObject(ctx, formatProbeMarkerName(number))
		isProbed = isProbed || err == nil
		if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
			break
		}
	}
	return nil, damageErr
}

// openBeforePrefix is for a prefix whose manifests up to newest are all damaged. If it follows the shared prefix, the last manifest
// there stands in for them. Otherwise the result is damageErr.
func openBeforePrefix(ctx context.Context, objects objectstore.Store, newest uint64, damageErr error) (*Head, error) {
	number, err := findNewestInPrefix(ctx, objects, 0)
	if err != nil || isSharedNumber(newest) {
		return nil, damageErr
	}
	head, err := OpenManifest(ctx, objects, number)
	if err != nil || head.getNextNumber() != GetFirstManifestNumber(getPrefixGeneration(newest)) {
		return nil, damageErr
	}
	head.clearTransientFields()
	head.Number, head.IsDamaged, head.DamagedCount, head.PendingSnapshot = newest, true, newest%manifestsPerPrefix, ""
	return head, nil
}
