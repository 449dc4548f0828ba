package client

import (
	"context"
	"fmt"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// ColdChain reads the part of the chain that the orderers may have deleted: the heights below the cold height. Its
// methods block.
type ColdChain interface {
	ListRecords(ctx context.Context, first, last block.Height) ([]*wire.ChainRecord, error)
	// FindHeight returns the newest height up to limit that was ordered at or before at, or 0.
	FindHeight(ctx context.Context, at block.Timestamp, limit block.Height) (block.Height, error)
}

func isCold(view *chain.View, height block.Height) bool {
	return view != nil && max(height, 1) < chain.GetColdHeight(view.Config)
}

// listColdEntries is ListEntries for a cold height. It takes the later ones from the orderers.
func (c *Client) listColdEntries(view *chain.View, from block.Height, limit int, withProofs bool, done func([]ChainRecord, error)) {
	from = max(from, 1)
	last := min(from+block.Height(max(limit, 0)), chain.GetColdHeight(view.Config)) - 1
	var records []ChainRecord
	var err error
	c.loop.Go(func() {
		var stored []*wire.ChainRecord
		if stored, err = c.options.ColdChain.ListRecords(context.Background(), from, last); err == nil {
			records, err = appendRecords(nil, stored)
		}
	}, func() {
		if err != nil {
			done(nil, wrapColdError(err))
			return
		}
		c.ListEntries(last+1, limit-len(records), withProofs, func(later []ChainRecord, err error) {
			if err != nil {
				records = nil
			}
			done(append(records, later...), err)
		})
	})
}

func (c *Client) findColdHeight(view *chain.View, at block.Timestamp, done func(block.Height, error)) {
	var height block.Height
	var err error
	c.loop.Go(func() {
		height, err = c.options.ColdChain.FindHeight(context.Background(), at, chain.GetColdHeight(view.Config))
	},
		func() { done(height, wrapColdError(err)) })
}

// coldError is an ErrUnavailable that does not blame the orderers.
type coldError struct{ cause error }

func (e coldError) Error() string {
	return fmt.Sprintf("the history location is unavailable: %v", e.cause)
}
func (e coldError) Is(target error) bool { return target == ErrUnavailable }

func wrapColdError(err error) error {
	if err == nil {
		return nil
	}
	return coldError{err}
}
