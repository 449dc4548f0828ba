package client

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/chainsnapshot"
	"github.com/pollard-pay/pollard/internal/platform/detector"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// stallTicks (125 ms) is how long the stream may stand still before an index that some orderer has applied.
	stallTicks        = 5
	maxStallDoublings = 4
	// unhealthyStallCount stalls in a row (875 ms) make the node unhealthy.
	unhealthyStallCount = 3
	// minUnacknowledgedTicks (250 ms) without an acknowledgement of the subscription move the stream, and
	// maxUnacknowledgedTicks (750 ms) make the node unhealthy: it may hear orderers that do not hear it.
	minUnacknowledgedTicks = 10
	maxUnacknowledgedTicks = 30
	// renewalTicks is the interval of stream acknowledgements.
	renewalTicks = 2
	// maxEarlyUpdates limits the updates that wait for a predecessor.
	maxEarlyUpdates = 64
)

// stream is the received chain. It runs ahead of the exposed chain by one write of the position file.
type stream struct {
	source         *orderer
	subscriptionID uint64
	ageTicks       int
	// ticksSinceAcknowledged counts from the last sign that a source hears this node, and unacknowledgedTicks from that
	// or the start of the subscription.
	ticksSinceAcknowledged, unacknowledgedTicks int

	// view is the state after the log entry at index. It is nil before the first snapshot.
	view  *chain.View
	index uint64
	// nodeNamesHash is that of the view's configuration.
	nodeNamesHash uint64
	// exposedIndex is the index up to which OnUpdate has run. Invariant: exposedIndex <= index.
	exposedIndex uint64
	earlyUpdates []*wire.StreamUpdate

	// waitTicks counts while the stream stands still, and stallCount the moves since it last advanced.
	waitTicks, stallCount int
	// delayTicks is the observed delay of messages, below which no timeout of the stream falls.
	delayTicks int
	// cancelHedgeTimer is not nil while hedgeStream is scheduled. hedgeCount counts its moves since the stream last advanced.
	cancelHedgeTimer func()
	hedgeCount       int

	// minSnapshotIndex, unless 0, means that the node needs a snapshot at this index or later.
	minSnapshotIndex uint64
	// While download is set, updates are ignored, so that the stream does not pass the snapshot.
	download      *chainsnapshot.Download
	downloadTimer detector.ProgressTimer
	// snapshot is downloaded, and waits until the stream reaches it or turns out to be compacted.
	snapshot *chainsnapshot.Result
}

// openStream restarts the stream at source.
func (c *Client) openStream(source *orderer) {
	s := &c.stream
	s.cancelHedge()
	if s.download != nil {
		s.download.Cancel()
	}
	if s.source != nil && s.source != source {
		c.network.Send(s.source.name, &wire.StreamRequest{SubscriptionId: s.subscriptionID, IsCancelled: true})
	}
	s.source, s.subscriptionID, s.download, s.ageTicks, s.waitTicks, s.unacknowledgedTicks = source, c.allocateRequestID(), nil, 0, 0, 0
	c.metrics.subscriptions.Inc()
	c.renewSubscription()
}

func (c *Client) renewSubscription() {
	s := &c.stream
	c.maybeStartDownload()
	if s.source != nil && s.view != nil && s.download == nil && s.ageTicks%renewalTicks == 0 {
		position := c.positions.record.encodeExposed().GetPosition()
		c.network.Send(s.source.name, &wire.StreamRequest{SubscriptionId: s.subscriptionID, Index: s.index, Position: position})
	}
	s.ageTicks++
}

// checkStreamProgress moves a stream that stands still although an orderer has more, or whose source does not hear this
// node. Both timeouts grow while no move helps.
func (c *Client) checkStreamProgress() {
	s := &c.stream
	if s.source == nil {
		return
	}
	isWaiting := s.view != nil && s.index < c.routes.getHighestIndex()
	if s.download != nil {
		isWaiting = !s.download.IsAcknowledged
	} else if s.view != nil {
		s.unacknowledgedTicks++
	}
	s.waitTicks++
	if !isWaiting {
		s.waitTicks = 0
	}
	s.ticksSinceAcknowledged++
	s.delayTicks = int(c.getMessageDelay() / tickInterval)
	switch {
	case s.waitTicks > max(stallTicks, s.delayTicks)<<s.stallCount:
		s.stallCount = min(s.stallCount+1, maxStallDoublings)
		c.moveStream()
	case s.unacknowledgedTicks >= max(minUnacknowledgedTicks, min(s.ticksSinceAcknowledged*2/3, maxUnacknowledgedTicks), s.delayTicks):
		c.moveStream()
	}
}

