package store

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestHoldReferencesAreReadFromTheIndex(t *testing.T) {
	t.Parallel()
	h, references := &history{generator: newGenerator(1, 40, 0)}, map[block.Key]string{}
	for length := range block.MaxReferenceBytes + 1 {
		hold := &block.Operation{
			Kind: block.KindHold, ID: h.drawID(), From: testShard + testShardCount, To: testShard, Amount: 1,
			Reference: strings.Repeat("a\x00cdefg", length)[:length], Details: &block.Details{ExpiresAt: testStartMilliseconds*1000 + 100},
		}
		h.builder.OpenBlock(testStartMilliseconds * 1000)
		h.builder.Execute(hold)
		sealed := h.builder.Seal()
		entry := block.Entry{Header: sealed.Header, Height: block.Height(length + 1), Timestamp: (testStartMilliseconds + 1000) * 1000}
		h.blocks, references[hold.Key()] = append(h.blocks, testBlock{entry: entry, body: sealed.Body, encoded: sealed.EncodedBody}), hold.Reference
	}
	references[block.Key{From: testShard, ID: h.drawID()}] = ""
	f := newFixture(t, h, 1)
	requireNoError(t, f.openStore())
	f.commitThrough(len(h.blocks))
	for key, expected := range references {
		if actual, err := f.store.readIndexedReference(key); err != nil || actual != expected {
			t.Errorf("hold %v has reference %q and error %v, expected %q", key, actual, err, expected)
		}
	}
	f.store.SetHistory(&wire.Config{ArchivedHeight: uint64(len(h.blocks) / 2)})
	f.scheduler.RunFor(time.Second)
	if _, err := f.store.GetHoldReference(h.blocks[0].body.Operations[0].Key()); !errors.Is(err, ErrArchived) {
		t.Errorf("an archived hold without an indexed reference has error %v, expected ErrArchived", err)
	}
	for _, committed := range h.blocks[1:] {
		hold := &committed.body.Operations[0]
		if actual, err := f.store.GetHoldReference(hold.Key()); actual == nil || *actual != hold.Reference {
			t.Errorf("after the archive, hold %s has reference %v and error %v, expected %q", hold.ID, actual, err, hold.Reference)
		}
	}
}
