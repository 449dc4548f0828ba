package backup

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect/v2"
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
	archivedHeight := block.Height(settings.GetArchivedHeight())
	height = max(height, archivedHeight)
	switch {
	case historyLocation == "":
		historyLocation, err = options.Objects.String(), adoptBackup(ctx, options, stored.Head, height)
	case height == archivedHeight && height <= stored.GetLastLostHeight():
		return height, nil
	case height > 0: // The nodes read their own location back.
		err = Verify(ctx, stored.Head, height, height, options.Progress)
	}
	if err != nil || height == 0 {
		return 0, err
	}
	return raiseArchivedHeight(ctx, options, stored.Head, historyLocation, height)
}

// adoptBackup verifies the blocks of head up to height, which may be 0, and makes its location the cluster's.
func adoptBackup(ctx context.Context, options Options, head *location.Head, height block.Height) error {
	if err := Verify(ctx, head, 1, height, options.Progress); err != nil {
		return err
	}
	var age time.Duration
	if head.Height > 0 {
		entry, _, err := head.NewReader().ReadBlock(ctx, max(height, 1))
		if err != nil {
			return err
		}
		age = time.Since(entry.Timestamp.Time())
	}
	return setHistoryLocation(ctx, options.Cluster, head, age)
}

// raiseArchivedHeight requests the expiry of the blocks up to height, and waits for it.
func raiseArchivedHeight(ctx context.Context, options Options, head *location.Head, historyLocation string, height block.Height) (block.Height, error) {
	getArchivedHeight := func() (_ block.Height, isValid bool, _ error) {
		settings, err := callMethod(ctx, options.Cluster, services.GetBackupSettings, new(pollardv1.GetBackupSettingsRequest))
		return block.Height(settings.GetArchivedHeight()), true, err
	}
	entry, _, err := head.NewReader().ReadBlock(ctx, height)
	if err != nil {
		return 0, err
	}
	request := &pollardv1.SetArchiveRequest{Location: historyLocation, Height: uint64(height), ChainHash: entry.ChainHash.String()}
	if err := changeConfig(ctx, options.Cluster, services.SetArchive, request); err != nil {
		// The cluster refuses a height that its own expiry has passed meanwhile.
		if archivedHeight, _, readErr := getArchivedHeight(); connect.CodeOf(err) == connect.CodeFailedPrecondition && readErr == nil && archivedHeight > height {
			return archivedHeight, nil
		}
		return 0, err
	}
	return height, options.waitForHeight(ctx, "snapshot and read-back", height, getArchivedHeight)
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
