package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/cluster/placement"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/history/substitution"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/forcedrecovery"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

var blockLossesTarget = configTarget{kind: "block losses"}

// discardLostBlocks continues each shard whose tip only lostNames have. It calls retire once it knows that it can, and before its first
// change. Otherwise it sets the response's WaitingFor, or returns the refusal.
func (s *Service) discardLostBlocks(ctx context.Context, lostNames []string, retire func() error, response *pollardv1.RecoverClusterResponse) error {
	recovery, obstacle, err := s.prepareSubstitutes(ctx, lostNames)
	response.WaitingFor = obstacle
	if err != nil || obstacle != "" {
		return convertSubstitutionError(ctx, err)
	}
	if err := retire(); err != nil {
		return err
	}
	if err := recovery.Commit(ctx); errors.Is(err, location.ErrConflict) {
		response.WaitingFor = "the upload has continued meanwhile"
		return nil
	} else if err != nil {
		return convertSubstitutionError(ctx, err)
	}
	substitutes, err := recovery.ListLastSubstitutes(ctx)
	if err != nil {
		return convertSubstitutionError(ctx, err)
	}
	_, err = s.changeTarget(ctx, blockLossesTarget, "discard lost blocks", func(config *wire.Config) error {
		if actual := config.GetHistory().GetLocation(); actual != recovery.GetOrderedView().Config.GetHistory().GetLocation() {
			return connect.Errorf(connect.CodeUnavailable, "the history location has changed to %q meanwhile", actual)
		}
		for _, last := range substitutes {
			if !chain.IsLostBlock(config, last.Shard, last.Number) {
				chain.RecordBlockLoss(config, last)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	view, err := s.readCurrentView(ctx)
	if err == nil {
		response.Losses = listOpenLosses(view.Config)
	}
	return err
}

// checkDiscardable precedes a forced recovery, which discardLostBlocks needs and which cannot be undone.
func (s *Service) checkDiscardable(ctx context.Context, config *wire.Config, shards []block.ShardID) error {
	objects, err := s.openHistoryLocation(config)
	if err == nil {
		err = substitution.CheckLocation(ctx, objects, s.Recovery.ChainID, config.GetHistory().GetSnapshot(), shards)
	}
	return convertSubstitutionError(ctx, err)
}

func (s *Service) prepareSubstitutes(ctx context.Context, lostNames []string) (_ *substitution.Recovery, obstacle string, _ error) {
	view, err := s.readCurrentView(ctx)
	if err != nil {
		return nil, "", err
	}
	objects, err := s.openHistoryLocation(view.Config)
	if err != nil {
		return nil, "", err
	}
	recovery, err := substitution.Open(ctx, s.Recovery.Sources, objects, view)
	if err != nil {
		return nil, "", err
	}
	reports, err := s.collectReports(ctx)
	if err != nil {
		return nil, "", err
	}
	if view, err = s.readCurrentView(ctx); err != nil {
		return nil, "", err
	} else if !haveSameHosts(view, recovery.GetOrderedView()) {
		return nil, "replicas have moved meanwhile", nil
	}
	heldNumbers, obstacle := placement.FindHeldNumbers(recovery.GetOrderedView(), recovery.GetUploadedView(), lostNames, reports)
	if obstacle != "" {
		return nil, obstacle, nil
	}
	return recovery, "", recovery.Prepare(ctx, heldNumbers)
}

func haveSameHosts(a, b *chain.View) bool {
	for shard := range block.ShardID(len(a.Shards)) {
		if !slices.Equal(chain.ListHosts(a.Config, shard), chain.ListHosts(b.Config, shard)) {
			return false
		}
	}
	return true
}

func (s *Service) openHistoryLocation(config *wire.Config) (objectstore.Store, error) {
	if config.GetHistory().GetLocation() == "" {
		return nil, fmt.Errorf("%w: the cluster has no history location, which must have the earlier blocks", substitution.ErrRefused)
	}
	return s.Recovery.OpenLocation(config.GetHistory().GetLocation())
}

func convertSubstitutionError(ctx context.Context, err error) error {
	switch {
	case err == nil || ctx.Err() != nil:
		return err
	case errors.Is(err, location.ErrDamaged), errors.Is(err, location.ErrNoBackup):
		return connect.Errorf(connect.CodeFailedPrecondition, "%v; check that the history location is mounted on every node, or repair it, and repeat the command. Otherwise %s",
			err, forcedrecovery.RestoreAdvice)
	case errors.Is(err, substitution.ErrRefused):
		return connect.Errorf(connect.CodeFailedPrecondition, "%v; %s", err, forcedrecovery.RestoreAdvice)
	}
	return rpc.WrapUnavailable(err)
}

// listOpenLosses returns the newest loss of each suspended shard.
func listOpenLosses(config *wire.Config) (losses []*pollardv1.BlockLoss) {
	for _, shard := range slices.Sorted(slices.Values(config.GetSuspendedShards())) {
		var newest *wire.BlockLoss
		for _, loss := range config.GetBlockLosses() {
			if loss.GetShard() == shard {
				newest = loss
			}
		}
		losses = append(losses, &pollardv1.BlockLoss{Shard: shard, FirstNumber: newest.GetFirstNumber(), LastNumber: newest.GetLastNumber(), FirstHeight: newest.GetFirstHeight()})
	}
	return losses
}

// ReopenShard implements pollard.v1.AdminService.
func (s *Service) ReopenShard(ctx context.Context, request *pollardv1.ReopenShardRequest) (*pollardv1.ChangeResponse, error) {
	shard := request.GetShard()
	return s.changeTarget(ctx, blockLossesTarget, fmt.Sprint("reopen shard ", shard), func(config *wire.Config) error {
		if !chain.HasLostBlocks(config, block.ShardID(shard)) {
			return connect.Errorf(connect.CodeFailedPrecondition, "shard %d has lost no block, so it is not suspended", shard)
		}
		config.SuspendedShards = removeElement(config.GetSuspendedShards(), shard)
		return nil
	})
}

// GetLostBlock implements pollard.v1.AdminService. It reads the history location, so it needs no replica of the shard.
func (s *Service) GetLostBlock(ctx context.Context, request *pollardv1.GetLostBlockRequest) (*pollardv1.GetLostBlockResponse, error) {
	view, err := s.readCurrentView(ctx)
	if err != nil {
		return nil, err
	}
	shard, number := block.ShardID(request.GetShard()), block.Number(request.GetNumber())
	if !chain.IsLostBlock(view.Config, shard, number) {
		return nil, connect.Errorf(connect.CodeNotFound, "block %d of shard %d is not lost", number, shard)
	}
	objects, err := s.openHistoryLocation(view.Config)
	if err != nil {
		return nil, convertSubstitutionError(ctx, err)
	}
	entry, body, err := substitution.ReadSubstitute(ctx, s.Recovery.Sources, objects, shard, number)
	if err != nil {
		return nil, convertSubstitutionError(ctx, err)
	}
	return describeSubstitute(view, &entry, body), nil
}

func describeSubstitute(view *chain.View, entry *block.Entry, body *block.Body) *pollardv1.GetLostBlockResponse {
	response := &pollardv1.GetLostBlockResponse{Height: uint64(entry.Height)}
	for index := range body.Operations {
		operation := &body.Operations[index]
		if !operation.IsRecovered() {
			continue
		}
		operation.VisitPayments(func(to block.AccountID, amount uint64) {
			credit := operation.NewCredit(to, amount)
			response.Debits = append(response.Debits, &pollardv1.RecoveredDebit{
				Id: credit.ID.String(), From: uint64(credit.From), To: uint64(to), Amount: amount, Kind: pollardv1.Kind(credit.Kind), IsPartlyLost: operation.IsPartlyLost(),
			})
		})
	}
	for _, change := range body.Substitute.DebtChanges {
		response.DebtChanges = append(response.DebtChanges, &pollardv1.DebtChange{Account: uint64(change.Account), Before: change.Before, After: change.After})
	}
	body.Substitute.Closures.VisitIndexes(func(index uint64) {
		response.ClosedAccounts = append(response.ClosedAccounts, uint64(view.GetAccountID(body.Shard, index)))
	})
	// Each substitute has the totals before the first one, so the last one lists the accounts of the whole loss.
	if !chain.IsLostBlock(view.Config, body.Shard, body.Number+1) {
		body.Substitute.Assets.VisitCreatedIndexes(body.Substitute.FirstAssets, func(index uint64) {
			response.LostAccounts = append(response.LostAccounts, uint64(view.GetAccountID(body.Shard, index)))
		})
	}
	return response
}
