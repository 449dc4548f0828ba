package csvinput

import (
	"regexp"
	"strings"
)

var (
	// roundedNumberPattern matches scientific notation that has a decimal mark or a signed exponent. Hexadecimal text such as 12e45 has neither.
	roundedNumberPattern = regexp.MustCompile(`^'?[-+]?\d{1,3}([.,]\d*\s?[eE][-+]?|\s?[eE][-+])\d{1,3}$`)
	// errorValuePattern matches what a spreadsheet saves for text that it took for a formula, or for a number wider than its column.
	errorValuePattern = regexp.MustCompile(`^(#{3,}|#(NAME\?|REF!|VALUE!|NUM!|NULL!|DIV/0!|N/A|ERROR!)|Err:\d{3})$`)
)

// ParseIdentifier is ParseText for a name that must be exact, such as a phone number. It refuses a value that a spreadsheet
// has replaced, since the original cannot be recovered.
func (r *Reader) ParseIdentifier(column int) (string, error) {
	const remedy = "export the file again, and open this column as text"
	text, err := r.ParseText(column)
	// The patterns are slow, so only a suspect value reaches them.
	switch beforeDigits := strings.TrimRight(text, "+-0123456789"); {
	case (strings.HasSuffix(beforeDigits, "E") || strings.HasSuffix(beforeDigits, "e")) && roundedNumberPattern.MatchString(text):
		return "", r.Errorf(column, "is a number that a spreadsheet has rounded to scientific notation: %s", remedy)
	case (strings.HasPrefix(text, "#") || beforeDigits == "Err:") && errorValuePattern.MatchString(text):
		return "", r.Errorf(column, "is a spreadsheet's error value: %s", remedy)
	}
	return text, err
}
