// Package csvoutput prepares users' text for CSV files that spreadsheets open.
package csvoutput

import "strings"

// EscapeFormula keeps a spreadsheet from evaluating text. Removing one leading apostrophe reverses it.
func EscapeFormula(text string) string {
	if strings.IndexAny(text, "'\t\r\n") == 0 || strings.IndexAny(strings.TrimSpace(text), "=+-@＝＋－＠") == 0 {
		return "'" + text
	}
	return text
}

// UnescapeFormula is the inverse of EscapeFormula. It leaves text that EscapeFormula cannot have changed.
func UnescapeFormula(text string) string {
	if rest, isQuoted := strings.CutPrefix(text, "'"); isQuoted && EscapeFormula(rest) == text {
		return rest
	}
	return text
}
