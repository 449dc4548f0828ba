// Package history serves statements, feeds, exports, blocks and evidence. It reads headers from the orderers,
// and bodies from the shards.
package history

import (
	"cmp"
	"context"
	"fmt"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/gateway/lookup"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/evidence"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

// Service implements the history methods of pollard.v1.LedgerService.
type Service struct {
	ledger  *backend.Ledger
	lookups *lookup.Service
}

// NewService returns the service of one node.
func NewService(ledger *backend.Ledger) *Service {
	return &Service{ledger: ledger, lookups: lookup.NewService(ledger)}
}

// maxRawResponseBytes keeps a response under the 4 MiB that clients accept by default.
const maxRawResponseBytes = 3 << 20

// These are estimates of the memory of a chain record and of one unit of a body's weight, each with its part of a response.
const (
	recordBytes = 2 << 10
	weightBytes = 512
)

// GetChain implements LedgerService.
func (s *Service) GetChain(ctx context.Context, request *pollardv1.GetChainRequest) (*pollardv1.GetChainResponse, error) {
	if err := s.ledger.CheckGeneration(ctx, request.Generation, request.GetHeight()); err != nil {
		return nil, err
	}
	height, err := s.ledger.ResolveHeight(ctx, request.Height)
	if err != nil {
		return nil, err
	}
	chainHash, err := s.readChainHash(ctx, height)
	if err != nil {
		return nil, err
	}
	genesis, err := evidence.EncodeGenesis(s.ledger.Node.Genesis())
	return &pollardv1.GetChainResponse{
		ChainId: s.ledger.Chain.View().ChainID.String(), Height: uint64(height), ChainHash: chainHash.String(),
		Genesis: genesis, Supply: s.ledger.Node.Genesis().GetSupply(), Generation: s.ledger.GetGeneration(),
	}, err
}

// FindHeight implements LedgerService.
func (s *Service) FindHeight(ctx context.Context, request *pollardv1.FindHeightRequest) (*pollardv1.FindHeightResponse, error) {
	if !request.GetTime().IsValid() {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "time is missing or not in the years 1 to 9999")
	}
	at := block.NewTimestamp(request.GetTime().AsTime())
	if s.ledger.Chain.View().GetNewestTime() <= at {
		if _, err := s.ledger.ReadCurrentHeight(ctx); err != nil {
			return nil, err
		}
	}
	isFinal := s.ledger.Chain.View().GetNewestTime() > at
	height, err := rpc.Await(ctx, func(done func(block.Height, error)) { s.ledger.Chain.FindHeight(at, done) })
	if endHeight, hasEnded := s.ledger.Chain.View().GetEndHeight(); hasEnded && height >= endHeight {
		isFinal = false // Ledger time goes on here, but the ledger's next block is in another cluster.
	}
	return &pollardv1.FindHeightResponse{Height: uint64(height), Final: isFinal, Generation: s.ledger.GetGeneration()}, err
}

// ListRawBlocks implements LedgerService.
func (s *Service) ListRawBlocks(ctx context.Context, request *pollardv1.ListRawBlocksRequest) (*pollardv1.ListRawBlocksResponse, error) {
	limit, err := resolvePageLimit(ctx, request.GetLimit(), query.MaxBodiesCount, query.MaxBodiesCount)
	if err != nil {
		return nil, err
	}
	first := block.Height(max(request.GetFromHeight(), 1))
	last, err := s.ledger.ReachHeight(ctx, "fromHeight", uint64(first))
	if err != nil {
		return nil, err
	}
	if last, err = s.limitToSurviving(ctx, first, min(last, first+block.Height(limit)-1)); err != nil {
		return nil, err
	}
	records, err := s.readRecords(ctx, first, last, true)
	if err != nil {
		return nil, err
	}
	bodies, err := s.readBodies(ctx, records)
	if err != nil {
		return nil, err
	}
	response, size := new(pollardv1.ListRawBlocksResponse), 0
	for index, body := range bodies {
		record := &records[index]
		raw, err := location.NewRawBlock(&record.Entry, record.Proof, body, record.Config)
		if err != nil {
			return nil, err
		}
		size += proto.Size(raw)
		if size > maxRawResponseBytes && index > 0 {
			break
		}
		response.Blocks = append(response.Blocks, raw)
	}
	admission.ChargeRead(ctx, len(response.Blocks))
	return response, nil
}

