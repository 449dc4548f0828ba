package store

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"math"
	"slices"
	"strings"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// CreateInventory lists the store's blocks. It must be called on the loop.
func (s *Store) CreateInventory() *wire.StoreInventory {
	inventory := newInventory(s.options.Shard, s.tip.Header.Number, s.cold.Load())
	for _, saved := range s.ListSavedBodies() {
		if s.HasBody(saved.Hash) {
			inventory.SavedBodies = append(inventory.SavedBodies, &wire.BlockID{Epoch: uint64(saved.Epoch), Number: uint64(saved.Number)})
		}
	}
	return inventory
}

// ReadInventory is CreateInventory for a closed store, which may not exist. It uses the options that NewSalvager does. It blocks,
// and changes no file.
func ReadInventory(options Options) *wire.StoreInventory {
	if _, err := options.FS.Stat(options.Directory); errors.Is(err, fs.ErrNotExist) {
		return &wire.StoreInventory{Shard: uint32(options.Shard)}
	}
	listed, err := readManifest(options.FS, options.Directory)
	if err != nil {
		return NewFailedInventory(options.Shard, err)
	}
	number := listed.IndexedNumber
	var bodies []BodyLocator
	isDamaged, err := NewSalvager(options).ScanLog(context.Background(), math.MaxUint64, LogVisitor{
		VisitBody: func(body BodyLocator) error {
			bodies = append(bodies, body)
			return nil
		},
		SkipCommit: func(committed block.Number) { number = max(number, committed) },
	})
	if err == nil && isDamaged {
		err = errors.New("its block log is damaged")
	}
	if err != nil {
		return NewFailedInventory(options.Shard, err)
	}
	inventory := newInventory(options.Shard, number, &listed.Cold)
	slices.SortFunc(bodies, func(a, b BodyLocator) int { return cmp.Compare(a.Number, b.Number) })
	for _, body := range bodies {
		if body.Number > number {
			inventory.SavedBodies = append(inventory.SavedBodies, &wire.BlockID{Epoch: uint64(body.Epoch), Number: uint64(body.Number)})
		}
	}
	return inventory
}

// NewFailedInventory describes a store whose blocks are unknown because of err.
func NewFailedInventory(shard block.ShardID, err error) *wire.StoreInventory {
	return &wire.StoreInventory{Shard: uint32(shard), Error: strings.ToValidUTF8(err.Error(), "?")}
}

func newInventory(shard block.ShardID, number block.Number, cold *coldInfo) *wire.StoreInventory {
	inventory := &wire.StoreInventory{Shard: uint32(shard), Number: uint64(number)}
	if missing := cold.getMissingNumber(); missing > 0 {
		inventory.MissingHistoryNumber, inventory.MissingHistoryHeight = uint64(missing), uint64(cold.Height)
	}
	return inventory
}
