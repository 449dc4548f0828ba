package csvinput

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

const separators = ",;\t|"

// numberPattern matches a number in any notation, also one that ParseUint refuses, but no date with hyphens or slashes.
var numberPattern = regexp.MustCompile(`^[-+−(\p{Sc}\p{Zs}]*\d[\d.,'’\p{Zs}]*([eE][-+]?\d+)?[-)\p{Sc}]*$`)

// header is one line of a file, interpreted as a header with one separator.
type header struct {
	line      int
	endOffset int
	separator rune
	// fieldCount counts all fields, and width those up to the last one that has a name.
	fieldCount, width int
	// names has the fields up to width. One without text is "column N", counted from 1.
	names []string
	// unknownIndexes lists the fields up to width that match no column.
	unknownIndexes []int
	// fieldIndexes has each column's index in a row, or -1.
	fieldIndexes []int
	// numericColumns lists the columns with IsNumeric that the file has.
	numericColumns []int
	matchCount     int
	missing        []string
	duplicate      string
}

// findHeader returns the first line of preamble that names every required column.
func findHeader(preamble string, columns []Column) (header, error) {
	closest := matchHeader("", ',', columns)
	line, offset := 0, 0
	for text := range strings.Lines(preamble) {
		line, offset = line+1, offset+len(text)
		for _, separator := range separators {
			candidate := matchHeader(text, separator, columns)
			if len(candidate.missing) < len(closest.missing) ||
				len(candidate.missing) == len(closest.missing) && candidate.matchCount > closest.matchCount {
				closest = candidate
				closest.line, closest.endOffset = line, offset
			}
		}
		if closest.matchCount > 0 && len(closest.missing) == 0 {
			if closest.duplicate != "" {
				return header{}, fmt.Errorf("line %d: the header has more than one column for %s", line, closest.duplicate)
			}
			return closest, nil
		}
	}
	missing := strings.Join(closest.missing, ", ")
	if closest.matchCount == 0 {
		return header{}, fmt.Errorf("found no header row with the columns %s", missing)
	}
	return header{}, fmt.Errorf("line %d: the header lacks the required columns: %s", closest.line, missing)
}

// checkTitleRows returns an error if a line of preamble above the header could be a data row, as in a file that was
// sorted together with its header.
func (h header) checkTitleRows(preamble string, columns []Column) error {
	for index, text := range slices.Collect(strings.Lines(preamble))[:h.line-1] {
		row := Reader{header: h, row: splitLine(text, h.separator)}
		isDataRow := slices.ContainsFunc(columns, func(column Column) bool { return column.IsNumeric && !column.Optional })
		for columnIndex, column := range columns {
			field := row.GetField(columnIndex)
			isDataRow = isDataRow && (column.Optional || field != "" && (!column.IsNumeric || numberPattern.MatchString(field)))
		}
		if isDataRow {
			return fmt.Errorf("line %d may be a data row, but the header is on line %d: move the header to the top, or delete the line", index+1, h.line)
		}
	}
	return nil
}

func splitLine(text string, separator rune) []string {
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma, reader.LazyQuotes = separator, true
	fields, _ := reader.Read() // A line that does not parse has no fields, so it is not the header.
	return fields
}

func matchHeader(text string, separator rune, columns []Column) header {
	fields := splitLine(text, separator)
	result := header{separator: separator, fieldCount: len(fields), fieldIndexes: slices.Repeat([]int{-1}, len(columns))}
	for fieldIndex, field := range fields {
		if hasText(field) {
			result.width = fieldIndex + 1
		}
		name := normalizeName(field)
		isName := func(candidate string) bool { return normalizeName(candidate) == name }
		for index, column := range columns {
			if !isName(column.Name) && !slices.ContainsFunc(column.Aliases, isName) {
				continue
			}
			if result.fieldIndexes[index] >= 0 {
				result.duplicate = column.Name
			}
			result.fieldIndexes[index] = fieldIndex
			result.matchCount++
		}
	}
	for fieldIndex, field := range fields[:result.width] {
		result.names = append(result.names, cmp.Or(strings.TrimSpace(field), fmt.Sprint("column ", fieldIndex+1)))
		if !slices.Contains(result.fieldIndexes, fieldIndex) {
			result.unknownIndexes = append(result.unknownIndexes, fieldIndex)
		}
	}
	for index, column := range columns {
		if result.fieldIndexes[index] < 0 && !column.Optional {
			result.missing = append(result.missing, column.Name)
		}
		if result.fieldIndexes[index] >= 0 && column.IsNumeric {
			result.numericColumns = append(result.numericColumns, index)
		}
	}
	return result
}

func normalizeName(name string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsLetter(character) || unicode.IsDigit(character) {
			return unicode.ToLower(character)
		}
		return -1
	}, name)
}
