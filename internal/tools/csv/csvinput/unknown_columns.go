package csvinput

import (
	"fmt"
	"slices"
	"strings"
)

// IgnoreColumn makes the reader skip each column of the file with that name, whether it is unknown or optional. It precedes Next.
func (r *Reader) IgnoreColumn(name string) error {
	h, isFound := &r.header, false
	for fieldIndex, other := range h.names {
		// A name may have only punctuation, as in "+/-".
		if other != name && (normalizeName(other) != normalizeName(name) || normalizeName(name) == "") {
			continue
		}
		isFound, h.unknownIndexes = true, slices.DeleteFunc(h.unknownIndexes, func(index int) bool { return index == fieldIndex })
		if column := slices.Index(h.fieldIndexes, fieldIndex); column >= 0 {
			if !r.columns[column].Optional {
				return fmt.Errorf("the column %q is required", other)
			}
			h.fieldIndexes[column], h.numericColumns = -1, slices.DeleteFunc(h.numericColumns, func(index int) bool { return index == column })
		}
	}
	if !isFound {
		return fmt.Errorf("the header has no column %q, only %q", name, h.names)
	}
	return nil
}

// ListUnknownColumns returns the names of the columns that match none of the caller's and are not ignored.
func (r *Reader) ListUnknownColumns() (names []string) {
	for _, index := range r.header.unknownIndexes {
		names = append(names, r.header.names[index])
	}
	return names
}

// CheckUnknownColumns returns an error if the current row has a value in one of ListUnknownColumns.
func (r *Reader) CheckUnknownColumns() error {
	for _, index := range r.header.unknownIndexes {
		if index < len(r.row) && hasText(r.row[index]) {
			return fmt.Errorf("line %d: the unknown column %q has the value %.80q", r.line, r.header.names[index], strings.TrimSpace(r.row[index]))
		}
	}
	return nil
}
