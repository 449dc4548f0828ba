package backup

import (
	"context"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// Archive brings the backup up to date, reads it back, and only then lets the nodes delete the block bodies up to
// height. It returns the archived height, which never decreases. A cluster that uploads to the location does these
// steps itself, and keeps the blocks readable.
func Archive(ctx context.Context, options Options, height block.Height) (block.Height, error) {
	stored, err := Write(ctx, options)
	if err != nil {
		return 0, err
	}
	settings, err := callMethod(ctx, options.Cluster, services.GetBackupSettings, new(pollardv1.GetBackupSettingsRequest))
	if err != nil {
		return 0, err
	}
	verifiedHeight := block.Height(settings.GetArchivedHeight())
	if height = max(height, verifiedHeight); height == 0 {
		return 0, nil
	}
	if settings.GetHistory().GetLocation() != "" {
		verifiedHeight = height - 1
	} else if settings.GetArchiveLocation() != options.Objects.String() {
		verifiedHeight = 0
	}
	if err := Verify(ctx, stored.Head, verifiedHeight+1, height, options.Progress); err != nil {
		return 0, err
	}
	entry, _, err := stored.NewReader().ReadBlock(ctx, height)
	if err != nil {
		return 0, err
	}
	_, err = callMethod(ctx, options.Cluster, services.SetArchive,
		&pollardv1.SetArchiveRequest{Location: options.Objects.String(), Height: uint64(height), ChainHash: entry.ChainHash.String()})
	if err != nil {
		return 0, err
	}
	return height, options.waitForHeight(ctx, "snapshot and read-back", height, func() (block.Height, bool, error) {
		settings, err := callMethod(ctx, options.Cluster, services.GetBackupSettings, new(pollardv1.GetBackupSettingsRequest))
		return block.Height(settings.GetArchivedHeight()), true, err
	})
}

// FindHeight returns the height of the last block that was ordered at or before at.
func FindHeight(ctx context.Context, cluster Cluster, at time.Time) (block.Height, error) {
	found, err := callMethod(ctx, cluster, services.FindHeight, &pollardv1.FindHeightRequest{Time: timestamppb.New(at)})
	return block.Height(found.GetHeight()), err
}
