package survivors

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"runtime"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/storage"
	"github.com/pollard-pay/pollard/internal/platform/disk"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/store"
)

// HistoryOptions configure NewHistory.
type HistoryOptions struct {
	Directories *Directories
	// Head is nil without a location.
	Head *location.Head
	// ChunkHeight is the greatest height that the location has a chunk of, which may follow a gap above Head.
	ChunkHeight block.Height
	// Base is the view from which the caller replays: that of a snapshot or of the genesis.
	Base *chain.View
	// IndexPath is a new temporary directory. It takes about 1 KB for each block above Base.
	IndexPath string
	// Warn must be safe for concurrent use.
	Warn func(string)
}

// History is the chain above a base, as all sources together have it.
type History struct {
	HistoryOptions
	// CompleteHeight precedes the first block that the location does not list and the directories lack.
	CompleteHeight block.Height
	// Final is the greatest height that a source knows. Invariant: Final.Height >= CompleteHeight.
	Final FinalHeight
	// Unconfirmed, unless its Height is 0, is the first block that only the uncommitted end of a minority's raft log has. A later leader
	// may have replaced it and those after it in that log. Final counts them, since they may also have been committed.
	Unconfirmed FinalHeight
	// IsSealed means that the location has the last block of the newest generation that any source has data of.
	IsSealed bool

	index  index
	stores []*store.Salvager
	// lastRecordHeight is the greatest height of which the location or the index has a record.
	lastRecordHeight block.Height
	// lastUnconfirmedHeight ends the range that starts at Unconfirmed.
	lastUnconfirmedHeight block.Height
	// isTailKnown means that no block above Final.Height can be final, and that the index has every record up to it.
	isTailKnown bool
	// points has the chain hashes that sources know without a record: those of Base, of Head and of each node's last view.
	points map[block.Height]chainPoint
	// uploaded is the height of Head, or without a location that of Base.
	uploaded FinalHeight
}

// FinalHeight is the evidence that the chain has reached Height.
type FinalHeight struct {
	Height     block.Height
	SourceName string
}

// Raise adds evidence.
func (f *FinalHeight) Raise(height block.Height, sourceName string) {
	if height > f.Height {
		f.Height, f.SourceName = height, sourceName
	}
}

// NewHistory reads the directories once. It fails if two sources have different final blocks at one height.
func NewHistory(ctx context.Context, options HistoryOptions) (_ *History, err error) {
	h := &History{HistoryOptions: options}
	h.Base = options.Base.Clone()
	if err := h.checkGeneration(ctx); err != nil {
		return nil, err
	}
	h.IsSealed = h.Head != nil && h.Head.SealLocation != "" && (&chain.View{Config: h.Directories.Config}).Generation() <= h.Head.GetGeneration()
	if err := h.collectPoints(); err != nil {
		return nil, err
	}
	if h.index, err = createIndex(options.IndexPath); err != nil {
		return nil, err
	}
	for _, step := range []func(context.Context) error{h.indexDirectories, h.indexUncommittedRecords, h.measureChain} {
		if err := step(ctx); err != nil {
			return nil, errors.Join(err, h.Close())
		}
	}
	return h, nil
}

// Close closes the index. The caller deletes it.
func (h *History) Close() error { return h.index.database.Close() }

// checkGeneration refuses directories whose history the location has left. Differing chain hashes show that only where both have a height.
func (h *History) checkGeneration(ctx context.Context) error {
	if h.Head == nil || h.Directories.Config == nil {
		return nil
	}
	recent, err := h.Head.ReadChainState(ctx, h.Head.ChainState)
	if errors.Is(err, location.ErrDamaged) {
		return nil
	} else if err != nil {
		return err
	}
	if view := (&chain.View{Config: h.Directories.Config}); !view.SharesHeight(recent.Generation(), recent.Height) {
		return fmt.Errorf("%s belongs to generation %d, but %s has blocks of generation %d that are not in its history: omit one of them",
			h.Directories.members[0].path, view.Generation(), h.Head.Objects(), recent.Generation())
	}
	return nil
}

