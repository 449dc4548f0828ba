package uploader

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const tickInterval = 100 * time.Millisecond

// Chain is the part of *client.Client that the service uses.
type Chain interface {
	View() *chain.View
	LedgerTime() block.Timestamp
	ListEntries(from block.Height, limit int, withProofs bool, done func([]client.ChainRecord, error))
	FindHeight(at block.Timestamp, done func(block.Height, error))
	ReadIndex(done func(block.Height, error))
	Propose(command *wire.Command, done func(error))
}

// Shards is the service's access to the replicas. Callbacks may run on any goroutine.
type Shards interface {
	// ReadBodies has any replica that has applied height answer query.
	ReadBodies(shard block.ShardID, height block.Height, query *wire.BodiesQuery, timeout time.Duration, done func([][]byte, error))
	// ExportSnapshot has this node's replica upload a snapshot.
	ExportSnapshot(request *wire.ShardSnapshotRequest, done func(*wire.ShardSnapshot, error))
	// ListSnapshotObjects is a location.ShardObjectLister. It blocks.
	ListSnapshotObjects(ctx context.Context, reader *location.Reader, snapshot *wire.ShardSnapshot, first, last block.Height) ([]location.RequiredObject, error)
	// VerifySnapshot reads back what snapshot adds to previous. It blocks.
	VerifySnapshot(ctx context.Context, reader *location.Reader, snapshot, previous *wire.ShardSnapshot) error
}

