package simulation

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// waitForUpload waits until the location has the blocks that are final now, in a manifest after the newest one.
func (s *simulation) waitForUpload() {
	height, number := s.observeNodes(), s.openLocation().Number
	s.waitUntilResolved(func() string {
		if head := s.openLocation(); head.Height < height || head.Number <= number {
			return fmt.Sprintf("manifest %d has height %d, expected a successor of manifest %d with height %d", head.Number, head.Height, number, height)
		}
		return ""
	})
}

func TestUploadContinuesWithoutAnyChainState(t *testing.T) {
	t.Parallel()
	runLocationScenario(t, func(s *simulation) {
		s.waitForColdHeight(1)
		restart := s.crash(s.nodes...)
		defer s.deleteObjects("chain/")()
		restart()
		s.runFor(5 * time.Second)
		s.waitForUpload()
	})
}

func TestUploadRewindsWithoutTheVerifiedManifest(t *testing.T) {
	t.Parallel()
	runLocationScenario(t, func(s *simulation) {
		s.waitForColdHeight(1)
		var head *location.Head
		s.waitUntilResolved(func() string {
			s.observeNodes()
			head = s.openLocation()
			if uint64(head.Height) <= s.config.GetHistory().GetVerifiedHeight() || head.PendingSnapshot != "" {
				return fmt.Sprintf("manifest %d has a pending snapshot or no unverified chunk", head.Number)
			}
			return ""
		})
		restart := s.crash(s.nodes...)
		s.location.DeleteObject(head.Spans[len(head.Spans)-1].Name)
		names := s.listManifestNames()
		for _, name := range names[:len(names)-1] {
			_ = s.location.WriteObject(context.Background(), name, nil) // Without hooks, no request fails.
		}
		restart()
		s.runFor(5 * time.Second)
		s.waitForUpload()
		s.waitForColdHeight(head.Height)
	})
}

func TestPendingSnapshotOfAForgottenPredecessorIsDropped(t *testing.T) {
	t.Parallel()
	// An earlier release's uploader clears Snapshot and keeps PendingSnapshot.
	for name, isPredecessorListed := range map[string]bool{"listed predecessor": true, "unlisted predecessor": false} {
		t.Run(name, func(t *testing.T) {
			runLocationScenario(t, func(s *simulation) {
				head := s.waitForIdleLocation()
				pending, err := head.WriteSnapshot(context.Background(), &wire.HistorySnapshot{Height: uint64(head.Height), Previous: "snapshots/forgotten"})
				if err == nil {
					_, err = head.Amend(context.Background(), func(next *location.Manifest) {
						next.PendingSnapshot, next.Settings.ConfigVersion = pending, 0
						if isPredecessorListed {
							next.Snapshot = "snapshots/forgotten"
						}
					})
				}
				s.waitForUpload()
				// A rewind would drop it too, but none is possible between `pollard archive` and the first read-back.
				if next := s.openLocation(); err != nil || next.PendingSnapshot != "" || next.RepairedManifest != 0 {
					s.failf("manifest %d has pending snapshot %q and repairs manifest %d, with error %v, expected neither", next.Number, next.PendingSnapshot, next.RepairedManifest, err)
				}
			})
		})
	}
}