// indexDirectories adds every record that is known to be final, and every body.
func (h *History) indexDirectories(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for directoryIndex, member := range h.Directories.members {
		if storage.Exists(vfs.Default, member.path) {
			group.Go(func() error { return h.indexOrderer(ctx, member, uint32(directoryIndex)) })
		}
		for _, found := range member.listStores() {
			if _, err := os.ReadDir(found.path); errors.Is(disk.WrapReadError(found.path, err), disk.ErrCorrupt) {
				h.Warn(fmt.Sprintf("Continuing without the unreadable store in %s: %v", found.path, err))
				continue
			}
			salvager := store.NewSalvager(store.Options{FS: vfs.Default, Directory: found.path, ChainID: h.Base.ChainID, Shard: found.shard})
			storeIndex := uint32(len(h.stores))
			h.stores = append(h.stores, salvager)
			group.Go(func() error {
				isDamaged, err := salvager.ScanLog(ctx, h.Base.Height, store.LogVisitor{
					VisitCommit: func(entry *block.Entry) error {
						return h.index.addRecord(&wire.ChainRecord{Entry: entry.AppendEncoding(nil)}, uint32(directoryIndex))
					},
					VisitBody: func(body store.BodyLocator) error { return h.index.addBody(found.shard, bodyCopy{body, storeIndex}) },
				})
				if isDamaged {
					h.Warn(fmt.Sprintf("Using only the intact records of the damaged block log in %s", found.path))
				}
				return err
			})
		}
	}
	return group.Wait()
}

func (h *History) indexOrderer(ctx context.Context, member *directory, directoryIndex uint32) error {
	addRecord := func(record *wire.ChainRecord) error {
		return errors.Join(context.Cause(ctx), h.index.addRecord(record, directoryIndex))
	}
	if err := storage.SalvageRecords(vfs.Default, member.path, h.Base.Height, addRecord); errors.Is(err, disk.ErrCorrupt) {
		h.Warn(fmt.Sprintf("Using only the readable part of the chain in %s: %v", member.path, err))
	} else if err != nil {
		return err
	}
	if member.log == nil {
		return nil
	}
	for _, record := range member.log.CommittedRecords {
		if err := addRecord(record); err != nil {
			return err
		}
	}
	return nil
}

// indexUncommittedRecords adds the end of the most up-to-date raft log, which a majority may have committed. If a final
// block contradicts it, a later leader has replaced it, and only the part that final blocks confirm is added.
func (h *History) indexUncommittedRecords(context.Context) error {
	newestIndex := h.Directories.findNewestLog()
	if newestIndex < 0 {
		return nil
	}
	records, confirmedCount := h.Directories.members[newestIndex].log.UncommittedRecords, 0
	for position, record := range records {
		candidate, err := newIndexedRecord(record, uint32(newestIndex))
		if err != nil {
			return err
		}
		verdict, err := h.judgeRecord(candidate)
		if err != nil {
			return err
		}
		if verdict == verdictConfirmed {
			confirmedCount = position + 1
		} else if verdict == verdictContradicted {
			records = records[:confirmedCount]
			break
		}
	}
	if h.IsSealed {
		records = records[:confirmedCount]
	}
	if member := h.Directories.members[newestIndex]; confirmedCount < len(records) && !h.Directories.hasMajorityAt(0) {
		// The location decides its own heights: it has either confirmed or contradicted a log that reaches its last one.
		if first := member.log.CommittedView.Height + block.Height(confirmedCount) + 1; first > h.uploaded.Height {
			h.Unconfirmed = FinalHeight{first, member.path}
			h.lastUnconfirmedHeight = member.log.CommittedView.Height + block.Height(len(records))
		}
	}
	for _, record := range records {
		if err := h.index.addRecord(record, uint32(newestIndex)); err != nil {
			return err
		}
	}
	return nil
}

type verdict int

const (
	verdictUnknown verdict = iota
	verdictConfirmed
	verdictContradicted
)

