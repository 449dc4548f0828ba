package replica

import (
	"context"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/peers"
	"github.com/pollard-pay/pollard/internal/shard/store"
)

// snapshotInstaller replaces a store that is far behind the history location's snapshot, or behind lost history, with that snapshot,
// if every other copy of the shard is known to be behind it too. The committer then reads the later blocks from the location.
//
// Such a store has none of the snapshot's blocks, and the cluster may depend on the location only up to the cold height. So the
// installer first has that height raised, as `pollard archive` does. See journal/rebuilding-from-the-location.md.
type snapshotInstaller struct {
	env      *environment
	storage  *storage
	repairer *repairer
	// neededTicks counts while isNeeded holds. nextTick is the earliest time of another request or installation.
	neededTicks, nextTick int
}

func (i *snapshotInstaller) tick() {
	history := i.env.view.Config.GetHistory()
	if history.GetSnapshot() == nil || !i.isNeeded(history.GetSnapshot().GetShards()[i.env.Shard]) {
		i.neededTicks = 0
		return
	}
	i.neededTicks++
	if i.neededTicks <= waitTicks || i.env.ticks < i.nextTick {
		return
	}
	i.nextTick = i.env.ticks + copyRetryTicks
	isExpired := expireUpToSnapshot(i.env)
	if isExpired {
		i.install(history.GetSnapshot().GetShards()[i.env.Shard])
	}
}

// expireUpToSnapshot reports whether the cold height is that of the location's snapshot, and requests that if it is not.
func expireUpToSnapshot(env *environment) bool {
	history := env.view.Config.GetHistory()
	height := history.GetSnapshot().GetHeight()
	if history.GetColdHeight() != height && history.GetRequestedHeight() < height {
		requestExpiry(env, height)
	}
	return history.GetColdHeight() == height
}

// isNeeded is false while a peer that may have the blocks is merely down, or is opening or rebuilding its store.
func (i *snapshotInstaller) isNeeded(snapshot *wire.ShardSnapshot) bool {
	number := block.Number(snapshot.GetNumber())
	if !i.storage.isInService() || i.storage.isChanging || i.repairer.isCopying() || !i.repairer.isCoveredBy(number) {
		return false
	}
	if number <= i.storage.tip.Header.Number+block.Number(i.env.Tuning.RepairGap) && !i.isReplayBlocked(snapshot) {
		return false
	}
	return !mayAnyPeerSatisfy(i.env, func(status *wire.ReplicaStatus) bool { return block.Number(status.GetNumber()) >= number })
}

// isReplayBlocked reports whether the location has lost a height between the store's tip and snapshot.
func (i *snapshotInstaller) isReplayBlocked(snapshot *wire.ShardSnapshot) bool {
	return slices.ContainsFunc(i.env.view.Config.GetHistory().GetLostRanges(), func(lost *wire.LostRange) bool {
		return lost.GetLastHeight() > uint64(i.storage.tip.Height) && lost.GetFirstHeight() <= snapshot.GetHeight()
	})
}

// mayAnyPeerSatisfy is false only if each peer is dead or lost, or has an open store that fails predicate.
func mayAnyPeerSatisfy(env *environment, predicate func(*wire.ReplicaStatus) bool) bool {
	return slices.ContainsFunc(env.listPeers(), func(member peers.Member) bool { return maySatisfy(env, &member, predicate) })
}

func maySatisfy(env *environment, member *peers.Member, predicate func(*wire.ReplicaStatus) bool) bool {
	if !member.IsConnected {
		return !chain.IsAbsent(env.view.Config, member.Name)
	}
	return member.Status.GetStoreId() == 0 || predicate(member.Status)
}

func requestExpiry(env *environment, height uint64) {
	env.Logger.Warn("no replica has the shard's blocks; expiring the history up to the location's snapshot in order to install that", "height", height)
	proposeConfigChange(env, func(next *wire.Config) { next.History.RequestedHeight = height })
}

// install opens the old store again after a failure.
func (i *snapshotInstaller) install(snapshot *wire.ShardSnapshot) {
	env, options := i.env, i.storage.buildOptions(i.env.Directory)
	env.Logger.Warn("installing the history location's snapshot", "number", snapshot.GetNumber())
	i.storage.close(func() {
		i.storage.open(func() error {
			// The location's client ends a silent request.
			if err := store.InstallSnapshot(context.Background(), options, snapshot); err != nil {
				env.Logger.Error("cannot install the history location's snapshot", "error", err)
			}
			return nil
		})
	})
}
