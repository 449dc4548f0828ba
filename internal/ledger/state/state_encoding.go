package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/merkle"
	"github.com/pollard-pay/pollard/internal/platform/codec"
)

// An encoded state is a list of sections, each followed by its CRC-32C. An earlier section gives the size of each later one,
// and is verified before that is allocated:
//
//  1. the version and the summary;
//  2. the fixed records of each array, except for the extensions if there are none;
//  3. with longFormatVersion, the sizes of the remaining sections: the summary's long record, and those of each array in the
//     order of their markers;
//  4. with upper ranges, their part of the summary after its size, and for each its fixed records, and its long records after
//     their size;
//  5. with limit rules, those after their size.
//
// The encoding depends only on the state's content, so every replica writes the same bytes.

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// encodingChunkBytes is the size of the buffer through which markers and long records are written.
const encodingChunkBytes = 1 << 20

// sectionWriter ignores all calls after its first error.
type sectionWriter struct {
	writer    io.Writer
	checksum  uint32
	byteCount int64
	err       error
}

func (w *sectionWriter) writeData(data []byte) {
	if w.err == nil {
		var count int
		count, w.err = w.writer.Write(data)
		w.checksum, w.byteCount = crc32.Update(w.checksum, checksumTable, data), w.byteCount+int64(count)
	}
}

// endSection writes the last data of a section, and its checksum.
func (w *sectionWriter) endSection(data []byte) {
	w.writeData(data)
	w.writeData(binary.LittleEndian.AppendUint32(nil, w.checksum))
	w.checksum = 0
}

// writeFixedRecords clears the handles in what it writes. It returns the size of the array's section of long records.
func (w *sectionWriter) writeFixedRecords(array *recordArray) (longBytes uint64) {
	if array.long.count == 0 {
		w.endSection(array.getAllRecords())
		return 0
	}
	var buffer []byte
	for chunk := range slices.Chunk(array.getAllRecords(), encodingChunkBytes/array.recordBytes*array.recordBytes) {
		buffer = append(buffer[:0], chunk...)
		for record := range slices.Chunk(buffer, array.recordBytes) {
			if long := array.getLongRecord(record); long != nil {
				longBytes += uint64(1 + len(long))
				array.writeLongMarker(record, 0)
			}
		}
		w.writeData(buffer)
	}
	w.endSection(nil)
	return longBytes
}

func (w *sectionWriter) writeLongRecords(array *recordArray) {
	var buffer []byte
	for record := range slices.Chunk(array.records, array.recordBytes) {
		if long := array.getLongRecord(record); long != nil {
			buffer = appendSizedRecord(buffer, long)
		}
		if len(buffer) >= encodingChunkBytes {
			w.writeData(buffer)
			buffer = buffer[:0]
		}
	}
	w.endSection(buffer)
}

// WriteTo writes the state's encoding.
func (s *State) WriteTo(writer io.Writer) (int64, error) {
	long, version := s.appendLongRecord(nil), byte(formatVersion)
	if len(long)+s.accounts.long.count+s.holds.long.count > 0 {
		version = longFormatVersion
	}
	output, sizes := sectionWriter{writer: writer}, []uint64{uint64(len(long))}
	output.endSection(s.appendEncoding([]byte{version}))
	for _, array := range s.listEncodedArrays() {
		sizes = append(sizes, output.writeFixedRecords(array))
	}
	if version == longFormatVersion {
		output.endSection(appendWords(nil, sizes...))
		output.endSection(long)
		for _, array := range s.listEncodedArrays() {
			output.writeLongRecords(array)
		}
	}
	s.writeUpperSections(&output)
	if s.hasRules {
		output.endSection(appendWords(nil, uint64(len(s.rules.GetEncoding()))))
		output.endSection(s.rules.GetEncoding())
	}
	if output.err != nil {
		return output.byteCount, fmt.Errorf("write state of shard %d: %w", s.shard, output.err)
	}
	return output.byteCount, nil
}

func (s *State) listEncodedArrays() []*recordArray {
	if s.extensionCount == 0 {
		return s.listArrays()[:fixedArrayCount-1]
	}
	return s.listArrays()[:fixedArrayCount]
}

func (s *State) writeUpperSections(output *sectionWriter) {
	if len(s.upperRanges) == 0 {
		return
	}
	encoded := s.appendUpperRanges(nil)
	output.endSection(appendWords(nil, uint64(len(encoded))))
	output.endSection(encoded)
	for _, array := range s.upperArrays {
		output.endSection(appendWords(nil, output.writeFixedRecords(array)))
		output.writeLongRecords(array)
	}
}

