package index

import (
	"encoding/binary"
	"io"
	"slices"

	"github.com/pollard-pay/pollard/internal/store/disk"
)

// runWriter encodes sorted entries as a run file.
type runWriter struct {
	output io.Writer
	info   RunInfo
	seed   uint64
	page   pageValues
	buffer [maxPageBytes]byte
	fences []byte
	filter []byte
	err    error // the first write error
}

// writeRun writes, syncs and opens a run. info gives Level, EntryCount and the range of numbers, and
// produce adds exactly EntryCount entries in order.
func (t *Tree) writeRun(info RunInfo, partIndex int, produce func(*runWriter) error) (*run, error) {
	options := &t.options
	info.Name = formatRunName(options.Name, info, partIndex)
	info.KeyRanges = emptyKeyRanges
	if options.HasFilter {
		info.FilterBlockCount = info.EntryCount/filterBlockKeys + 1
	}
	writer := &runWriter{
		info:   info,
		seed:   computeRunSeed(options.Seed, info.Name),
		fences: make([]byte, 0, (info.EntryCount/pageEntries+1)*fenceBytes),
		filter: make([]byte, info.FilterBlockCount*filterBlockBytes),
	}
	err := disk.WriteFile(options.FS, options.FS.PathJoin(options.Directory, info.Name), func(output io.Writer) error {
		writer.output = output
		if err := produce(writer); err != nil {
			return err
		}
		writer.flushPage()
		writer.write(make([]byte, -(int(writer.info.Size)+len(writer.fences))&(filterBlockBytes-1)))
		writer.writeUnits(writer.fences, fenceBytes)
		writer.writeUnits(writer.filter, filterBlockBytes)
		return writer.err
	})
	if err != nil {
		return nil, err
	}
	return openRun(options.FS, options.Directory, options.Seed, writer.info)
}

func (w *runWriter) addEntry(key, number, firstValue, secondValue uint64) {
	columns, index := &w.page.columns, uint(w.page.count)%pageEntries
	columns[0][index], columns[1][index], columns[2][index], columns[3][index] = key, number, firstValue, secondValue
	if w.page.count++; w.page.count == pageEntries {
		w.flushPage()
	}
}

func (w *runWriter) flushPage() {
	keys := w.page.columns[keyColumn][:w.page.count]
	if len(keys) == 0 {
		return
	}
	hashedStart, _ := slices.BinarySearch(keys, HashedKeyBit)
	for _, part := range [2][]uint64{keys[:hashedStart], keys[hashedStart:]} {
		if len(part) > 0 {
			w.info.KeyRanges.add(part[0])
			w.info.KeyRanges.add(part[len(part)-1])
		}
	}
	if w.info.FilterBlockCount > 0 {
		for _, key := range keys {
			addToFilterBlock((*[filterBlockBytes]byte)(w.filter[w.info.getFilterOffset(key):]), key)
		}
	}
	encoded := w.page.encode(&w.buffer)
	for _, value := range [...]uint64{keys[0], w.page.columns[numberColumn][0], uint64(w.info.Size), uint64(len(encoded))} {
		w.fences = binary.LittleEndian.AppendUint64(w.fences, value)
	}
	w.writeUnits(encoded, len(encoded))
	w.page.count = 0
}

// writeUnits sets the checksum at the end of each unitBytes of data, and writes data.
func (w *runWriter) writeUnits(data []byte, unitBytes int) {
	end := unitBytes - checksumBytes
	for offset := 0; offset < len(data); offset += unitBytes {
		unit, seed := data[offset:], w.seed+uint64(w.info.Size)+uint64(offset)
		binary.LittleEndian.PutUint32(unit[end:], disk.ComputeChecksum(seed, unit[:end]))
	}
	w.write(data)
}

func (w *runWriter) write(data []byte) {
	if w.info.Size += int64(len(data)); w.err == nil {
		_, w.err = w.output.Write(data)
	}
}
