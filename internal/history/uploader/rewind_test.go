package uploader

import (
	"errors"
	"iter"
	"slices"
	"testing"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/history/locationtest"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func deleteObjects(objects *objectstoretest.Memory, prefix string) {
	for _, name := range objects.ListNames(prefix) {
		objects.DeleteObject(name)
	}
}

// createWriter returns a writer at height 0 that follows the newest manifest.
func createWriter(t *testing.T, objects *objectstoretest.Memory, chain *locationtest.Chain) *location.Writer {
	head, err := location.OpenOrEmpty(t.Context(), objects)
	requireNoError(t, err)
	writer, err := location.CreateWriter(t.Context(), head, chain.GetOrigin())
	requireNoError(t, err)
	return writer
}

// uploadBlocks writes a chunk and a manifest for each of blocks, and returns the last manifest.
func uploadBlocks(t *testing.T, writer *location.Writer, blocks []*pollardv1.RawBlock) *location.Head {
	for chunk := range slices.Chunk(blocks, 1) {
		requireNoError(t, errors.Join(writer.AppendBlocks(t.Context(), chunk), writer.Commit(t.Context())))
	}
	return writer.Head()
}

// openPreferredWriter returns the first writer that opens for a node that has failed damageCount times.
func openPreferredWriter(head *location.Head, config *wire.Config, damageCount int) (*location.Writer, error) {
	current := createSession(config.GetHistory(), head)
	current.Chain.View().Config, current.upload.damageCount = config, damageCount
	return openFirstWriter(current.upload.listWriterOpeners(head))
}

func TestRewindKeepsARepairThatIsNotVerified(t *testing.T) {
	// Manifest n has height n, and manifest 17 a chain state, so no writer reads the chunk that the repair replaces.
	const verifiedHeight, repairedHeight = 18, 20
	for name, test := range map[string]struct {
		isDamageReported bool
		damageCount      int
	}{
		"read-back reports the damage": {isDamageReported: true},
		"uploader finds the damage":    {damageCount: damageAttempts},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, objects, chain := t.Context(), objectstoretest.New("memory"), locationtest.NewChain(t, 1, repairedHeight)
			uploaded := uploadBlocks(t, createWriter(t, objects, chain), chain.Raw)
			// The repair replaces the lost chunk of height 2 with one of another name.
			deleteObjects(objects, "blocks/000000/000002")
			chain.Raw[1].Proof = []byte("another encoding")
			repair, err := uploaded.StartRepair(ctx, location.RepairSource{ReadBlocks: func(first, _ block.Height) iter.Seq2[*pollardv1.RawBlock, error] {
				return func(yield func(*pollardv1.RawBlock, error) bool) { yield(chain.Raw[first-1], nil) }
			}}, func(block.Height) {})
			requireNoError(t, err)
			head, err := repair.Commit(ctx, nil)
			requireNoError(t, err)
			writer, err := location.OpenWriter(ctx, head, head)
			requireNoError(t, err)
			// The second rewind starts from the result of the first.
			for range 2 {
				head = uploadBlocks(t, writer, chain.Extend(1).Raw[writer.Next.Height:])
				objects.DeleteObject(head.Spans[len(head.Spans)-1].Name)
				history := &wire.HistoryConfig{VerifiedManifest: verifiedHeight, VerifiedHeight: verifiedHeight}
				if test.isDamageReported {
					history.DamagedManifest = head.Number
				}
				writer, err = openPreferredWriter(head, &wire.Config{History: history}, test.damageCount)
				requireNoError(t, err)
				requireNoError(t, errors.Join(writer.AppendBlocks(ctx, chain.Raw[writer.Next.Height:]), writer.Commit(ctx)))
				requireNoError(t, location.NewReadBack(nil).CheckHead(ctx, writer.Head()))
			}
		})
	}
}

func TestWriterOpensWithoutItsChainState(t *testing.T) {
	const expiredHeight, snapshotHeight = 10, 17
	objects, chain := objectstoretest.New("memory"), locationtest.NewChain(t, 1, snapshotHeight)
	head := uploadBlocks(t, createWriter(t, objects, chain), chain.Raw)
	config := &wire.Config{ArchivedHeight: expiredHeight, History: new(wire.HistoryConfig)}
	head.RecordVerified(config, &wire.HistorySnapshot{Height: snapshotHeight, ChainState: head.ChainState, Weight: head.Weight})
	objects.DeleteObject(head.ChainState)
	_, err := openPreferredWriter(head, config, damageAttempts)
	requireNoError(t, err)
}