func resolvePageLimit(ctx context.Context, limit, defaultLimit, maxLimit uint32) (uint32, error) {
	if limit > maxLimit {
		return 0, connect.Errorf(connect.CodeInvalidArgument, "limit %d is above the maximum of %d", limit, maxLimit)
	}
	return admission.LimitPageSize(ctx, cmp.Or(limit, defaultLimit)), nil
}

// listRecords returns up to limit records from the height first on.
func (s *Service) listRecords(ctx context.Context, first block.Height, limit int, withProofs bool) ([]client.ChainRecord, error) {
	if err := admission.Reserve(ctx, int64(limit)*recordBytes); err != nil {
		return nil, err
	}
	release, err := admission.AcquireSlot(ctx)
	if err != nil {
		return nil, err
	}
	defer release()
	return rpc.Await(ctx, func(done func([]client.ChainRecord, error)) {
		s.ledger.Chain.ListEntries(first, limit, withProofs, done)
	})
}

// readRecords returns the records of the heights first to last, which the node has seen ordered.
func (s *Service) readRecords(ctx context.Context, first, last block.Height, withProofs bool) ([]client.ChainRecord, error) {
	count := int(last + 1 - first)
	records, err := s.listRecords(ctx, first, count, withProofs)
	if err == nil && len(records) != count {
		return nil, fmt.Errorf("the chain has %d records from height %d, expected %d", len(records), first, count)
	}
	return records, err
}

// visitEntries calls visit with the entries of the heights first to last, and holds their memory only meanwhile.
func (s *Service) visitEntries(ctx context.Context, first, last block.Height, visit func(*block.Entry)) error {
	records, err := s.readRecords(ctx, first, last, false)
	if err != nil {
		return err
	}
	defer admission.Release(ctx, int64(len(records))*recordBytes)
	for index := range records {
		visit(&records[index].Entry)
	}
	return nil
}

func (s *Service) readChainHash(ctx context.Context, height block.Height) (block.Hash, error) {
	switch view := s.ledger.Chain.View(); height {
	case 0:
		return view.ChainID, nil
	case view.Height:
		return view.ChainHash, nil
	case chain.GetColdHeight(view.Config): // The orderers keep that record.
	default:
		if _, err := s.limitToSurviving(ctx, height, height); err != nil {
			return block.Hash{}, err
		}
	}
	records, err := s.readRecords(ctx, height, height, false)
	if err != nil {
		return block.Hash{}, err
	}
	return records[0].Entry.ChainHash, nil
}

// readBodies returns the encoded bodies of the longest prefix of records within query.MaxBodiesWeight.
// records have consecutive heights.
func (s *Service) readBodies(ctx context.Context, records []client.ChainRecord) ([][]byte, error) {
	shardPositions, count, unindexedCount, weight := make(map[block.ShardID][]int), 0, 0, 0
	for ; count < len(records); count++ {
		header := &records[count].Entry.Header
		if weight+header.Weight > query.MaxBodiesWeight {
			break
		}
		weight += header.Weight
		if count == unindexedCount && s.mayLackIndex(records[count].Entry.Height) {
			unindexedCount++
		} else {
			shardPositions[header.Shard] = append(shardPositions[header.Shard], count)
		}
	}
	if err := admission.Reserve(ctx, int64(weight)*weightBytes); err != nil {
		return nil, err
	}
	bodies := make([][]byte, count)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.readColdBodies(ctx, records[:unindexedCount], bodies) })
	for shard, positions := range shardPositions {
		group.Go(func() error {
			first, last := &records[positions[0]].Entry, &records[positions[len(positions)-1]].Entry
			answer, err := s.ledger.QueryShard(ctx, shard, last.Height, &wire.ShardQuery{Query: &wire.ShardQuery_Bodies{
				Bodies: &wire.BodiesQuery{FirstNumber: uint64(first.Header.Number), Count: uint32(len(positions))},
			}})
			if err != nil {
				return err
			}
			if len(answer.GetBodies()) != len(positions) {
				return fmt.Errorf("shard %d returned %d bodies, expected %d", shard, len(answer.GetBodies()), len(positions))
			}
			for index, position := range positions {
				bodies[position] = answer.GetBodies()[index]
			}
			return nil
		})
	}
	return bodies, group.Wait()
}
