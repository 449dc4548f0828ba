package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/convert"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// DefaultLocalRetention is how long history stays on the local disks, unless the operator sets another time.
const DefaultLocalRetention = 7 * 24 * time.Hour

// moveRecordTimeout limits the wait for a former location, whose outage may be the reason for the move.
const moveRecordTimeout = 3 * time.Second

var errExpiredHistoryMissing = errors.New("the location lacks expired history")

// SetHistory implements pollard.v1.BackupService.
func (s *BackupService) SetHistory(ctx context.Context, request *pollardv1.SetHistoryRequest) (*pollardv1.SetHistoryResponse, error) {
	if request.GetReclaim() {
		return nil, connect.NewError(connect.CodeInvalidArgument, "reclaim is no longer supported: continue the ledger with 'pollard restore'")
	}
	view, err := s.Admin.readCurrentView(ctx)
	if err != nil {
		return nil, err
	}
	currentLocation := view.Config.GetHistory().GetLocation()
	target, err := parseHistoryLocation(cmp.Or(request.GetSettings().GetLocation(), currentLocation))
	retention := request.GetSettings().GetLocalRetention()
	if err == nil && retention != nil && (!retention.IsValid() || retention.AsDuration() < 0) {
		err = errors.New("localRetention is invalid or negative")
	}
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err.Error())
	}
	var move locationMove
	if move.head, err = s.prepareLocation(ctx, target, request); err == nil && target != currentLocation {
		err = move.prepare(ctx, view.Config)
	}
	switch {
	case connect.CodeOf(err) == connect.CodeAborted, connect.CodeOf(err) == connect.CodeUnavailable && request.GetDiscardLostHistory():
		return nil, err
	case err != nil:
		return nil, connect.NewError(connect.CodeFailedPrecondition, err.Error())
	}
	response := new(pollardv1.SetHistoryResponse)
	changed, err := s.Admin.changeTarget(ctx, historyTarget, "set history", func(config *wire.Config) error {
		if request.GetSettings().GetLocation() == "" && config.GetHistory().GetLocation() != currentLocation {
			return connect.NewError(connect.CodeUnavailable, "the history location has changed meanwhile: repeat the call")
		}
		currentRetention := DefaultLocalRetention
		if config.GetHistory() != nil {
			currentRetention = time.Duration(config.GetHistory().GetRetentionMicros()) * time.Microsecond
		}
		response.Settings = &pollardv1.HistorySettings{Location: target, LocalRetention: cmp.Or(retention, durationpb.New(currentRetention))}
		err := checkNotReplaced(config)
		if err == nil {
			err = move.apply(ctx, config)
		}
		if err != nil {
			return connect.NewError(connect.CodeFailedPrecondition, err.Error())
		}
		history := config.History
		history.Location, history.RetentionMicros = target, uint64(response.GetSettings().GetLocalRetention().AsDuration().Microseconds())
		if config.GetArchivedHeight() > 0 {
			config.ArchiveLocation = target
		}
		response.LostRanges = convert.BuildLostRanges(history)
		return nil
	})
	if err == nil && currentLocation != "" && currentLocation != target && chain.GetActiveVersion(view.Config) >= version.V6 {
		recorded := location.Move{Generation: view.Generation(), ConfigVersion: changed.GetConfigVersion(), Target: target}
		if err := s.recordMove(ctx, currentLocation, view.ChainID, recorded); err != nil {
			s.Admin.logger.Warn("the former history location has no record of the move", "location", currentLocation, "error", err)
		}
	}
	return response, err
}

// recordMove lets a restore from an earlier backup, which names only formerLocation, find the present one.
func (s *BackupService) recordMove(ctx context.Context, formerLocation string, chainID block.Hash, move location.Move) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), moveRecordTimeout)
	defer cancel()
	objects, err := s.OpenLocation(formerLocation)
	if err != nil {
		return err
	}
	head, err := location.OpenForRestore(ctx, objects)
	if err != nil {
		return err
	}
	if head.ChainID != chainID.String() {
		return fmt.Errorf("it has chain %s, expected %s", head.ChainID, chainID)
	}
	return head.RecordMove(ctx, move)
}

func parseHistoryLocation(text string) (string, error) {
	if text == "" {
		return "", errors.New("the cluster has no history location yet, so location (--location) is required")
	}
	if len(text) > maxLocationBytes {
		return "", fmt.Errorf("location has %d bytes, above the limit of %d", len(text), maxLocationBytes)
	}
	normalized, err := objectstore.Normalize(text)
	if err == nil && !filepath.IsAbs(text) && !strings.Contains(text, "://") {
		return "", fmt.Errorf("location %q is a relative path, which would name another directory on each node", text)
	}
	return normalized, err
}

