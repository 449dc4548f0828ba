package survivors_test

import (
	"slices"
	"testing"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/history/locationtest"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/tools/restore"
)

// openWriter continues the location in cluster version 5.
func (r *remains) openWriter() *location.Writer {
	head := r.openHead()
	writer, err := location.OpenWriter(r.Context(), head, head)
	requireNoError(r, err)
	writer.ClusterVersion = version.V5
	return writer
}

// writeChunks appends one chunk of source up to each of heights, and no manifest.
func (r *remains) writeChunks(writer *location.Writer, source *locationtest.Chain, heights ...int) {
	for _, height := range heights {
		requireNoError(r, writer.AppendBlocks(r.Context(), source.Raw[writer.Next.Height:height]))
	}
}

func TestRestoreKeepsTheChunksOfDamagedAndLostManifests(t *testing.T) {
	t.Parallel()
	r := newRemains(t)
	r.writeLocation(20)
	writer := r.openWriter()
	requireNoError(t, writer.Commit(t.Context()))
	var manifests []string
	for _, height := range []int{25, 30} {
		r.writeChunks(writer, r.chain, height)
		requireNoError(t, writer.Commit(t.Context()))
		manifests = append(manifests, location.FormatManifestName(writer.Head().Number))
	}
	for _, name := range manifests {
		requireNoError(t, r.objects.WriteObject(t.Context(), name, []byte("damaged")))
	}
	r.restoreNewest().requireChain(t, r.chain.Blocks[:30])
	r.runRestore(restore.Options{Height: 27}).requireChain(t, r.chain.Blocks[:27])
	r.runRestore(restore.Options{HeightRule: restore.NewestHeight, IsReadOnly: true}).requireChain(t, r.chain.Blocks[:30])
	for _, name := range manifests {
		r.objects.DeleteObject(name)
	}
	r.restoreNewest().requireChain(t, r.chain.Blocks[:30])

	r.objects.DeleteObject(r.objects.ListNames("blocks/000000/000021")[0])
	r.restoreNewest().requireFailure(t, "no source has the block at height 21", "up to at least height 30", "--discard-above 20 ")
	if result := r.restoreDiscarding(20); !slices.Equal(result.missingHeights, listHeights(21, 30)) {
		t.Errorf("the missing heights are %v with error %v, expected 21 to 30", result.missingHeights, result.err)
	}
}

func TestRestoreJoinsTheOverlappingChunksOfTwoUploaders(t *testing.T) {
	t.Parallel()
	r := newRemains(t)
	r.writeLocation(20)
	winner, loser := r.openWriter(), r.openWriter()
	r.writeChunks(loser, r.chain, 26)
	r.writeChunks(winner, r.chain, 23)
	requireNoError(t, winner.Commit(t.Context()))
	r.restoreNewest().requireChain(t, r.chain.Blocks[:26])
	r.writeChunks(winner, r.chain, 25, 31)
	r.restoreNewest().requireChain(t, r.chain.Blocks[:31])
}

func TestRestoreIgnoresTheUnlistedChunksOfAReplacedGeneration(t *testing.T) {
	t.Parallel()
	r := newRemains(t)
	r.writeLocation(20)
	replaced := r.openWriter()
	_, err := r.openHead().HandOver(t.Context(), location.RestoredCluster{Generation: 7, Predecessors: []block.Generation{0}, Height: 20})
	requireNoError(t, err)
	r.writeChunks(replaced, r.chain, 25)
	r.runRestore(restore.Options{HeightRule: restore.NewestHeight, ReplacedGeneration: new(block.Generation(7))}).requireChain(t, r.chain.Blocks[:20])
}
