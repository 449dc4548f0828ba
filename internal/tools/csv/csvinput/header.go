package csvinput

import (
	"encoding/csv"
	"fmt"
	"slices"
	"strings"
	"unicode"
)

const separators = ",;\t|"

// header is one line of a file, interpreted as a header with one separator.
type header struct {
	line      int
	endOffset int
	separator rune
	// fieldCount counts all fields, and width those up to the last one that has a name.
	fieldCount, width int
	// ignored has the names that match no column.
	ignored []string
	// fieldIndexes has each column's index in a row, or -1.
	fieldIndexes []int
	matchCount   int
	missing      []string
	duplicate    string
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

func matchHeader(text string, separator rune, columns []Column) header {
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma, reader.LazyQuotes = separator, true
	fields, _ := reader.Read() // A line that does not parse has no fields, so it is not the header.
	result := header{separator: separator, fieldCount: len(fields), fieldIndexes: slices.Repeat([]int{-1}, len(columns))}
	for fieldIndex, field := range fields {
		if hasText(field) {
			result.width = fieldIndex + 1
		}
		name := normalizeName(field)
		isName := func(candidate string) bool { return normalizeName(candidate) == name }
		previousMatchCount := result.matchCount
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
		if result.matchCount == previousMatchCount && hasText(field) {
			result.ignored = append(result.ignored, strings.TrimSpace(field))
		}
	}
	for index, column := range columns {
		if result.fieldIndexes[index] < 0 && !column.Optional {
			result.missing = append(result.missing, column.Name)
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
