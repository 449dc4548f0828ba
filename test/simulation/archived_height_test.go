package simulation

import (
	"cmp"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// delayExports drops each round's requests for the shard's part of a snapshot for the duration.
func (s *simulation) delayExports(shard uint32, duration time.Duration) {
	startTimes := map[uint64]time.Duration{}
	s.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
		if request, isRequest := message.(*wire.ShardSnapshotRequest); isRequest && request.GetShardId() == shard {
			startTimes[request.GetId()] = cmp.Or(startTimes[request.GetId()], s.Now())
			if s.Now() < startTimes[request.GetId()]+duration {
				return false
			}
		}
		return s.observeMessage(from, to, message)
	}
}

func TestArchivedHeightCoversAShardThatIsInstalledFromItsSnapshot(t *testing.T) {
	t.Parallel()
	runLossScenario(t, func(s *simulation) {
		s.delayExports(0, 2*time.Second)
		s.waitForHistory("a snapshot whose first part ends above its height", func(history *wire.HistoryConfig) bool {
			snapshot := history.GetSnapshot()
			return snapshot != nil && snapshot.GetShards()[0].GetNumber() > 20 && snapshot.GetShards()[0].GetHeight() > snapshot.GetHeight()
		})
		partHeight := s.config.GetHistory().GetSnapshot().GetShards()[0].GetHeight()
		replicas, restart := s.crashUploadedShard()
		s.deleteStores(replicas)
		// A replay of so short a history would be faster than the snapshot.
		defer s.setLocationFaults(locationFaults{unreadableName: s.findFirstChunk(0)}, replicas...)()
		restart()
		s.requireRecovery()
		s.runFor(5 * time.Second)
		s.observeNodes()
		if height := s.config.GetArchivedHeight(); height != partHeight {
			s.failf("the archived height is %d, expected %d, up to which no replica has the shard's blocks", height, partHeight)
		}
	}, func(p *parameters) {
		p.hasLocation, p.localRetention, p.shardTuning.RepairGap = true, 20*time.Second, 4
	})
}
