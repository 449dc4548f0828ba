package client

import (
	"encoding/binary"
	"hash/crc32"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// The tests of package orderer cover the rest of this package, against real orderers.

func openTestFile(scheduler *simulator.Scheduler, disk *simulator.Disk, chainID block.Hash) (*positionFile, *simulator.Process, error) {
	process := scheduler.NewProcess()
	w, err := openPositionFile(process.NewLoop(""), disk.Mount(process), "/node", chainID, newMetrics(nil).fsyncSeconds)
	return w, process, err
}

func TestPositionRecordSurvivesPowerLossOnceItsCallbackRan(t *testing.T) {
	scheduler := simulator.NewScheduler(1)
	disk := scheduler.NewDisk()
	var next, durable uint64
	for range 50 {
		w, process, err := openTestFile(scheduler, disk, block.Hash{1})
		if err != nil {
			t.Fatal(err)
		}
		if least := min(w.record.position.GetIndex(), w.record.fenceTerm, w.record.reservedTerm); least < durable {
			t.Fatalf("record is %+v, expected each field to be at least %d", w.record, durable)
		}
		for range scheduler.Random.IntN(8) {
			next++
			value := next
			w.raiseRecord(positionRecord{position: &wire.LogPosition{Term: 1, Index: value}, fenceTerm: value, reservedTerm: value})
			w.runWhenDurable(func() { durable = value })
			scheduler.RunFor(scheduler.DrawDuration(0, time.Millisecond))
		}
		process.Kill()
		disk.LosePower()
	}
	if _, _, err := openTestFile(scheduler, disk, block.Hash{2}); err == nil || !strings.Contains(err.Error(), "belongs to chain") {
		t.Errorf("error is %v, expected a refusal of another chain's file", err)
	}
}

func FuzzDecodePositionSlot(f *testing.F) {
	f.Add(encodePositionSlot(block.Hash{}, positionRecord{position: &wire.LogPosition{Term: 2, Index: 300}, fenceTerm: 2})[:64])
	f.Add([]byte{positionFormatVersion + 1})
	f.Fuzz(func(t *testing.T, content []byte) {
		var slot [positionSlotBytes]byte
		const size = positionSlotBytes - crc32.Size
		copy(slot[:size], content)
		binary.LittleEndian.PutUint32(slot[size:], crc32.ChecksumIEEE(slot[:size]))
		record, err := decodePositionSlot(block.Hash{}, &slot)
		if err != nil {
			return
		}
		again, err := decodePositionSlot(block.Hash{}, (*[positionSlotBytes]byte)(encodePositionSlot(block.Hash{}, record)))
		if slot[0] != positionFormatVersion || err != nil || !proto.Equal(again.position, record.position) ||
			again.fenceTerm != record.fenceTerm || again.reservedTerm != record.reservedTerm {
			t.Errorf("record %+v of version %d became %+v with error %v", record, slot[0], again, err)
		}
	})
}
