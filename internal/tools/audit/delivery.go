package audit

import (
	"fmt"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// deliveryChecker checks, in global order, that each cross-shard credit is consumed at most once, in
// order and unchanged, and that the money sums to the supply at every height. It compares the credits
// themselves, so it does not rely on the orderers' code or on the inbox hash.
type deliveryChecker struct {
	supply        uint64
	accountCounts []uint64
	// shardMoney has each shard's balances less its debts, which may wrap around.
	shardMoney []uint64
	// inboxes holds the credits that are sent and not yet consumed, and incomingMoney their sum.
	inboxes         [][]block.InboxSegment
	incomingMoney   uint64
	sentCreditCount uint64
}

func newDeliveryChecker(genesis *wire.Genesis) *deliveryChecker {
	d := &deliveryChecker{supply: genesis.GetSupply(), inboxes: make([][]block.InboxSegment, len(genesis.GetShards()))}
	for _, shard := range genesis.GetShards() {
		d.accountCounts, d.shardMoney = append(d.accountCounts, shard.GetAccountCount()), append(d.shardMoney, shard.GetTotalMoney())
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
		for index := range segment.Credits {
			d.incomingMoney -= segment.Credits[index].Amount
		}
	}
	for _, segment := range ordered.outbox {
		for index := range segment.Credits {
			credit := &segment.Credits[index]
			if credit.To.Index(len(d.inboxes)) >= d.accountCounts[segment.Destination] {
				return fmt.Errorf("operation %s from %d pays account %d, which does not exist", credit.ID, credit.From, credit.To)
			}
			d.incomingMoney += credit.Amount
		}
		d.sentCreditCount += uint64(len(segment.Credits))
		d.inboxes[segment.Destination] = append(d.inboxes[segment.Destination],
			block.InboxSegment{Height: ordered.entry.Height, Credits: slices.Clone(segment.Credits)})
	}
	d.accountCounts[header.Shard], d.shardMoney[header.Shard] = header.AccountCount, header.TotalMoney-header.TotalDebt
	if limit := block.ComputeDebtLimit(min(d.supply, block.MaxAmount), len(d.inboxes)); header.TotalDebt > limit {
		return fmt.Errorf("shard %d has a debt of %d, above its limit of %d", header.Shard, header.TotalDebt, limit)
	}
	return d.checkSupply()
}

func (d *deliveryChecker) checkSupply() error {
	sum := d.incomingMoney
	for _, money := range d.shardMoney {
		sum += money
	}
	if sum != d.supply {
		return fmt.Errorf("the shards and their inboxes hold %d, expected the supply of %d", sum, d.supply)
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