// Options configure a Service.
type Options struct {
	Name    string
	Loop    eventloop.Loop
	Network wire.Network
	Chain   Chain
	Shards  Shards
	Reader  *location.Reader
	Origin  location.OriginSource
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// Status is what one node knows about the location.
type Status struct {
	// SuspensionCause is set, from cluster version 5 on, while the location shows that the cluster must order no block.
	SuspensionCause error
	// IsSealUploaded means that the location has the seal and every block.
	IsSealUploaded bool
	Uploader       string
	UploadedHeight block.Height
	// UploadLag is the age of the oldest final block that the location lacks.
	UploadLag time.Duration
	// VerificationDelay is the time for which a read-back has been due.
	VerificationDelay time.Duration
	// Err is the failure that has not yet been followed by a success of the same task.
	Err error

	// location is the one that the other fields are about.
	location string
	// successorReadTime is the start of the latest read of the successor object that has ended.
	successorReadTime time.Time
	fence             fenceStatus
}

// Service is one node's part of the mechanism. Its methods are safe for concurrent use.
type Service struct {
	Options
	metrics *metrics
	status  atomic.Pointer[Status]

	// The remaining fields belong to the loop.
	isTicking bool
	session   *session
	exporter  exporter
	// These are used only in cluster version 4.
	fenceCheck fenceCheck
	viewCheck  viewCheck
}

// session is the state that belongs to one location and one generation. A forced recovery starts another generation on the running
// chain, which must not take the successor object of the previous one for its own.
type session struct {
	*Service
	location   string
	generation block.Generation
	// These are used only in cluster version 4. tickHistory is the configuration with which the latest tick began.
	tickHistory *wire.HistoryConfig
	isFencing   bool
	// ctx ends with the session.
	ctx    context.Context
	cancel context.CancelFunc

	monitor  monitor
	watch    successorWatch
	upload   upload
	verifier verifier
	expiry   expiry
	removal  manifestRemoval

	references referenceUpload
	backlog    backlogRecorder
	lag        lagReporter
}

// New returns a service that does nothing until SetConfig names a location.
func New(options Options) *Service {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	s := &Service{Options: options}
	s.exporter = exporter{Service: s, jobs: map[block.ShardID]*exportJob{}}
	s.status.Store(new(Status))
	s.metrics = newMetrics(s)
	return s
}

// GetStatus returns the state as of the last tick.
func (s *Service) GetStatus() Status { return *s.status.Load() }

// SetConfig must be called with each new configuration of the chain.
func (s *Service) SetConfig(config *wire.Config) {
	s.Reader.SetSubstitutions(location.ListSubstitutions(config))
	s.Reader.SetConfig(config.GetHistory())
	if config.GetHistory() == nil {
		return
	}
	s.Loop.Post(func() {
		if s.Chain.View().Generation() == block.ReadOnlyGeneration {
			return
		}
		s.handleTick() // After an upgrade or a move, proposals wait for the first read.
		if !s.isTicking {
			s.isTicking = true
			eventloop.Repeat(s.Loop, tickInterval, s.handleTick)
		}
	})
}

// HandleMessage reports whether message is one of the service's.
func (s *Service) HandleMessage(from string, message proto.Message) bool {
	switch message := message.(type) {
	case *wire.ShardSnapshotRequest:
		s.Loop.Post(func() { s.exporter.handleRequest(from, message) })
	case *wire.ShardSnapshotReply:
		s.Loop.Post(func() {
			if s.session != nil && s.session.upload.round != nil {
				s.session.upload.round.handleReply(from, message)
			}
		})
	default:
		return false
	}
	return true
}

func (s *Service) handleTick() bool {
	view := s.Chain.View()
	isMoved := s.session != nil && s.session.location != view.Config.GetHistory().GetLocation()
	if s.session == nil || isMoved || s.session.generation != view.Generation() {
		s.startSession(view.Config.GetHistory().GetLocation())
	}
	if watchesSuccessor(view) {
		s.session.watch.tick()
	} else {
		s.tickFence(view.Config.GetHistory(), isMoved)
	}
	current := s.session
	current.monitor.tick()
	current.lag.tick()
	// A removed node's manifest would make a restore take the cluster for a live one.
	if current.isWritable() && chain.FindNode(view.Config, s.Name) != nil {
		current.upload.tick()
		current.verifier.tick()
		current.expiry.tick()
		current.removal.tick()
		current.references.tick()
		current.backlog.tick()
	}
	current.publishStatus()
	return true
}

func (s *session) publishStatus() {
	status := &Status{
		UploadLag: s.lag.getLag(), VerificationDelay: s.verifier.getDelay(), location: s.location, successorReadTime: s.watch.getReadTime(),
		Err: cmp.Or(s.monitor.getError(), s.upload.getError(), s.verifier.err, s.expiry.err, s.references.err),
	}
	if watchesSuccessor(s.Chain.View()) {
		status.SuspensionCause = s.getConflict()
	} else {
		status.fence = s.getFenceStatus()
	}
	if head := s.monitor.head; head != nil {
		status.Uploader, status.UploadedHeight = head.Uploader, head.Height
		status.IsSealUploaded = head.SealLocation != "" && !head.IsDamaged && !s.monitor.isForeign(head)
	}
	s.status.Store(status)
}

// getConflict returns what shows that another history has the location, or nil.
func (s *session) getConflict() error {
	_, cause := s.monitor.getConflict()
	return cmp.Or(s.watch.getCause(), cause)
}

// isWritable reports whether, as far as the node knows, the cluster may write to the location.
func (s *session) isWritable() bool {
	return s.monitor.head != nil && s.getConflict() == nil && !chain.IsReplaced(s.Chain.View().Config)
}

// openStore runs off the loop.
func (s *session) openStore() (objectstore.Store, error) {
	objects, err := s.Reader.OpenStore()
	if err == nil && objects.String() != s.location {
		return nil, fmt.Errorf("the location is changing from %s to %s", objects, s.location)
	}
	return objects, err
}

func (s *Service) startSession(target string) {
	if s.session != nil {
		s.session.cancel()
	}
	next := &session{Service: s, location: target, generation: s.Chain.View().Generation()}
	next.ctx, next.cancel = context.WithCancel(context.Background())
	next.monitor = monitor{session: next, caughtUpTime: s.Chain.LedgerTime()}
	next.upload, next.verifier, next.expiry = upload{session: next}, verifier{session: next}, expiry{session: next}
	next.watch, next.references, next.backlog = successorWatch{session: next}, referenceUpload{session: next}, backlogRecorder{session: next}
	next.removal = manifestRemoval{session: next}
	next.lag = lagReporter{session: next, startTime: s.Chain.LedgerTime()}
	s.session = next
}

func (s *Service) getHistory() *wire.HistoryConfig { return s.Chain.View().Config.GetHistory() }

func (s *Service) getRetention() time.Duration {
	return time.Duration(s.getHistory().GetRetentionMicros()) * time.Microsecond
}

// getAge returns the ledger time since timestamp.
func (s *Service) getAge(timestamp block.Timestamp) time.Duration {
	return max(s.Chain.LedgerTime().Time().Sub(timestamp.Time()), 0)
}

// findRank returns this node's position among the nodes that isCandidate accepts, or -1.
func (s *Service) findRank(isCandidate func(*wire.NodeConfig) bool) int {
	candidates := slices.DeleteFunc(slices.Clone(s.Chain.View().Config.GetNodes()), func(node *wire.NodeConfig) bool { return !isCandidate(node) })
	return slices.IndexFunc(candidates, func(node *wire.NodeConfig) bool { return node.GetName() == s.Name })
}

// post runs task on the loop, unless the session has ended by then.
func (s *session) post(task func()) {
	s.Loop.Post(func() {
		if s.ctx.Err() == nil {
			task()
		}
	})
}

// runBlocking runs work off the loop and then done on it, unless the session has ended by then.
func (s *session) runBlocking(work func() error, done func(error)) {
	var err error
	s.Loop.Go(func() { err = work() }, func() {
		if s.ctx.Err() == nil {
			done(err)
		}
	})
}

// recordResult stores a task's result in last. It logs only changes, since a task is retried all the time.
func (s *session) recordResult(task string, last *error, err error) {
	switch {
	case err != nil && *last == nil:
		s.Logger.Warn("a history task failed and will be retried", "task", task, "error", err)
	case err == nil && *last != nil:
		s.Logger.Info("a history task works again", "task", task)
	}
	*last = err
	if err != nil {
		s.metrics.errors.WithLabelValues(task).Inc()
	}
}

// changeConfig proposes, once, the modifications that change makes to a copy of the configuration. It proposes nothing if
// change returns false or the location or the generation is no longer the session's. The caller sees the outcome in a later view.
func (s *session) changeConfig(change func(*wire.Config) bool, done func()) {
	view := s.Chain.View()
	config := proto.CloneOf(view.Config)
	if config.GetHistory().GetLocation() != s.location || view.Generation() != s.generation || !change(config) {
		done()
		return
	}
	command := &wire.Command{Command: &wire.Command_ConfigChange{ConfigChange: &wire.ConfigChange{PreviousVersion: config.GetVersion(), Config: config}}}
	s.Chain.Propose(command, func(err error) {
		if err != nil {
			s.Logger.Debug("a change of the history's state was not committed", "error", err)
		}
		s.post(done)
	})
}

// readEntry calls done on the loop with the entry at height, and the chain hash that precedes it.
func (s *session) readEntry(height block.Height, done func(entry *block.Entry, parentHash block.Hash, err error)) {
	count := min(int(height), 2)
	s.Chain.ListEntries(height+1-block.Height(count), count, false, func(records []client.ChainRecord, err error) {
		s.post(func() {
			switch {
			case len(records) < count:
				done(nil, block.Hash{}, cmp.Or(err, client.ErrUnavailable))
			case height == 1:
				done(&records[0].Entry, s.Chain.View().ChainID, nil)
			default:
				done(&records[1].Entry, records[0].Entry.ChainHash, nil)
			}
		})
	})
}
