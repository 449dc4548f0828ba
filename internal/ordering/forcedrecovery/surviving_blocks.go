package forcedrecovery

import (
	"errors"
	"fmt"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// shardCopies is what the surviving hosts of one shard have reported.
type shardCopies struct {
	stores []*wire.StoreInventory
	// opening names a host whose store is not yet read, and failure says why the blocks of another one are unknown.
	opening string
	failure error
}

// decideShards completes plan. It refuses to retire a host of a shard whose tip neither a survivor nor the location is known to have.
func (s *Survey) decideShards(plan Plan, tips []*wire.ShardTip, logged []*wire.LoggedBlock, uploadedHeight uint64, consent Consent) (Plan, error) {
	var waitingFor string
	for shard := range block.ShardID(len(s.config.GetPlacements())) {
		if !slices.ContainsFunc(chain.ListHosts(s.config, shard), s.isLost) {
			continue
		}
		if int(shard) >= len(tips) {
			return Plan{}, errors.New("the orderer with the longest log does not report the shards' last blocks: upgrade the surviving orderers and nodes")
		}
		tip, copies := tips[shard], s.collectCopies(shard)
		switch heldNumber := findHeldNumber(shard, tip, logged, copies.stores, uploadedHeight); {
		case heldNumber >= tip.GetNumber():
		case copies.opening != "":
			waitingFor = fmt.Sprintf("%s is opening its store of shard %d, which may have block %d", copies.opening, shard, heldNumber+1)
		case copies.failure != nil:
			return Plan{}, fmt.Errorf("no survivor is known to have the final block %d of shard %d, and %w", heldNumber+1, shard, copies.failure)
		case consent.DiscardsLostBlocks:
			plan.ShardsWithoutTip = append(plan.ShardsWithoutTip, shard)
		default:
			return Plan{}, fmt.Errorf("the surviving copies of shard %d end at block %d, and the history location, if any, at height %d, but block %d at height %d is final: "+
				"if no copy is still catching up, %s, or add --discard-lost-blocks", shard, heldNumber, uploadedHeight, tip.GetNumber(), tip.GetHeight(), RestoreAdvice)
		}
	}
	if waitingFor != "" {
		return Plan{WaitingFor: waitingFor}, nil
	}
	return plan, nil
}

func (s *Survey) collectCopies(shard block.ShardID) (copies shardCopies) {
	for _, host := range chain.ListHosts(s.config, shard) {
		inventory := s.inventories[host].GetInventory()
		index := slices.IndexFunc(inventory.GetStores(), func(store *wire.StoreInventory) bool { return block.ShardID(store.GetShard()) == shard })
		switch {
		case s.isLost(host):
		case s.inventories[host] == nil:
			copies.failure = fmt.Errorf("there is no answer from %s: start it, or name it as lost too", host)
		case inventory == nil:
			copies.failure = fmt.Errorf("%s does not report its blocks: upgrade it", host)
		case index < 0:
		case inventory.GetStores()[index].GetIsOpening():
			copies.opening = host
		case inventory.GetStores()[index].GetError() != "":
			copies.failure = fmt.Errorf("the store on %s is unreadable (%s): repair its disk, or name it as lost too", host, inventory.GetStores()[index].GetError())
		default:
			copies.stores = append(copies.stores, inventory.GetStores()[index])
		}
	}
	return copies
}

// findHeldNumber returns the last block of shard up to which stores and the location together have every one.
func findHeldNumber(shard block.ShardID, tip *wire.ShardTip, logged []*wire.LoggedBlock, stores []*wire.StoreInventory, uploadedHeight uint64) (heldNumber uint64) {
	if tip.GetHeight() <= uploadedHeight {
		return tip.GetNumber()
	}
	// epochs has the epoch of each logged block, by number. The two identify its body.
	epochs := map[uint64]uint64{}
	for _, entry := range logged {
		if block.ShardID(entry.GetShard()) == shard {
			epochs[entry.GetNumber()] = entry.GetEpoch()
			if entry.GetHeight() <= uploadedHeight {
				heldNumber = entry.GetNumber()
			}
		}
	}
	for isExtended := true; isExtended; {
		previous := heldNumber
		for _, store := range stores {
			// A state-only copy only continues another one, or the location.
			if store.GetMissingHistoryNumber() <= heldNumber || store.GetMissingHistoryHeight() <= uploadedHeight {
				heldNumber = max(heldNumber, store.GetNumber())
			}
			for _, saved := range store.GetSavedBodies() {
				// Up to the tip, each block that the current epoch has sealed is ordered.
				if saved.GetNumber() == heldNumber+1 && (saved.GetEpoch() == epochs[saved.GetNumber()] || saved.GetEpoch() == tip.GetEpoch()) {
					heldNumber++
				}
			}
		}
		isExtended = heldNumber > previous
	}
	return heldNumber
}
