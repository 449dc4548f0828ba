package location

import (
	"context"
	"errors"

	"github.com/pollard-pay/pollard/internal/platform/objectstore"
)

// maxDamagedManifests bounds the requests of a node all of whose reads are corrupt. It covers a minute of uploads.
const maxDamagedManifests = 64

// OpenBeforeDamage is Open, but stands in for damaged newest manifests with the last intact one. A takeover always follows
// a probe, so the result has IsProbe if that one is a probe or a later one has a probe's marker. Otherwise the owner is still
// the result's, unless the location was reclaimed or a release that writes no marker has probed it.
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
	for count := uint64(1); count < newest && count <= maxDamagedManifests; count++ {
		if head, err = OpenManifest(ctx, objects, newest-count); err == nil {
			head.Number, head.IsDamaged, head.DamagedCount, head.IsProbe = newest, true, count, head.IsProbe || isProbed
			if count > 1 {
				head.PendingSnapshot = "" // A skipped manifest may have superseded it.
			}
			return head, nil
		} else if !errors.Is(err, ErrDamaged) {
			break
		}
		_, err = objects.ReadObject(ctx, formatProbeMarkerName(newest-count))
		if isProbed = isProbed || err == nil; err != nil && !errors.Is(err, objectstore.ErrNotFound) {
			break
		}
	}
	return nil, damageErr
}
