package orderer

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/proof"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/forcedrecovery"
	"github.com/pollard-pay/pollard/internal/ordering/recovery"
	"github.com/pollard-pay/pollard/internal/ordering/storage"
	"github.com/pollard-pay/pollard/internal/platform/detector"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	handOverTimeout           = time.Second
	reinstatementInterval     = 2 * time.Second
	maxReinstatementDoublings = 6
)

var errDiskUnreadable = errors.New("even a new file cannot be read")

// Options configures an Orderer.
type Options struct {
	Name      string
	Loop      eventloop.Loop
	Network   wire.Network
	FS        vfs.FS
	Directory string
	Genesis   *wire.Genesis
	Verifier  proof.Verifier
	// OnConfig, if set, receives the chain's configuration on the loop, at the start and after each change.
	OnConfig func(*wire.Config)
	// OnCurrentConfig, if set, receives it too, but only once the orderer has caught up with a leader. After a recovery that has
	// superseded this orderer's log, its version can be lower than one that OnConfig has received.
	OnCurrentConfig func(*wire.Config)
	// ReadSuspendedTime, if set, returns the total time for which the machine has been suspended, or less.
	ReadSuspendedTime func() time.Duration
	Logger            *slog.Logger
	Metrics           prometheus.Registerer
	Tuning            Tuning
	RecoveryHost      forcedrecovery.Host
}

// Tuning holds size thresholds. A zero field takes its default.
type Tuning struct {
	// CheckpointEntries and CheckpointBytes bound the log that a restart replays.
	CheckpointEntries, CheckpointBytes int
	// RetainedEntries and RetainedBytes bound the applied log that stays available to lagging orderers and
	// nodes. Beyond it they need a snapshot.
	RetainedEntries, RetainedBytes int
	SnapshotChunkBytes             int
	// RelayBytesPerSecond is the growth of the log from which followers relay appends and the leader gives up its streams.
	RelayBytesPerSecond int
	// DisableBackgroundWork keeps the databases off the disk between calls, which a simulation needs.
	DisableBackgroundWork bool
}

func (t Tuning) applyDefaults() Tuning {
	// 64 shards make 256 entries a second: a checkpoint every 4 s, and 8 s of retained log. At 3.5 million
	// transfers a second, the retained bytes last 2 s.
	t.CheckpointEntries, t.CheckpointBytes = cmp.Or(t.CheckpointEntries, 1024), cmp.Or(t.CheckpointBytes, 32<<20)
	t.RetainedEntries, t.RetainedBytes = cmp.Or(t.RetainedEntries, 2048), cmp.Or(t.RetainedBytes, 256<<20)
	t.SnapshotChunkBytes = cmp.Or(t.SnapshotChunkBytes, 4<<20)
	// That is about a million transfers a second.
	t.RelayBytesPerSecond = cmp.Or(t.RelayBytesPerSecond, 8<<20)
	return t
}

// Orderer runs a member, and replaces it with an empty one if its data turns out to be damaged. Its
// methods are safe for concurrent use.
type Orderer struct {
	options Options
	metrics *metrics
	member  atomic.Pointer[member]
	// participant outlives a member, and also answers for a halted one.
	participant *forcedrecovery.Participant
	// reinstatementTimer belongs to the loop. Each attempt restarts the recovery, so failed ones must become rare.
	reinstatementTimer detector.ProgressTimer
}

// New opens the orderer's data. It blocks on the disk. With an empty directory the orderer copies the
// chain from its peers; only Bootstrap and Restore start a chain.
func New(options Options) (*Orderer, error) {
	if !slices.ContainsFunc(options.Genesis.GetConfig().GetOrderers(), func(config *wire.OrdererConfig) bool { return config.GetName() == options.Name }) {
		return nil, fmt.Errorf("name %q is not among the orderers of the genesis configuration", options.Name)
	}
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	options.Tuning = options.Tuning.applyDefaults()
	o := &Orderer{options: options, metrics: newMetrics(options.Metrics), reinstatementTimer: detector.ProgressTimer{MaxDoublingCount: maxReinstatementDoublings}}
	opened, err := o.openNewestMember()
	if err != nil {
		return nil, err
	}
	o.member.Store(opened)
	o.participant = forcedrecovery.NewParticipant(forcedrecovery.Options{
		Host: options.RecoveryHost, Loop: options.Loop, Network: options.Network, FS: options.FS, Directory: options.Directory, Logger: options.Logger,
		RunStep: o.runRecoveryStep,
	})
	return o, nil
}

