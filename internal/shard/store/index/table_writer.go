package index

import (
	"encoding/binary"
	"io"

	"github.com/pollard-pay/pollard/internal/ledger/merkle"
	"github.com/pollard-pay/pollard/internal/platform/disk"
)

// tableWriter encodes sorted entries as a table file.
type tableWriter struct {
	output io.Writer
	info   TableInfo
	seed   uint64
	page   pageValues
	buffer [maxPageBytes]byte
	fences []byte
	filter []byte
	bitmap bitmapBuilder
	// hasLocalValue means that no release before cluster version 5 reads the table, so that it may have a bitmap.
	hasLocalValue bool
	err           error // the first write error
}

// writeTable writes, syncs and opens a table. info gives Level, the range of numbers and, as EntryCount, the number of
// entries after which it reads no further page. source has at least one entry, and only its last page may be short.
func (t *Tree) writeTable(info TableInfo, partIndex int, source pageSource) (*table, error) {
	options := &t.options
	info.Name = formatTableName(options.Name, info, partIndex)
	info.KeyRanges = emptyKeyRanges
	if options.HasFilter {
		info.FilterBlockCount = info.EntryCount/filterBlockKeys + 1
	}
	writer := &tableWriter{
		info:   info,
		seed:   computeTableSeed(options.Seed, info.Name),
		fences: make([]byte, 0, (info.EntryCount/pageEntries+1)*fenceBytes),
		filter: merkle.AllocateArray(info.FilterBlockCount * filterBlockBytes),
		bitmap: bitmapBuilder{keyLimit: options.BitmapKeyLimit, maxBlockCount: info.EntryCount / minEntriesPerBitmapBlock},
	}
	writer.info.EntryCount = 0
	err := disk.WriteFile(options.FS, options.FS.PathJoin(options.Directory, info.Name), func(output io.Writer) error {
		writer.output = output
		for writer.info.EntryCount < info.EntryCount && writer.err == nil {
			if err := source(&writer.page); err != nil {
				return err
			}
			if writer.page.count == 0 {
				break
			}
			writer.writePage()
		}
		writer.write(make([]byte, -(int(writer.info.Size)+len(writer.fences))&(filterBlockBytes-1)))
		writer.writeUnits(writer.fences, fenceBytes)
		writer.writeUnits(writer.filter, filterBlockBytes)
		if writer.hasLocalValue {
			writer.info.BitmapKeyLimit, writer.info.BitmapRanges = writer.bitmap.keyLimit, writer.bitmap.ranges
			writer.writeUnits(writer.bitmap.blocks, filterBlockBytes)
		}
		return writer.err
	})
	if err != nil {
		_ = options.FS.Remove(options.FS.PathJoin(options.Directory, info.Name)) // No list names it, so the next start would remove it too.
		return nil, err
	}
	return openTable(options.FS, options.Directory, options.Seed, writer.info)
}

func (w *tableWriter) writePage() {
	keys := w.page.columns[keyColumn][:w.page.count]
	w.info.EntryCount += len(keys)
	w.info.KeyRanges.addSorted(keys)
	if w.info.FilterBlockCount > 0 {
		w.info.addToFilter(w.filter, keys)
	}
	w.bitmap.addKeys(keys)
	encoded := w.page.encode(&w.buffer)
	w.hasLocalValue = w.hasLocalValue || encoded[localFlagOffset]&hasLocalColumnFlag != 0
	for _, value := range [...]uint64{keys[0], w.page.columns[numberColumn][0], uint64(w.info.Size), uint64(len(encoded))} {
		w.fences = binary.LittleEndian.AppendUint64(w.fences, value)
	}
	w.writeUnits(encoded, len(encoded))
}

// writeUnits sets the checksum at the end of each unitBytes of data, and writes data.
func (w *tableWriter) writeUnits(data []byte, unitBytes int) {
	end := unitBytes - checksumBytes
	for offset := 0; offset < len(data); offset += unitBytes {
		unit, seed := data[offset:], w.seed+uint64(w.info.Size)+uint64(offset)
		binary.LittleEndian.PutUint32(unit[end:], disk.ComputeChecksum(seed, unit[:end]))
	}
	w.write(data)
}

func (w *tableWriter) write(data []byte) {
	w.info.Size += int64(len(data))
	if w.err == nil {
		_, w.err = w.output.Write(data)
	}
}
