package index

import (
	"errors"
	"slices"

	"github.com/pollard-pay/pollard/internal/platform/disk"
)

const (
	// A merge turns this many tables of one level into one table of the next. A wide merge rewrites entries less
	// often, but leaves more tables, and a lookup of a hashed key probes every table.
	mergeWidth          = 8
	hashedKeyMergeWidth = 4
	// These bound a merge's duration and its temporary disk space, at about 1 GB and 8 GB.
	maxMergeEntries          = 64 << 20
	maxHashedKeyMergeEntries = 512 << 20
	// defaultMaxTableEntries bounds the memory for the filter and the fences of a merge's output, at about 160 MB.
	defaultMaxTableEntries = 64 << 20
	// TrimTables rewrites a table once one in trimDivisor of its entries is cold.
	trimDivisor = 8
)

// groupParts returns the parts of each flush's or merge's output.
func groupParts(tables []*table) (groups [][]*table) {
	for start, end := 0, 1; end <= len(tables); end++ {
		if end == len(tables) || tables[end].FirstNumber != tables[start].FirstNumber {
			groups, start = append(groups, tables[start:end]), end
		}
	}
	return groups
}

// MergeClass divides merges by size, so that the caller can keep the frequent small ones from waiting behind a large one.
type MergeClass int

// The classes.
const (
	SmallMerge MergeClass = iota
	LargeMerge
	MergeClassCount
)

// getMergeLimits requires the mutex.
func (t *Tree) getMergeLimits() (width, maxEntries int) {
	if slices.ContainsFunc(t.tables, (*table).hasHashedKeys) {
		return hashedKeyMergeWidth, maxHashedKeyMergeEntries
	}
	return mergeWidth, maxMergeEntries
}

// selectMergeInputs returns the oldest groups of the lowest level that has enough for a merge of class, or nil. It requires
// the mutex.
func (t *Tree) selectMergeInputs(class MergeClass) (selected [][]*table) {
	width, maxEntries := t.getMergeLimits()
	for groups := groupParts(t.tables); len(groups) >= width; groups = groups[1:] {
		level := groups[0][0].Level
		if level != groups[width-1][0].Level || selected != nil && level >= selected[0][0].Level {
			continue
		}
		inputs := slices.Concat(groups[:width]...)
		if count := countEntries(inputs); count <= maxEntries && (count > t.options.SmallMergeEntries) == (class == LargeMerge) && !slices.ContainsFunc(inputs, isReserved) {
			selected = groups[:width]
		}
	}
	return selected
}

func isReserved(t *table) bool { return t.isReserved }

// reserveGroups keeps other jobs from the groups that selectGroups returns under the mutex, until release.
func (t *Tree) reserveGroups(selectGroups func() [][]*table) (groups [][]*table, release func(replaced []*table)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	groups = selectGroups()
	tables := slices.Concat(groups...)
	for _, reserved := range tables {
		reserved.isReserved = true
	}
	return groups, func(replaced []*table) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		for _, reserved := range tables {
			reserved.isReserved = slices.Contains(replaced, reserved)
		}
	}
}

func countEntries(tables []*table) (count int) {
	for _, counted := range tables {
		count += counted.EntryCount
	}
	return count
}

// GetMergeBytes returns the size of the inputs of the next MergeTables, which is 0 if that has no work to do.
func (t *Tree) GetMergeBytes(class MergeClass) (size int64) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, input := range slices.Concat(t.selectMergeInputs(class)...) {
		size += input.Size
	}
	return size
}

// MergeTables merges some tables into new, synced files. It blocks. Concurrent calls have different inputs.
func (t *Tree) MergeTables(class MergeClass, pace Pace) (edit Edit, err error) {
	groups, release := t.reserveGroups(func() [][]*table { return t.selectMergeInputs(class) })
	if groups != nil {
		edit, err = t.replaceGroups(groups, TableInfo{Level: groups[0][0].Level + 1, EntryCount: countEntries(slices.Concat(groups...))}, 0, pace)
	}
	release(edit.removed)
	return edit, err
}