// Start begins the orderer's recovery. Messages that arrive earlier are dropped.
func (o *Orderer) Start() { o.options.Loop.Post(func() { o.startMember(o.member.Load()) }) }

func (o *Orderer) startMember(m *member) {
	m.start()
	o.scheduleReinstatement(m)
}

// scheduleReinstatement retries the data that a read error has moved aside, while m is empty and no leader can fill it.
func (o *Orderer) scheduleReinstatement(m *member) {
	isNeeded := func() bool {
		return m.applier.position == nil && m.raft.getLeader() == nil && m.snapshotReceiver.download == nil
	}
	if m.applier.position != nil {
		return
	}
	m.loop.AfterFunc(o.reinstatementTimer.GetTimeout(reinstatementInterval), func() {
		canReinstate := isNeeded()
		m.loop.Go(func() { canReinstate = canReinstate && storage.CanReinstate(o.getReinstatementOptions()) }, func() {
			if !canReinstate || !isNeeded() {
				o.scheduleReinstatement(m)
				return
			}
			m.loop.isStopped = true
			o.reinstatementTimer.Expire()
			o.reopenMember(m)
		})
	})
}

// Status returns the orderer's status as of its last tick.
func (o *Orderer) Status() *wire.OrdererStatusReply { return o.member.Load().status.Load() }

// Close releases the databases. Call it after the loop has stopped.
func (o *Orderer) Close() error { return o.member.Load().storage.Close() }

// HandleMessage implements wire.Handler.
func (o *Orderer) HandleMessage(from wire.Peer, message proto.Message) bool {
	if o.participant.HandleMessage(from, message) {
		return true
	}
	m := o.member.Load()
	task, isAllowed := m.routeMessage(from, message)
	if isAllowed {
		m.loop.Post(func() {
			if m.isStarted {
				task()
			}
		})
	}
	return task != nil
}

// HandOver prepares the exit of the process. done runs once another orderer leads and no node streams from this one,
// or after handOverTimeout. The orderer keeps voting, but never leads again.
func (o *Orderer) HandOver(done func()) {
	loop := o.options.Loop
	loop.Post(func() {
		m, deadline := o.member.Load(), loop.Now().Add(handOverTimeout)
		if m.isStarted && !m.loop.isStopped {
			m.election.startExit()
			m.sendPeerHeartbeats()
			m.sendNodeHeartbeats()
		}
		eventloop.Repeat(loop, tickInterval, func() bool {
			isInUse := m.raft.isLeader() || m.raft.getLeader() == nil && m.election.leaderlessTime < maxPeerTimeout || len(m.streams.subscriptions) > 0
			if isInUse && !m.loop.isStopped && loop.Now().Before(deadline) {
				return true
			}
			done()
			return false
		})
	})
}

func (o *Orderer) getReinstatementOptions() storage.Options {
	return storage.Options{FS: o.options.FS, Directory: o.options.Directory, DisableBackgroundWork: true}
}

// openNewestMember prefers data that a read error has moved aside to its empty replacement.
func (o *Orderer) openNewestMember() (*member, error) {
	isReinstated, err := storage.ReinstateUnreadable(o.getReinstatementOptions())
	if err != nil {
		return nil, err
	} else if isReinstated {
		o.options.Logger.Warn("using the data from the subdirectory \"damaged\", which is readable again")
	}
	opened, err := o.openMember()
	if errors.Is(err, storage.ErrCorrupt) {
		return o.openRepairedMember(err)
	}
	return opened, err
}

func (o *Orderer) openMember() (*member, error) {
	loop := &stoppableLoop{Loop: o.options.Loop}
	data, err := storage.Open(storage.Options{
		FS: o.options.FS, Directory: o.options.Directory, ChainID: chain.ComputeChainID(o.options.Genesis), Name: o.options.Name,
		OnError:               func(err error) { loop.Post(func() { o.handleStorageError(loop, err) }) },
		DisableBackgroundWork: o.options.Tuning.DisableBackgroundWork,
	})
	if err != nil {
		return nil, err
	}
	env := &environment{loop: loop, network: o.options.Network, logger: o.options.Logger, metrics: o.metrics, tuning: o.options.Tuning, fail: o.handleError}
	opened, err := newMember(o.options, env, data)
	if err != nil {
		return nil, errors.Join(err, data.Close())
	}
	return opened, nil
}