// judgeRecord compares candidate with the final blocks at its height and the next one, or else with its shard's bodies.
func (h *History) judgeRecord(candidate *indexedRecord) (verdict, error) {
	height := candidate.entry.Height
	final, err := h.index.findRecord(height)
	if final == nil && err == nil {
		final, err = h.index.findRecord(height + 1)
	}
	var isEqual bool
	switch point, hasPoint := h.points[height]; {
	case hasPoint:
		isEqual = candidate.entry.ChainHash == point.hash
	case err != nil:
		return verdictUnknown, err
	case final == nil:
		return h.judgeByBodies(&candidate.entry.Header)
	case final.entry.Height == height:
		isEqual = final.entry.ChainHash == candidate.entry.ChainHash
	default:
		isEqual = final.followsHash(candidate.entry.ChainHash)
	}
	if isEqual {
		return verdictConfirmed, err
	}
	return verdictContradicted, err
}

// judgeByBodies contradicts header if a later epoch has a body of its number. That epoch's leader had the chain's grant, which
// excludes every block that the leader does not continue.
func (h *History) judgeByBodies(header *block.Header) (verdict, error) {
	for body, err := range h.index.scanBodies(header.Shard, header.Number, header.Number+1) {
		if err != nil || body.Epoch > header.Epoch {
			return verdictContradicted, err
		}
	}
	return verdictUnknown, nil
}

// measureChain sets CompleteHeight, Final, lastRecordHeight and isTailKnown.
func (h *History) measureChain(ctx context.Context) error {
	h.CompleteHeight, h.Final = h.uploaded.Height, h.uploaded
	previous, contiguousHeight := h.points[h.Base.Height], h.uploaded.Height
	for record, err := range h.index.scanRecords(h.Base.Height, math.MaxUint64) {
		if err = errors.Join(err, context.Cause(ctx)); err != nil {
			return err
		}
		height, sourceName := record.entry.Height, h.Directories.members[record.directoryIndex].path
		for _, known := range []chainPoint{previous, h.points[height], h.points[height-1]} {
			if known.contradicts(record) {
				return known.newConflictError(sourceName)
			}
		}
		previous = chainPoint{FinalHeight{height, sourceName}, record.entry.ChainHash}
		h.Final.Raise(height, sourceName)
		if height == contiguousHeight+1 {
			contiguousHeight = height
		}
		if height == h.CompleteHeight+1 {
			copies, err := h.index.listCopies(&record.entry.Header)
			if err != nil {
				return err
			}
			h.CompleteHeight += block.Height(min(len(copies), 1))
		}
	}
	h.lastRecordHeight = h.Final.Height
	for _, point := range h.points {
		h.Final.Raise(point.Height, point.SourceName)
	}
	h.Directories.raiseFinalHeight(&h.Final)
	if err := h.raiseFinalHeightByLocation(ctx); err != nil {
		return err
	}
	h.isTailKnown = contiguousHeight == h.Final.Height && (h.IsSealed || h.Directories.hasMajorityAt(h.Final.Height))
	return nil
}

// raiseFinalHeightByLocation adds the height that the location knows its newest generation to have reached without uploading it.
func (h *History) raiseFinalHeightByLocation(ctx context.Context) error {
	if h.Head == nil {
		return nil
	}
	height, err := h.Head.ReadFinalHeight(ctx)
	if err != nil {
		return err
	}
	height = max(height, h.ChunkHeight)
	generation, view := h.Head.GetGeneration(), &chain.View{Config: h.Directories.Config}
	switch {
	case view.Config == nil || view.SharesHeight(generation, height):
	case view.Generation() > generation:
		return nil // The restore that created the directories has left those blocks out.
	case height > max(h.Head.Height, h.Head.Restores[generation]):
		return fmt.Errorf("%s belongs to generation %d, but according to %s generation %d has since ordered blocks up to height %d: pass the directories of that one",
			h.Directories.members[0].path, view.Generation(), h.Head.Objects(), generation, height)
	}
	h.Final.Raise(height, h.Head.Objects().String())
	return nil
}
