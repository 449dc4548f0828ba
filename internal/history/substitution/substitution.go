// Package substitution builds the substitutes of lost blocks from what the other shards and the orderers still have, and appends
// them to the history location. block/substitute.go describes a substitute, and journal/lost-blocks.md the design.
//
// The location decides between a block's own body and its substitute: one conditional write of a manifest adds all substitutes
// of a recovery, so it excludes a late upload of the originals. The chain's record is then derived from the location. Each step can
// therefore be repeated by any node.
package substitution

import (
	"context"
	"errors"
	"fmt"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/store"
)

// ErrRefused means that a repetition would fail too. Nothing has changed.
var ErrRefused = errors.New("the lost blocks cannot be discarded")

// Sources is a node's access to the cluster. Its callbacks may run on any goroutine.
type Sources struct {
	// These are the methods of client.Client.
	ReadIndex        func(done func(block.Height, error))
	FetchState       func(done func(*chain.State, error))
	ListEntries      func(from block.Height, limit int, withProofs bool, done func([]client.ChainRecord, error))
	ListShardEntries func(shard block.ShardID, from block.Number, limit int, done func([]block.Entry, error))
	// ReadBodies has any replica that has committed the block at height answer query.
	ReadBodies func(shard block.ShardID, height block.Height, query *wire.BodiesQuery, done func([][]byte, error))
	// LoadGenesis blocks.
	LoadGenesis func(block.ShardID) (*state.State, error)
}

// Recovery is one attempt. Its methods block. Only Commit changes what the location lists.
type Recovery struct {
	sources Sources
	writer  *location.Writer
	// uploaded is the orderers' state at the location's height, and ordered is a later one.
	uploaded, ordered *chain.Snapshot
	// shards has those that have lost blocks above the location's height.
	shards map[block.ShardID]*lostShard
	// firstHeight and lastHeight are those of the first and the last of those blocks.
	firstHeight, lastHeight block.Height
	// planHash is block.Loss.PlanHash.
	planHash uint64
	// outboxes has the surviving segments of each lost block, by its height.
	outboxes    map[block.Height][]block.Segment
	creditCount int
	// unlistedBodies has those of lost shards that only a chunk without a manifest has, by height.
	unlistedBodies map[block.Height][]byte
}

// Open reads the location, which must continue the chain of view.
func Open(ctx context.Context, sources Sources, objects objectstore.Store, view *chain.View) (*Recovery, error) {
	head, err := location.Open(ctx, objects)
	if err != nil {
		return nil, err
	}
	if _, err := rpc.Await(ctx, sources.ReadIndex); err != nil {
		return nil, err
	}
	r := &Recovery{sources: sources, shards: map[block.ShardID]*lostShard{}, outboxes: map[block.Height][]block.Segment{}, unlistedBodies: map[block.Height][]byte{}}
	fetched, err := rpc.Await(ctx, sources.FetchState)
	if err == nil {
		r.ordered, err = chain.DecodeSnapshot(fetched.Encode())
	}
	if err != nil {
		return nil, err
	}
	// The entries up to the snapshot's height come from the node's view.
	height, err := rpc.Await(ctx, sources.ReadIndex)
	if ordered := r.ordered.View; err != nil {
		return nil, err
	} else if ordered.Height < max(view.Height, head.Height) || ordered.Height > height || ordered.Generation() != view.Generation() {
		return nil, fmt.Errorf("an orderer has height %d, the location %d and this node %d", ordered.Height, head.Height, height)
	}
	if err := r.checkContinuation(ctx, head); err != nil {
		return nil, err
	}
	if r.writer, err = openWriter(ctx, head); err != nil {
		return nil, err
	}
	r.uploaded, err = r.writer.CopyChainState()
	return r, err
}

func openWriter(ctx context.Context, head *location.Head) (*location.Writer, error) {
	writer, err := location.OpenWriter(ctx, head, head)
	if err == nil && writer.IsBackfilling() {
		return nil, fmt.Errorf("%w: the location has blocks only up to height %d, which is below the snapshot from which it starts", ErrRefused, head.Height)
	}
	return writer, err
}

