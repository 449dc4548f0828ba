package index

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// A page stores up to pageEntries entries by column. A column has a base value and a width of 0 to 8
// bytes, and stores each value's difference from the base. Fixed widths allow a binary search without
// decoding. The column of local values is present only if one is not 0, which hasLocalColumnFlag in the width before it says.
//
//	entry count (1) | 4 or 5 x (base (8), width (1)) | 4 or 5 x differences | padding (4) | checksum (4)
const (
	pageEntries       = 128
	columnCount       = 5
	columnHeaderBytes = 9
	// pageTrailerBytes lets every difference be accessed as 8 bytes.
	pageTrailerBytes = 8
	maxPageBytes     = 1 + columnCount*(columnHeaderBytes+pageEntries*8) + pageTrailerBytes

	keyColumn        = 0
	numberColumn     = 1
	firstValueColumn = 2
	localColumn      = 4

	// localFlagOffset is that of the width of the column before localColumn.
	localFlagOffset    = localColumn * columnHeaderBytes
	hasLocalColumnFlag = 0x80
)

// pageValues is a decoded page.
type pageValues struct {
	count   int
	columns [columnCount][pageEntries]uint64
}

func (v *pageValues) getEntry(index int) Entry {
	return Entry{Key: v.columns[0][index], Number: v.columns[1][index], Values: [2]uint64{v.columns[2][index], v.columns[3][index]}, LocalValue: v.columns[localColumn][index]}
}

func (v *pageValues) appendEntry(entry *Entry) {
	columns, index := &v.columns, v.count
	columns[0][index], columns[1][index], columns[2][index], columns[3][index] = entry.Key, entry.Number, entry.Values[0], entry.Values[1]
	columns[localColumn][index] = entry.LocalValue
	v.count++
}

// appendFrom appends the entry of source at position.
func (v *pageValues) appendFrom(source *pageValues, position int) {
	to, from, index := &v.columns, &source.columns, v.count
	to[0][index], to[1][index], to[2][index] = from[0][position], from[1][position], from[2][position]
	to[3][index], to[localColumn][index] = from[3][position], from[localColumn][position]
	v.count++
}

// encode returns the page, in buffer, with its checksum still zero.
func (v *pageValues) encode(buffer *[maxPageBytes]byte) []byte {
	buffer[0] = byte(v.count)
	storedCount := localColumn
	if slices.ContainsFunc(v.columns[localColumn][:v.count], func(value uint64) bool { return value != 0 }) {
		storedCount = columnCount
	}
	offset := 1 + storedCount*columnHeaderBytes
	for index := range storedCount {
		values := v.columns[index][:v.count]
		lowest, highest := values[0], values[0]
		for _, value := range values {
			lowest, highest = min(lowest, value), max(highest, value)
		}
		width := (bits.Len64(highest-lowest) + 7) / 8
		header := buffer[1+index*columnHeaderBytes:]
		binary.LittleEndian.PutUint64(header, lowest)
		header[8] = byte(width)
		if width == 0 {
			continue
		}
		for _, value := range values {
			binary.LittleEndian.PutUint64(buffer[offset:offset+8], value-lowest)
			offset += width
		}
	}
	if storedCount == columnCount {
		buffer[localFlagOffset] |= hasLocalColumnFlag
	}
	clear(buffer[offset : offset+pageTrailerBytes])
	return buffer[:offset+pageTrailerBytes]
}

// page is a view of an encoded page.
type page struct {
	count   int
	columns [columnCount]column
}

type column struct {
	data       []byte
	base, mask uint64
	width      int
}

func (c *column) getValue(index int) uint64 {
	offset := index * c.width
	return c.base + binary.LittleEndian.Uint64(c.data[offset:offset+8])&c.mask
}

// parse reports whether data has the layout of a page.
func (p *page) parse(data []byte) bool { return len(data) > 0 && p.parsePrefix(data) == len(data) }

// parsePrefix returns the size of the page at the start of data, or 0 if there is none.
func (p *page) parsePrefix(data []byte) int {
	if len(data) <= localFlagOffset+pageTrailerBytes || data[0] == 0 || data[0] > pageEntries {
		return 0
	}
	p.count = int(data[0])
	storedCount := columnCount
	if data[localFlagOffset]&hasLocalColumnFlag == 0 {
		storedCount, p.columns[localColumn] = localColumn, column{data: data}
	}
	offset := 1 + storedCount*columnHeaderBytes
	if offset > len(data) {
		return 0
	}
	for index := range storedCount {
		header := data[1+index*columnHeaderBytes:]
		width := int(header[8])
		if index == localColumn-1 {
			width &^= hasLocalColumnFlag
		}
		if width > 8 || offset+width*p.count+pageTrailerBytes > len(data) {
			return 0
		}
		p.columns[index] = column{data: data[offset:], base: binary.LittleEndian.Uint64(header), mask: 1<<(8*width) - 1, width: width}
		offset += width * p.count
	}
	return offset + pageTrailerBytes
}

func (p *page) getEntry(index int) Entry {
	return Entry{
		Key:    p.columns[keyColumn].getValue(index),
		Number: p.columns[numberColumn].getValue(index),
		Values: [2]uint64{p.columns[2].getValue(index), p.columns[3].getValue(index)},

		LocalValue: p.columns[localColumn].getValue(index),
	}
}

func (p *page) decode(decoded *pageValues) {
	decoded.count = p.count
	for columnIndex, column := range p.columns {
		values := decoded.columns[columnIndex][:p.count]
		if column.width == 0 && column.base == 0 {
			clear(values)
			continue
		}
		for index := range values {
			values[index] = column.getValue(index)
		}
	}
}
