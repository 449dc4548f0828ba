package location

import (
	"context"
	"errors"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// RecordVerified makes h the verified manifest of config's history, with snapshot.
func (h *Head) RecordVerified(config *wire.Config, snapshot *wire.HistorySnapshot) {
	history := config.GetHistory()
	history.VerifiedManifest, history.VerifiedHeight, history.Snapshot = h.Number, uint64(h.Height), snapshot
	history.VerifiedChainHash, history.LostRanges = h.ChainHash, h.ListLostRanges()
}

// OpenRepaired returns the manifest of h's last repair and its snapshot, if history has yet to switch to those, and otherwise nil.
// The repair has read back all that they list.
func (h *Head) OpenRepaired(ctx context.Context, history *wire.HistoryConfig) (*Head, *wire.HistorySnapshot, error) {
	if !h.IsRepairPending(history) {
		return nil, nil, nil
	}
	repaired, err := OpenManifest(ctx, h.objects, h.RelistedManifest)
	if err != nil || repaired.listsSnapshot(history.GetSnapshot()) {
		return repaired, history.GetSnapshot(), err
	}
	if repaired.Snapshot == "" {
		return nil, nil, nil
	}
	snapshot, err := repaired.ReadSnapshot(ctx, repaired.Snapshot)
	if err != nil || snapshot.GetHeight() < history.GetColdHeight() {
		return nil, nil, err
	}
	return repaired, snapshot, nil
}

// IsRepairPending reports whether m continues a repair that follows the verified manifest of history. A node of an earlier
// release reads such a manifest back like any other, and keeps its snapshot.
func (m *Manifest) IsRepairPending(history *wire.HistoryConfig) bool {
	return history.GetVerifiedManifest() != 0 && m.RelistedManifest > history.GetVerifiedManifest()
}

// openVerified returns the manifest that history records as verified. If that is lost, it returns the newest one,
// limited to the verified height, if that lists the verified snapshot or has outlived the manifest.
func openVerified(ctx context.Context, objects objectstore.Store, history *wire.HistoryConfig) (*Head, error) {
	number, height := history.GetVerifiedManifest(), block.Height(history.GetVerifiedHeight())
	head, err := OpenManifest(ctx, objects, number)
	if errors.Is(err, ErrDamaged) {
		newest, newestErr := Open(ctx, objects)
		if newestErr == nil && newest.Number > number && newest.Height >= height && (newest.listsSnapshot(history.GetSnapshot()) || newest.hasOutlived(history)) {
			err = newest.checkHistory(ctx, history)
			head, newest.Number, newest.Height = newest, number, height
		}
	} else if err == nil {
		err = head.checkHistory(ctx, history)
	}
	if err != nil {
		return nil, err
	}
	return head, nil
}

// hasOutlived reports whether the uploader may have removed the verified manifest of history, which a read-only copy never changes.
func (h *Head) hasOutlived(history *wire.HistoryConfig) bool {
	return history.GetVerifiedChainHash() != "" && h.Number > history.GetVerifiedManifest()+KeptManifestCount
}

func (h *Head) listsSnapshot(snapshot *wire.HistorySnapshot) bool {
	return h.Snapshot == snapshot.GetName() || snapshot.GetName() != "" && h.PendingSnapshot == snapshot.GetName()
}

// checkHistory returns an error unless h has the blocks that history records as verified. A manifest's number does not
// show that: a location that was rolled back or replaced uses it again.
func (h *Head) checkHistory(ctx context.Context, history *wire.HistoryConfig) error {
	switch snapshot := history.GetSnapshot(); {
	case history.GetVerifiedChainHash() != "":
		return h.checkChainHash(ctx, block.Height(history.GetVerifiedHeight()), history.GetVerifiedChainHash())
	case snapshot == nil || h.listsSnapshot(snapshot):
		return nil
	case snapshot.GetChainState() == "":
		return newDamageError(h.objects, FormatManifestName(h.Number), "it does not list the snapshot %s", snapshot.GetName())
	default: // A read-only copy may have started from an earlier snapshot.
		state, err := h.ReadChainState(ctx, snapshot.GetChainState())
		if err != nil {
			return err
		}
		return h.checkChainHash(ctx, state.Height, state.ChainHash.String())
	}
}

func (h *Head) checkChainHash(ctx context.Context, height block.Height, expected string) error {
	actual := h.ChainHash
	if height == 0 {
		actual = h.ChainID
	} else if height < h.Height {
		record, _, err := h.readRecordOrEnd(ctx, height)
		if err != nil {
			return err
		}
		entry, err := block.DecodeEntry(record.GetEntry())
		if err != nil {
			return err
		}
		actual = entry.ChainHash.String()
	}
	if actual != expected {
		return newDamageError(h.objects, FormatManifestName(h.Number), "it is of another history, which lacks chain hash %s at height %d", expected, height)
	}
	return nil
}

// FindVerifiedBase is for a location that lacks the newest read-backs of history, such as a copy. It returns the newest
// verified snapshot that the location lists, and the first manifest of at least minHeight that does. The read-back of that
// snapshot has covered the manifest's objects. Both are nil if the snapshot is below the cold height.
func (h *Head) FindVerifiedBase(ctx context.Context, history *wire.HistoryConfig, minHeight block.Height) (*Head, *wire.HistorySnapshot, error) {
	name := h.Snapshot
	if h.PendingSnapshot != "" && h.PendingSnapshot == history.GetSnapshot().GetName() {
		name = h.PendingSnapshot
	}
	if name == "" || h.Height < minHeight {
		return nil, nil, nil
	}
	snapshot, err := h.ReadSnapshot(ctx, name)
	if err != nil || snapshot.GetHeight() < history.GetColdHeight() {
		return nil, nil, err
	}
	base := h
	for first := snapshot.GetManifest() + 1; first < base.Number; {
		number := (first + base.Number) / 2
		candidate, err := OpenManifest(ctx, h.objects, number)
		switch {
		case err != nil && !errors.Is(err, ErrDamaged):
			return nil, nil, err
		// A manifest from before a repair may list damaged chunks.
		case err == nil && (candidate.Snapshot == name || candidate.PendingSnapshot == name) && candidate.Height >= minHeight &&
			candidate.RepairedManifest == h.RepairedManifest && candidate.LastGeneration == h.LastGeneration:
			base = candidate
		default:
			first = number + 1
		}
	}
	return base, snapshot, nil
}