// readUpperSections follows decodeLongRecord.
func (s *State) readUpperSections(reader io.Reader) error {
	if len(s.upperRanges) == 0 {
		return nil
	}
	encoded, err := readSizedSection(reader, "upper ranges", uint64(len(s.upperRanges))*uint64(block.GetMaxGeneration(s.shardCount)+2)*accountRangeBytes)
	if err != nil {
		return err
	}
	decoder := codec.NewReader(encoded)
	s.decodeUpperRanges(decoder)
	if err := decoder.Finish(); err != nil {
		return fmt.Errorf("read state: upper ranges: %w", err)
	}
	for _, described := range s.upperRanges {
		array := s.addUpperArray()
		if array.records, err = readSection(reader, "upper accounts", int(described.accountCount)*accountBytes); err != nil {
			return err
		}
		if encoded, err = readSizedSection(reader, "upper long records", described.accountCount*(1+maxLongRecordBytes)); err != nil {
			return err
		}
		if err := array.attachLongRecords(encoded); err != nil {
			return fmt.Errorf("read state: %w", err)
		}
	}
	return nil
}

func (s *State) readRulesSections(reader io.Reader) error {
	if !s.hasRules {
		return nil
	}
	encoded, err := readSizedSection(reader, "limit rules", uint64(block.MaxLimitRulesBytes))
	if err == nil {
		s.rules, err = block.DecodeLimitRules(encoded)
	}
	return err
}

// readSizedSection reads a section with a size, and then the section of that size.
func readSizedSection(reader io.Reader, name string, maxSize uint64) ([]byte, error) {
	encoded, err := readSection(reader, "size of "+name, 8)
	if err != nil {
		return nil, err
	}
	size := binary.LittleEndian.Uint64(encoded)
	if size > maxSize {
		return nil, fmt.Errorf("read state: the section of %s has %d bytes, above the limit of %d", name, size, maxSize)
	}
	return readSection(reader, name, int(size))
}

// readFormatVersion reads the first byte of a state or a witness.
func readFormatVersion(reader *codec.Reader) (hasLongRecords bool) {
	version := reader.ReadUint8()
	if version != formatVersion && version != longFormatVersion {
		reader.Failf("format version is %d, expected %d or %d", version, formatVersion, longFormatVersion)
	}
	return version == longFormatVersion
}

// ReadState is the inverse of WriteTo. It reads nothing past the end of the encoding.
func ReadState(reader io.Reader) (*State, error) {
	start := make([]byte, 1+rangeCountOffset+2)
	if _, err := io.ReadFull(reader, start); err != nil {
		return nil, fmt.Errorf("read state summary: %w", err)
	}
	optionalBytes := int(binary.LittleEndian.Uint16(start[1+rangeCountOffset:])) * accountRangeBytes
	if binary.LittleEndian.Uint32(start[1+extensionCountOffset:]) > 0 {
		optionalBytes += 8
	}
	prefix, err := readSection(io.MultiReader(bytes.NewReader(start), reader), "summary", 1+summaryBytes+optionalBytes)
	if err != nil {
		return nil, err
	}
	var decoded summary
	decoder := codec.NewReader(prefix)
	hasLongRecords := readFormatVersion(decoder)
	decoded.decode(decoder)
	if err := decoder.Finish(); err != nil {
		return nil, fmt.Errorf("read state summary: %w", err)
	}
	s := assembleState(decoded, nil, nil, nil)
	for position, array := range s.listEncodedArrays() {
		array.records, err = readSection(reader, arrayNames[position], int(s.countRecords(position))*array.recordBytes)
		if err != nil {
			return nil, err
		}
	}
	var longSections [1 + fixedArrayCount][]byte
	if hasLongRecords {
		if err := s.readLongSections(reader, &longSections); err != nil {
			return nil, err
		}
	}
	err = s.decodeLongRecord(longSections[0])
	for position, array := range s.listArrays() {
		err = cmp.Or(err, array.attachLongRecords(longSections[1+position]))
	}
	if err != nil {
		return nil, fmt.Errorf("read state: %w", err)
	}
	if err := s.readUpperSections(reader); err != nil {
		return nil, err
	}
	if err := s.readRulesSections(reader); err != nil {
		return nil, err
	}
	return s, nil
}

// readLongSections reads the section of the summary, and then that of each encoded array.
func (s *State) readLongSections(reader io.Reader, sections *[1 + fixedArrayCount][]byte) error {
	recordCounts := []uint64{1}
	for position := range s.listEncodedArrays() {
		recordCounts = append(recordCounts, s.countRecords(position))
	}
	sizes, err := readSection(reader, "long record sizes", 8*len(recordCounts))
	for position := 0; position < len(recordCounts) && err == nil; position++ {
		size, limit := binary.LittleEndian.Uint64(sizes[8*position:]), recordCounts[position]*(1+maxLongRecordBytes)
		if size > limit {
			return fmt.Errorf("read state: section %d of long records has %d bytes, above the limit of %d", position, size, limit)
		}
		sections[position], err = readSection(reader, "long records", int(size))
	}
	return err
}

func readSection(reader io.Reader, name string, size int) ([]byte, error) {
	data := merkle.AllocateArray(size + crc32.Size)
	if _, err := io.ReadFull(reader, data); err != nil {
		return nil, fmt.Errorf("read state %s: %w", name, err)
	}
	actual, expected := crc32.Checksum(data[:size], checksumTable), binary.LittleEndian.Uint32(data[size:])
	if actual != expected {
		return nil, fmt.Errorf("read state %s: checksum is %08x, expected %08x", name, actual, expected)
	}
	return data[:size], nil
}
