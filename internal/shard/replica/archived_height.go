package replica

import (
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// archivedHeightKeeper keeps the chain's archived height at or above the store's cold blocks. The upload, the repair and the
// replacement of a location all rely on the nodes for every later block. A store that was installed from a snapshot lacks the blocks
// up to its own part of that, which may end above the cold height. See journal/archived-height-misses-snapshot-parts.md.
type archivedHeightKeeper struct {
	env     *environment
	storage *storage
	// nextTick is the earliest time of another proposal.
	nextTick int
}

func (k *archivedHeightKeeper) tick() {
	env, config := k.env, k.env.view.Config
	// A state-only store lacks blocks that its peers have.
	if !k.storage.isInService() || k.storage.getMissingHistoryNumber() > 0 || env.ticks < k.nextTick {
		return
	}
	height := uint64(k.storage.store.GetColdHeight())
	if height <= config.GetArchivedHeight() || config.GetHistory() == nil || chain.IsReplaced(config) || env.view.Generation() == block.ReadOnlyGeneration {
		return
	}
	k.nextTick = env.ticks + copyRetryTicks
	env.Logger.Info("raising the archived height to that of the store's snapshot", "height", height)
	proposeConfigChange(env, func(next *wire.Config) {
		next.ArchiveLocation, next.ArchivedHeight = next.GetHistory().GetLocation(), height
	})
}

// proposeConfigChange proposes the view's configuration as change modifies it. The caller repeats that while it is needed.
func proposeConfigChange(env *environment, change func(*wire.Config)) {
	config := proto.CloneOf(env.view.Config)
	change(config)
	command := &wire.Command_ConfigChange{ConfigChange: &wire.ConfigChange{PreviousVersion: config.GetVersion(), Config: config}}
	env.Chain.Propose(&wire.Command{Command: command}, func(err error) {
		if err != nil {
			env.Logger.Debug("a change of the configuration was not committed", "error", err)
		}
	})
}
