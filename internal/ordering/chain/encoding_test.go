package chain

import (
	"bytes"
	"hash/crc32"
	"slices"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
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
	if _, err := DecodeState(state.CaptureSnapshot(func(shard block.ShardID) bool { return shard != 1 })()); err == nil {
		t.Error("a state without the inbox of shard 1 was decoded")
	}
}

// reencodeSnapshot also takes a snapshot that lacks some inboxes, as a node receives it.
func reencodeSnapshot(t *testing.T, snapshot *Snapshot) []byte {
	complete := &Snapshot{View: snapshot.View, Inboxes: map[block.ShardID][]block.InboxSegment{}}
	for shard := range block.ShardID(len(snapshot.View.Shards)) {
		complete.Inboxes[shard] = snapshot.Inboxes[shard]
	}
	state, err := RestoreState(complete)
	if err != nil {
		t.Fatal(err)
	}
	return state.CaptureSnapshot(func(shard block.ShardID) bool { return snapshot.Inboxes[shard] != nil })()
}

// FuzzDecode adds the checksum itself, so that inputs reach the decoders.
func FuzzDecode(f *testing.F) {
	chain := newTestChain(f)
	for _, encoded := range [][]byte{
		chain.state.Encode(),
		chain.state.CaptureSnapshot(func(shard block.ShardID) bool { return shard != 1 })(),
		chain.expectEvents(newRun(chain.buildBlock(0, nil, 5)), 1)[0].Encode(nil),
		chain.expectEvents(newClaim(0, 1, "node-2", 1), 1)[0].Encode(nil),
		Event{Config: chain.state.Config}.Encode(nil),
	} {
		f.Add(encoded[:len(encoded)-crc32.Size])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		data = appendChecksum(slices.Clone(data))
		if snapshot, err := DecodeSnapshot(data); err == nil {
			encoded := reencodeSnapshot(t, snapshot)
			if again, err := DecodeSnapshot(encoded); err != nil || !bytes.Equal(reencodeSnapshot(t, again), encoded) {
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