// CheckLocation reads what the substitutes of shards need of the location: their states in snapshot, which may be nil, and all later
// blocks. It changes nothing, and needs no orderer.
func CheckLocation(ctx context.Context, objects objectstore.Store, chainID block.Hash, snapshot *wire.HistorySnapshot, shards []block.ShardID) error {
	head, err := location.Open(ctx, objects)
	if err != nil {
		return err
	}
	if _, err := openWriter(ctx, head); err != nil {
		return err
	}
	for _, shard := range shards {
		if states := snapshot.GetShards(); int(shard) < len(states) && states[shard].GetNumber() > 0 {
			if _, _, err := store.ReadSnapshotState(ctx, head.NewReader(), chainID, states[shard]); err != nil {
				return err
			}
		}
	}
	if first := block.Height(snapshot.GetHeight()) + 1; first <= head.Height {
		for _, err := range head.ReadBlocks(ctx, first, head.Height) {
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *Recovery) checkContinuation(ctx context.Context, head *location.Head) error {
	view := r.ordered.View
	return head.CheckContinuation(ctx, location.Cluster{
		ChainID: view.ChainID.String(), Height: view.Height, Generation: view.Generation(), MayReplace: view.MayContinueUploads,
		ReadChainHash: func(height block.Height) (string, error) {
			if height == 0 {
				return view.ChainID.String(), nil
			}
			records, err := r.listRecords(ctx, height, height)
			if err != nil {
				return "", err
			}
			return records[0].Entry.ChainHash.String(), nil
		},
	})
}

// GetOrderedView returns the chain that the attempt is about.
func (r *Recovery) GetOrderedView() *chain.View { return r.ordered.View }

// GetUploadedView returns the chain at the location's height.
func (r *Recovery) GetUploadedView() *chain.View { return r.uploaded.View }

// Prepare builds and stores the substitutes of each shard in heldNumbers, from the block after the one that a replica has.
func (r *Recovery) Prepare(ctx context.Context, heldNumbers map[block.ShardID]block.Number) error {
	for shard := range block.ShardID(len(r.ordered.View.Shards)) {
		if number, isListed := heldNumbers[shard]; isListed {
			if err := r.addShard(ctx, shard, number); err != nil {
				return err
			}
		}
	}
	if len(r.shards) == 0 {
		return nil
	}
	r.planHash = r.computePlanHash()
	if err := r.collectOutboxes(ctx); err != nil {
		return err
	}
	if err := r.visitBlocks(ctx, r.lastHeight, func(*block.Entry) bool { return true }, func(blocks []orderedBlock) error { return r.appendBlocks(ctx, blocks) }); err != nil {
		return err
	}
	return r.checkResult()
}

func (r *Recovery) appendBlocks(ctx context.Context, blocks []orderedBlock) (err error) {
	rawBlocks := make([]*pollardv1.RawBlock, len(blocks))
	for index := range blocks {
		next := &blocks[index]
		if err := r.followBlock(next); err != nil {
			return err
		}
		if rawBlocks[index], err = location.NewRawBlock(&next.Entry, next.Proof, next.encodedBody, next.Config); err != nil {
			return err
		}
	}
	if err = r.writer.AppendBlocks(ctx, rawBlocks); errors.Is(err, chain.ErrInvalid) {
		return fmt.Errorf("%w: %w", ErrRefused, err)
	}
	return err
}

// checkResult compares the location's next state with the orderers', so that no substitute is committed that they would refuse.
func (r *Recovery) checkResult() error {
	var netChanges [block.MaxAssetCount]uint64
	ordered, substituted := r.ordered.View, r.writer.View()
	for shard := range ordered.Shards {
		before, after := &ordered.Shards[shard], &substituted.Shards[shard]
		for asset := block.AssetID(0); asset < block.MaxAssetCount && before.Number == after.Number; asset++ {
			actual, expected := after.GetAssetTotals(asset), before.GetAssetTotals(asset)
			netChanges[asset] += actual.Money - actual.Debt - (expected.Money - expected.Debt)
		}
	}
	for asset, change := range netChanges {
		if change != 0 {
			return fmt.Errorf("%w: the substitutes change the money of asset %d by %d", ErrRefused, asset, int64(change))
		}
	}
	return nil
}

// Commit makes the prepared substitutes part of the location. After location.ErrConflict, another attempt may succeed.
func (r *Recovery) Commit(ctx context.Context) error {
	if len(r.shards) == 0 {
		return nil
	}
	next, generation := &r.writer.Next, r.ordered.View.Generation()
	next.Owner, next.LastGeneration = &generation, max(next.LastGeneration, generation)
	r.writer.Generation, r.writer.ClusterVersion = generation, chain.GetActiveVersion(r.ordered.View.Config)
	return r.writer.Commit(ctx)
}

// ListLastSubstitutes follows Commit. It returns the body of each shard's last block in the location, if that is a substitute.
func (r *Recovery) ListLastSubstitutes(ctx context.Context) (substitutes []*block.Body, _ error) {
	reader := r.writer.Head().NewReader()
	for shard, uploaded := range r.writer.View().Shards {
		if ordered := &r.ordered.View.Shards[shard]; uploaded.Number != ordered.Number || uploaded.Root == ordered.Root {
			continue
		}
		body, err := readBody(ctx, reader, uploaded.Height)
		if err != nil {
			return nil, err
		} else if body.Substitute == nil {
			return nil, fmt.Errorf("%w: the location has the body of block %d of shard %d, which the chain has discarded", ErrRefused, body.Number, shard)
		}
		substitutes = append(substitutes, body)
	}
	return substitutes, nil
}

// ReadSubstitute returns a lost block from the location.
func ReadSubstitute(ctx context.Context, sources Sources, objects objectstore.Store, shard block.ShardID, number block.Number) (block.Entry, *block.Body, error) {
	entries, err := (&Recovery{sources: sources}).listShardEntries(ctx, shard, number, number)
	if err != nil {
		return block.Entry{}, nil, err
	}
	head, err := location.Open(ctx, objects)
	if err != nil {
		return block.Entry{}, nil, err
	}
	body, err := readBody(ctx, head.NewReader(), entries[0].Height)
	if err == nil && body.Substitute == nil {
		err = fmt.Errorf("%w: it has no substitute of block %d of shard %d", location.ErrDamaged, number, shard)
	}
	return entries[0], body, err
}

func readBody(ctx context.Context, reader *location.Reader, height block.Height) (*block.Body, error) {
	_, encoded, err := reader.ReadBlock(ctx, height)
	if err != nil {
		return nil, err
	}
	return block.DecodeBody(encoded)
}
