package uploader

import (
	"context"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/history/locationtest"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// roundFixture is an uploader with a round, whose requests go to its own exporter. Its exports end only when the test says so.
type roundFixture struct {
	*simulator.Scheduler
	wire.Network
	Shards
	cluster *remoteCluster
	service *Service
	// finishers has an element for each export that has started.
	finishers []func(*wire.ShardSnapshot, error)
}

const roundShardCount = 8

func newRoundFixture(t *testing.T, weight uint64) *roundFixture {
	source, objects := locationtest.NewPeakChain(t, roundShardCount, 20, 1), objectstoretest.New("memory")
	head, err := location.OpenOrEmpty(t.Context(), objects)
	requireNoError(t, err)
	writer, err := location.CreateWriter(t.Context(), head, location.OriginSource{Genesis: source.Genesis})
	requireNoError(t, err)
	requireNoError(t, writer.AppendBlocks(t.Context(), source.Raw[:roundShardCount]))
	requireNoError(t, writer.Commit(t.Context()))
	writer.Next.Weight = weight

	f := &roundFixture{Scheduler: simulator.NewScheduler(1)}
	loop := f.NewProcess().NewLoop("history")
	f.cluster = newRemoteCluster(source, loop, objects)
	f.cluster.config.Placements = slices.Repeat([]*wire.Placement{{Replicas: []string{"node-1"}}}, roundShardCount)
	f.cluster.setHeight(roundShardCount)
	f.service = New(Options{Name: "node-1", Loop: loop, Network: f, Chain: f.cluster, Shards: f, Origin: location.OriginSource{Genesis: source.Genesis}})
	f.service.startSession(objects.String())
	current := f.service.session
	current.monitor.head, current.upload.round = writer.Head(), current.newRound(writer, nil)
	eventloop.Repeat(loop, tickInterval, func() bool {
		if current.upload.round != nil {
			current.upload.round.tick()
		}
		return true
	})
	return f
}

func (f *roundFixture) Send(_ string, message proto.Message) {
	f.service.HandleMessage("node-1", message)
}

func (f *roundFixture) ExportSnapshot(_ *wire.ShardSnapshotRequest, done func(*wire.ShardSnapshot, error)) {
	f.finishers = append(f.finishers, done)
}

func (f *roundFixture) requirePausedAfter(t *testing.T, delay time.Duration, expected bool) {
	t.Helper()
	f.RunFor(delay)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if isPaused := f.service.WaitForExportTurn(ctx) != nil; isPaused != expected {
		t.Fatalf("isPaused is %t at %v, expected %t", isPaused, f.Now(), expected)
	}
}

// setLag makes the blocks final that follow the location's by lag.
func (f *roundFixture) setLag(lag time.Duration) {
	f.cluster.setHeight(roundShardCount * int(1+lag/locationtest.RoundInterval))
}

func TestLargeSnapshotExportsFewShardsAtATime(t *testing.T) {
	for weight, expectedCount := range map[uint64]int{0: roundShardCount, largeSnapshotSize: maxLargeExports} {
		f := newRoundFixture(t, weight)
		f.RunFor(time.Minute)
		if len(f.finishers) != expectedCount {
			t.Errorf("%d exports of weight %d have started, expected %d", len(f.finishers), weight, expectedCount)
		}
		for shard := block.ShardID(0); int(shard) < len(f.finishers); shard++ {
			f.finishers[shard](new(wire.ShardSnapshot), nil)
			f.RunFor(time.Second)
			if openCount := len(f.finishers) - int(shard) - 1; openCount > expectedCount {
				t.Errorf("%d exports of weight %d are open, expected at most %d", openCount, weight, expectedCount)
			}
		}
		if count := f.service.session.upload.round.remainingCount; count != 0 {
			t.Errorf("%d shards of weight %d remain, expected none", count, weight)
		}
	}
}

func TestLargeSnapshotPausesWhileBlocksLag(t *testing.T) {
	f := newRoundFixture(t, largeSnapshotSize)
	f.setLag(pauseLag - time.Second)
	f.requirePausedAfter(t, time.Second, false)
	f.setLag(pauseLag)
	f.requirePausedAfter(t, time.Second, true)
	pauseEnd := *f.service.exporter.pauseEnd.Load()
	f.setLag(0)
	f.requirePausedAfter(t, time.Second, false)
	select {
	case <-pauseEnd:
	default:
		t.Fatal("a waiting export has not been woken")
	}

	// A lag that never ends leaves the snapshot a part of the time.
	f.setLag(pauseLag)
	f.requirePausedAfter(t, maxPauseTime-time.Second, true)
	f.requirePausedAfter(t, 2*time.Second, false)
	f.requirePausedAfter(t, pausePeriod-maxPauseTime, true)

	f.service.session.upload.round = nil
	f.requirePausedAfter(t, 2*time.Second, false)
}

func TestSmallSnapshotNeverPauses(t *testing.T) {
	f := newRoundFixture(t, 0)
	f.setLag(pauseLag)
	f.requirePausedAfter(t, time.Second, false)
}
