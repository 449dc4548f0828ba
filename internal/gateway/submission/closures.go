package submission

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/auth"
	"github.com/pollard-pay/pollard/internal/gateway/convert"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// maxEscrowSearchTime bounds how long the search for escrows delays a call of closures.
const maxEscrowSearchTime = 10 * time.Second

type closureParser = func(*pollardv1.FreezeChange, *block.Operation) error

// newClosureParser returns a parser that refuses the closure of an account with an open escrow, whose money may return. Only the
// escrow's coordinator knows of it. The refusal is temporary: once the escrow has ended, the account's own shard can decide.
func (s *Service) newClosureParser(ctx context.Context, changes []*pollardv1.FreezeChange) closureParser {
	parse := convert.NewChangeParser(block.KindCloseAccount)
	findRefusals := sync.OnceValues(func() (map[block.AccountID]error, error) { return s.findOpenEscrows(ctx, changes) })
	return func(change *pollardv1.FreezeChange, operation *block.Operation) error {
		if err := parse(change, operation); err != nil || !auth.GetCaller(ctx).HasPayer(operation.From) {
			return err
		}
		refusals, err := findRefusals()
		if err != nil {
			return convert.NewRefusalError(receipt.RefusalUnavailable, "the search for the account's open escrows has failed: "+err.Error())
		}
		return refusals[operation.From]
	}
}

// findOpenEscrows returns the refusal of each account of changes that has an escrow which was final before the call, and is still open.
func (s *Service) findOpenEscrows(ctx context.Context, changes []*pollardv1.FreezeChange) (map[block.AccountID]error, error) {
	if chain.GetActiveVersion(s.ledger.GetConfig()) < version.V6 {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, rpc.ComputeTimeout(ctx, maxEscrowSearchTime))
	defer cancel()
	height, err := s.ledger.ReadCurrentHeight(ctx)
	if err != nil {
		return nil, err
	}
	escrows := new(wire.EscrowsQuery)
	for _, change := range changes {
		escrows.Payers = append(escrows.Payers, change.GetAccount())
	}
	request, answers := &wire.ShardQuery{Query: &wire.ShardQuery_Escrows{Escrows: escrows}}, make([]*wire.ShardAnswer, s.ledger.ShardCount)
	var group errgroup.Group
	for shard := range block.ShardID(s.ledger.ShardCount) {
		if slices.ContainsFunc(escrows.Payers, func(payer uint64) bool { return block.AccountID(payer).Shard(s.ledger.ShardCount) != shard }) {
			group.Go(func() (err error) {
				answers[shard], err = s.ledger.QueryShard(ctx, shard, height, request)
				return err
			})
		}
	}
	err = group.Wait()
	refusals := make(map[block.AccountID]error)
	for shard, answer := range answers {
		for _, payer := range answer.GetEscrowPayers() {
			message := fmt.Sprintf("account %d has a linked transfer in escrow on shard %d: resend the closure once that has ended", payer, shard)
			refusals[block.AccountID(payer)] = convert.NewRefusalError(receipt.RefusalUnavailable, message)
		}
	}
	return refusals, err
}
