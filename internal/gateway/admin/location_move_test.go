package admin

import (
	"errors"
	"strings"
	"testing"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/history/locationtest"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestMoveRequiresEveryVerifiedChunk(t *testing.T) {
	ctx, objects, chain := t.Context(), objectstoretest.New("original"), locationtest.NewChain(t, 1, 6)
	empty, err := location.OpenOrEmpty(ctx, objects)
	requireNoError(t, err)
	writer, err := location.CreateWriter(ctx, empty, chain.GetOrigin())
	requireNoError(t, err)
	for _, raw := range chain.Raw {
		requireNoError(t, errors.Join(writer.AppendBlocks(ctx, []*pollardv1.RawBlock{raw}), writer.Commit(ctx)))
	}
	// Manifest n has height n.
	newConfig := func(verifiedHeight uint64) *wire.Config {
		return &wire.Config{ArchivedHeight: 2, History: &wire.HistoryConfig{Location: "original", ColdHeight: 2, VerifiedManifest: verifiedHeight, VerifiedHeight: verifiedHeight}}
	}
	for index, name := range objects.ListNames("blocks/") {
		copied := objects.Copy("copy")
		copied.DeleteObject(name)
		head, err := location.Open(ctx, copied)
		requireNoError(t, err)
		// A read-back passes between the two steps. The next one finds a missing chunk of height 6.
		move := locationMove{head: head}
		if err = move.prepare(ctx, newConfig(3)); err == nil {
			err = move.apply(ctx, newConfig(5))
		}
		if isRefused := err != nil && strings.Contains(err.Error(), name+" is missing"); isRefused != (index < 5) || !isRefused && err != nil {
			t.Errorf("without the chunk of height %d, the move returns %v, expected a refusal only up to the verified height 5", index+1, err)
		}
	}
}
