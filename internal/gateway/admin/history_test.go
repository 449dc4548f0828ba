package admin

import (
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/history/locationtest"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestLocationWithoutTheLastReadBackIsContinuedFromItsSnapshot(t *testing.T) {
	ctx, objects, chain := t.Context(), objectstoretest.New("original"), locationtest.NewChain(t, 1, 8)
	empty, openErr := location.OpenOrEmpty(ctx, objects)
	writer, err := location.CreateWriter(ctx, empty, chain.GetOrigin())
	name, snapshotErr := empty.WriteSnapshot(ctx, &wire.HistorySnapshot{Height: 2, Manifest: 2})
	err = errors.Join(err, openErr, snapshotErr)
	for index := 0; err == nil && index < len(chain.Raw); index++ {
		switch index {
		case 3:
			writer.Next.PendingSnapshot = name
		case 5:
			writer.Next.PendingSnapshot, writer.Next.Snapshot = "", name
		}
		err = errors.Join(writer.AppendBlocks(ctx, chain.Raw[index:index+1]), writer.Commit(ctx))
	}
	if err != nil {
		t.Fatal(err)
	}
	for _, target := range []string{"original", "copy"} {
		head, err := location.Open(ctx, objects.Copy(target))
		if err != nil {
			t.Fatal(err)
		}
		for coldHeight, isCovered := range map[uint64]bool{2: true, 3: false} {
			history := &wire.HistoryConfig{
				Location: "original", VerifiedManifest: 20, VerifiedHeight: 20, FirstOwnedManifest: 15, ColdHeight: coldHeight,
				Snapshot: &wire.HistorySnapshot{Name: "snapshots/lost", Height: 12},
			}
			err := continueHistory(ctx, &wire.Config{History: history, ArchivedHeight: coldHeight}, head)
			isContinued := history.GetVerifiedManifest() == 4 && history.GetVerifiedHeight() == 4 && history.GetSnapshot().GetName() == name &&
				history.GetFirstOwnedManifest() <= head.Number
			if (err == nil) != isCovered || isContinued != isCovered {
				t.Errorf("%s with cold height %d gives the history %v and error %v", target, coldHeight, history, err)
			}
		}
	}
}

func TestOmittedHistorySettingKeepsItsValue(t *testing.T) {
	_, s := newModel(t, 1, 3, 0, 3)
	service := BackupService{Admin: s, OpenLocation: func(name string) (objectstore.Store, error) { return objectstoretest.New(name), nil }}
	for _, step := range []struct {
		location, expectedLocation string
		retention                  *durationpb.Duration
		expectedRetention          time.Duration
	}{
		{"/old", "/old", nil, DefaultLocalRetention},
		{"", "/old", durationpb.New(0), 0},
		{"/new", "/new", nil, 0},
		{"", "/new", durationpb.New(time.Hour), time.Hour},
	} {
		response, err := service.SetHistory(t.Context(), &pollardv1.SetHistoryRequest{Settings: &pollardv1.HistorySettings{Location: step.location, LocalRetention: step.retention}})
		requireNoError(t, err)
		stored, err := service.GetBackupSettings(t.Context(), nil)
		requireNoError(t, err)
		expected := &pollardv1.HistorySettings{Location: step.expectedLocation, LocalRetention: durationpb.New(step.expectedRetention)}
		if !proto.Equal(response.GetSettings(), expected) || !proto.Equal(stored.GetHistory(), expected) {
			t.Errorf("the response has %v and the configuration %v, expected %v", response.GetSettings(), stored.GetHistory(), expected)
		}
	}
}
