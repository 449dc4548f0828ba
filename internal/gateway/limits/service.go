// Package limits serves the limit profiles and the UTC offset, which the chain's configuration holds.
package limits

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/timestamppb"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/auth"
	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/gateway/convert"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// maxRecordedRequests bounds wire.Config.LimitRequests, at 32 bytes each.
	maxRecordedRequests = 256
	// shardPollInterval is a fraction of the block interval and proof time that a shard needs for new rules.
	shardPollInterval = 50 * time.Millisecond
	// maxShardWait covers a failover and several 3 s proofs.
	maxShardWait = 30 * time.Second
)

// ChangeFunc commits the modifications that change makes to a copy of the current configuration. It calls change again after a
// conflict.
type ChangeFunc func(ctx context.Context, action string, change func(*wire.Config) error) error

// Service implements a part of pollard.v1.LedgerService.
type Service struct {
	ledger       *backend.Ledger
	changeConfig ChangeFunc
}

// NewService returns the service of one node.
func NewService(ledger *backend.Ledger, changeConfig ChangeFunc) *Service {
	return &Service{ledger: ledger, changeConfig: changeConfig}
}

// SetLimitProfile implements pollard.v1.LedgerService.
func (s *Service) SetLimitProfile(ctx context.Context, request *pollardv1.SetLimitProfileRequest) (*pollardv1.SetLimitProfileResponse, error) {
	var profile block.Profile
	var err error
	profile.Code, err = convert.ParseAccountCode(request.GetCode())
	if err == nil {
		profile.Limits, err = block.ParseLimits([...]*uint64{
			request.DailyDebitLimit, request.MonthlyDebitLimit, request.DailyCreditLimit, request.MonthlyCreditLimit, request.MaxBalance,
		})
	}
	switch caller := auth.GetCaller(ctx); {
	case err != nil:
		return nil, connect.NewError(connect.CodeInvalidArgument, err.Error())
	case !caller.HasEveryPayer():
		return nil, connect.Errorf(connect.CodePermissionDenied, "a profile applies to any account, but token %q has a list of payers", caller.Name)
	}
	height, err := s.changeRules(ctx, request.GetId(), "setting a limit profile", func(config *wire.Config, rules *block.LimitRules) (*block.LimitRules, any, error) {
		var exists bool
		profile.Asset, exists = chain.ListAssets(config).Find(request.GetAsset())
		if !exists {
			return nil, nil, fmt.Errorf("asset %.*q does not exist", convert.MaxQuotedBytes, request.GetAsset())
		}
		next, err := rules.WithProfile(profile)
		return next, profile, err
	})
	return &pollardv1.SetLimitProfileResponse{Height: uint64(height)}, err
}

// SetUtcOffset implements pollard.v1.LedgerService.
func (s *Service) SetUtcOffset(ctx context.Context, request *pollardv1.SetUtcOffsetRequest) (*pollardv1.SetUtcOffsetResponse, error) {
	offset, err := block.ParseUTCOffset(request.GetUtcOffset())
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err.Error())
	}
	height, err := s.changeRules(ctx, request.GetId(), "setting the UTC offset", func(_ *wire.Config, rules *block.LimitRules) (*block.LimitRules, any, error) {
		return rules.WithOffset(offset), offset, nil
	})
	return &pollardv1.SetUtcOffsetResponse{Height: uint64(height)}, err
}

// rulesChange returns the rules after a request, and the request's values. Its error means that the request is invalid.
type rulesChange func(*wire.Config, *block.LimitRules) (next *block.LimitRules, values any, _ error)

// changeRules applies the request with idText at most once, and returns a height at which every shard has the result.
func (s *Service) changeRules(ctx context.Context, idText, action string, change rulesChange) (block.Height, error) {
	id, err := convert.ParseID("id", idText)
	if err != nil {
		return 0, connect.NewError(connect.CodeInvalidArgument, err.Error())
	}
	if err := s.ledger.CheckWritable(); err != nil {
		if findRequest(s.ledger.GetConfig(), id) >= 0 {
			err = rpc.MarkRecentRefusal(err)
		}
		return 0, err
	}
	var rules *block.LimitRules
	err = s.changeConfig(ctx, action, func(config *wire.Config) error {
		if err := version.RequireActive(chain.GetActiveVersion(config), version.V5, action); err != nil {
			return err
		}
		rules = chain.GetLimitRules(config)
		next, values, err := change(config, rules)
		if err != nil {
			return connect.NewError(connect.CodeInvalidArgument, err.Error())
		}
		isNew, err := recordRequest(config, id, values)
		if isNew {
			rules, config.LimitRules = next, next.GetEncoding()
		}
		return err
	})
	if err != nil {
		return 0, err
	}
	return s.waitForShards(ctx, rules.GetID().Version)
}

