package follower

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/chainsnapshot"
	"github.com/pollard-pay/pollard/internal/ordering"
	"github.com/pollard-pay/pollard/internal/wire"
)

const (
	// lagTicks (125 ms) is how long the stream may lack an index that some orderer has applied.
	lagTicks = 5
	// maxLagDoublings bounds the backoff of lagTicks while no orderer's stream makes progress.
	maxLagDoublings = 4
	// stalledLagDoublings (875 ms of lag in all) make the node unhealthy.
	stalledLagDoublings = 3
	// unacknowledgedMoveTicks (250 ms) without an acknowledgement of the subscription move the stream, and
	// maxUnacknowledgedTicks (750 ms) make the node unhealthy: it may hear orderers that do not hear it.
	unacknowledgedMoveTicks = 10
	maxUnacknowledgedTicks  = 30
	// renewalTicks is the interval of stream acknowledgements.
	renewalTicks = 2
	// maxEarlyUpdates limits the updates that wait for a predecessor.
	maxEarlyUpdates = 64
)

// stream is the received chain. It runs ahead of the exposed chain by one write of the witness file.
type stream struct {
	source         *orderer
	subscriptionID uint64
	ageTicks       int
	// unacknowledgedTicks counts from the last sign that the source hears this node.
	unacknowledgedTicks int

	// view is the state after the log entry at index. It is nil before the first snapshot.
	view  *ordering.View
	index uint64
	// exposedIndex is the index up to which OnUpdate has run. Invariant: exposedIndex <= index.
	exposedIndex uint64
	earlyUpdates []*wire.StreamUpdate

	// expectedIndex is an index that an orderer had applied waitTicks ago, when index was waitStartIndex.
	expectedIndex, waitStartIndex uint64
	waitTicks, lagDoublings       int

	// minSnapshotIndex, unless 0, means that the node needs a snapshot at this index or later.
	minSnapshotIndex uint64
	// While download is set, updates are ignored, so that the stream does not pass the snapshot.
	download *chainsnapshot.Download
	// snapshot is downloaded, and waits until the stream reaches it or turns out to be compacted.
	snapshot *chainsnapshot.Result
}

// openStream restarts the stream at source, which may be nil.
func (f *Follower) openStream(source *orderer) {
	s := &f.stream
	if s.download != nil {
		s.download.Cancel()
	}
	s.source, s.subscriptionID, s.download, s.ageTicks, s.expectedIndex = source, f.allocateRequestID(), nil, 0, 0
	f.metrics.subscriptions.Inc()
	f.renewSubscription()
}

func (f *Follower) renewSubscription() {
	s := &f.stream
	f.maybeStartDownload()
	if s.source != nil && s.view != nil && s.download == nil && s.ageTicks%renewalTicks == 0 {
		f.network.Send(s.source.name, &wire.StreamRequest{SubscriptionId: s.subscriptionID, Index: s.index})
	}
	s.ageTicks++
}

// checkStreamProgress moves the stream if its source lags behind another orderer or its updates are lost.
func (f *Follower) checkStreamProgress() {
	s := &f.stream
	if s.source == nil {
		return
	}
	if s.unacknowledgedTicks++; s.download == nil && s.unacknowledgedTicks%unacknowledgedMoveTicks == 0 {
		f.moveStream()
	}
	if s.download == nil && s.index >= s.expectedIndex {
		if s.expectedIndex != 0 {
			s.lagDoublings = 0
		}
		if best := f.findMostAdvanced(nil); best != nil && s.view != nil {
			s.expectedIndex = best.heartbeat.GetApplied().GetIndex()
		}
		s.waitTicks, s.waitStartIndex = 0, s.index
		return
	}
	if s.waitTicks++; s.waitTicks < lagTicks<<s.lagDoublings {
		return
	}
	isCatchingUp := s.index > s.waitStartIndex && s.source.heartbeat.GetApplied().GetIndex() >= s.expectedIndex
	s.waitTicks, s.waitStartIndex = 0, s.index
	if isCatchingUp || s.download != nil && s.download.IsAcknowledged {
		return
	}
	s.lagDoublings = min(s.lagDoublings+1, maxLagDoublings)
	f.moveStream()
}

func (f *Follower) moveStream() {
	source := f.stream.source
	source.usableTicks = 0
	f.openStream(cmp.Or(f.findMostAdvanced(source), source))
}

func (s *stream) isStalled() bool {
	return s.unacknowledgedTicks >= maxUnacknowledgedTicks || s.lagDoublings >= stalledLagDoublings
}

func (f *Follower) handleStreamUpdate(sender *orderer, update *wire.StreamUpdate) {
	s := &f.stream
	if s.view == nil || s.download != nil || f.witness.isBacklogFull() || update.GetCommit().GetTerm() < f.witness.record.fenceTerm {
		return
	}
	if update.GetIsCompacted() {
		if sender == s.source && update.GetPreviousIndex() == s.index {
			f.skipCompactedEntries()
		}
		return
	}
	if len(s.earlyUpdates) == maxEarlyUpdates {
		s.earlyUpdates = slices.Delete(s.earlyUpdates, 0, 1)
	}
	s.earlyUpdates = append(s.earlyUpdates, update)
	for {
		next := slices.IndexFunc(s.earlyUpdates, func(early *wire.StreamUpdate) bool { return early.GetPreviousIndex() <= s.index })
		if next < 0 {
			break
		}
		update = s.earlyUpdates[next]
		s.earlyUpdates = slices.Delete(s.earlyUpdates, next, next+1)
		if update.GetIndex() <= s.index || update.GetCommit().GetTerm() < f.witness.record.fenceTerm {
			continue
		}
		if err := f.acceptUpdate(update); err != nil {
			f.loop.Fail(fmt.Errorf("the orderers' chain differs from the one that %s has followed: %w", f.options.Name, err))
			return
		}
	}
	f.maybeStartDownload()
}