// TrimTables is MergeTables, and removes cold entries. Most tables have no other entry, and go whole. The others are
// rewritten together with their smaller predecessors, so that these remainders stay few. It stops at the inputs of a
// running merge.
func (t *Tree) TrimTables(pace Pace) (edit Edit, err error) {
	cold := t.GetCold()
	groups, release := t.reserveGroups(func() [][]*table {
		end := slices.IndexFunc(t.tables, func(current *table) bool { return current.isReserved || current.LastNumber > cold.Number })
		if end < 0 {
			end = len(t.tables)
		}
		return groupParts(t.tables[:end])
	})
	defer func() { release(edit.removed) }()
	var counts []int // of the entries that must stay
	err = disk.GuardReads(groups, func() error {
		for index := range groups {
			counts = append(counts, 0)
			for _, part := range groups[index] {
				count, err := part.countKeysFrom(cold.KeyLimit)
				counts[index] += count
				if err != nil {
					return err
				}
			}
		}
		return nil
	})
	if err != nil {
		return edit, err
	}
	for index, count := range counts {
		if count == 0 {
			edit.removed = append(edit.removed, groups[index]...)
		}
	}
	for last := 0; last < len(counts) && edit.removed == nil; last++ {
		if total := countEntries(groups[last]); (total-counts[last])*trimDivisor < total {
			continue
		}
		first, info := last+1, TableInfo{}
		for first == last+1 || first > 0 && counts[first-1] <= 2*info.EntryCount && counts[first-1]+info.EntryCount <= maxHashedKeyMergeEntries {
			first--
			input := groups[first][0]
			info = TableInfo{EntryCount: info.EntryCount + counts[first], Level: max(info.Level, input.Level), TrimCount: max(info.TrimCount, input.TrimCount+1)}
		}
		return t.replaceGroups(groups[first:last+1], info, cold.KeyLimit, pace)
	}
	return edit, nil
}

// replaceGroups writes the info.EntryCount entries of groups whose key is at least firstKey.
func (t *Tree) replaceGroups(groups [][]*table, info TableInfo, firstKey uint64, pace Pace) (edit Edit, err error) {
	inputs, sources := slices.Concat(groups...), make([]pageSource, len(groups))
	info.FirstNumber, info.LastNumber = inputs[0].FirstNumber, inputs[len(inputs)-1].LastNumber
	for index, parts := range groups {
		sources[index] = newTableSource(parts, pace)
		if firstKey > 0 {
			sources[index] = sources[index].filterEntries(func(entry *Entry) bool { return entry.Key >= firstKey })
		}
	}
	err = disk.GuardReads(inputs, func() (err error) {
		edit, err = t.writeParts(info, sources)
		return err
	})
	if err == nil {
		edit.removed = inputs
	}
	return edit, err
}

// writeParts merges sources, which have at most info.EntryCount entries, into files of equal size. It leaves no file
// if it fails.
func (t *Tree) writeParts(info TableInfo, sources []pageSource) (edit Edit, _ error) {
	partCount := (info.EntryCount-1)/t.options.maxTableEntries + 1
	if partCount > 1 {
		info.PartCount, info.EntryCount = partCount, (info.EntryCount-1)/partCount+1
	}
	merged, err := newMerger(sources)
	for err == nil && !merged.isEmpty() {
		var part *table
		if part, err = t.writeTable(info, len(edit.added), merged.readPage); err == nil {
			edit.added = append(edit.added, part)
		}
	}
	if err != nil {
		_ = t.removeFiles(edit.added) // No list names them, so the next start would remove them too.
	}
	return edit, err
}

func (t *Tree) removeFiles(tables []*table) (err error) {
	for _, removed := range tables {
		err = errors.Join(err, t.options.FS.Remove(removed.path))
	}
	return err
}
