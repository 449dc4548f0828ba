package survivors

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"sort"

	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// GapError means that no source has the block at Height.
type GapError struct {
	Height block.Height
	// Header is nil if that is lost too.
	Header *block.Header
	// Damage is the location's error, if that lists the block.
	Damage error
}

func (e *GapError) Error() string {
	text := fmt.Sprintf("no source has the block at height %d", e.Height)
	if e.Header != nil {
		text += fmt.Sprintf(", block %d of shard %d", e.Header.Number, e.Header.Shard)
	}
	if e.Damage != nil {
		text += fmt.Sprintf(" (%v)", e.Damage)
	}
	return text
}

func (e *GapError) Unwrap() error { return e.Damage }

// DescribeGap returns the *GapError of the block after CompleteHeight.
func (h *History) DescribeGap() error {
	gap := &GapError{Height: h.CompleteHeight + 1}
	record, err := h.index.findRecord(gap.Height)
	if record != nil {
		gap.Header = &record.entry.Header
	}
	return cmp.Or(err, error(gap))
}

// ReadBlocks yields the blocks above Base up to last. An error ends the sequence. A block without a proof gets a configuration
// that records this, unless an earlier one covers it.
func (h *History) ReadBlocks(ctx context.Context, last block.Height) iter.Seq2[*pollardv1.RawBlock, error] {
	return func(yield func(*pollardv1.RawBlock, error) bool) {
		config, height := h.Base.Config, h.Base.Height
		var unprovenConfig *wire.Config
		for raw, err := range h.scanBlocks(ctx, height+1, last) {
			height++
			if err == nil && len(raw.GetConfig()) > 0 {
				config = new(wire.Config)
				err = proto.Unmarshal(raw.GetConfig(), config)
			}
			// Above the location, an earlier restore's range may cover the height in another history.
			isCovered := uint64(height) <= config.GetLastUnprovenHeight() && (height <= h.uploaded.Height || config == unprovenConfig)
			if err == nil && len(raw.GetProof()) == 0 && !isCovered {
				unprovenConfig = h.buildUnprovenConfig(config, last)
				config = unprovenConfig
				raw.Config, err = proto.MarshalOptions{Deterministic: true}.Marshal(config)
			}
			if !yield(raw, err) || err != nil {
				return
			}
		}
	}
}

// buildUnprovenConfig returns the configuration of blocks up to last that may lack their records. What a replay needs of
// a configuration only grows, so the newest one serves for all those that were lost with the proofs.
func (h *History) buildUnprovenConfig(recorded *wire.Config, last block.Height) *wire.Config {
	config := chain.RemoveTokens(cmp.Or(selectNewerConfig(h.Directories.Config, recorded), new(wire.Config)))
	// A process records the activation of a version before it saves that configuration.
	if config.GetActiveVersion() < version.V4 && h.Directories.formatVersion >= version.V4 {
		// The height of that activation is lost, but the data may be from before it.
		config.FirstVersion4Height = uint64(last) + 1
	}
	config.ActiveVersion = max(config.GetActiveVersion(), uint32(h.Directories.formatVersion))
	config.Seal, config.LastUnprovenHeight = nil, uint64(last)
	return config
}

// scanBlocks yields a result for each height from first to last: from the location where that is intact, and otherwise
// from the directories. It continues after a *GapError, and ends after any other error.
func (h *History) scanBlocks(ctx context.Context, first, last block.Height) iter.Seq2[*pollardv1.RawBlock, error] {
	return func(yield func(*pollardv1.RawBlock, error) bool) {
		for next := first; next <= last; {
			// The directories supply the heights from next to end.
			end := last
			var damage error
			if h.Head != nil && next <= h.Head.Height {
				for raw, err := range h.Head.ReadBlocks(ctx, next, min(last, h.Head.Height)) {
					if location.IsUnreadable(err) {
						damage, end = err, min(last, h.findDamageEnd(ctx, next))
						break
					}
					next++
					if !yield(raw, err) || err != nil {
						return
					}
				}
			}
			for damagedHeight := next; next <= end; next++ {
				raw, err := h.readSurvivingBlock(ctx, next, damage)
				if damage != nil && err == nil && next == damagedHeight {
					h.Warn(fmt.Sprintf("Taking heights %d to %d from the data directories: %v. If the new cluster continues that location, "+
						"run 'pollard backup --repair' on it", next, end, damage))
				}
				if _, isGap := errors.AsType[*GapError](err); !yield(raw, err) || err != nil && !isGap {
					return
				}
			}
		}
	}
}

// findDamageEnd returns the last height of the damaged chunk or page that holds height.
func (h *History) findDamageEnd(ctx context.Context, height block.Height) block.Height {
	findChunk := func(height block.Height) (chunk location.Span, isListed bool) {
		for chunk, err := range h.Head.ListChunks(ctx, height, height) {
			return chunk, err == nil
		}
		return chunk, false
	}
	if chunk, isListed := findChunk(height); isListed {
		return chunk.Last
	}
	return height + block.Height(sort.Search(int(h.Head.Height-height), func(offset int) bool {
		_, isListed := findChunk(height + 1 + block.Height(offset))
		return isListed
	}))
}

func (h *History) readSurvivingBlock(ctx context.Context, height block.Height, damage error) (*pollardv1.RawBlock, error) {
	record, err := h.index.findRecord(height)
	if err = cmp.Or(err, context.Cause(ctx)); err != nil {
		return nil, err
	} else if record == nil {
		return nil, &GapError{Height: height, Damage: damage}
	}
	copies, err := h.index.listCopies(&record.entry.Header)
	if err != nil {
		return nil, err
	}
	for _, body := range copies {
		if encoded, err := h.stores[body.StoreIndex].ReadLocatedBody(body.BodyLocator); err != nil {
			return nil, err
		} else if encoded != nil {
			return location.NewRawBlock(&record.entry, record.GetProof(), encoded, record.GetConfig())
		}
	}
	return nil, &GapError{Height: height, Header: &record.entry.Header, Damage: damage}
}
