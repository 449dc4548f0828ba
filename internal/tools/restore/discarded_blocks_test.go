package restore

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/history/locationtest"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
)

// The old cluster's location records that a recovery has discarded the block at lostHeight.
func TestRestoreRefusesABackupWithDiscardedBlocks(t *testing.T) {
	t.Parallel()
	const lostHeight = 48
	complete, lost := newUploadedLocation(t, 0, "memory"), locationtest.NewChain(t, 1, 50).Blocks[lostHeight-1].Header
	recordSubstitution := func(objects objectstore.Store) {
		head, err := location.Open(t.Context(), objects)
		requireNoError(t, err)
		_, err = head.Amend(t.Context(), func(next *location.Manifest) {
			next.Substitutions = location.Substitutions{{Shard: lost.Shard, FirstNumber: lost.Number, LastNumber: lost.Number, PlanHash: 1}}
		})
		requireNoError(t, err)
	}
	refusal := fmt.Sprintf("the sources have block %d of shard %d, which a recovery has since discarded", lost.Number, lost.Shard)
	for name, test := range map[string]struct {
		height               block.Height
		isBackupAfterTheLoss bool
		expected             string
	}{
		"whole backup":          {50, false, refusal},
		"up to the lost block":  {lostHeight, false, refusal},
		"below the lost block":  {lostHeight - 1, false, "<nil>"},
		"backup after the loss": {50, true, "<nil>"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			original, copied := complete.Copy("memory"), complete.Copy("copy")
			recordSubstitution(original)
			if test.isBackupAfterTheLoss {
				recordSubstitution(copied)
			}
			_, _, err := restoreConfig(t, copied, Options{
				Height: test.height, HeightRule: DiscardAboveHeight, OpenLocation: func(string) (objectstore.Store, error) { return original, nil },
			})
			if !strings.HasPrefix(fmt.Sprint(err), test.expected) {
				t.Errorf("the restore returns %v, expected %q", err, test.expected)
			}
		})
	}
}
