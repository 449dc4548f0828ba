package index

import (
	"runtime"

	"github.com/pollard-pay/pollard/internal/store/disk"
)

// probeBatchSize is the number of filter blocks that are loaded together, within the first-level cache.
const probeBatchSize = 64

// probe is the lookup of one key in one run's filter.
type probe struct {
	run                    *run
	keyIndex, filterOffset int
}

// findInRuns returns all entries of keys. The entries of one key are in insertion order.
func findInRuns(runs []*run, keys []uint64) (matches []Match, _ error) {
	err := disk.GuardReads(runs, func() (err error) {
		probes := make([]probe, 0, probeBatchSize)
		for _, r := range runs {
			for keyIndex, key := range keys {
				if !r.KeyRanges.contains(key) {
					continue
				}
				probes = append(probes, probe{run: r, keyIndex: keyIndex, filterOffset: r.filterOffset + r.getFilterOffset(key)})
				if len(probes) < probeBatchSize {
					continue
				}
				if matches, err = appendMatches(matches, probes, keys); err != nil {
					return err
				}
				probes = probes[:0]
			}
		}
		matches, err = appendMatches(matches, probes, keys)
		return err
	})
	return matches, err
}

// appendMatches first loads the filter blocks in a loop without dependencies. The cache misses of all runs
// then overlap, even for one key.
func appendMatches(matches []Match, probes []probe, keys []uint64) ([]Match, error) {
	var sum byte
	for _, p := range probes {
		sum += p.run.mapping.Data[p.filterOffset]
	}
	runtime.KeepAlive(sum)
	for _, p := range probes {
		key := keys[p.keyIndex]
		block, err := p.run.readUnit(p.filterOffset, filterBlockBytes)
		if err == nil && isInFilterBlock((*[filterBlockBytes]byte)(block), key) {
			_, err = p.run.scanEntries(Query{Key: key, Last: p.run.LastNumber}, func(entry Entry) bool {
				matches = append(matches, Match{KeyIndex: p.keyIndex, Entry: entry})
				return true
			})
		}
		if err != nil {
			return nil, err
		}
	}
	return matches, nil
}
