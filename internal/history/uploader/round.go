package uploader

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// A snapshot follows as much weight as the ledger has accounts, so its cost per transfer is constant, and a restore
	// replays an amount proportional to the state. minSnapshotWeight takes about a second to replay.
	minSnapshotWeight = 1 << 20
	// maxSnapshotManifests bounds the small chunks that the restore of a quiet ledger downloads.
	maxSnapshotManifests = 8192
	// History can expire only below a snapshot. A short retention therefore brings snapshots forward, but by at most
	// earlySnapshotFactor, and never closer than minSnapshotInterval.
	earlySnapshotFactor = 16
	minSnapshotInterval = 2 * time.Second
	maxSnapshotInterval = 24 * time.Hour

	exportPollInterval = 500 * time.Millisecond
	// exportTimeout is the silence after which another replica is asked.
	exportTimeout       = 2 * time.Second
	maxExportRetryDelay = 30 * time.Second

	// A snapshot is large from this sum of accounts and new weight, which is about 250 MB. If all nodes wrote it at once, they would
	// leave the blocks little of the location's bandwidth. So maxLargeExports shards run at a time, and pause from an upload lag of pauseLag.
	largeSnapshotSize = 1 << 24
	maxLargeExports   = 4
	pauseLag          = 2500 * time.Millisecond
	// During a long lag they pause for maxPauseTime of each pausePeriod, since nothing expires without a snapshot.
	maxPauseTime, pausePeriod = 30 * time.Second, 40 * time.Second
)

// isSnapshotDue is false until the previous snapshot has been read back, since the next one continues its index tables.
func (s *session) isSnapshotDue(manifest *location.Manifest) bool {
	view := s.Chain.View()
	history := view.Config.GetHistory()
	previous := history.GetSnapshot()
	if history.GetVerifiedManifest() == 0 || manifest.PendingSnapshot != "" || manifest.Snapshot != previous.GetName() || manifest.IsRepairPending(history) {
		return false
	}
	// No restore can start from a snapshot that a lost block follows.
	if location.IsIncomplete(previous) || uint64(manifest.GetLastLostHeight()) > previous.GetHeight() {
		return true
	}
	if uint64(manifest.Height) <= previous.GetHeight() {
		return false
	}
	accountCount, weight := countAccounts(view), manifest.Weight-previous.GetWeight()
	age := s.getAge(block.Timestamp(max(previous.GetTimestamp(), uint64(s.Origin.Genesis.GetCreatedAt()))))
	return weight >= max(accountCount, minSnapshotWeight) || manifest.Number-previous.GetManifest() >= maxSnapshotManifests ||
		age >= maxSnapshotInterval || history.GetRequestedHeight() > previous.GetHeight() ||
		age >= max(s.getRetention(), minSnapshotInterval) && (weight*earlySnapshotFactor >= accountCount || accountCount < minSnapshotWeight)
}

func countAccounts(view *chain.View) (count uint64) {
	for shard := range view.Shards {
		count += view.Shards[shard].CountAccounts()
	}
	return count
}

// round collects one snapshot. It lives only in the uploader's memory: a successor starts another.
type round struct {
	*session
	id             uint64
	snapshot       *wire.HistorySnapshot
	exports        []shardExport
	remainingCount int
	err            error
	isLarge        bool
	// lagStartTime is when the upload's lag reached pauseLag, or zero.
	lagStartTime time.Time
}

// shardExport is the round's state for one shard.
type shardExport struct {
	// request is nil once the shard's snapshot is known.
	request *wire.ShardSnapshotRequest
	// replica is the one that is being asked, or empty.
	replica                 string
	attemptCount            int
	nextSendTime, heardTime time.Time
}

// newRound starts a snapshot at the writer's height, for which that has just written the orderers' state.
func (s *session) newRound(writer *location.Writer, previous *wire.HistorySnapshot) *round {
	view := writer.View()
	r := &round{session: s, id: s.Loop.Random(), exports: make([]shardExport, len(view.Shards)), snapshot: &wire.HistorySnapshot{
		Height: uint64(view.Height), ChainState: writer.Next.ChainState, Previous: previous.GetName(),
		Timestamp: uint64(view.Timestamp), Weight: writer.Next.Weight, Manifest: writer.Next.Number,
	}}
	r.isLarge = countAccounts(view)+writer.Next.Weight-previous.GetWeight() >= largeSnapshotSize
	for shard := range view.Shards {
		base := location.GetShardSnapshot(previous, shard)
		r.snapshot.Shards = append(r.snapshot.Shards, base)
		if uint64(view.Shards[shard].Number) > base.GetNumber() || base.GetIsIncomplete() {
			r.exports[shard].request = &wire.ShardSnapshotRequest{Id: r.id, ShardId: uint32(shard), MinNumber: uint64(view.Shards[shard].Number), Previous: base}
			r.remainingCount++
		}
	}
	return r
}

func (r *round) tick() {
	now, openCount := r.Loop.Now(), 0
	shouldPause := r.updatePause(now)
	for shard := range r.exports {
		export := &r.exports[shard]
		if export.request == nil {
			continue
		}
		openCount++
		if r.isLarge && openCount > maxLargeExports {
			return
		}
		if now.Before(export.nextSendTime) {
			continue
		}
		if export.request.GetShouldPause() != shouldPause {
			export.request = proto.CloneOf(export.request) // The network may still hold the previous one.
			export.request.ShouldPause = shouldPause
		}
		if export.replica == "" || export.heardTime.Before(export.nextSendTime.Add(-exportTimeout)) {
			export.replica, export.heardTime = r.chooseReplica(shard, export.attemptCount), now
			export.attemptCount++
		}
		export.nextSendTime = now.Add(exportPollInterval)
		r.Network.Send(export.replica, export.request)
	}
}

// updatePause reports whether the exports should pause.
func (r *round) updatePause(now time.Time) bool {
	if !r.isLarge || r.monitor.getLag() < pauseLag {
		r.lagStartTime = time.Time{}
		return false
	}
	if r.lagStartTime.IsZero() {
		r.lagStartTime = now
	}
	return now.Sub(r.lagStartTime)%pausePeriod < maxPauseTime
}

// chooseReplica asks the shard's leader last.
func (r *round) chooseReplica(shard, attemptCount int) string {
	view := r.Chain.View()
	replicas := view.Config.GetPlacements()[shard].GetReplicas()
	return replicas[(slices.Index(replicas, view.Shards[shard].Leader)+1+attemptCount)%len(replicas)]
}

func (r *round) handleReply(from string, reply *wire.ShardSnapshotReply) {
	shard := int(reply.GetShardId())
	if reply.GetId() != r.id || shard >= len(r.exports) || r.exports[shard].request == nil {
		return
	}
	switch export := &r.exports[shard]; {
	case reply.GetSnapshot() != nil:
		r.snapshot.Shards[shard], export.request = reply.GetSnapshot(), nil
		r.remainingCount--
	case from != export.replica:
	case reply.GetError() == "":
		export.heardTime = r.Loop.Now()
	default:
		export.replica = ""
		export.nextSendTime = r.Loop.Now().Add(min(tickInterval<<min(export.attemptCount, 10), maxExportRetryDelay))
		// One replica's refusal is routine: it may be catching up.
		if export.attemptCount >= len(r.Chain.View().Config.GetPlacements()[shard].GetReplicas()) {
			r.recordResult("snapshot", &r.err, fmt.Errorf("snapshot of shard %d on %s: %s", shard, from, reply.GetError()))
		}
	}
}
