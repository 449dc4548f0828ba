package replica

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/detector"
	"github.com/pollard-pay/pollard/internal/platform/disk"
	"github.com/pollard-pay/pollard/internal/platform/workpool"
	"github.com/pollard-pay/pollard/internal/shard/election"
	"github.com/pollard-pay/pollard/internal/shard/query"
	"github.com/pollard-pay/pollard/internal/shard/store"
)

// idleDiskTicks without a save make the disk's latency unknown again. The commits then get an fsync of their own, since
// the orderers' copies of their entries expire.
const idleDiskTicks = 10

// storage owns the replica's store: it opens and closes it, saves bodies, and runs its reads off the loop.
type storage struct {
	env *environment
	// onClose runs before the store closes, and onSave after a body has become durable.
	onOpen, onClose, onSave func()

	// store is nil while it is being opened or replaced. id identifies that opening, and tip is its newest entry.
	store *store.Store
	id    uint64
	tip   block.Entry
	// applied is the newest state that the store has fully reached. Its Store is nil before the first.
	applied query.View
	// isChanging is set while work off the loop changes the directory.
	isChanging bool
	// damage is the reason why the store was closed, until it is open again. damageNumber is the shard's
	// ordered tip at that time, damageTick. A failed opening renews these, but not firstDamageTick.
	damage                      error
	damageNumber                block.Number
	damageTick, firstDamageTick int
	// salvager reads the closed store's log while damage is set.
	salvager *store.Salvager
	// isRebuilding means that store is the incomplete replacement of the damaged one.
	isRebuilding bool
	// isStagingReserved is set while a historyCopier uses a staging directory, which any other copy would delete.
	isStagingReserved bool

	saves        []pendingSave
	saveLatency  detector.Latency
	lastSaveTick int
}

type pendingSave struct {
	hash      block.Hash
	startTime time.Time
	startTick int
}

// open runs prepare and then opens the store, both off the loop.
func (s *storage) open(prepare func() error) { s.openDirectory(s.env.Directory, prepare, nil) }

// install replaces the closed store's directory, and opens it. staged, if not nil, is the closed store that installer's files had.
func (s *storage) install(installer *store.Installer, staged *store.Store) {
	s.salvager = nil
	s.openDirectory(s.env.Directory, installer.Finish, staged)
}

func (s *storage) openForRebuild(directory string) {
	s.isRebuilding = true
	s.openDirectory(directory, func() error { return nil }, nil)
}

// isInService reports whether the replica has an open store that counts for the shard.
func (s *storage) isInService() bool { return s.store != nil && !s.isRebuilding }

// getMissingHistoryNumber is 0 unless a state-only store is open.
func (s *storage) getMissingHistoryNumber() block.Number {
	if s.store == nil {
		return 0
	}
	return s.store.GetMissingHistoryNumber()
}

// buildOptions leaves OnError unset.
func (s *storage) buildOptions(directory string) store.Options {
	env := s.env
	return store.Options{
		FS: env.FS, Directory: directory, Loop: env.Loop, ChainID: env.view.ChainID, Shard: env.Shard,
		ShardCount: len(env.view.Shards), LoadGenesis: env.LoadGenesis, Location: env.Location, Logger: env.Logger, Tuning: env.Tuning.Store,
		GetOrderingTime: env.Chain.GetOrderingTime,
	}
}

func (s *storage) openDirectory(directory string, prepare func() error, staged *store.Store) {
	env, id, options := s.env, s.env.Loop.Random()|1, s.buildOptions(directory)
	options.OnError = func(err error) { s.handleError(id, err) }
	var opened *store.Store
	var err error
	s.isChanging = true
	isReopening := s.damage != nil
	env.Loop.Go(func() {
		if err = prepare(); err != nil {
			return
		}
		if opened, err = store.Reopen(options, staged); isReopening {
			// The outage that closed the store may fail any step of Open. The next Open recovers from that as after a crash.
			err = disk.WrapReadError(directory, err)
		}
	}, func() {
		s.id, s.isChanging = id, false
		if err != nil {
			s.handleError(id, err)
			return
		}
		if !s.isRebuilding {
			s.damage, s.salvager = nil, nil
		}
		s.store, s.tip = opened, opened.Tip()
		if !env.isClosed {
			s.onOpen()
		}
	})
}

func (s *storage) close(done func()) {
	s.onClose()
	closing := s.store
	s.store, s.id, s.tip, s.applied, s.saves, s.isChanging = nil, 0, block.Entry{}, query.View{}, nil, true
	finish := func() {
		s.isChanging, s.isRebuilding = false, false
		done()
	}
	if closing == nil {
		finish()
	} else {
		closing.Close(finish)
	}
}

