package survivors

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"

	"google.golang.org/protobuf/encoding/protojson"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/convert"
	"github.com/pollard-pay/pollard/internal/gateway/history"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
)

// Unrestored counts what WriteUnrestored has listed.
type Unrestored struct {
	// UndecidedOperationCount is for the blocks that no source shows to be ordered or dropped.
	OrderedOperationCount, UndecidedOperationCount int
	// MissingBlockCount is the number of final blocks whose operations no source has.
	MissingBlockCount block.Height
}

// WriteUnrestored writes a JSON object with the operations above restored, as the feed would show them, the heights of the missing blocks,
// and any uncheckedNames: the nodes and locations that may know of more.
func (h *History) WriteUnrestored(ctx context.Context, output io.Writer, restored *chain.View, uncheckedNames []string) (counts Unrestored, _ error) {
	names := convert.CallerNames(chain.ListCallerNames(selectNewerConfig(restored.Config, h.Directories.Config)))
	writer := &listWriter{output: output}
	writer.startList(fmt.Sprintf(`{"restoredHeight": "%d", "operations"`, restored.Height))
	missing := missingBlockList{index: h.index}
	height := restored.Height
	for raw, err := range h.scanBlocks(ctx, restored.Height+1, h.lastRecordHeight) {
		height++
		// An unconfirmed record decides nothing, so its body is listed among the undecided ones.
		isConfirmed := height < h.Unconfirmed.Height || height > h.lastUnconfirmedHeight
		if gap, isGap := errors.AsType[*GapError](err); isGap && isConfirmed {
			err = missing.addGap(gap)
		} else if isGap {
			err = missing.addRange(height, height)
		} else if err == nil && isConfirmed {
			var decoded location.DecodedBlock
			if decoded, err = location.DecodeBlock(raw, len(restored.Shards), new(block.BodyDecoder)); err == nil {
				counts.OrderedOperationCount += writer.writeEvents(history.ListAllEvents(&decoded.Entry, decoded.Body, names))
				err = h.index.markOrdered(&decoded.Entry.Header)
			}
		}
		if err = cmp.Or(err, writer.err); err != nil {
			return counts, err
		}
	}
	if err := missing.addRange(max(restored.Height, h.lastRecordHeight)+1, h.Final.Height); err != nil {
		return counts, err
	}
	counts.MissingBlockCount = missing.count
	err := h.visitUndecidedBodies(ctx, restored, func(body *block.Body) {
		events := history.ListAllEvents(new(block.Entry), body, names)
		for _, event := range events {
			event.Time, event.Status = nil, pollardv1.Status_STATUS_UNKNOWN
		}
		counts.UndecidedOperationCount += writer.writeEvents(events)
	})
	if err != nil {
		return counts, err
	}
	writer.startList("\n], \"missingBlocks\"")
	for element, err := range h.index.scanMissingBlocks() {
		writer.writeElement(element, err)
	}
	if len(uncheckedNames) > 0 {
		writer.startList("\n], \"uncheckedSources\"")
		for _, name := range uncheckedNames {
			writer.writeElement(json.Marshal(name))
		}
	}
	writer.writeText("\n]}\n")
	return counts, writer.err
}

// RaiseFinalHeightByCredits adds the evidence of the bodies above restored that have no record: a block consumes only final credits.
func (h *History) RaiseFinalHeightByCredits(ctx context.Context, restored *chain.View) error {
	return h.visitUndecidedBodies(ctx, restored, func(body *block.Body) {
		for _, segment := range body.Segments {
			h.Final.Raise(segment.Height, fmt.Sprintf("block %d of shard %d, which has consumed its credits", body.Number, body.Shard))
		}
	})
}

// CountUndecidedOperations counts the operations above restored, which must be the last final block, that may have been ordered.
func (h *History) CountUndecidedOperations(ctx context.Context, restored *chain.View) (count int, _ error) {
	err := h.visitUndecidedBodies(ctx, restored, func(body *block.Body) { count += len(body.Operations) })
	return count, err
}

// visitUndecidedBodies visits, once each, the bodies above restored that no marked block includes or excludes.
func (h *History) visitUndecidedBodies(ctx context.Context, restored *chain.View, visit func(*block.Body)) error {
	if h.isTailKnown {
		return nil
	}
	for shard := range block.ShardID(len(restored.Shards)) {
		minEpoch, visitedHash := restored.Shards[shard].Epoch, block.Hash{}
		for candidate, err := range h.index.scanBodies(shard, restored.Shards[shard].Number+1, math.MaxUint64) {
			if err = cmp.Or(err, context.Cause(ctx)); err != nil {
				return err
			}
			orderedEpoch, err := h.index.findOrderedEpoch(shard, candidate.Number)
			if err != nil {
				return err
			}
			// Epochs never decrease along the chain.
			minEpoch = max(minEpoch, orderedEpoch)
			if orderedEpoch != 0 || candidate.Epoch < minEpoch || candidate.Hash == visitedHash {
				continue
			}
			encoded, err := h.stores[candidate.StoreIndex].ReadLocatedBody(candidate.BodyLocator)
			if err != nil {
				return err
			} else if encoded == nil {
				continue
			}
			body, err := block.DecodeBody(encoded)
			if err != nil {
				return err
			}
			visitedHash = candidate.Hash
			visit(body)
		}
	}
	return nil
}

// missingBlockList stores the elements of missingBlocks in the index. It joins adjacent blocks of which nothing is known.
type missingBlockList struct {
	index index
	count block.Height
	// The newest range without headers covers the heights from first to last.
	first, last block.Height
}

func (l *missingBlockList) addGap(gap *GapError) error {
	if gap.Header == nil {
		return l.addRange(gap.Height, gap.Height)
	}
	l.count++
	element := fmt.Appendf(nil, `{"firstHeight": "%d", "lastHeight": "%[1]d", "shard": %d, "number": "%d"}`, gap.Height, gap.Header.Shard, gap.Header.Number)
	return errors.Join(l.index.addMissingBlock(gap.Height, element), l.index.markOrdered(gap.Header))
}

// addRange takes ascending ranges, which may be empty.
func (l *missingBlockList) addRange(first, last block.Height) error {
	if first > last {
		return nil
	}
	l.count += last - first + 1
	if l.first == 0 || first != l.last+1 {
		l.first = first
	}
	l.last = last
	return l.index.addMissingBlock(l.first, fmt.Appendf(nil, `{"firstHeight": "%d", "lastHeight": "%d"}`, l.first, l.last))
}

// listWriter writes JSON arrays with one element on each line, and keeps its first error.
type listWriter struct {
	output    io.Writer
	separator string
	err       error
}

func (w *listWriter) writeText(text string) {
	if w.err == nil {
		_, w.err = io.WriteString(w.output, text)
	}
}

func (w *listWriter) startList(prefix string) {
	w.writeText(prefix + ": [")
	w.separator = "\n"
}

func (w *listWriter) writeElement(encoded []byte, err error) {
	w.err = cmp.Or(w.err, err)
	w.writeText(w.separator + string(encoded))
	w.separator = ",\n"
}

// writeEvents returns their number.
func (w *listWriter) writeEvents(events []*pollardv1.TransferEvent) int {
	for _, event := range events {
		w.writeElement(protojson.Marshal(event))
	}
	return len(events)
}
