package uploader

import (
	"errors"
	"testing"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/history/locationtest"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestNodeAddsTheReferencesThatTheFirstUploaderLacked(t *testing.T) {
	ctx, objects, origin := t.Context(), objectstoretest.New("memory"), locationtest.NewChain(t, 1, 0).GetOrigin()
	incomplete := origin
	incomplete.ReadReferences = nil
	empty, openErr := location.OpenOrEmpty(ctx, objects)
	writer, err := location.CreateWriter(ctx, empty, incomplete)
	if err = errors.Join(openErr, err); err != nil {
		t.Fatal(err)
	}
	writer.Next.Owner = new(block.Generation)
	firstErr := writer.Commit(ctx)
	current := createSession(new(wire.HistoryConfig), writer.Head())
	secondErr := writer.Commit(ctx) // The uploader is ahead of the node's last poll.
	current.Origin = origin
	current.references.tick()
	head, err := location.Open(ctx, objects)
	if err = errors.Join(firstErr, secondErr, err, current.references.err); err != nil {
		t.Fatal(err)
	}
	if parts, err := head.ListReferenceParts(ctx); err != nil || len(parts) != 2 {
		t.Errorf("the location lists the parts %q with the error %v, expected 2", parts, err)
	}
}
