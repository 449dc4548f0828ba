package restore

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
	"github.com/pollard-pay/pollard/internal/tools/backup"
)

func TestRestoreRefusesAnUnrecordedLossBelowItsSnapshot(t *testing.T) {
	t.Parallel()
	complete := newUploadedLocation(t, 0, "memory")
	chunk := complete.ListNames("blocks/")[0]
	missing, changed := complete.Copy("memory"), complete.Copy("memory")
	missing.DeleteObject(chunk)
	content, err := complete.ReadObject(t.Context(), chunk)
	requireNoError(t, err)
	content = slices.Clone(content)
	content[len(content)/2]++
	requireNoError(t, changed.WriteObject(t.Context(), chunk, content))
	for _, objects := range []*objectstoretest.Memory{missing, changed} {
		manifests := objects.ListNames("generations/")
		_, _, err := restoreConfig(t, objects, Options{HeightRule: NewestHeight})
		if text := fmt.Sprint(err); !strings.Contains(text, chunk) || !strings.Contains(text, "--repair") || strings.Contains(text, "--discard-above") {
			t.Errorf("the error is %v, expected it to name the chunk and the repair", err)
		}
		if actual := objects.ListNames("generations/"); !slices.Equal(actual, manifests) {
			t.Errorf("after the refusal the location has %q, expected %q", actual, manifests)
		}
		_, err = backup.Repair(t.Context(), backup.Options{Objects: objects, Progress: ignoreProgress})
		requireNoError(t, err)
		if restored, _, err := restoreConfig(t, objects, Options{HeightRule: NewestHeight}); err != nil || len(restored.GetHistory().GetLostRanges()) != 1 {
			t.Errorf("after the repair the history is %v with error %v, expected one lost range", restored.GetHistory(), err)
		}
	}
}