// acceptUpdate applies the part of update after stream.index.
func (f *Follower) acceptUpdate(update *wire.StreamUpdate) error {
	s := &f.stream
	f.witness.raiseRecord(witnessRecord{position: update.GetCommit()})
	if s.snapshot != nil && s.snapshot.Message.GetPosition().GetIndex() <= update.GetIndex() {
		if err := f.acceptEntries(update, s.snapshot.Message.GetPosition().GetIndex()); err != nil {
			return err
		}
		f.installSnapshot()
	}
	s.lagDoublings = 0
	return f.acceptEntries(update, update.GetIndex())
}

// acceptEntries applies the entries of update after stream.index and up to lastIndex.
func (f *Follower) acceptEntries(update *wire.StreamUpdate, lastIndex uint64) error {
	s := &f.stream
	view := s.view.Clone()
	var events []ordering.Event
	var results []*wire.ProposalResult
	for _, entry := range update.GetEntries() {
		if entry.GetIndex() <= s.index || entry.GetIndex() > lastIndex {
			continue
		}
		for _, encoded := range entry.GetEvents() {
			event, err := ordering.DecodeEvent(encoded)
			if err != nil {
				return err
			}
			if event.Config != nil && f.addsHostedShard(view.Config, event.Config) {
				s.minSnapshotIndex = entry.GetIndex()
			}
			if err := view.ApplyEvent(event); err != nil {
				return err
			}
			events = append(events, event)
		}
		if entry.GetResult() != nil {
			results = append(results, entry.GetResult())
		}
	}
	if lastIndex == update.GetIndex() && !bytes.Equal(update.GetChainHash(), view.ChainHash[:]) {
		return fmt.Errorf("height %d has chain hashes %x and %s", view.Height, update.GetChainHash(), view.ChainHash)
	}
	f.exposeUpdate(Update{Events: events, View: view}, lastIndex, results)
	return nil
}

func (f *Follower) addsHostedShard(before, after *wire.Config) bool {
	return slices.ContainsFunc(ordering.ListHostedShards(after, f.options.Name), func(shard block.ShardID) bool {
		return !ordering.HostsShard(before, shard, f.options.Name)
	})
}

// exposeUpdate advances the stream to index, and tells the node once the witness record is durable.
func (f *Follower) exposeUpdate(update Update, index uint64, results []*wire.ProposalResult) {
	f.stream.view, f.stream.index = update.View, index
	f.witness.runWhenDurable(func() {
		f.stream.exposedIndex = index
		if update.Snapshot != nil || len(update.Events) > 0 {
			f.view.Store(update.View)
			f.metrics.height.Set(float64(update.View.Height))
			f.options.OnUpdate(update)
		}
		for _, result := range results {
			f.completeProposal(result)
		}
		f.completeReads()
	})
}

func (f *Follower) skipCompactedEntries() {
	s := &f.stream
	if s.snapshot != nil {
		f.installSnapshot()
	} else {
		s.minSnapshotIndex = s.index + 1
	}
	f.openStream(s.source)
}

func (f *Follower) maybeStartDownload() {
	s := &f.stream
	if s.minSnapshotIndex == 0 || s.source == nil || s.download != nil || s.snapshot != nil {
		return
	}
	s.waitTicks = 0
	s.download = chainsnapshot.Start(f.loop, f.network, s.source.name, func(result chainsnapshot.Result, err error) {
		source := s.source
		if err != nil || result.Message.GetPosition().GetIndex() < max(s.minSnapshotIndex, s.index) {
			f.logger.Info("chain snapshot is unavailable or too old", "orderer", source.name, "error", err)
			source.usableTicks = 0
			// The next tick starts another download.
			s.source, s.download = cmp.Or(f.findMostAdvanced(source), source), nil
			return
		}
		if s.snapshot = &result; s.view == nil || result.Message.GetPosition().GetIndex() == s.index {
			f.installSnapshot()
		}
		f.openStream(source)
	})
}

func (f *Follower) handleSnapshotChunk(chunk *wire.ChainSnapshotChunk) {
	if f.stream.download != nil {
		f.stream.unacknowledgedTicks = 0
		f.stream.download.HandleChunk(chunk)
	}
}

// installSnapshot consumes stream.snapshot. It discards one whose term was fenced after the download.
func (f *Follower) installSnapshot() {
	s := &f.stream
	position, state := s.snapshot.Message.GetPosition(), s.snapshot.State
	s.snapshot = nil
	if position.GetTerm() < f.witness.record.fenceTerm {
		return
	}
	if old := s.view; old != nil && state.View.Height <= old.Height && state.View.ChainHash != old.ChainHash {
		f.loop.Fail(fmt.Errorf("the orderers have chain hash %s at height %d, but %s has followed %s at height %d",
			state.View.ChainHash, state.View.Height, f.options.Name, old.ChainHash, old.Height))
		return
	}
	if position.GetIndex() >= s.minSnapshotIndex {
		s.minSnapshotIndex = 0
	}
	f.metrics.snapshots.Inc()
	f.witness.raiseRecord(witnessRecord{position: position})
	f.exposeUpdate(Update{Snapshot: state, View: state.View}, position.GetIndex(), nil)
}