// openRepairedMember moves aside the part of the closed data that cause makes unusable.
func (o *Orderer) openRepairedMember(cause error) (*member, error) {
	if !errors.Is(cause, storage.ErrChainCorrupt) {
		return o.openEmptyMember(cause)
	}
	o.options.Logger.Error("moving the orderer's chain to a subdirectory \"damaged-chain\" and copying it from its peers", "cause", cause)
	o.metrics.resets.Inc()
	if err := storage.QuarantineChain(o.options.FS, o.options.Directory); err != nil {
		return nil, errors.Join(cause, err)
	}
	opened, err := o.openMember()
	if errors.Is(err, storage.ErrCorrupt) && !errors.Is(err, storage.ErrChainCorrupt) {
		return o.openEmptyMember(err)
	}
	return opened, err
}

func (o *Orderer) openEmptyMember(cause error) (*member, error) {
	o.options.Logger.Error("moving the orderer's data to the subdirectory \"damaged\" and recovering from its peers", "cause", cause)
	o.metrics.resets.Inc()
	quarantine := storage.Quarantine
	if errors.Is(cause, syscall.EIO) {
		quarantine = storage.QuarantineUnreadable
	}
	if err := quarantine(o.options.FS, o.options.Directory); err != nil {
		return nil, errors.Join(cause, err)
	}
	opened, err := o.openMember()
	if err == nil {
		opened.resetCause = cause
	} else if errors.Is(err, storage.ErrCorrupt) && errors.Is(err, syscall.EIO) {
		return nil, fmt.Errorf("%w: %w", errDiskUnreadable, err)
	}
	return opened, err
}

// handleStorageError ignores the storage of a member that is still opening or has failed to open. A failed write
// fails every later call of that storage, and the next read of damaged data reports it again.
func (o *Orderer) handleStorageError(memberLoop *stoppableLoop, cause error) {
	if current := o.member.Load(); current != nil && current.loop == memberLoop && !current.isTransientReadError(cause) {
		o.handleError(cause)
	}
}

// handleError replaces the member if its data is unusable or its recovery is void, and halts it before an entry of a later release or after a
// loss of final entries, so that its status names the cause. Any other error stops the process.
func (o *Orderer) handleError(cause error) {
	old := o.member.Load()
	if old.loop.isStopped {
		return
	}
	old.loop.isStopped = true
	if errors.Is(cause, errNewerVersion) || errors.Is(cause, errEntriesLost) {
		o.options.Logger.Error("halted", "waiting_for", cause)
		old.publishHalt(cause)
		return
	}
	if errors.Is(cause, errIncarnationReplaced) {
		o.options.Logger.Warn("recovering again", "cause", cause)
		o.reopenMember(old)
		return
	}
	if !errors.Is(cause, storage.ErrCorrupt) && !errors.Is(cause, recovery.ErrSuperseded) && !errors.Is(cause, recovery.ErrDiverged) {
		o.options.Loop.Fail(cause)
		return
	}
	o.replaceMember(func() (*member, error) { return o.openRepairedMember(errors.Join(cause, old.storage.Close())) })
}

// reopenMember starts a new incarnation on the data of stopped.
func (o *Orderer) reopenMember(stopped *member) {
	o.replaceMember(func() (*member, error) {
		if err := stopped.storage.Close(); err != nil && !errors.Is(err, storage.ErrCorrupt) {
			return nil, err
		}
		return o.openNewestMember()
	})
}

// replaceMember runs open off the loop. The current member must be stopped.
func (o *Orderer) replaceMember(open func() (*member, error)) {
	var replacement *member
	var err error
	o.options.Loop.Go(func() { replacement, err = open() }, func() {
		if errors.Is(err, errDiskUnreadable) {
			o.options.Logger.Error("waiting for the disk", "error", err)
			o.options.Loop.AfterFunc(reinstatementInterval, func() { o.replaceMember(o.openNewestMember) })
			return
		} else if err != nil {
			o.options.Loop.Fail(err)
			return
		}
		o.member.Store(replacement)
		o.startMember(replacement)
	})
}
