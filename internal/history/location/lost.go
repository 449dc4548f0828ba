package location

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// LostRange is a range of heights that has no chunk. As an error, it is the result of each read of such a height, and an ErrDamaged.
type LostRange struct {
	First, Last block.Height
}

func (r LostRange) Error() string {
	return fmt.Sprintf("the blocks of heights %d to %d are lost", r.First, r.Last)
}

// Is makes callers look for those blocks elsewhere, as for a damaged chunk.
func (LostRange) Is(target error) bool { return target == ErrDamaged }

// IsLost implements store.LostError.
func (LostRange) IsLost() bool { return true }

// ChainEnd is what a restore from a snapshot at the last height of a lost range, or at the next one, needs of that height.
type ChainEnd struct {
	// Record is a wire.ChainRecord without Config, in base64. ParentHash is hexadecimal.
	Record, ParentHash string
}

// findLostRange returns the whole range that has the lost span.
func (m *Manifest) findLostRange(lost Span) LostRange {
	for _, candidate := range m.LostRanges {
		if candidate.First <= lost.First && lost.Last <= candidate.Last {
			return candidate
		}
	}
	return LostRange{First: lost.First, Last: lost.Last}
}

// ListLostRanges returns LostRanges as the chain records them.
func (m *Manifest) ListLostRanges() (ranges []*wire.LostRange) {
	for _, lost := range m.LostRanges {
		ranges = append(ranges, &wire.LostRange{FirstHeight: uint64(lost.First), LastHeight: uint64(lost.Last)})
	}
	return ranges
}

// GetLastLostHeight returns 0 if no height is lost.
func (m *Manifest) GetLastLostHeight() block.Height {
	if len(m.LostRanges) == 0 {
		return 0
	}
	return m.LostRanges[len(m.LostRanges)-1].Last
}

// IsIncomplete reports whether the replicas must complete snapshot, which may be nil. See wire.ShardSnapshot.IsIncomplete.
func IsIncomplete(snapshot *wire.HistorySnapshot) bool {
	for _, shard := range snapshot.GetShards() {
		if shard.GetIsIncomplete() {
			return true
		}
	}
	return false
}

// CheckRestorable returns an error if lost blocks keep a restore from reaching h.Height.
func (h *Head) CheckRestorable(ctx context.Context) error {
	if len(h.LostRanges) == 0 {
		return nil
	}
	if h.Snapshot != "" {
		snapshot, err := h.ReadSnapshot(ctx, h.Snapshot)
		if err != nil {
			return err
		}
		if height := block.Height(snapshot.GetHeight()); !IsIncomplete(snapshot) && height >= h.GetLastLostHeight() {
			if isLost, err := h.IsRecordLost(ctx, height); !isLost {
				return err
			}
		}
	}
	return fmt.Errorf("in %s, %w, and no complete snapshot follows them", h.objects, h.LostRanges[len(h.LostRanges)-1])
}

// IsRecordLost reports whether a lost range has what ReadRecord needs, so that no restore can start from a snapshot at height.
func (h *Head) IsRecordLost(ctx context.Context, height block.Height) (bool, error) {
	if !slices.ContainsFunc(h.LostRanges, func(lost LostRange) bool { return lost.First <= height && height <= lost.Last+1 }) {
		return false, nil
	}
	_, _, err := h.ReadRecord(ctx, height)
	if errors.As(err, new(LostRange)) {
		return true, nil
	}
	return false, err
}

// ReadSurvivingBlocks is ReadBlocks, but passes the lost ranges.
func (h *Head) ReadSurvivingBlocks(ctx context.Context, first, last block.Height) iter.Seq2[*pollardv1.RawBlock, error] {
	return func(yield func(*pollardv1.RawBlock, error) bool) {
		for read := range h.readChunks(ctx, first, last) {
			if !read.chunk.IsLost && !read.yieldBlocks(ctx, first, last, yield) {
				return
			}
		}
	}
}

