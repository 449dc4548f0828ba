package replica

import (
	"errors"
	"slices"
	"syscall"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/detector"
	"github.com/pollard-pay/pollard/internal/shard/election"
	"github.com/pollard-pay/pollard/internal/shard/store"
)

var (
	errRebuildFailed  = errors.New("the new store has failed")
	errRebuildStalled = errors.New("no reachable replica has supplied the next block")
	errRebuildDiskLow = errors.New("the disk is nearly full")
)

// rebuilder replaces a damaged store while no peer has one to copy. It opens an empty store in the staging directory, which
// the committer fills with the intact bodies of all replicas' logs. Like a copy, that store has no role in the shard, and
// the damaged one stays unchanged until it is complete. See journal/damage-on-every-replica.md.
type rebuilder struct {
	env      *environment
	storage  *storage
	repairer *repairer

	// installer is non-nil during a rebuild.
	installer *store.Installer
	// timer measures the time since the new store reached tipNumber. Its timeout is also the wait after a failure.
	timer     detector.ProgressTimer
	tipNumber block.Number
	retryTick int
}

// tick reports whether a rebuild occupies the storage.
func (r *rebuilder) tick() bool {
	switch storage := r.storage; {
	case storage.isChanging:
	case r.installer == nil:
		r.maybeStart()
	case !storage.isRebuilding:
		r.abort(errRebuildFailed)
	case storage.tip.Header.Number >= storage.damageNumber:
		r.install()
	case r.env.condition.DiskLow:
		r.abort(errRebuildDiskLow)
	default:
		// The space check covers only the damaged store's size, so expired history must go as it is replayed.
		if config := r.env.view.Config; config.GetHistory().GetColdHeight() > 0 {
			storage.store.SetHistory(config)
		}
		r.checkProgress()
	}
	return r.installer != nil
}

func (r *rebuilder) maybeStart() {
	env, storage, delayTicks := r.env, r.storage, waitTicks
	if errors.Is(storage.damage, syscall.EIO) {
		delayTicks = readErrorRebuildTicks
	}
	if !errors.Is(storage.damage, store.ErrCorrupt) || env.ticks < max(r.retryTick, storage.firstDamageTick+delayTicks) ||
		r.repairer.isCopying() || len(r.repairer.listCopySources()) > 0 {
		return
	}
	var installer *store.Installer
	var err error
	salvager := storage.salvager
	storage.isChanging = true
	env.Loop.Go(func() { installer, err = salvager.NewInstaller() }, func() {
		storage.isChanging = false
		if err != nil {
			r.postpone(err)
		} else if !env.isClosed {
			env.Logger.Warn("no peer can supply a copy; rebuilding the store from the intact blocks of all replicas", "number", storage.damageNumber)
			r.installer, r.tipNumber = installer, 0
			storage.openForRebuild(installer.GetDirectory())
		}
	})
}

// checkProgress gives way to a copy, which is far faster, and to another attempt to open the store after an I/O error.
// A source whose copy has failed is likely to be damaged too, so it interrupts only a rebuild that has stalled.
func (r *rebuilder) checkProgress() {
	if number := r.storage.tip.Header.Number; number != r.tipNumber {
		r.tipNumber = number
		r.timer.Renew()
	}
	sources := r.repairer.listCopySources()
	switch {
	case slices.ContainsFunc(sources, func(name string) bool { return r.repairer.failureCounts[name] == 0 }):
		r.abort(nil)
	case len(sources) == 0 && !errors.Is(r.storage.damage, syscall.EIO):
	case r.timer.Tick(election.TickInterval, chunkTimeout):
		r.abort(errRebuildStalled)
	}
}

func (r *rebuilder) install() {
	installer, rebuilt := r.installer, r.storage.store
	r.storage.close(func() {
		if !rebuilt.IsLogDurable() {
			return // The next tick aborts.
		}
		r.env.Logger.Info("installing the rebuilt store", "number", rebuilt.Tip().Header.Number)
		r.installer = nil
		r.timer.Reset()
		r.storage.install(installer, nil)
	})
}

func (r *rebuilder) abort(cause error) {
	if cause != nil {
		r.postpone(cause)
	}
	installer := r.installer
	r.installer = nil
	r.storage.close(func() {
		r.storage.isChanging = true
		r.env.Loop.Go(installer.Abort, func() { r.storage.isChanging = false })
	})
}

func (r *rebuilder) postpone(cause error) {
	r.env.Logger.Error("postponed the rebuild of the store", "error", cause)
	r.retryTick = r.env.ticks + int(r.timer.GetTimeout(chunkTimeout)/election.TickInterval)
	r.timer.Expire()
}
