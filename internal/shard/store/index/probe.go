package index

import (
	"runtime"

	"github.com/pollard-pay/pollard/internal/platform/disk"
)

// probeBatchSize is the number of filter blocks that are loaded together, within the first-level cache.
const probeBatchSize = 64

// probe is the lookup of one key in one table's filter.
type probe struct {
	table                  *table
	keyIndex, filterOffset int
}

// keySearch is one call of FindEntries.
type keySearch struct {
	keys  []uint64
	cold  *Cold
	visit func(keyIndex int, entry Entry) bool
	// isFinished has the indexes of the keys for which visit has returned false.
	isFinished map[int]bool
}

// visitEntry reports whether the key's next entry is needed.
func (s *keySearch) visitEntry(keyIndex int, entry Entry) bool {
	if s.isFinished[keyIndex] {
		return false
	}
	if s.visit(keyIndex, entry) {
		return true
	}
	if s.isFinished == nil {
		s.isFinished = make(map[int]bool)
	}
	s.isFinished[keyIndex] = true
	return false
}

func (s *keySearch) visitTables(tables []*table) error {
	return disk.GuardReads(tables, func() error {
		probes := make([]probe, 0, probeBatchSize)
		for _, t := range tables {
			for keyIndex, key := range s.keys {
				if !t.KeyRanges.contains(key) {
					continue
				}
				probes = append(probes, probe{table: t, keyIndex: keyIndex, filterOffset: t.filterOffset + t.getFilterOffset(key)})
				if len(probes) < probeBatchSize {
					continue
				}
				if err := s.visitProbes(probes); err != nil {
					return err
				}
				probes = probes[:0]
			}
		}
		return s.visitProbes(probes)
	})
}

// loadFilterBlocks is a loop without dependencies, so the cache misses of all tables overlap, even for one key.
func loadFilterBlocks(probes []probe) {
	if len(probes) == 0 {
		return
	}
	defer probes[0].table.mapping.StartRead().FinishOperation()
	var sum byte
	for _, p := range probes {
		sum += p.table.mapping.Data[p.filterOffset]
	}
	runtime.KeepAlive(sum)
}

func (s *keySearch) visitProbes(probes []probe) error {
	loadFilterBlocks(probes)
	for _, p := range probes {
		key := s.keys[p.keyIndex]
		block, err := p.table.readUnit(p.filterOffset, filterBlockBytes)
		if err == nil && isInFilterBlock((*[filterBlockBytes]byte)(block), key) && !s.isFinished[p.keyIndex] {
			_, err = p.table.scanEntries(Query{Key: key, First: s.cold.getLastNumber(key) + 1, Last: p.table.LastNumber}, func(entry Entry) bool { return s.visitEntry(p.keyIndex, entry) })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// mayContain reports whether key passes the table's key ranges and, if it has one, its bitmap or filter.
func (t *table) mayContain(key uint64) (bool, error) {
	if key < t.BitmapKeyLimit {
		return t.isInBitmap(key)
	}
	if isInRange := t.KeyRanges.contains(key); !isInRange || t.FilterBlockCount == 0 {
		return isInRange, nil
	}
	defer t.mapping.StartRead().FinishOperation()
	block, err := t.readUnit(t.filterOffset+t.getFilterOffset(key), filterBlockBytes)
	return err == nil && isInFilterBlock((*[filterBlockBytes]byte)(block), key), err
}
