package survivors

import (
	"encoding/hex"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/client"
)

// chainPoint is a final height whose chain hash a source has. The zero value contradicts nothing.
type chainPoint struct {
	FinalHeight
	hash block.Hash
}

// contradicts reports whether record is at the point with another hash, or is the next one and does not extend it.
func (p chainPoint) contradicts(record *indexedRecord) bool {
	height := record.entry.Height
	return p != chainPoint{} && (height == p.Height && record.entry.ChainHash != p.hash || height == p.Height+1 && !record.followsHash(p.hash))
}

func (p chainPoint) newConflictError(sourceName string) error {
	return fmt.Errorf("%s and %s have different final blocks at height %d, so they are not of one history: omit one of them", p.SourceName, sourceName, p.Height)
}

// collectPoints sets points and uploaded.
func (h *History) collectPoints() error {
	points := []chainPoint{{FinalHeight{h.Base.Height, "the start of the restore"}, h.Base.ChainHash}}
	if h.Head != nil {
		uploaded := chainPoint{FinalHeight: FinalHeight{h.Head.Height, h.Head.Objects().String()}}
		if _, err := hex.Decode(uploaded.hash[:], fmt.Appendf(nil, "%.64s", h.Head.ChainHash)); err != nil {
			return fmt.Errorf("the chain hash of %s: %w", h.Head.Objects(), err)
		}
		points = append(points, uploaded)
	}
	h.uploaded = points[len(points)-1].FinalHeight
	// A node syncs a height before any answer rests on it. That also covers the shards that it does not host.
	for _, member := range h.Directories.members {
		height, hash, err := client.ReadExposedHeight(vfs.Default, member.path, h.Base.ChainID)
		if err != nil {
			return err
		}
		if height > 0 {
			points = append(points, chainPoint{FinalHeight{height, member.path}, hash})
		}
	}
	h.points = map[block.Height]chainPoint{}
	for _, point := range points {
		if known, exists := h.points[point.Height]; !exists {
			h.points[point.Height] = point
		} else if known.hash != point.hash {
			return known.newConflictError(point.SourceName)
		}
	}
	return nil
}
