package uploader

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io/fs"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/history/locationtest"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const oldManifestCount = removalStepCount + 500

// oldLocation has the first oldManifestCount + 1 manifests of a long upload, and then only its last one.
type oldLocation struct {
	objects *objectstoretest.Memory
	chain   *locationtest.Chain
	// first has the first block, and paused is the writer that has written it.
	first, last *location.Head
	paused      *location.Writer
}

func newOldLocation(t *testing.T) *oldLocation {
	l := &oldLocation{objects: objectstoretest.New("memory"), chain: locationtest.NewChain(t, 1, 3)}
	l.paused = createWriter(t, l.objects, l.chain)
	l.paused.ClusterVersion = version.V5
	l.first = uploadBlocks(t, l.paused, l.chain.Raw[:1])
	writer, err := location.OpenWriter(t.Context(), l.first, l.first)
	requireNoError(t, err)
	writer.ClusterVersion, writer.Next.Uploader, writer.Next.Snapshot = version.V5, "node-1", "snapshots/later"
	manifest := uploadBlocks(t, writer, l.chain.Raw[1:]).Manifest
	for offset := uint64(3); offset <= oldManifestCount; offset++ {
		requireNoError(t, l.objects.WriteObject(t.Context(), location.FormatManifestName(l.first.Number+offset), nil))
	}
	manifest.Number = l.first.Number + oldManifestCount + location.KeptManifestCount
	content, err := json.Marshal(manifest)
	requireNoError(t, err)
	requireNoError(t, l.objects.WriteObject(t.Context(), location.FormatManifestName(manifest.Number), fmt.Appendf(nil, "%x\n%s", sha256.Sum256(content), content)))
	l.last, err = location.Open(t.Context(), l.objects)
	requireNoError(t, err)
	return l
}

func (l *oldLocation) createSession() *session {
	current := createSession(&wire.HistoryConfig{VerifiedManifest: l.last.Number}, l.last)
	current.Loop = clockLoop{}
	return current
}

// clockLoop is a synchronousLoop whose time passes.
type clockLoop struct{ synchronousLoop }

func (clockLoop) Now() time.Time { return time.Now() }

func TestUploaderRemovesOnlyManifestsFarBelowTheVerifiedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newOldLocation(t)
		before, current := l.objects.ListNames(""), l.createSession()
		for _, expectedCount := range []int{removalStepCount, oldManifestCount, oldManifestCount} {
			current.removal.tick()
			current.removal.tick()
			expected := slices.DeleteFunc(slices.Clone(before), func(name string) bool {
				return location.FormatManifestName(l.first.Number) <= name && name < location.FormatManifestName(l.first.Number+uint64(expectedCount))
			})
			if names := l.objects.ListNames(""); !slices.Equal(names, expected) {
				t.Fatalf("%d objects are removed, expected the oldest %d manifests", len(before)-len(names), expectedCount)
			}
			time.Sleep(removalInterval)
		}
	})
}

func TestForbiddenRemovalIsNoProblemAndIsRarelyRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, attemptCount := newOldLocation(t), 0
		l.objects.Hook = func(operation objectstoretest.Operation, _ string) error {
			if operation != objectstoretest.BeforeWrite {
				return nil
			}
			attemptCount++
			return fs.ErrPermission
		}
		current := l.createSession()
		for range 60 {
			current.removal.tick()
			time.Sleep(removalInterval)
		}
		if attemptCount != 1 || current.removal.err != nil {
			t.Errorf("an hour has %d attempts and the error %v, expected one and none", attemptCount, current.removal.err)
		}
	})
}

func TestRemovedManifestsMisleadNoReaderAndNoPausedWriter(t *testing.T) {
	l := newOldLocation(t)
	requireNoError(t, location.RemoveOldManifests(t.Context(), l.objects, l.last.Number, oldManifestCount))

	// A read-only copy keeps the manifest from which it was restored.
	config := &wire.Config{History: &wire.HistoryConfig{Location: "memory"}}
	l.first.RecordVerified(config, nil)
	reader := location.NewReader(func(string) (objectstore.Store, error) { return l.objects, nil }, location.DefaultCacheBytes)
	reader.SetConfig(config.History)
	_, _, err := reader.ReadBlock(t.Context(), 1)
	requireNoError(t, err)

	if err := l.paused.Commit(t.Context()); err == nil {
		t.Error("a writer has continued a removed manifest")
	}
	// One that was paused after its check creates a removed number again. Its next poll shows that it is behind.
	stray := *l.first
	stray.Number++
	requireNoError(t, l.objects.WriteObject(t.Context(), location.FormatManifestName(stray.Number), nil))
	current := createSession(&wire.HistoryConfig{VerifiedManifest: l.last.Number}, &stray)
	current.Chain.View().ChainID = l.chain.ChainID
	if err := current.monitor.checkHead(&stray, l.last.Number); err == nil || current.monitor.head != nil {
		t.Errorf("the poll has the error %v and keeps its head, expected it to list the location again", err)
	}
	if newest, err := location.Open(t.Context(), l.objects); err != nil || newest.Number != l.last.Number {
		t.Errorf("the newest manifest is %v with the error %v, expected %d", newest, err, l.last.Number)
	}
}
