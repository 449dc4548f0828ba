package substitution

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"maps"
	"slices"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/platform/parallel"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
	"github.com/pollard-pay/pollard/internal/shard/store"
)

// maxConcurrentReads limits the blocks that are read from the location at a time.
const maxConcurrentReads = 32

// lostShard follows one shard from the location's height through its lost blocks.
type lostShard struct {
	// heldNumber is the last block that has a body.
	heldNumber block.Number
	builder    *state.Builder
	// inbox has the surviving segments that the builder has not consumed.
	inbox []block.InboxSegment
	// consumedCount is the builder's inbox cursor, less the lost segments since heldNumber.
	consumedCount uint64
	// loss is that of the builder's last block if that is a substitute, and otherwise zero.
	loss block.Loss
	// refunds is state.LostBlock.Refunds.
	refunds state.KeptRefunds
}

func (r *Recovery) isLost(header *block.Header) bool {
	shard := r.shards[header.Shard]
	return shard != nil && header.Number > shard.heldNumber
}

// computePlanHash returns block.Loss.PlanHash. It requires that every lost shard has been added.
func (r *Recovery) computePlanHash() uint64 {
	hash := fnv.New64a()
	for _, shard := range slices.Sorted(maps.Keys(r.shards)) {
		fmt.Fprintln(hash, shard, r.shards[shard].heldNumber, r.ordered.View.Shards[shard].Number)
	}
	return hash.Sum64()
}

// listShardEntries returns at least one of the shard's entries from first to last.
func (r *Recovery) listShardEntries(ctx context.Context, shard block.ShardID, first, last block.Number) ([]block.Entry, error) {
	entries, err := rpc.Await(ctx, func(done func([]block.Entry, error)) {
		r.sources.ListShardEntries(shard, first, int(min(last-first+1, batchBlocks)), done)
	})
	if err == nil && len(entries) == 0 {
		return nil, fmt.Errorf("the orderers have sent no entry of block %d of shard %d", first, shard)
	}
	return entries, err
}

// addShard does nothing if the location and a replica with heldNumber have all of the shard's blocks.
func (r *Recovery) addShard(ctx context.Context, shard block.ShardID, heldNumber block.Number) (err error) {
	uploaded, ordered := &r.uploaded.View.Shards[shard], &r.ordered.View.Shards[shard]
	added := &lostShard{inbox: r.uploaded.Inboxes[shard], consumedCount: uploaded.InboxCursor, refunds: state.KeptRefunds{}}
	if added.heldNumber, err = r.readUnlistedBodies(ctx, shard, max(heldNumber, uploaded.Number)); err != nil || added.heldNumber >= ordered.Number {
		return err
	}
	r.shards[shard], r.lastHeight = added, max(r.lastHeight, ordered.Height)
	return r.loadUploadedState(ctx, shard, added)
}

// readUnlistedBodies reads the blocks after heldNumber that an upload has stored without a manifest, and returns the last one's number.
// The replicas would find them too.
func (r *Recovery) readUnlistedBodies(ctx context.Context, shard block.ShardID, heldNumber block.Number) (block.Number, error) {
	for ; heldNumber < r.ordered.View.Shards[shard].Number; heldNumber++ {
		entries, err := r.listShardEntries(ctx, shard, heldNumber+1, heldNumber+1)
		if err != nil {
			return 0, err
		}
		encoded, err := r.writer.Head().ReadUnlistedBody(ctx, &entries[0])
		if err != nil || encoded == nil {
			return heldNumber, err
		}
		r.unlistedBodies[entries[0].Height] = encoded
	}
	return heldNumber, nil
}

// loadUploadedState gives lost the shard's state at the location's height.
func (r *Recovery) loadUploadedState(ctx context.Context, shard block.ShardID, lost *lostShard) error {
	reader, uploaded := r.writer.Head().NewReader(), &r.uploaded.View.Shards[shard]
	current, number, err := r.readNewestState(ctx, reader, shard)
	if err != nil {
		return err
	}
	for number < uploaded.Number {
		entries, err := r.listShardEntries(ctx, shard, number+1, uploaded.Number)
		if err != nil {
			return err
		}
		bodies := make([]*block.Body, len(entries))
		err = parallel.ForEach(len(entries), maxConcurrentReads, func(index int) (err error) {
			bodies[index], err = readBody(ctx, reader, entries[index].Height)
			return err
		})
		for index := 0; index < len(bodies) && err == nil; index++ {
			err = current.ApplyBody(bodies[index], nil)
		}
		number += block.Number(len(entries))
		if err != nil {
			return err
		}
	}
	lost.builder = state.NewBuilder(current, r.uploaded.View.ChainID, 0, uploaded.Number, uploaded.Hash)
	if lost.builder.Root() != uploaded.Root {
		return fmt.Errorf("%w: the location's blocks of shard %d lead to root %s, expected %s", ErrRefused, shard, lost.builder.Root(), uploaded.Root)
	}
	if current.GetLostHeight() == 0 {
		return nil
	}
	last, err := readBody(ctx, reader, uploaded.Height)
	if err == nil {
		lost.loss = last.Substitute.Loss
	}
	return err
}

