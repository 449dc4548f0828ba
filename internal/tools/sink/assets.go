package sink

import (
	"cmp"
	"context"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// assetCache maps account IDs to the codes of their assets.
type assetCache struct {
	ledger     *client.Client
	shardCount int
	// assets is indexed by block.AssetID, and belongs to generation: a restore may give an ID to another asset.
	assets     []*pollardv1.Asset
	generation uint32
}

func (c *assetCache) getCode(account uint64) string {
	if index := int(block.AccountID(account).Asset(c.shardCount)); index < len(c.assets) {
		return c.assets[index].GetCode()
	}
	return ""
}

// fillAssets sets each event's Asset. It lists the assets at most once, if a code is missing: the genesis asset may get one later.
func (c *assetCache) fillAssets(ctx context.Context, events []Event, generation uint32) error {
	if generation != c.generation {
		c.assets, c.generation = nil, generation
	}
	var isCurrent bool
	for index, event := range events {
		account := cmp.Or(event.GetAccount(), event.GetTransfer().GetFrom())
		if account == 0 {
			continue
		}
		if !isCurrent && c.getCode(account) == "" {
			assets, err := c.ledger.ListAssets(ctx)
			if err != nil && connect.CodeOf(err) != connect.CodeUnimplemented { // A node of the previous release has no assets.
				return err
			}
			c.assets, isCurrent = assets, true
		}
		events[index].Asset = c.getCode(account)
	}
	return nil
}
