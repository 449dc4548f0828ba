// Package uploader moves a cluster's history to its location, and decides what may be deleted locally. Every node
// runs the same parts, on one loop:
//
//	monitor   reads the newest manifest, answers probes, and fences the cluster if another history has the location
//	upload    writes blocks and manifests, on the node that wrote the last one
//	round     collects a snapshot of every shard from the replicas, which an exporter on each node serves
//	verifier  reads all of that back on another host, and records it on the chain
//	expiry    raises the cold height, below a verified snapshot and behind the retention
//
// No role is elected. The conditional write of a manifest and the compare-and-swap of the configuration make it safe
// for several nodes to act at once, and a delay by rank makes that rare. Nothing here is on a payment's path.
package uploader

import (
	"cmp"
	"context"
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
	// IsFenced means that a restored cluster has taken the location over, or that it has final blocks which the cluster lacks.
	IsFenced       bool
	Uploader       string
	UploadedHeight block.Height
	// UploadLag is the age of the oldest final block that the location lacks.
	UploadLag time.Duration
	// VerificationDelay is the time for which a read-back has been due.
	VerificationDelay time.Duration
	// Err is the failure that has not yet been followed by a success of the same task.
	Err error

	fenceCheck fenceCheck
	// location is the one that fenceCheck is about, and isViewStale means that the chain may name another.
	location    string
	isViewStale bool
}

// Service is one node's part of the mechanism. Its methods are safe for concurrent use.
type Service struct {
	Options
	metrics *metrics
	status  atomic.Pointer[Status]

	// The remaining fields belong to the loop.
	isTicking  bool
	session    *session
	exporter   exporter
	fenceCheck fenceCheck
	viewCheck  viewCheck
}

// session is the state that belongs to one location. A reclaim starts a new one.
type session struct {
	*Service
	location string
	// tickHistory is the configuration with which the latest tick began.
	tickHistory *wire.HistoryConfig
	// ctx ends with the session.
	ctx    context.Context
	cancel context.CancelFunc

	monitor  monitor
	upload   upload
	verifier verifier
	expiry   expiry

	references referenceUpload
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
	if s.Reader.SetConfig(config.GetHistory()); config.GetHistory() == nil {
		return
	}
	s.Loop.Post(func() {
		if !s.isTicking && s.Chain.View().Generation() != block.ReadOnlyGeneration {
			s.isTicking = true
			s.handleTick()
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
	s.updateViewCheck()
	history := s.getHistory()
	isReclaimed := s.session != nil && s.session.monitor.isOutdatedByReclaim(history)
	if isReclaimed {
		s.fenceCheck = fenceCheck{} // The reclaim may have been ordered long after its own check of the location.
	}
	isMoved := s.session != nil && s.session.location != history.GetLocation()
	if isMoved {
		s.fenceCheck = fenceCheck{isAfterMove: true} // A node may learn of a move after a restore from the new location.
	}
	if s.session == nil || isMoved || isReclaimed {
		s.startSession(history.GetLocation())
	}
	current := s.session
	current.tickHistory = history
	s.fenceCheck.isExaminingDamage = current.monitor.isExaminingDamage()
	s.fenceCheck.update(s.Loop.Now(), current.monitor.getReadTime())
	current.monitor.tick()
	// A removed node's manifest would make a restore take the cluster for a live one.
	if current.monitor.isWritable() && chain.FindNode(s.Chain.View().Config, s.Name) != nil {
		current.upload.tick()
		current.verifier.tick()
		current.expiry.tick()
		current.references.tick()
	}
	status := &Status{
		IsFenced: current.monitor.isFenced(), UploadLag: current.monitor.getLag(), VerificationDelay: current.verifier.getDelay(),
		Err:        cmp.Or(current.monitor.getError(), current.upload.getError(), current.verifier.err, current.expiry.err, current.references.err),
		fenceCheck: s.fenceCheck, location: current.location, isViewStale: s.viewCheck.isPending(),
	}
	if head := current.monitor.head; head != nil {
		status.Uploader, status.UploadedHeight = head.Uploader, head.Height
	}
	s.status.Store(status)
	return true
}

func (s *Service) startSession(target string) {
	if s.session != nil {
		s.session.cancel()
	}
	next := &session{Service: s, location: target}
	next.ctx, next.cancel = context.WithCancel(context.Background())
	next.monitor = monitor{session: next, caughtUpTime: s.Chain.LedgerTime()}
	next.upload, next.verifier, next.expiry = upload{session: next}, verifier{session: next}, expiry{session: next}
	next.references, s.session = referenceUpload{session: next}, next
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
	if *last = err; err != nil {
		s.metrics.errors.WithLabelValues(task).Inc()
	}
}

// changeConfig proposes, once, the modifications that change makes to a copy of the configuration. It proposes nothing if
// change returns false or the location is no longer the session's. The caller sees the outcome in a later view.
func (s *session) changeConfig(change func(*wire.Config) bool, done func()) {
	config := proto.CloneOf(s.Chain.View().Config)
	if config.GetHistory().GetLocation() != s.location || !change(config) {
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
