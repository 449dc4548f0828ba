package ordering

import (
	"bytes"
	"hash/crc32"
	"slices"
	"testing"

	"github.com/pollard-pay/pollard/internal/block"
)

func TestDamagedOrPartialStateIsRefused(t *testing.T) {
	state := newTestChain(t).state
	encoded := state.Encode()
	for offset := range encoded {
		damaged := slices.Clone(encoded)
		damaged[offset] ^= 4
		if _, err := DecodeState(damaged); err == nil {
			t.Fatalf("a state with byte %d changed was decoded", offset)
		}
	}
	encoded[0]++
	if _, err := DecodeState(appendChecksum(encoded[:len(encoded)-crc32.Size])); err == nil {
		t.Error("a state with an unknown format version was decoded")
	}
	if _, err := DecodeState(state.Snapshot([]block.ShardID{0, 2}).Encode()); err == nil {
		t.Error("a state without the inbox of shard 1 was decoded")
	}
}

// FuzzDecode adds the checksum itself, so that inputs reach the decoders.
func FuzzDecode(f *testing.F) {
	chain := newTestChain(f)
	for _, encoded := range [][]byte{
		chain.state.Encode(),
		chain.expectEvents(newRun(chain.buildBlock(0, nil, 5)), 1)[0].Encode(nil),
		chain.expectEvents(newClaim(0, 1, "node-2", 1), 1)[0].Encode(nil),
		Event{Config: chain.state.Config}.Encode(nil),
	} {
		f.Add(encoded[:len(encoded)-crc32.Size])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		data = appendChecksum(slices.Clone(data))
		if snapshot, err := DecodeSnapshot(data); err == nil {
			if again, err := DecodeSnapshot(snapshot.Encode()); err != nil || !bytes.Equal(again.Encode(), snapshot.Encode()) {
				t.Fatalf("snapshot does not round-trip: %v", err)
			}
		}
		if event, err := DecodeEvent(data); err == nil {
			if again, err := DecodeEvent(event.Encode(nil)); err != nil || !bytes.Equal(again.Encode(nil), event.Encode(nil)) {
				t.Fatalf("event does not round-trip: %v", err)
			}
			_ = chain.follower.Clone().ApplyEvent(event) // must not panic
		}
	})
}
