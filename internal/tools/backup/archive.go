package backup

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/admin"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// Archive lets the nodes delete the blocks up to height, which they then read from the location. If the cluster has no history
// location, it brings the backup up to date, verifies it, and makes it that location. It returns the archived height, which
// never decreases.
func Archive(ctx context.Context, options Options, height block.Height) (block.Height, error) {
	settings, err := callMethod(ctx, options.Cluster, services.GetBackupSettings, new(pollardv1.GetBackupSettingsRequest))
	if err != nil {
		return 0, err
	}
	historyLocation := settings.GetHistory().GetLocation()
	if historyLocation != "" && !isSameLocation(historyLocation, options.Objects.String()) {
		return 0, fmt.Errorf("the nodes read old blocks from %s, so that is the only possible archive", historyLocation)
	}
	stored, err := Write(ctx, options)
	if err != nil {
		return 0, err
	}
	height = max(height, block.Height(settings.GetArchivedHeight()))
	if height == 0 {
		return 0, nil
	}
	firstVerified := height // The nodes read their own location back.
	if historyLocation == "" {
		firstVerified = 1
	}
	if err := Verify(ctx, stored.Head, firstVerified, height, options.Progress); err != nil {
		return 0, err
	}
	entry, _, err := stored.NewReader().ReadBlock(ctx, height)
	if err != nil {
		return 0, err
	}
	if historyLocation == "" {
		historyLocation = options.Objects.String()
		if err := setHistoryLocation(ctx, options.Cluster, stored.Head, time.Since(entry.Timestamp.Time())); err != nil {
			return 0, err
		}
	}
	request := &pollardv1.SetArchiveRequest{Location: historyLocation, Height: uint64(height), ChainHash: entry.ChainHash.String()}
	if err := changeConfig(ctx, options.Cluster, services.SetArchive, request); err != nil {
		return 0, err
	}
	return height, options.waitForHeight(ctx, "snapshot and read-back", height, func() (block.Height, bool, error) {
		settings, err := callMethod(ctx, options.Cluster, services.GetBackupSettings, new(pollardv1.GetBackupSettingsRequest))
		return block.Height(settings.GetArchivedHeight()), true, err
	})
}

// setHistoryLocation makes the location of head the cluster's. The retention is at least age, so nothing expires at once
// that the operator has not archived.
func setHistoryLocation(ctx context.Context, cluster Cluster, head *location.Head, age time.Duration) error {
	const day = 24 * time.Hour
	retention := max(admin.DefaultLocalRetention, age.Truncate(day)+day)
	err := changeConfig(ctx, cluster, services.SetHistory, &pollardv1.SetHistoryRequest{
		Settings: &pollardv1.HistorySettings{Location: head.Objects().String(), LocalRetention: durationpb.New(retention)}, MinHeight: uint64(head.Height),
	})
	if err != nil {
		return fmt.Errorf("%s has the backup, but nothing was deleted. The nodes must read archived blocks from there, and 'pollard cluster set-history' failed: %w",
			head.Objects(), err)
	}
	return nil
}

// changeConfig is callMethod for a change that an abandoned attempt must not repeat after a later one.
func changeConfig[Request, Response any](ctx context.Context, cluster Cluster, method func(services, context.Context, Request) (Response, error), request Request) error {
	_, err := callMethod(ctx, cluster, func(clients services, ctx context.Context, request Request) (response Response, err error) {
		err = admin.CallAtConfigVersion(ctx, func(ctx context.Context) (err error) {
			response, err = method(clients, ctx, request)
			return err
		})
		return response, err
	}, request)
	return err
}

// FindHeight returns the height of the last block that was ordered at or before at.
func FindHeight(ctx context.Context, cluster Cluster, at time.Time) (block.Height, error) {
	found, err := callMethod(ctx, cluster, services.FindHeight, &pollardv1.FindHeightRequest{Time: timestamppb.New(at)})
	return block.Height(found.GetHeight()), err
}
