package simulation

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

var refillBytes = flag.Int("refill-bytes", 240_000, "in TestEmptiedNodeRefillsOverASlowLink, the size of all block bodies")

// refillTime is what 24 MB take at 20 Mbit/s. The link's rate follows from it, so a smaller refill meets the same timeouts.
const refillTime = 9600 * time.Millisecond

// copyMeter has, for each kind of data, the bytes that were sent to one process and the size of each item that it copies.
type copyMeter struct {
	sentBytes, dataBytes map[string]int
	itemBytes            map[string]int
}

func (m *copyMeter) recordMessage(kind string, item any, itemBytes, sentBytes int) {
	key := fmt.Sprint(kind, item)
	growth := max(itemBytes-m.itemBytes[key], 0)
	m.itemBytes[key] += growth
	m.dataBytes[kind] += growth
	m.sentBytes[kind] += sentBytes
}

func (s *simulation) startCopyMeter(receiver *machine) *copyMeter {
	meter := &copyMeter{map[string]int{}, map[string]int{}, map[string]int{}}
	s.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
		if to == receiver.name {
			switch message := message.(type) {
			case *wire.BlockBody:
				meter.recordMessage("bodies", block.HashBody(message.GetBody()), len(message.GetBody()), len(message.GetBody()))
			case *wire.StoreChunk:
				meter.recordMessage("stores", message.GetShard(), int(message.GetRemainingBytes()), len(message.GetData()))
			case *wire.ChainReply:
				for _, record := range message.GetRecords() {
					meter.recordMessage("records", string(record.GetEntry()), proto.Size(record), proto.Size(record))
				}
			case *wire.ChainSnapshotChunk:
				meter.recordMessage("snapshots", 0, int(message.GetOffset())+len(message.GetData()), len(message.GetData()))
			}
		}
		return s.observeMessage(from, to, message)
	}
	return meter
}

// requireRefill empties the machine's disk, and requires that it recovers with little more traffic than its data.
func (s *simulation) requireRefill(t *testing.T, emptied *machine, bytesPerSecond int, kinds ...string) {
	s.waitUntilResolved(func() string { return s.findUnhealthyProcess(true) })
	restart := s.crash(emptied)
	emptied.disk, s.network.BulkRates[emptied.name] = s.NewDisk(), bytesPerSecond
	meter, startTime := s.startCopyMeter(emptied), s.Now()
	restart()
	s.waitUntilResolved(func() string { return s.findUnhealthyProcess(true) })
	t.Logf("sent %v for the data %v, in %v", meter.sentBytes, meter.dataBytes, s.Now()-startTime)
	for _, kind := range kinds {
		if meter.dataBytes[kind] == 0 || meter.sentBytes[kind] > meter.dataBytes[kind]*12/10 {
			t.Errorf("expected %s, and at most 1.2 times their size to be sent", kind)
		}
	}
	clear(s.network.BulkRates)
}

// fillShards orders blocks of splits of about byteCount bytes in all. They exceed the balances, so they cause no credits.
func (s *simulation) fillShards(byteCount int) {
	const blocksPerShard, splitBytes = 12, 600
	legs := make([]block.Leg, block.MaxLegs)
	for index := range legs {
		legs[index] = block.Leg{To: treasuryAccount, Amount: 1 << 50}
	}
	for range blocksPerShard {
		for _, shard := range s.listShards() {
			var splits []*block.Operation
			for range max(byteCount/blocksPerShard/s.shardCount/splitBytes, 1) {
				splits = append(splits, &block.Operation{
					Kind: block.KindSplit, ID: s.generator.drawID(), From: block.NewAccountID(shard, 2, s.shardCount),
					Amount: block.MaxLegs << 50, Details: &block.Details{Legs: legs},
				})
			}
			s.submitBatch(s.nodes[0], splits, receipt.Options{Timeout: time.Minute})
		}
		s.runFor(250 * time.Millisecond)
	}
}

func TestEmptiedNodeRefillsOverASlowLink(t *testing.T) {
	t.Parallel()
	for name, repairGap := range map[string]int{"bodies": 0, "stores": 1} {
		t.Run(name, func(t *testing.T) {
			runPoolScenario(t, func(p *parameters) { p.shardTuning.RepairGap = repairGap }, func(s *simulation) {
				s.fillShards(*refillBytes)
				s.requireRefill(t, s.nodes[2], int(float64(*refillBytes)/refillTime.Seconds()), name, "records")
			})
		})
	}
}

// The chain is short here, so the link is slow enough for one message to outlast many retry intervals.
func TestEmptiedOrdererRefillsOverASlowLink(t *testing.T) {
	t.Parallel()
	runPoolScenario(t, func(p *parameters) { p.ordererTuning.CheckpointEntries, p.ordererTuning.RetainedEntries = 4, 8 }, func(s *simulation) {
		s.loadEveryShard(2 * time.Second)
		s.hasOrdererLostData = true
		s.requireRefill(t, excludeMachines(s.orderers, []*machine{s.findOrderingLeader()})[0], 8000, "snapshots", "records")
	})
}
