package csvinput

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

const (
	groupDigitCount = 3
	// minGroupedNumber is the lowest number with two digit groups.
	minGroupedNumber = 1000
)

// rowWidths finds an unquoted number such as 1,230 in a file whose rows omit empty fields at their end. Such a row
// has no more fields than the header, but more than another row.
type rowWidths struct {
	narrowest rowWidth
	// widestSplit is the widest row with a number that may continue in the next field.
	widestSplit rowWidth
	// firstRequiredSplit is the first row in which that number is in a required column, and whose last field could be omitted.
	firstRequiredSplit rowWidth
	// hasUnambiguousRow means that a row ends with an empty field, or has a required number of several digit groups in one field.
	hasUnambiguousRow bool
}

// rowWidth is the field count of one line. line is 0 if there is none yet. column names the number that may be split.
type rowWidth struct {
	line, fieldCount int
	column           string
}

// checkRowWidth adds the current row to r.widths.
func (r *Reader) checkRowWidth() error {
	row := rowWidths{narrowest: rowWidth{line: r.line, fieldCount: len(r.row)}, hasUnambiguousRow: !hasText(r.row[len(r.row)-1])}
	for _, index := range r.header.numericColumns {
		column := &r.columns[index]
		if r.mayBeSplitNumber(index) {
			row.widestSplit = rowWidth{line: r.line, fieldCount: len(r.row), column: column.Name}
			if !column.Optional && !r.isLastFieldRequired() {
				row.firstRequiredSplit = row.widestSplit
			}
		} else if !column.Optional && !r.widths.hasUnambiguousRow {
			value, _ := r.ParseUint(index) // The caller reports an invalid number.
			row.hasUnambiguousRow = row.hasUnambiguousRow || value >= minGroupedNumber
		}
	}
	return r.widths.merge(row)
}

// isLastFieldRequired reports whether the row would lack a required value if two of its fields were one number.
func (r *Reader) isLastFieldRequired() bool {
	column := slices.Index(r.header.fieldIndexes, len(r.row)-1)
	return column >= 0 && !r.columns[column].Optional
}

// mayBeSplitNumber reports whether the column's value and the next field could be the digit groups of one unquoted number.
func (r *Reader) mayBeSplitNumber(column int) bool {
	value, next := r.GetField(column), r.header.fieldIndexes[column]+1
	if r.header.separator != ',' || next >= len(r.row) || value == "" || len(value) > groupDigitCount || value == "0" && r.columns[column].Optional {
		return false
	}
	group, _, _ := strings.Cut(strings.TrimSpace(r.row[next]), ".")
	return len(group) == groupDigitCount && strings.Trim(group, "0123456789") == ""
}

// merge adds the rows of other, and returns an error if a number is now ambiguous.
func (w *rowWidths) merge(other rowWidths) error {
	w.hasUnambiguousRow = w.hasUnambiguousRow || other.hasUnambiguousRow
	w.firstRequiredSplit = cmp.Or(w.firstRequiredSplit, other.firstRequiredSplit)
	if w.narrowest.line == 0 || other.narrowest.line != 0 && other.narrowest.fieldCount < w.narrowest.fieldCount {
		w.narrowest = other.narrowest
	}
	if other.widestSplit.fieldCount > w.widestSplit.fieldCount {
		w.widestSplit = other.widestSplit
	}
	if w.widestSplit.fieldCount <= w.narrowest.fieldCount {
		return nil
	}
	return fmt.Errorf("line %d has %d fields and line %d has %d, so its %s may continue after the comma: "+
		"write numbers without digit grouping, and give every row the same number of fields",
		w.widestSplit.line, w.widestSplit.fieldCount, w.narrowest.line, w.narrowest.fieldCount, w.widestSplit.column)
}

// checkFile follows the last row. It returns an error if the rows have one width, but could all have lost their last field.
func (w *rowWidths) checkFile() error {
	if split := w.firstRequiredSplit; split.line != 0 && !w.hasUnambiguousRow {
		return fmt.Errorf("line %d: the %s may continue after the comma: write numbers without digit grouping, and delete the unused columns",
			split.line, split.column)
	}
	return nil
}