// findRequest returns the index of id in config.LimitRequests, or -1.
func findRequest(config *wire.Config, id block.OperationID) int {
	return slices.IndexFunc(config.GetLimitRequests(), func(record []byte) bool { return bytes.HasPrefix(record, id[:]) })
}

// recordRequest adds the request to config, unless that has its id.
func recordRequest(config *wire.Config, id block.OperationID, values any) (isNew bool, _ error) {
	hash := sha256.Sum256(fmt.Append(nil, values))
	record := slices.Concat(id[:], hash[:len(id)])
	switch index := findRequest(config, id); {
	case index < 0:
		config.LimitRequests = append(config.LimitRequests[max(len(config.LimitRequests)+1-maxRecordedRequests, 0):], record)
		return true, nil
	case !bytes.Equal(config.LimitRequests[index], record):
		return false, connect.Errorf(connect.CodeAlreadyExists, "id %s was already used by a request with other fields", id)
	}
	return false, nil
}

// waitForShards returns a height at which every shard has the rules with rulesVersion, or later ones.
func (s *Service) waitForShards(ctx context.Context, rulesVersion uint64) (block.Height, error) {
	ctx, cancel := context.WithTimeout(ctx, rpc.ComputeTimeout(ctx, maxShardWait))
	defer cancel()
	request := &wire.ShardQuery{Query: &wire.ShardQuery_RulesVersion{RulesVersion: new(wire.RulesVersionQuery)}}
	var group errgroup.Group
	for shard := range block.ShardID(s.ledger.ShardCount) {
		group.Go(func() error {
			for ; ctx.Err() == nil; time.Sleep(shardPollInterval) {
				answer, err := s.ledger.QueryShard(ctx, shard, s.ledger.Chain.View().Height, request)
				if err == nil && answer.GetRulesVersion() >= rulesVersion {
					return nil
				}
			}
			return connect.Errorf(connect.CodeUnavailable, "the chain has the change, but shard %d has not yet applied it: resend the request", shard)
		})
	}
	if err := group.Wait(); err != nil {
		return 0, err
	}
	return s.ledger.Chain.View().Height, nil
}

// GetLimitProfiles implements pollard.v1.LedgerService.
func (s *Service) GetLimitProfiles(ctx context.Context, _ *pollardv1.GetLimitProfilesRequest) (*pollardv1.GetLimitProfilesResponse, error) {
	if _, err := s.ledger.ReadCurrentHeight(ctx); err != nil {
		return nil, err
	}
	config := s.ledger.Chain.View().Config
	rules := chain.GetLimitRules(config)
	response := &pollardv1.GetLimitProfilesResponse{UtcOffset: rules.GetOffset().String()}
	for _, ended := range config.GetEndedUtcOffsets() {
		response.EndedUtcOffsets = append(response.EndedUtcOffsets, &pollardv1.EndedUtcOffset{
			UtcOffset: block.UTCOffset(ended.GetMinutes()).String(), EndedAt: timestamppb.New(block.Timestamp(ended.GetEndedAt()).Time()),
		})
	}
	for _, profile := range rules.ListProfiles() {
		amounts := profile.Limits.ListAmounts()
		response.Profiles = append(response.Profiles, &pollardv1.LimitProfile{
			Asset: chain.ListAssets(config).Get(profile.Asset).GetCode(), Code: uint32(profile.Code), MaxBalance: amounts[block.MaxBalanceLimit],
			DailyDebitLimit: amounts[block.DailyDebitLimit], MonthlyDebitLimit: amounts[block.MonthlyDebitLimit],
			DailyCreditLimit: amounts[block.DailyCreditLimit], MonthlyCreditLimit: amounts[block.MonthlyCreditLimit],
		})
	}
	return response, nil
}
