package chain

import (
	"bytes"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/codec"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// One change of the configuration records the lost blocks of all shards that have any, once the history location has their
// substitutes: see block/substitute.go. It gives each shard the root and the totals after those, and ends its epoch. The inboxes
// do not change. The orderers cannot check the root, but they check that no asset gains or loses money.

// RecordBlockLoss adds the loss that ends with the substitute last to config, and suspends its shard.
func RecordBlockLoss(config *wire.Config, last *block.Body) {
	substitute := last.Substitute
	config.BlockLosses = append(slices.Clip(config.BlockLosses), &wire.BlockLoss{
		Shard: uint32(last.Shard), FirstNumber: uint64(substitute.FirstNumber), LastNumber: uint64(last.Number), FirstHeight: uint64(substitute.FirstHeight),
		StateRoot: substitute.Root[:], FirstAssets: substitute.FirstAssets.AppendEncoding(nil), Assets: substitute.Assets.AppendEncoding(nil),
		PlanHash: substitute.PlanHash,
	})
	if !IsSuspended(config, last.Shard) {
		config.SuspendedShards = append(slices.Clip(config.SuspendedShards), uint32(last.Shard))
	}
}

// IsSuspended reports whether the shard has lost blocks, and the operator has not reopened it since.
func IsSuspended(config *wire.Config, shard block.ShardID) bool {
	return slices.Contains(config.GetSuspendedShards(), uint32(shard))
}

// HasLostBlocks reports whether any block of the shard has a substitute.
func HasLostBlocks(config *wire.Config, shard block.ShardID) bool {
	return slices.ContainsFunc(config.GetBlockLosses(), func(loss *wire.BlockLoss) bool { return loss.GetShard() == uint32(shard) })
}

// IsLostBlock reports whether the block has a substitute.
func IsLostBlock(config *wire.Config, shard block.ShardID, number block.Number) bool {
	return slices.ContainsFunc(config.GetBlockLosses(), func(loss *wire.BlockLoss) bool {
		return loss.GetShard() == uint32(shard) && loss.GetFirstNumber() <= uint64(number) && uint64(number) <= loss.GetLastNumber()
	})
}

// listNewLosses requires checkBlockLosses.
func listNewLosses(before, after *wire.Config) []*wire.BlockLoss {
	return after.GetBlockLosses()[min(len(before.GetBlockLosses()), len(after.GetBlockLosses())):]
}

func decodeLossAssets(encoded []byte) (block.ShardAssets, error) {
	reader := codec.NewReader(encoded)
	assets := block.ReadShardAssets(reader)
	return assets, reader.Finish()
}

func (v *View) checkBlockLosses(next *wire.Config) error {
	recorded, losses := v.Config.GetBlockLosses(), next.GetBlockLosses()
	switch {
	case len(losses) < len(recorded) || !slices.EqualFunc(recorded, losses[:len(recorded)], func(a, b *wire.BlockLoss) bool { return proto.Equal(a, b) }):
		return fmt.Errorf("%w: block_losses does not start with the %d that are recorded", ErrInvalid, len(recorded))
	case len(losses) > 0 && GetActiveVersion(v.Config) < version.V5:
		return fmt.Errorf("%w: block_losses need cluster version %d", ErrInvalid, version.V5)
	}
	// The changes wrap around.
	var netChanges [block.MaxAssetCount]uint64
	isChanged := map[uint32]bool{}
	for _, loss := range losses[len(recorded):] {
		assets, err := v.checkBlockLoss(loss)
		if err != nil {
			return fmt.Errorf("the loss of shard %d: %w", loss.GetShard(), err)
		} else if isChanged[loss.GetShard()] {
			return fmt.Errorf("%w: one change has two losses of shard %d", ErrInvalid, loss.GetShard())
		}
		isChanged[loss.GetShard()] = true
		for asset := range block.AssetID(block.MaxAssetCount) {
			before, after := v.Shards[loss.GetShard()].GetAssetTotals(asset), assets.Get(asset)
			netChanges[asset] += after.Money - after.Debt - (before.Money - before.Debt)
		}
	}
	if asset := slices.IndexFunc(netChanges[:], func(change uint64) bool { return change != 0 }); asset >= 0 {
		return fmt.Errorf("%w: the losses change the money of asset %d by %d", ErrInvalid, asset, int64(netChanges[asset]))
	}
	return nil
}

// checkBlockLoss returns the totals after loss.
func (v *View) checkBlockLoss(loss *wire.BlockLoss) (block.ShardAssets, error) {
	status, err := v.getShard(block.ShardID(loss.GetShard()))
	if err != nil {
		return nil, err
	}
	assets, err := decodeLossAssets(loss.GetAssets())
	if err == nil {
		_, err = decodeLossAssets(loss.GetFirstAssets())
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	case loss.GetLastNumber() != uint64(status.Number) || bytes.Equal(loss.GetStateRoot(), status.Root[:]):
		return nil, fmt.Errorf("%w: it ends with block %d, but the tip is block %d with root %s", ErrConflict, loss.GetLastNumber(), status.Number, status.Root)
	case loss.GetFirstNumber() == 0 || loss.GetFirstNumber() > loss.GetLastNumber() || len(loss.GetStateRoot()) != len(block.Hash{}):
		return nil, fmt.Errorf("%w: first_number is %d, and state_root has %d bytes", ErrInvalid, loss.GetFirstNumber(), len(loss.GetStateRoot()))
	}
	return assets, checkCountsKept(status.ListAssets(), assets)
}

func checkCountsKept(ordered, substituted block.ShardAssets) error {
	for asset := range block.AssetID(max(len(ordered), len(substituted))) {
		if actual, expected := substituted.Get(asset).AccountCount, ordered.Get(asset).AccountCount; actual != expected {
			return fmt.Errorf("%w: the substitutes leave %d accounts of asset %d, expected %d", ErrInvalid, actual, asset, expected)
		}
	}
	return nil
}

// applyBlockLosses follows the change from previous to the view's configuration.
func (v *View) applyBlockLosses(previous *wire.Config) {
	for _, loss := range listNewLosses(previous, v.Config) {
		firstAssets, _ := decodeLossAssets(loss.GetFirstAssets()) // The chain has checked both.
		assets, _ := decodeLossAssets(loss.GetAssets())
		status := &v.Shards[loss.GetShard()]
		status.setSubstitutedState(block.Hash(loss.GetStateRoot()), firstAssets, assets)
		v.startVacantEpoch(block.ShardID(loss.GetShard()), status.Epoch+1)
	}
}

// setSubstitutedState also closes the accounts that assets has and previous lacks.
func (s *ShardStatus) setSubstitutedState(root block.Hash, previous, assets block.ShardAssets) {
	genesis := assets.Get(block.GenesisAsset)
	s.Root, s.TotalMoney, s.TotalDebt = root, genesis.Money, genesis.Debt
	s.assets = block.ShardAssets(nil).ApplyChanges(assets.ListChangesFrom(nil))
	var created []byte
	assets.VisitCreatedIndexes(previous, func(index uint64) { created = appendUvarints(created, index) })
	s.closed = s.closed.addClosures(block.Closures(created))
}

// ReplaySubstitute is ReplayBlock for a lost block. A segment that only lost blocks have sent and consumed is in no substitute, so it
// compares the credits themselves, and not the header's hashes and totals. The state after the last substitute of a recovery equals
// that of the orderers after its change of the configuration.
func (s *State) ReplaySubstitute(entry *block.Entry, body *block.Body, outbox block.Outbox) error {
	header, substitute := &entry.Header, body.Substitute
	status, err := s.getShard(header.Shard)
	if err != nil {
		return err
	}
	if err := body.CheckSubstitute(header); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	status.Epoch = max(status.Epoch, header.Epoch)
	successor := *header
	successor.OldRoot = status.Root // That of a lost parent is not its substitute's.
	if err := status.checkSuccessor(&successor); err != nil {
		return err
	}
	before, inbox := status.ListAssets(), s.inboxes[header.Shard]
	if err := checkCountsKept(before.ApplyHeader(header), substitute.Assets); err != nil {
		return err
	}
	var consumed assetAmounts
	for _, segment := range body.Segments {
		if len(inbox) == 0 || inbox[0].height != segment.Height || inbox[0].hash != block.HashCredits(segment.Credits) {
			return fmt.Errorf("%w: the substitute consumes credits of height %d that are not the next ones", ErrInvalid, segment.Height)
		}
		consumed.addAll(&inbox[0].amounts)
		inbox = inbox[1:]
	}
	candidate := &block.RunBlock{Header: *header, Outbox: outbox}
	if err := s.checkConservation(candidate, before, before.ApplyHeader(body.GetEffectiveHeader(header)), &consumed); err != nil {
		return err
	}
	if ordered := s.orderBlock(candidate, header.Hash(), entry.Timestamp).Entry; ordered != *entry {
		return fmt.Errorf("%w: the entry has height %d and chain hash %s, expected %d and %s", ErrInvalid, entry.Height, entry.ChainHash, ordered.Height, ordered.ChainHash)
	}
	status.setSubstitutedState(substitute.Root, before, substitute.Assets)
	s.inboxes[header.Shard], status.InboxEnd = inbox, status.InboxCursor
	for index := range inbox {
		status.InboxEnd += inbox[index].count
	}
	return nil
}