func (c *Client) moveStream() {
	c.stream.source.penaltyTicks = penaltyTicks
	c.openStream(c.routes.chooseSource(c.stream.source, false))
}

// isDownloadAdvancing reports whether a chunk has arrived within two round trips. A move would then discard progress,
// and over irregular links every source seems faulty at times.
func (s *stream) isDownloadAdvancing() bool {
	return s.download != nil && s.ticksSinceAcknowledged < 2*s.delayTicks
}

func (s *stream) isStalled() bool {
	return s.ticksSinceAcknowledged >= max(maxUnacknowledgedTicks, 2*s.delayTicks) || s.stallCount >= unhealthyStallCount
}

func (c *Client) handleStreamUpdate(sender *orderer, update *wire.StreamUpdate) {
	s := &c.stream
	if s.view == nil || s.download != nil || c.positions.isBacklogFull() || update.GetCommit().GetTerm() < c.positions.record.fenceTerm {
		return
	}
	if update.GetIsCompacted() {
		if sender == s.source && update.GetPreviousIndex() == s.index {
			c.skipCompactedEntries()
		}
		return
	}
	if len(s.earlyUpdates) == maxEarlyUpdates {
		s.earlyUpdates = slices.Delete(s.earlyUpdates, 0, 1)
	}
	s.earlyUpdates = append(s.earlyUpdates, update)
	for {
		next := slices.IndexFunc(s.earlyUpdates, func(early *wire.StreamUpdate) bool { return early.GetPreviousIndex() <= s.index })
		if next < 0 || c.phase == phaseForked {
			break
		}
		update = s.earlyUpdates[next]
		s.earlyUpdates = slices.Delete(s.earlyUpdates, next, next+1)
		if update.GetIndex() <= s.index || update.GetCommit().GetTerm() < c.positions.record.fenceTerm {
			continue
		}
		if err := c.acceptUpdate(update); err != nil {
			c.reportFork(err)
			return
		}
	}
	c.maybeStartDownload()
}

// acceptUpdate applies the part of update after stream.index.
func (c *Client) acceptUpdate(update *wire.StreamUpdate) error {
	s := &c.stream
	if s.snapshot != nil && s.snapshot.Message.GetPosition().GetIndex() <= update.GetIndex() {
		if err := c.acceptEntries(update, s.snapshot.Message.GetPosition().GetIndex()); err != nil {
			return err
		}
		c.installSnapshot()
		if c.phase == phaseForked {
			return nil
		}
	}
	return c.acceptEntries(update, update.GetIndex())
}

