package substitution

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

const (
	// batchBlocks are in memory together: at most 80 MB of typical full blocks.
	batchBlocks = 256
	// maxSurvivingCredits take about 1 GB. A busy shard sends them in 10 minutes.
	maxSurvivingCredits = 4 << 20
)

// errStopped ends visitBlocks without an error.
var errStopped = errors.New("no further block is needed")

// orderedBlock has no body if that is lost or was not requested.
type orderedBlock struct {
	client.ChainRecord
	encodedBody []byte
	body        *block.Body
}

// listRecords returns at least one of the records from first to last.
func (r *Recovery) listRecords(ctx context.Context, first, last block.Height) ([]client.ChainRecord, error) {
	records, err := rpc.Await(ctx, func(done func([]client.ChainRecord, error)) {
		r.sources.ListEntries(first, int(min(last-first+1, batchBlocks)), true, done)
	})
	if err == nil && len(records) == 0 {
		return nil, fmt.Errorf("the orderers have sent no entry of height %d", first)
	}
	return records, err
}

// visitBlocks visits the blocks above the location's height up to last, in batches.
func (r *Recovery) visitBlocks(ctx context.Context, last block.Height, needsBody func(*block.Entry) bool, visit func([]orderedBlock) error) error {
	for next := r.uploaded.View.Height + 1; next <= last; {
		records, err := r.listRecords(ctx, next, last)
		if err != nil {
			return err
		}
		blocks := make([]orderedBlock, len(records))
		var needed []*orderedBlock
		for index, record := range records {
			blocks[index].ChainRecord = record
			if !r.isLost(&record.Entry.Header) && needsBody(&record.Entry) {
				needed = append(needed, &blocks[index])
			}
		}
		if err := r.readBodies(ctx, needed); err != nil {
			return err
		}
		if err := visit(blocks); errors.Is(err, errStopped) {
			return nil
		} else if err != nil {
			return err
		}
		next += block.Height(len(records))
	}
	return nil
}

// readBodies requires that the blocks of each shard are consecutive.
func (r *Recovery) readBodies(ctx context.Context, blocks []*orderedBlock) (err error) {
	var remote []*orderedBlock
	for _, needed := range blocks {
		needed.encodedBody = r.unlistedBodies[needed.Entry.Height]
		if needed.encodedBody == nil {
			remote = append(remote, needed)
		}
	}
	for _, indexes := range query.GroupBodyReads(len(remote), func(index int) *block.Header { return &remote[index].Entry.Header }) {
		first, last := &remote[indexes[0]].Entry.Header, &remote[indexes[len(indexes)-1]].Entry
		request := &wire.BodiesQuery{FirstNumber: uint64(first.Number), Count: uint32(len(indexes)), AcceptsLaggingReplica: true}
		bodies, err := rpc.Await(ctx, func(done func([][]byte, error)) { r.sources.ReadBodies(first.Shard, last.Height, request, done) })
		if err != nil {
			return fmt.Errorf("read block %d of shard %d: %w", first.Number, first.Shard, err)
		}
		for position := range min(len(indexes), len(bodies)) {
			remote[indexes[position]].encodedBody = bodies[position]
		}
	}
	for _, needed := range blocks {
		if header := &needed.Entry.Header; block.HashBody(needed.encodedBody) != header.BodyHash {
			return fmt.Errorf("the body of block %d of shard %d does not match its header", header.Number, header.Shard)
		}
		if needed.body, err = block.DecodeBody(needed.encodedBody); err != nil {
			return err
		}
	}
	return nil
}

// collectOutboxes finds each segment that a lost block has sent, and that an inbox or a surviving body has.
func (r *Recovery) collectOutboxes(ctx context.Context) error {
	// A shard is complete once it has consumed a segment above lastHeight, or has no further body.
	isComplete, height := make([]bool, len(r.ordered.View.Shards)), r.uploaded.View.Height
	lostHeaders := map[block.Height]*block.Header{}
	needsBody := func(entry *block.Entry) bool { return !isComplete[entry.Header.Shard] }
	err := r.visitBlocks(ctx, r.ordered.View.Height, needsBody, func(blocks []orderedBlock) error {
		for index := range blocks {
			next := &blocks[index]
			shard := next.Entry.Header.Shard
			height = next.Entry.Height
			if r.isLost(&next.Entry.Header) {
				lostHeaders[height], r.firstHeight = new(next.Entry.Header), cmp.Or(r.firstHeight, height)
			}
			for position := 0; next.body != nil && position < len(next.body.Segments); position++ {
				segment := next.body.Segments[position].InboxSegment
				isComplete[shard] = segment.Height >= r.lastHeight
				if sender := lostHeaders[segment.Height]; sender != nil {
					r.addSegment(sender, shard, segment)
				}
			}
		}
		for shard := range isComplete {
			isComplete[shard] = isComplete[shard] || r.ordered.View.Shards[shard].Height <= height
		}
		if r.creditCount > maxSurvivingCredits || height >= r.lastHeight && !slices.Contains(isComplete, false) {
			return errStopped
		}
		return nil
	})
	for shard, inbox := range r.ordered.Inboxes {
		for _, segment := range inbox {
			if sender := lostHeaders[segment.Height]; sender != nil {
				r.addSegment(sender, shard, segment)
			}
		}
	}
	if r.creditCount > maxSurvivingCredits {
		return fmt.Errorf("%w: they have sent over %d credits", ErrRefused, maxSurvivingCredits)
	}
	return err
}

func (r *Recovery) addSegment(sender *block.Header, destination block.ShardID, segment block.InboxSegment) {
	r.outboxes[segment.Height] = append(r.outboxes[segment.Height], block.NewSegment(destination, segment.Credits))
	r.creditCount += len(segment.Credits)
	if sender.Format >= block.Format6 {
		r.shards[sender.Shard].refunds.AddCredits(segment.Credits)
	}
}
