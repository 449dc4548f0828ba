package backup

import (
	"context"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/objectstore"
)

// Archive brings the backup in objects up to date, reads it back, and only then lets the nodes delete the
// block bodies up to height. It returns the archived height, which never decreases.
func Archive(ctx context.Context, cluster Cluster, objects objectstore.Store, height block.Height, report ProgressFunc) (block.Height, error) {
	if _, err := Write(ctx, cluster, objects, report); err != nil {
		return 0, err
	}
	settings, err := callMethod(ctx, cluster, services.GetBackupSettings, new(pollardv1.GetBackupSettingsRequest))
	if err != nil {
		return 0, err
	}
	verifiedHeight := block.Height(settings.GetArchivedHeight())
	if height = max(height, verifiedHeight); height == 0 {
		return 0, nil
	}
	if settings.GetArchiveLocation() != objects.String() {
		verifiedHeight = 0
	}
	stored, err := Open(ctx, objects)
	if err != nil {
		return 0, err
	}
	if err := stored.Verify(ctx, verifiedHeight+1, height, report); err != nil {
		return 0, err
	}
	var entry block.Entry
	for raw, err := range stored.ReadBlocks(ctx, height, height) {
		if err == nil {
			entry, err = block.DecodeEntry(raw.GetEntry())
		}
		if err != nil {
			return 0, err
		}
	}
	_, err = callMethod(ctx, cluster, services.SetArchive,
		&pollardv1.SetArchiveRequest{Location: objects.String(), Height: uint64(height), ChainHash: entry.ChainHash.String()})
	return height, err
}

// FindHeight returns the height of the last block that was ordered at or before at.
func FindHeight(ctx context.Context, cluster Cluster, at time.Time) (block.Height, error) {
	found, err := callMethod(ctx, cluster, services.FindHeight, &pollardv1.FindHeightRequest{Time: timestamppb.New(at)})
	return block.Height(found.GetHeight()), err
}
