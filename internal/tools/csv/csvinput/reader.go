// Package csvinput reads users' CSV files as spreadsheets save them: with a byte order mark, any
// common separator, title rows, empty rows, and columns in any order and letter case.
package csvinput

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// maxPreambleBytes limits the title rows and the header together.
	maxPreambleBytes = 64 << 10
	// maxRowBytes limits a row, so that an unclosed quote does not load the rest of the file.
	maxRowBytes = 1 << 20
	readBytes   = 128 << 10
)

// Column describes a column that the caller reads. Names are compared without regard to letter case,
// spaces and punctuation. Columns that the caller does not name are ignored.
type Column struct {
	Name     string
	Aliases  []string
	Optional bool
	// IsNumeric makes it an error if a value may continue after an unquoted comma, as in 1,230. In a required column, it
	// also tells a data row above the header from a title.
	IsNumeric bool
}

// Reader iterates over the data rows of a file. A column argument is an index into the columns that
// were given to NewReader.
type Reader struct {
	columns              []Column
	header               header
	source               *rowSource
	records              *csv.Reader
	row                  []string
	precedingLines, line int
	widths               rowWidths
	// isPart is set for a result of SplitParts, whose end is not that of the file.
	isPart bool
	err    error
}

// NewReader reads source up to its header: the first row that has every required column.
func NewReader(source io.Reader, columns ...Column) (*Reader, error) {
	source = bufio.NewReaderSize(source, readBytes)
	text := bufio.NewReaderSize(transform.NewReader(source, unicode.BOMOverride(transform.Nop)), maxPreambleBytes)
	preamble, err := text.Peek(maxPreambleBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	rows, headerText := io.Reader(text), string(preamble)
	if !strings.Contains(headerText, "\n") {
		rows, headerText = carriageReturnReader{text}, strings.ReplaceAll(headerText, "\r", "\n")
	}
	found, err := findHeader(headerText, columns)
	if err != nil {
		return nil, err
	}
	if err := found.checkTitleRows(headerText, columns); err != nil {
		return nil, err
	}
	if _, err := text.Discard(found.endOffset); err != nil {
		return nil, err
	}
	return newRowReader(rows, columns, found, found.line), nil
}

// newRowReader returns a Reader of the rows in source, which follow precedingLines lines of the file.
func newRowReader(source io.Reader, columns []Column, found header, precedingLines int) *Reader {
	r := &Reader{columns: columns, header: found, source: &rowSource{source: source}, precedingLines: precedingLines, line: precedingLines}
	r.records = csv.NewReader(r.source)
	r.records.Comma = found.separator
	r.records.FieldsPerRecord = -1
	r.records.ReuseRecord = true
	r.records.TrimLeadingSpace = found.separator != '\t'
	return r
}

// Next advances to the next row that is not empty. It returns false at the end or on an error.
func (r *Reader) Next() bool {
	for r.err == nil {
		r.source.byteCount = 0
		row, err := r.records.Read()
		if err != nil {
			r.err = r.describeReadError(err)
			return false
		}
		line, _ := r.records.FieldPos(0)
		r.row, r.line = row, r.precedingLines+line
		if !slices.ContainsFunc(row, hasText) {
			continue
		}
		// An unquoted separator shifts the following values, also if the surplus field at the end is empty.
		if len(row) <= r.header.width || len(row) <= r.header.fieldCount && !slices.ContainsFunc(row[r.header.width:], hasText) {
			r.err = r.checkRowWidth()
			return r.err == nil
		}
		r.err = fmt.Errorf("line %d has %d fields and the header has %d: quote each value that contains %q, and delete surplus separators",
			r.line, len(row), r.header.width, r.header.separator)
	}
	return false
}

func (r *Reader) describeReadError(err error) error {
	if errors.Is(err, io.EOF) && r.isPart {
		return nil
	}
	if errors.Is(err, io.EOF) {
		return r.widths.checkFile()
	}
	if parseError, ok := errors.AsType[*csv.ParseError](err); ok {
		return fmt.Errorf("line %d: %w", r.precedingLines+parseError.StartLine, parseError.Err)
	}
	return fmt.Errorf("after line %d: %w", r.line, err)
}

func hasText(field string) bool { return strings.TrimSpace(field) != "" }

// Err returns the error that ended the iteration, or nil at the end of the file.
func (r *Reader) Err() error { return r.err }

// Line returns the line number of the current row, from 1.
func (r *Reader) Line() int { return r.line }

// HasColumn reports whether the file has the column.
func (r *Reader) HasColumn(column int) bool { return r.header.fieldIndexes[column] >= 0 }

// GetField returns the current row's value without surrounding spaces, or "" if it has none.
func (r *Reader) GetField(column int) string {
	index := r.header.fieldIndexes[column]
	if index < 0 || index >= len(r.row) {
		return ""
	}
	return strings.TrimSpace(r.row[index])
}

// ParseText returns the value, which must be valid UTF-8.
func (r *Reader) ParseText(column int) (string, error) {
	text := r.GetField(column)
	if !utf8.ValidString(text) {
		return "", r.Errorf(column, "is not UTF-8: save the file as CSV UTF-8")
	}
	return text, nil
}

// ParseBool returns the value as a boolean. An empty value is false.
func (r *Reader) ParseBool(column int) (bool, error) {
	switch strings.ToLower(r.GetField(column)) {
	case "", "0", "false", "f", "no", "n":
		return false, nil
	case "1", "true", "t", "yes", "y":
		return true, nil
	}
	return false, r.Errorf(column, "is not true, false, yes, no, 1 or 0")
}

// Errorf returns an error that starts with the current line, the column's name and its value.
func (r *Reader) Errorf(column int, format string, arguments ...any) error {
	return r.columns[column].Errorf(r.line, r.GetField(column), format, arguments...)
}

// Errorf returns an error that starts with line, the column's name and value.
func (c *Column) Errorf(line int, value, format string, arguments ...any) error {
	return fmt.Errorf("line %d: %s %.80q %w", line, c.Name, value, fmt.Errorf(format, arguments...))
}

// rowSource fails once byteCount, which Reader resets for each row, exceeds maxRowBytes.
type rowSource struct {
	source    io.Reader
	byteCount int
}

func (s *rowSource) Read(buffer []byte) (int, error) {
	if s.byteCount > maxRowBytes {
		return 0, fmt.Errorf("a row exceeds %d bytes: check for an unclosed quote", maxRowBytes)
	}
	count, err := s.source.Read(buffer)
	s.byteCount += count
	return count, err
}

// carriageReturnReader converts the line ends of "CSV (Macintosh)", which encoding/csv does not read.
type carriageReturnReader struct{ source io.Reader }

func (r carriageReturnReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	copy(buffer, bytes.ReplaceAll(buffer[:count], []byte("\r"), []byte("\n")))
	return count, err
}