// acceptEntries applies the entries of update after stream.index and up to lastIndex.
func (c *Client) acceptEntries(update *wire.StreamUpdate, lastIndex uint64) error {
	s := &c.stream
	if err := c.checkLeaderSpans(update.GetLeaderSpans()); err != nil {
		return err
	}
	view := s.view.Clone()
	var events []chain.Event
	var results []*wire.ProposalResult
	for _, entry := range update.GetEntries() {
		if entry.GetIndex() <= s.index || entry.GetIndex() > lastIndex {
			continue
		}
		for _, encoded := range entry.GetEvents() {
			event, err := chain.DecodeEvent(encoded)
			if err != nil {
				return err
			}
			if event.Config != nil && c.addsHostedShard(view.Config, event.Config) {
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
	// The position of an invalid update must not replace the one that proves the fork.
	c.positions.raiseRecord(positionRecord{position: update.GetCommit()})
	c.exposeUpdate(Update{Events: events, View: view}, lastIndex, update.GetLeaderSpans(), results)
	return nil
}

// checkLeaderSpans returns an error if spans, whose log must reach stream.index, lack the last entry that this node has received.
func (c *Client) checkLeaderSpans(spans wire.LeaderSpans) error {
	if exposed := c.positions.record.exposed; spans.ExcludesEntry(exposed.index, exposed.leaderIncarnation) {
		return fmt.Errorf("their log entry %d is from another leader", exposed.index)
	}
	return nil
}

func (c *Client) addsHostedShard(before, after *wire.Config) bool {
	return slices.ContainsFunc(chain.ListHostedShards(after, c.options.Name), func(shard block.ShardID) bool {
		return !chain.HostsShard(before, shard, c.options.Name)
	})
}

// exposeUpdate advances the stream to index, and tells the node once the position record is durable.
func (c *Client) exposeUpdate(update Update, index uint64, spans wire.LeaderSpans, results []*wire.ProposalResult) {
	s := &c.stream
	if s.view == nil || s.view.Config != update.View.Config {
		c.routes.updatePreferences(update.View.Config, c.options.Name)
		s.nodeNamesHash = chain.HashNodeNames(update.View.Config)
	}
	view := update.View
	incarnation, _ := spans.FindIncarnation(index)
	c.positions.raiseRecord(positionRecord{exposed: exposedState{view.Height, view.ChainHash, view.Config.GetVersion(), s.nodeNamesHash, index, incarnation}})
	s.view, s.index, s.waitTicks, s.stallCount, s.hedgeCount = update.View, index, 0, 0, 0
	s.cancelHedge()
	c.positions.runWhenDurable(func() {
		if c.phase == phaseForked {
			return // This may be the first part of the invalid update.
		}
		s.exposedIndex = index
		if update.Snapshot != nil || len(update.Events) > 0 {
			c.orderingTimes.addUpdate(&update)
			c.view.Store(update.View)
			c.metrics.height.Set(float64(update.View.Height))
			c.options.OnUpdate(update)
		}
		for _, result := range results {
			c.proposer.handleResult(result)
			c.logProber.handleResult(result)
		}
		c.completeReads()
	})
}

func (c *Client) skipCompactedEntries() {
	s := &c.stream
	if s.snapshot != nil {
		c.installSnapshot()
	} else {
		s.minSnapshotIndex = s.index + 1
	}
	c.openStream(s.source)
}

func (c *Client) maybeStartDownload() {
	s := &c.stream
	if s.minSnapshotIndex == 0 || s.source == nil || s.download != nil || s.snapshot != nil {
		return
	}
	s.waitTicks = 0
	s.download = chainsnapshot.Start(c.loop, c.network, s.source.name, c.positions.record.encodeExposed(), &s.downloadTimer, func(result chainsnapshot.Result, err error) {
		source := s.source
		if err != nil || result.Message.GetPosition().GetIndex() < max(s.minSnapshotIndex, s.index) || !chain.IsVersionSupported(result.State.View.Config) {
			c.logger.Info("chain snapshot is unavailable or too old", "orderer", source.name, "error", err)
			source.penaltyTicks = penaltyTicks
			// The next tick starts another download.
			s.source, s.download = c.routes.chooseSource(source, false), nil
			return
		}
		s.snapshot = &result
		if s.view == nil || result.Message.GetPosition().GetIndex() == s.index {
			c.installSnapshot()
		}
		c.openStream(source)
	})
}

func (c *Client) handleSnapshotChunk(chunk *wire.ChainSnapshotChunk) {
	if c.stateDownload != nil {
		c.stateDownload.HandleChunk(chunk)
	}
	if c.stream.download != nil {
		c.stream.ticksSinceAcknowledged = 0
		c.stream.download.HandleChunk(chunk)
	}
}

// installSnapshot consumes stream.snapshot. It discards one whose term was fenced after the download.
func (c *Client) installSnapshot() {
	s := &c.stream
	position, spans, state := s.snapshot.Message.GetPosition(), s.snapshot.Message.GetLeaderSpans(), s.snapshot.State
	s.snapshot = nil
	if position.GetTerm() < c.positions.record.fenceTerm {
		return
	}
	if old := s.view; old != nil && state.View.Height <= old.Height && state.View.ChainHash != old.ChainHash {
		c.reportFork(fmt.Errorf("the orderers have chain hash %s at height %d, but %s has followed %s at height %d",
			state.View.ChainHash, state.View.Height, c.options.Name, old.ChainHash, old.Height))
		return
	}
	if err := c.checkLeaderSpans(spans); err != nil {
		c.reportFork(err)
		return
	}
	if position.GetIndex() >= s.minSnapshotIndex {
		s.minSnapshotIndex = 0
	}
	c.metrics.snapshots.Inc()
	c.positions.raiseRecord(positionRecord{position: position})
	c.exposeUpdate(Update{Snapshot: state, View: state.View}, position.GetIndex(), spans, nil)
}