// readNewestState returns that of the verified snapshot, or else of the genesis.
func (r *Recovery) readNewestState(ctx context.Context, reader *location.Reader, shard block.ShardID) (*state.State, block.Number, error) {
	if snapshots := r.ordered.View.Config.GetHistory().GetSnapshot().GetShards(); int(shard) < len(snapshots) && snapshots[shard].GetNumber() > 0 {
		exported, entry, err := store.ReadSnapshotState(ctx, reader, r.ordered.View.ChainID, snapshots[shard])
		if err == nil && entry.Header.Number > r.uploaded.View.Shards[shard].Number {
			return nil, 0, fmt.Errorf("the snapshot of shard %d is above the location's height %d", shard, r.uploaded.View.Height)
		}
		return exported, entry.Header.Number, err
	}
	opening, err := r.sources.LoadGenesis(shard)
	return opening, 0, err
}

// followBlock gives a lost block its substitute, and applies any block to the lost shards.
func (r *Recovery) followBlock(next *orderedBlock) (err error) {
	header := &next.Entry.Header
	switch sender := r.shards[header.Shard]; {
	case r.isLost(header):
		if err := r.buildSubstitute(sender, next); err != nil {
			return fmt.Errorf("%w: %w", ErrRefused, err)
		}
	case sender != nil:
		if err := sender.builder.FollowBlock(header, next.encodedBody); err != nil {
			return err
		}
		sender.inbox, sender.consumedCount, sender.loss = sender.inbox[len(next.body.Segments):], header.InboxCursor, block.Loss{}
		if next.body.Substitute != nil {
			sender.loss = next.body.Substitute.Loss
		}
	}
	outbox, err := state.BuildOutbox(next.body, len(r.ordered.View.Shards))
	for _, segment := range outbox {
		if receiver := r.shards[segment.Destination]; receiver != nil {
			receiver.inbox = append(receiver.inbox, block.InboxSegment{Height: next.Entry.Height, Credits: segment.Credits})
		}
	}
	return err
}

// buildSubstitute sets the body of lost.
func (r *Recovery) buildSubstitute(shard *lostShard, lost *orderedBlock) (err error) {
	header, current, outbox := &lost.Entry.Header, shard.builder.State(), block.Outbox(r.outboxes[lost.Entry.Height])
	if header.Format < block.Format5 {
		return fmt.Errorf("block %d of shard %d precedes cluster version 5", header.Number, header.Shard)
	}
	if shard.loss.FirstNumber == 0 {
		shard.loss = block.Loss{FirstNumber: header.Number, FirstHeight: r.firstHeight, FirstAssets: current.ListAssets()}
	}
	shard.loss.PlanHash = r.planHash
	slices.SortFunc(outbox, func(a, b block.Segment) int { return cmp.Compare(a.Destination, b.Destination) })
	input := state.LostBlock{Header: header, Loss: shard.loss, Assets: current.ListAssets().ApplyHeader(header), Refunds: shard.refunds}
	for _, segment := range outbox {
		for index := range segment.Credits {
			input.Operations = block.AppendRecovered(input.Operations, &segment.Credits[index])
		}
	}
	if header.InboxCursor > current.InboxCursor() {
		input.Segments = shard.takeSegments(header.InboxCursor, block.MaxWeight-len(input.Operations), r.ordered.Inboxes[header.Shard])
	}
	if lost.body, err = shard.builder.BuildSubstitute(input); err != nil {
		return err
	}
	lost.encodedBody = lost.body.Encode()
	return r.checkSubstitute(shard, lost, outbox)
}

// takeSegments returns the segments that a substitute consumes. ordered is the orderers' inbox, which no block has consumed. The
// lost block's cursor also counts lost segments, so a substitute may consume a segment earlier than the lost blocks did, but never later.
func (s *lostShard) takeSegments(cursor uint64, maxCreditCount int, ordered []block.InboxSegment) (taken []block.InboxSegment) {
	for ; len(s.inbox) > 0 && (len(ordered) == 0 || s.inbox[0].Height < ordered[0].Height); s.inbox = s.inbox[1:] {
		count := len(s.inbox[0].Credits)
		if s.consumedCount+uint64(count) > cursor || count > maxCreditCount {
			break
		}
		taken, s.consumedCount, maxCreditCount = append(taken, s.inbox[0]), s.consumedCount+uint64(count), maxCreditCount-count
	}
	return taken
}

// checkSubstitute requires that the substitute sends exactly outbox, and that the shard's last one leaves only the orderers' inbox.
func (r *Recovery) checkSubstitute(shard *lostShard, lost *orderedBlock, outbox block.Outbox) error {
	header, ordered := &lost.Entry.Header, r.ordered.Inboxes[lost.Entry.Header.Shard]
	sent, err := state.BuildOutbox(lost.body, len(r.ordered.View.Shards))
	switch {
	case err != nil:
	case sent.ComputeRoot() != outbox.ComputeRoot():
		err = errors.New("it does not send the surviving credits")
	case header.Number == r.ordered.View.Shards[header.Shard].Number && len(shard.inbox) > 0 && (len(ordered) == 0 || shard.inbox[0].Height != ordered[0].Height):
		err = fmt.Errorf("it leaves the credits of height %d, which the chain has delivered", shard.inbox[0].Height)
	default:
		return nil
	}
	return fmt.Errorf("the substitute of block %d of shard %d: %w", header.Number, header.Shard, err)
}