// handleError closes the store with the id if err reports damage or a lack of resources, and stops the process otherwise.
// A damaged directory stays until a complete copy replaces it.
func (s *storage) handleError(id uint64, err error) {
	switch {
	case id != s.id:
		return
	case s.isRebuilding:
		s.env.Logger.Error("closing the store that was being rebuilt", "error", err)
		s.close(func() {})
		return
	case errors.Is(err, store.ErrCorrupt):
		s.env.Metrics.damagedStores.Inc()
		s.env.Logger.Error("replica is damaged and will be copied from a peer", "error", err)
	case disk.IsResourceError(err):
		s.env.Logger.Error("closing the store until the process has file descriptors and memory again", "error", err)
	default:
		s.env.Loop.Fail(fmt.Errorf("store of shard %d: %w", s.env.Shard, err))
	}
	if s.damage == nil {
		s.firstDamageTick = s.env.ticks
	}
	s.damage, s.damageNumber, s.damageTick = err, s.env.getStatus().Number, s.env.ticks
	s.close(func() {
		if env := s.env; s.salvager == nil {
			s.salvager = store.NewSalvager(store.Options{FS: env.FS, Directory: env.Directory, ChainID: env.view.ChainID, Shard: env.Shard})
		}
	})
}

// maybeReopen opens a store again that an I/O error or a lack of resources has closed. The error may have passed, and
// each read verifies its data.
func (s *storage) maybeReopen() {
	switch {
	case s.isChanging || s.env.ticks-s.damageTick < reopenTicks:
	case errors.Is(s.damage, store.ErrCorrupt) && errors.Is(s.damage, syscall.EIO):
		s.env.Logger.Warn("no peer can supply a copy; opening the store again after an I/O error", "error", s.damage)
		fallthrough
	case disk.IsResourceError(s.damage):
		s.open(func() error { return nil })
	}
}

// recordColdRead counts a read that needed the location. A state-only store fails those without asking it.
func (s *storage) recordColdRead(err error) {
	if s.getMissingHistoryNumber() == 0 {
		s.env.Metrics.recordColdRead(err)
	}
}

// countMissingBlocks returns the number of ordered blocks that the store lacks.
func (s *storage) countMissingBlocks() int {
	return max(0, int(s.env.getStatus().Number)-int(s.tip.Header.Number))
}

// startRead runs read off the loop and then done. An error of read, other than store.ErrUnavailable, means that the store
// has failed; done then gets it after the store was closed. startRead returns nil, and calls neither, if the caller has too many queued reads.
func (s *storage) startRead(class workpool.Class, caller string, timeout time.Duration, read func(*store.Store) error, done func(error)) *workpool.Job {
	source, id := s.store, s.id
	var err error
	job := &workpool.Job{Class: class, Caller: caller, Timeout: timeout, Loop: s.env.Loop, Work: func() { err = read(source) }, Done: func() {
		if err != nil && !errors.Is(err, store.ErrUnavailable) {
			s.handleError(id, err)
		}
		done(err)
	}}
	if !s.env.Pool.Submit(job) {
		return nil
	}
	return job
}

func (s *storage) isSaving(hash block.Hash) bool {
	return slices.ContainsFunc(s.saves, func(save pendingSave) bool { return save.hash == hash })
}

// saveBody writes a body to the store. done runs after the fsync, unless the store was closed or too many are waiting.
func (s *storage) saveBody(hash block.Hash, encoded []byte, done func()) {
	if len(s.saves) >= maxPendingSaves {
		return
	}
	save, id := pendingSave{hash: hash, startTime: s.env.Loop.Now(), startTick: s.env.ticks}, s.id
	s.saves = append(s.saves, save)
	s.store.SaveBody(hash, encoded, func() {
		if s.id != id || s.env.isClosed {
			return
		}
		index := slices.Index(s.saves, save)
		s.saves, s.lastSaveTick = slices.Delete(s.saves, index, index+1), s.env.ticks
		s.saveLatency.Observe(s.measureSave(save))
		done()
		s.onSave()
	})
}

// measureSave returns the time since a save started, less any pause of the whole process.
func (s *storage) measureSave(save pendingSave) time.Duration {
	return min(s.env.Loop.Now().Sub(save.startTime), time.Duration(s.env.ticks-save.startTick+1)*election.TickInterval)
}

// tick lets a save that hangs count before it completes.
func (s *storage) tick() {
	s.saveLatency.Tick(election.TickInterval)
	if len(s.saves) > 0 {
		s.saveLatency.ObservePending(s.measureSave(s.saves[0]))
	} else if s.env.ticks-s.lastSaveTick > idleDiskTicks {
		s.saveLatency = detector.Latency{}
		if s.store != nil {
			s.store.SyncCommits()
		}
	}
}