// prepareLocation returns the newest head of a location that this node can write and the cluster may continue, and that reaches the request's height.
func (s *BackupService) prepareLocation(ctx context.Context, target string, request *pollardv1.SetHistoryRequest) (*location.Head, error) {
	objects, err := s.OpenLocation(target)
	if err != nil {
		return nil, fmt.Errorf("in the nodes' environment, %w", err)
	}
	head, err := location.OpenOrEmpty(ctx, objects)
	if err != nil {
		return nil, err
	}
	if minHeight := block.Height(request.GetMinHeight()); head.Height < minHeight {
		return nil, fmt.Errorf("this node finds height %d at %s, expected at least %d: mount that directory on every node, or use S3", head.Height, objects, minHeight)
	}
	view, err := s.Admin.readCurrentView(ctx)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(s.Admin.checkConfigVersion(ctx, historyTarget, view.Config.GetVersion(), false), checkNotReplaced(view.Config)); err != nil {
		return nil, err
	}
	cluster := location.Cluster{
		ChainID: view.ChainID.String(), Height: view.Height, Generation: view.Generation(), MayReplace: view.MayContinueUploads,
		ReadChainHash: func(height block.Height) (string, error) { return s.readChainHash(ctx, view, height) },
	}
	if head, err = relistExpiredHistory(ctx, view.Config, cluster, head); err != nil {
		return nil, err
	}
	if err := head.CheckContinuation(ctx, cluster); err != nil {
		return nil, err
	}
	if err := location.CheckConditionalWrites(ctx, objects); err != nil {
		return nil, err
	}
	if request.GetDiscardLostHistory() && head.IsEmpty() && view.Config.GetArchivedHeight() > 0 {
		return s.startAfterLoss(ctx, view.Config, head)
	}
	return head, nil
}

// relistExpiredHistory returns head, unless that is the cluster's own location and has lost every manifest from which
// the cluster could continue. It then writes one, if the objects that those listed still exist.
func relistExpiredHistory(ctx context.Context, config *wire.Config, cluster location.Cluster, head *location.Head) (*location.Head, error) {
	history := config.GetHistory()
	isOwn := head.Objects().String() == history.GetLocation() && head.ChainID == cluster.ChainID && !head.IsOwnedByOther(cluster.Generation)
	if !isOwn || history.GetVerifiedChainHash() == "" || history.GetColdHeight() == 0 {
		return head, nil
	}
	refusal := continueHistory(ctx, proto.CloneOf(config), head)
	if !errors.Is(refusal, errExpiredHistoryMissing) {
		return head, nil
	}
	// Below the verified height the cluster may lack the chain hash, and the search for the later chunks checks it instead.
	if uint64(head.Height) >= history.GetVerifiedHeight() {
		if err := head.CheckContinuation(ctx, cluster); err != nil {
			return nil, err
		}
	}
	relisted, err := head.RelistVerified(ctx, config, cluster.Generation)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", refusal, err)
	}
	return relisted, nil
}

// checkNotReplaced keeps a replaced cluster from writing its history to any location.
func checkNotReplaced(config *wire.Config) error {
	if chain.IsReplaced(config) {
		return fmt.Errorf("%s has fenced this cluster for good: stop it, and use a cluster that is restored from there", config.GetHistory().GetLocation())
	}
	return nil
}

// continueHistory keeps what config records as verified if head has it, and otherwise goes back to the location's own
// snapshot, or starts anew. It returns an error if that would lose blocks which the nodes have deleted.
func continueHistory(ctx context.Context, config *wire.Config, head *location.Head) error {
	history, objects := config.GetHistory(), head.Objects()
	if history != nil {
		history.FirstOwnedManifest = min(history.GetFirstOwnedManifest(), head.Number) // A later takeover must fence.
	}
	if number := history.GetVerifiedManifest(); number != 0 {
		verified, err := location.OpenManifest(ctx, objects, number)
		if snapshot := history.GetSnapshot(); err == nil && snapshot != nil {
			_, err = verified.ReadSnapshot(ctx, snapshot.GetName())
		}
		if err == nil && uint64(verified.Height) == history.GetVerifiedHeight() && (objects.String() == history.GetLocation() || verified.IsCopy()) {
			return nil
		}
		if err != nil && !errors.Is(err, location.ErrDamaged) {
			return err
		}
	}
	if chain.GetColdHeight(config) > 0 || len(head.LostRanges) > 0 {
		base, snapshot, err := head.FindVerifiedBase(ctx, history, block.Height(config.GetArchivedHeight()))
		if err != nil {
			return err
		}
		if base != nil {
			config.History = cmp.Or(history, new(wire.HistoryConfig))
			base.RecordVerified(config, snapshot)
			config.History.DamagedManifest = 0
			return nil
		}
	}
	if chain.GetColdHeight(config) > 0 || uint64(head.Height) < config.GetArchivedHeight() {
		return fmt.Errorf("%w: the blocks up to height %d, or their snapshot, are only in %s: copy all its objects to %s first. "+
			"If it has those blocks already, as a backup may, give it a snapshot with 'pollard backup --repair', without --without-cluster. "+
			"If they are lost for good, pass --discard-lost-history with an empty location",
			errExpiredHistoryMissing, config.GetArchivedHeight(), config.GetArchiveLocation(), objects)
	}
	config.History = new(wire.HistoryConfig)
	return nil
}
