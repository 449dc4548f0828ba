package gateway

import (
	"cmp"
	"context"
	"fmt"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/evidence"
	"github.com/pollard-pay/pollard/internal/follower"
	"github.com/pollard-pay/pollard/internal/query"
	"github.com/pollard-pay/pollard/internal/rpc"
	"github.com/pollard-pay/pollard/internal/wire"
)

// This file reads the ordered chain: headers from the orderers, and bodies from the shards.

// maxRawResponseBytes keeps a response under the 4 MiB that clients accept by default.
const maxRawResponseBytes = 3 << 20

// GetChain implements LedgerService.
func (g *Gateway) GetChain(ctx context.Context, request *pollardv1.GetChainRequest) (*pollardv1.GetChainResponse, error) {
	height, err := g.resolveHeight(ctx, request.Height)
	if err != nil {
		return nil, err
	}
	chainHash, err := g.readChainHash(ctx, height)
	if err != nil {
		return nil, err
	}
	genesis, err := evidence.EncodeGenesis(g.node.Genesis())
	return &pollardv1.GetChainResponse{
		ChainId: g.chain.View().ChainID.String(), Height: uint64(height), ChainHash: chainHash.String(),
		Genesis: genesis, Supply: g.node.Genesis().GetSupply(),
	}, err
}

// FindHeight implements LedgerService.
func (g *Gateway) FindHeight(ctx context.Context, request *pollardv1.FindHeightRequest) (*pollardv1.FindHeightResponse, error) {
	if !request.GetTime().IsValid() {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "time is missing or not in the years 1 to 9999")
	}
	at := block.NewTimestamp(request.GetTime().AsTime())
	if g.chain.View().Timestamp <= at {
		if _, err := g.readCurrentHeight(ctx); err != nil {
			return nil, err
		}
	}
	isFinal := g.chain.View().Timestamp > at
	height, err := rpc.Await(ctx, func(done func(block.Height, error)) { g.chain.FindHeight(at, done) })
	return &pollardv1.FindHeightResponse{Height: uint64(height), Final: isFinal}, err
}

// ListRawBlocks implements LedgerService.
func (g *Gateway) ListRawBlocks(ctx context.Context, request *pollardv1.ListRawBlocksRequest) (*pollardv1.ListRawBlocksResponse, error) {
	limit, err := resolvePageLimit(request.GetLimit(), query.MaxBodiesCount, query.MaxBodiesCount)
	if err != nil {
		return nil, err
	}
	first := block.Height(max(request.GetFromHeight(), 1))
	last, err := g.reachHeight(ctx, "fromHeight", uint64(first))
	if err != nil {
		return nil, err
	}
	records, err := g.readRecords(ctx, first, min(last, first+block.Height(limit)-1), true)
	if err != nil {
		return nil, err
	}
	bodies, err := g.readBodies(ctx, records)
	if err != nil {
		return nil, err
	}
	response, size := new(pollardv1.ListRawBlocksResponse), 0
	for index, body := range bodies {
		record := &records[index]
		raw := &pollardv1.RawBlock{Entry: record.Entry.AppendEncoding(nil), Proof: record.Proof, Body: body}
		if raw.Config, err = encodeConfigWithoutTokens(record.Config); err != nil {
			return nil, err
		}
		if size += proto.Size(raw); size > maxRawResponseBytes && index > 0 {
			break
		}
		response.Blocks = append(response.Blocks, raw)
	}
	chargeRead(ctx, len(response.Blocks))
	return response, nil
}

func encodeConfigWithoutTokens(config *wire.Config) ([]byte, error) {
	if config == nil {
		return nil, nil
	}
	public := proto.CloneOf(config)
	public.Tokens, public.RevokedTokenNames = nil, nil
	return proto.Marshal(public)
}

func resolvePageLimit(limit, defaultLimit, maxLimit uint32) (uint32, error) {
	if limit > maxLimit {
		return 0, connect.Errorf(connect.CodeInvalidArgument, "limit %d is above the maximum of %d", limit, maxLimit)
	}
	return cmp.Or(limit, defaultLimit), nil
}

// readRecords returns the records of the heights first to last, which the node has seen ordered.
func (g *Gateway) readRecords(ctx context.Context, first, last block.Height, withProofs bool) ([]follower.ChainRecord, error) {
	count := int(last + 1 - first)
	records, err := rpc.Await(ctx, func(done func([]follower.ChainRecord, error)) {
		g.chain.ListEntries(first, count, withProofs, done)
	})
	if err == nil && len(records) != count {
		return nil, fmt.Errorf("the chain has %d records from height %d, expected %d", len(records), first, count)
	}
	return records, err
}

func (g *Gateway) readChainHash(ctx context.Context, height block.Height) (block.Hash, error) {
	switch view := g.chain.View(); height {
	case 0:
		return view.ChainID, nil
	case view.Height:
		return view.ChainHash, nil
	}
	records, err := g.readRecords(ctx, height, height, false)
	if err != nil {
		return block.Hash{}, err
	}
	return records[0].Entry.ChainHash, nil
}

// readBodies returns the encoded bodies of the longest prefix of records within query.MaxBodiesWeight.
// records have consecutive heights.
func (g *Gateway) readBodies(ctx context.Context, records []follower.ChainRecord) ([][]byte, error) {
	shardPositions, count, weight := make(map[block.ShardID][]int), 0, 0
	for ; count < len(records); count++ {
		header := &records[count].Entry.Header
		if weight += header.Weight; weight > query.MaxBodiesWeight {
			break
		}
		shardPositions[header.Shard] = append(shardPositions[header.Shard], count)
	}
	bodies := make([][]byte, count)
	group, ctx := errgroup.WithContext(ctx)
	for shard, positions := range shardPositions {
		group.Go(func() error {
			first, last := &records[positions[0]].Entry, &records[positions[len(positions)-1]].Entry
			answer, err := g.queryShard(ctx, shard, last.Height, &wire.ShardQuery{Query: &wire.ShardQuery_Bodies{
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

func (g *Gateway) queryShard(ctx context.Context, shard block.ShardID, height block.Height, request *wire.ShardQuery) (*wire.ShardAnswer, error) {
	timeout := maxReadTimeout
	if request.GetAccountRange() != nil {
		timeout = exportQueryTimeout
	}
	answer, err := rpc.Await(ctx, func(done func(*wire.ShardAnswer, error)) {
		g.node.Query(shard, height, request, rpc.ComputeTimeout(ctx, timeout), done)
	})
	if answer.GetIsArchived() {
		return nil, g.newArchivedError()
	}
	return answer, err
}

func (g *Gateway) newArchivedError() error {
	return connect.Errorf(connect.CodeOutOfRange, "%v at %s", query.ErrArchived, g.chain.View().Config.GetArchiveLocation())
}
