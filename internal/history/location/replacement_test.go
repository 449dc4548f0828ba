package location_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/history/locationtest"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
)

func TestReplacementsKeepTheBlocksOfAConcurrentUpload(t *testing.T) {
	ctx, objects, chain := t.Context(), objectstoretest.New("memory"), locationtest.NewChain(t, 1, 80)
	empty, err := location.OpenOrEmpty(ctx, objects)
	requireNoError(t, err)
	uploader, err := location.CreateWriter(ctx, empty, chain.GetOrigin())
	requireNoError(t, err)
	uploadBlocks := func(count int) {
		for range count {
			requireNoError(t, errors.Join(uploader.AppendBlocks(ctx, chain.Raw[uploader.Next.Height:][:1]), uploader.Commit(ctx)))
		}
	}
	uploadBlocks(40)
	for _, name := range objects.ListNames("blocks/") {
		objects.DeleteObject(name)
	}
	client, raceCount := objects.Connect(), 0
	repairer, err := location.CreateWriter(ctx, openHead(t, client), chain.GetOrigin())
	requireNoError(t, err)
	requireNoError(t, repairer.AppendBlocks(ctx, chain.Raw[:40]))
	client.Hook = func(operation objectstoretest.Operation, name string) error {
		if operation == objectstoretest.BeforeWrite && strings.HasPrefix(name, "manifests/") && raceCount < 2 {
			raceCount++
			uploadBlocks(20)
		}
		return nil
	}
	_, err = repairer.CommitReplacements(ctx)
	requireNoError(t, err)
	head, blockCount := openHead(t, objects), 0
	for raw, err := range head.ReadBlocks(ctx, 1, head.Height) {
		if requireNoError(t, err); string(raw.GetEntry()) != string(chain.Raw[blockCount].GetEntry()) {
			t.Fatalf("block %d has another entry", blockCount)
		}
		blockCount++
	}
	if _, err := location.OpenWriter(ctx, head, head); err != nil || blockCount != len(chain.Raw) {
		t.Errorf("the location has %d blocks and opens with error %v, expected %d blocks", blockCount, err, len(chain.Raw))
	}
}
