package orderer

import (
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// expiryDelayTicks (5 s) lets the nodes learn of a cold height, and so turn to the location, before its records go.
const expiryDelayTicks = 200

// getColdBase returns the chain's tip just below the first record that history makes an orderer keep.
func getColdBase(history *wire.HistoryConfig, chainID block.Hash) chainTip {
	if history.GetColdHeight() == 0 {
		return chainTip{hash: chainID}
	}
	return chainTip{block.Height(history.GetColdHeight() - 1), block.Hash(history.GetColdParentHash())}
}

// expiry deletes the records below the chain's cold height. An orderer that lacks older records needs none of them
// either, so the time to replace one follows the retention and not the chain's length.
type expiry struct {
	*environment
	records *chainStore
	// pending is deleted at dueTick.
	pending *wire.HistoryConfig
	dueTick int
}

func (e *expiry) tick(state *chain.State) {
	history, records := state.Config.GetHistory(), e.records
	if records.isDeleting || getColdBase(history, state.ChainID).height <= records.base.height {
		return
	}
	if e.pending == nil {
		e.pending, e.dueTick = history, e.tickCount+expiryDelayTicks
	}
	shardCount := len(state.Shards)
	if records.unverifiedTip != nil {
		// The backfill starts again from the new base. It may yet replace index entries, so those stay until the next time.
		e.pending, shardCount, records.unverifiedTip = history, 0, new(*records.unverifiedTip)
	} else if e.tickCount < e.dueTick {
		return
	}
	history, e.pending = e.pending, nil
	records.base, records.isDeleting = getColdBase(history, state.ChainID), true
	e.runOffLoop(func() error { return records.storage.DeleteExpired(history, shardCount) }, func() { records.isDeleting = false })
}