// ReadRecord returns the orderers' record at height, which must not be 0, and the chain hash that precedes it.
func (h *Head) ReadRecord(ctx context.Context, height block.Height) (_ *wire.ChainRecord, parentHash block.Hash, _ error) {
	record, end, err := h.readRecordOrEnd(ctx, height)
	switch {
	case err != nil:
		return nil, parentHash, err
	case end != nil:
		parentHash, err = parseHash(end.ParentHash)
		return record, parentHash, err
	case height == 1:
		parentHash, err = parseHash(h.ChainID)
		return record, parentHash, err
	}
	parent, _, err := h.readRecordOrEnd(ctx, height-1)
	if err != nil {
		return nil, parentHash, err
	}
	entry, err := block.DecodeEntry(parent.GetEntry())
	return record, entry.ChainHash, err
}

// readRecordOrEnd also returns the ChainEnd that has the record, if height is lost.
func (h *Head) readRecordOrEnd(ctx context.Context, height block.Height) (*wire.ChainRecord, *ChainEnd, error) {
	for chunk, err := range h.ListChunks(ctx, height, height) {
		if err != nil {
			return nil, nil, err
		}
		if chunk.Last == height && chunk.End.Record != "" {
			record := new(wire.ChainRecord)
			data, err := base64.StdEncoding.DecodeString(chunk.End.Record)
			return record, &chunk.End, errors.Join(err, proto.Unmarshal(data, record))
		}
	}
	records, err := h.NewReader().ListRecords(ctx, height, height)
	if err != nil {
		return nil, nil, err
	}
	return records[0], nil, nil
}

// LostHistory describes a cluster of version 5 whose oldest blocks exist nowhere.
type LostHistory struct {
	Origin OriginSource
	// Entry, Proof and ParentHash belong to the last lost height. ParentHash is hexadecimal.
	Entry      block.Entry
	Proof      []byte
	ParentHash string
	// ChainState is the orderers' state at that height or a later one.
	ChainState *chain.State
}

// StartAfterLoss writes the first manifest of an empty location. It has one lost range and an incomplete snapshot, from which the
// cluster continues as it does after a repair.
func (h *Head) StartAfterLoss(ctx context.Context, history LostHistory) (*Head, error) {
	w, err := CreateWriter(ctx, h, history.Origin)
	if err != nil {
		return nil, err
	}
	record, err := proto.Marshal(&wire.ChainRecord{Entry: history.Entry.AppendEncoding(nil), Proof: history.Proof})
	if err != nil {
		return nil, err
	}
	last, generation := &history.Entry, history.ChainState.Generation()
	w.state, w.Generation, w.ClusterVersion = history.ChainState, generation, version.V5
	next := &w.Next
	next.Height, next.ChainHash, next.Owner = last.Height, last.ChainHash.String(), &generation
	next.LostRanges = []LostRange{{First: 1, Last: last.Height}}
	next.Substitutions = ListSubstitutions(history.ChainState.Config)
	next.Spans = []Span{{
		First: 1, Last: last.Height, LastTime: last.Timestamp, IsLost: true,
		End: ChainEnd{Record: base64.StdEncoding.EncodeToString(record), ParentHash: history.ParentHash},
	}}
	if next.ChainState, err = h.writeChainState(ctx, history.ChainState.Height, history.ChainState.Encode()); err != nil {
		return nil, err
	}
	snapshot := &wire.HistorySnapshot{Height: uint64(last.Height), Timestamp: uint64(last.Timestamp), Manifest: GetFirstManifestNumber(generation)}
	for range history.ChainState.Shards {
		snapshot.Shards = append(snapshot.Shards, &wire.ShardSnapshot{IsIncomplete: true})
	}
	if next.Snapshot, err = h.WriteSnapshot(ctx, snapshot); err != nil {
		return nil, err
	}
	if err := w.Commit(ctx); err != nil {
		return nil, err
	}
	return w.Head(), nil
}
