package replica

import (
	"fmt"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/leader"
	"github.com/pollard-pay/pollard/internal/shard/query"
	"github.com/pollard-pay/pollard/internal/shard/store"
)

// A substitute has the hash of the body that it stands for, so only the chain's record of the loss says which of the two a replica may
// commit. Before that record, the history location may have substitutes of an attempt that has failed. See block/substitute.go.

// isBodyAllowed reports whether encoded is the kind of body that config has for the shard's block number.
func isBodyAllowed(config *wire.Config, shard block.ShardID, number block.Number, encoded []byte) bool {
	return block.IsSubstitute(encoded) == chain.IsLostBlock(config, shard, number)
}

// selectAllowedBlocks returns the longest prefix of blocks for which isBodyAllowed holds, or an error if it lacks the first. config must
// be from before their read.
func selectAllowedBlocks(config *wire.Config, shard block.ShardID, blocks []store.ExportedBlock) ([]store.ExportedBlock, error) {
	for index := range blocks {
		switch number := blocks[index].Entry.Header.Number; {
		case isBodyAllowed(config, shard, number, blocks[index].Body):
		case index == 0:
			return nil, fmt.Errorf("%w: the location and the chain disagree on whether block %d is lost", store.ErrUnavailable, number)
		default:
			return blocks[:index], nil
		}
	}
	return blocks, nil
}

// discardSupersededBody forgets the next block's cached body, and returns true, if a substitute has replaced it. A replica has such a
// body if it lacked an earlier one.
func (c *committer) discardSupersededBody() bool {
	header := &c.entries[0].Header
	cached := c.cache.findByBody(header.BodyHash)
	if block.IsSubstitute(cached.body) || !chain.IsLostBlock(c.env.view.Config, c.env.Shard, header.Number) {
		return false
	}
	c.cache.blocks = slices.DeleteFunc(c.cache.blocks, func(other *cachedBlock) bool { return other == cached })
	c.storage.store.DiscardBodies(func(_ block.Epoch, number block.Number) bool { return number == header.Number })
	return true
}

// endsLostHold reports whether record, the first one under a key, shows that the key is that of a lost hold whose capture has survived.
func endsLostHold(record store.Record) bool {
	return record.Operation != nil && record.Operation.IsRecovered() && record.Operation.Kind == block.KindCapture
}

// findLostPayerRecords refuses each new operation of read that repeats a surviving debit of a lost account or its hold, and so could
// pay it twice.
func findLostPayerRecords(source *store.Store, shard block.ShardID, read *leader.Read) error {
	var keys []block.Key
	var indexes []int
	for index, operation := range read.Operations {
		if read.Inputs[index].Recorded == nil {
			keys, indexes = append(keys, block.NewLostPayerKey(operation.ID)), append(indexes, index)
		}
	}
	return source.FindRecords(keys, func(keyIndex int, record store.Record) {
		switch kept, request, input := record.Operation, read.Operations[indexes[keyIndex]], &read.Inputs[indexes[keyIndex]]; {
		case kept == nil:
		case kept.IsHoldRepeatedBy(request):
			input.Outcome = receipt.NewRefused(shard, receipt.RefusalPartlyLost)
		case !kept.IsRepeatedBy(request):
		case kept.IsPartlyLost():
			*input = leader.Input{Recorded: kept, Outcome: receipt.NewRefused(shard, receipt.RefusalPartlyLost)}
		default:
			*input = leader.Input{Recorded: kept, Outcome: receipt.NewRefused(shard, receipt.RefusalConflict)}
		}
	})
}

// refuseIfPartlyLost sets the outcome of a refund's input if its payment is partly lost. The payee is on this shard, so its credit is
// among the lost ones, and a rejection would deny a payment that was final.
func refuseIfPartlyLost(source *store.Store, shard block.ShardID, payment block.Key, input *leader.Input) error {
	return source.FindRecords([]block.Key{payment}, func(_ int, record store.Record) {
		if isOwnRecord(record, payment) && record.Operation.IsPartlyLost() {
			input.Outcome = receipt.NewRefused(shard, receipt.RefusalPartlyLost)
		}
	})
}

// reportSavedBodies sets the fields of report that show whether the replica may still commit further blocks by itself.
func (r *Replica) reportSavedBodies(report *wire.ReplicaReport) {
	if !r.storage.isInService() {
		return
	}
	next := r.storage.tip.Header.Number + 1
	// A replica whose view is stale does not know that its saved bodies are ordered.
	report.LastSavedNumber = new(uint64(next - 1))
	for _, saved := range r.storage.store.ListSavedBodies() {
		*report.LastSavedNumber = max(report.GetLastSavedNumber(), uint64(saved.Number))
	}
	if r.storage.countMissingBlocks() > 0 && r.committer.bodies.isOverdue(r.env, next) {
		report.MissingNumber = uint64(next)
	}
}

// getLaggingView returns a view for request if that accepts a replica which lacks later blocks, and the store has its bodies.
func (r *reader) getLaggingView(request *wire.ShardQuery, height block.Height) (_ query.View, exists bool) {
	if !request.GetBodies().GetAcceptsLaggingReplica() || !r.storage.isInService() || height > r.storage.tip.Height {
		return query.View{}, false
	}
	return query.View{Store: r.storage.store, Shard: r.env.Shard, ShardCount: len(r.env.view.Shards), Height: height, Number: r.storage.tip.Header.Number}, true
}
