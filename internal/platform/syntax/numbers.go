// Package syntax has the one rule for each kind of value that users write as text. The general-purpose parsers accept
// spellings that have a second reading, so .golangci.yml forbids them elsewhere: see journal/input-syntax.md.
package syntax

import (
	"errors"
	"regexp"
	"strconv"
)

var decimalPattern = regexp.MustCompile(`^(\d+\.?\d*|\.\d+)([eE][-+]?\d+)?$`)

// Integer lists the result types of ParseInteger.
type Integer interface {
	~int | ~int64 | ~uint16 | ~uint32 | ~uint64
}

// ParseInteger reads decimal digits. A leading zero does not select another base.
func ParseInteger[T Integer](text string) (T, error) {
	value, err := strconv.ParseUint(text, 10, 64)
	if errors.Is(err, strconv.ErrSyntax) {
		return 0, errors.New("expected a non-negative integer in decimal digits")
	}
	if err != nil || T(value) < 0 || uint64(T(value)) != value {
		return 0, errors.New("the number is out of range")
	}
	return T(value), nil
}

// ParseFloat reads a finite, non-negative decimal number.
func ParseFloat(text string) (float64, error) {
	value, err := strconv.ParseFloat(text, 64)
	if err != nil || !decimalPattern.MatchString(text) {
		return 0, errors.New("expected a non-negative decimal number such as 0.3 or 60000")
	}
	return value, nil
}
