package audit

import (
	"fmt"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// deliveryChecker checks, in global order, that each cross-shard credit is consumed at most once, in
// order and unchanged, and that each asset's money sums to its supply at every height. It compares the credits
// themselves, so it does not rely on the orderers' code or on the inbox hash.
type deliveryChecker struct {
	// supplies is 0 for each asset but the genesis asset.
	supplies [block.MaxAssetCount]uint64
	shards   []block.ShardAssets
	// inboxes holds the credits that are sent and not yet consumed, and incomingMoney their sum for each asset.
	inboxes       [][]block.InboxSegment
	incomingMoney [block.MaxAssetCount]uint64

	sentCreditCount, consumedCreditCount uint64
}

func newDeliveryChecker(genesis *wire.Genesis) *deliveryChecker {
	d := &deliveryChecker{inboxes: make([][]block.InboxSegment, len(genesis.GetShards()))}
	d.supplies[block.GenesisAsset] = genesis.GetSupply()
	for _, shard := range genesis.GetShards() {
		d.shards = append(d.shards, block.ShardAssets{{AccountCount: shard.GetAccountCount(), Money: shard.GetTotalMoney()}})
	}
	return d
}

func (d *deliveryChecker) checkBlock(ordered *orderedBlock) error {
	header := &ordered.entry.Header
	for _, segment := range ordered.consumed {
		inbox := d.inboxes[header.Shard]
		if len(inbox) == 0 || inbox[0].Height != segment.Height || !slices.Equal(inbox[0].Credits, segment.Credits) {
			return fmt.Errorf("shard %d consumes credits of height %d that are not the next ones sent to it", header.Shard, segment.Height)
		}
		inbox[0], d.inboxes[header.Shard] = block.InboxSegment{}, inbox[1:]
		d.consumedCreditCount += uint64(len(segment.Credits))
		for index := range segment.Credits {
			credit := &segment.Credits[index]
			d.incomingMoney[credit.To.Asset(len(d.shards))] -= credit.Amount
		}
	}
	for _, segment := range ordered.outbox {
		for index := range segment.Credits {
			credit := &segment.Credits[index]
			if !credit.To.IsEscrow(len(d.shards)) && !d.shards[segment.Destination].HasIndex(credit.To.Index(len(d.shards))) {
				return fmt.Errorf("operation %s from %d pays account %d, which does not exist", credit.ID, credit.From, credit.To)
			}
			d.incomingMoney[credit.To.Asset(len(d.shards))] += credit.Amount
		}
		d.sentCreditCount += uint64(len(segment.Credits))
		d.inboxes[segment.Destination] = append(d.inboxes[segment.Destination],
			block.InboxSegment{Height: ordered.entry.Height, Credits: slices.Clone(segment.Credits)})
	}
	d.shards[header.Shard] = d.shards[header.Shard].ApplyHeader(header)
	for asset, totals := range d.shards[header.Shard] {
		if limit := block.ComputeDebtLimit(min(d.supplies[asset], block.MaxAmount), len(d.shards)); totals.Debt > limit {
			return fmt.Errorf("shard %d has a debt of %d in asset %d, above its limit of %d", header.Shard, totals.Debt, asset, limit)
		}
	}
	return d.checkSupply()
}

func (d *deliveryChecker) checkSupply() error {
	sums := d.incomingMoney
	for _, assets := range d.shards {
		for asset, totals := range assets {
			sums[asset] += totals.Money - totals.Debt // This may wrap around.
		}
	}
	for asset, sum := range sums {
		if sum != d.supplies[asset] {
			return fmt.Errorf("the shards and their inboxes hold %d, expected the supply of %d, in asset %d", sum, d.supplies[asset], asset)
		}
	}
	return nil
}

func (d *deliveryChecker) sumIncoming() map[block.AccountID]uint64 {
	sums := make(map[block.AccountID]uint64)
	for _, segment := range slices.Concat(d.inboxes...) {
		for index := range segment.Credits {
			sums[segment.Credits[index].To] += segment.Credits[index].Amount
		}
	}
	return sums
}
