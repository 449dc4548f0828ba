package node

import (
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/forcedrecovery"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/replica"
	"github.com/pollard-pay/pollard/internal/shard/store"
)

func (n *Node) newParticipant() *forcedrecovery.Participant {
	return forcedrecovery.NewParticipant(forcedrecovery.Options{
		Host: n.options.RecoveryHost, Loop: n.loop, Network: n.network, FS: n.options.FS, Directory: n.options.Directory, Logger: n.options.Logger,
		RunStep: n.runRecoveryStep,
	})
}

// runRecoveryStep implements forcedrecovery.Options.RunStep.
func (n *Node) runRecoveryStep(request *wire.ForcedRecoveryRequest, done func(*wire.ForcedRecoveryReply)) {
	reportPosition := func(inventory *wire.NodeInventory) {
		n.ordering.ReportPosition(request.GetRetirements().GetTerm(), func(state *wire.RecoveryReply, receiptHeight block.Height) {
			done(&wire.ForcedRecoveryReply{State: state, ExposedPosition: state.GetPosition(), ReceiptHeight: uint64(receiptHeight), Inventory: inventory})
		})
	}
	// Without a view no replica exists, and the stores do not change. They are read while the survey probes the lost processes.
	hasView := n.ordering.View() != nil
	if !hasView && request.GetStep() == wire.ForcedRecoveryRequest_STEP_SURVEY {
		n.readDiskInventories(request.GetAttempt())
	}
	switch {
	case !request.GetWithInventory():
		reportPosition(nil)
	case hasView:
		mapReplicas(n, (*replica.Replica).CreateInventory, func(stores []*wire.StoreInventory) {
			reportPosition(&wire.NodeInventory{Stores: slices.DeleteFunc(stores, func(listed *wire.StoreInventory) bool { return listed == nil })})
		})
	default:
		reportPosition(&wire.NodeInventory{Stores: slices.Clone(n.diskInventory.stores)})
	}
}

// diskInventory has the result of the last read of the closed stores.
type diskInventory struct {
	// stores has an element for each shard, once attempt has started a read. Elements are never modified.
	stores  []*wire.StoreInventory
	attempt uint64
}

// readDiskInventories reads each store once. A later attempt repeats only the reads that have failed.
func (n *Node) readDiskInventories(attempt uint64) {
	cache, options := &n.diskInventory, &n.options
	if cache.stores == nil {
		cache.stores = make([]*wire.StoreInventory, len(n.hosts))
	} else if cache.attempt == attempt {
		return
	}
	cache.attempt = attempt
	chainID := chain.ComputeChainID(options.Genesis)
	for shard := range block.ShardID(len(cache.stores)) {
		if known := cache.stores[shard]; known != nil && known.GetError() == "" {
			continue
		}
		cache.stores[shard] = &wire.StoreInventory{Shard: uint32(shard), IsOpening: true}
		var result *wire.StoreInventory
		n.loop.Go(func() {
			result = store.ReadInventory(store.Options{FS: options.FS, Directory: GetShardDirectory(options.FS, options.Directory, shard), ChainID: chainID, Shard: shard})
		}, func() { cache.stores[shard] = result })
	}
}

// RunRecoveryRound is forcedrecovery.Participant.RunRound.
func (n *Node) RunRecoveryRound(round forcedrecovery.Round, done func(forcedrecovery.Replies)) {
	n.participant.RunRound(round, done)
}
