package csvinput

import (
	"errors"
	"math"
	"regexp"
	"strconv"
	"strings"
)

var (
	// The two conventions for writing a number. Each captures the integer part and the fraction.
	decimalPointPattern = regexp.MustCompile(
		`^\+?(\d+|[1-9]\d{0,2}(?:[,'’\p{Zs}]\d{3})+|[1-9]\d?(?:,\d\d)+,\d{3})(?:\.(\d+))?$`)
	decimalCommaPattern = regexp.MustCompile(`^\+?(\d+|[1-9]\d{0,2}(?:[.'’\p{Zs}]\d{3})+)(?:,(\d+))?$`)

	exponentPattern = regexp.MustCompile(`^[\d.,]+[eE][-+]?\d+$`)
	// scientificPattern captures the first digit, the further digits and the exponent.
	scientificPattern = regexp.MustCompile(`^(\d)[.,](\d+)[eE]\+?(\d\d?)$`)
	negativePattern   = regexp.MustCompile(`^[-−(]\d|\d-$`)
)

// ParseUint returns the value as a non-negative integer. Digit grouping and a fraction of zeros are
// accepted, unless the value has two readings.
func (r *Reader) ParseUint(column int) (uint64, error) { return r.ParseAmount(column, 0) }

// ParseAmount is ParseUint for minor units of an asset with scale decimal places. If it has any, a value such as 2500.00 may be
// in major units, and is an error.
func (r *Reader) ParseAmount(column int, scale uint32) (uint64, error) {
	text := r.GetField(column)
	if value, err := strconv.ParseUint(text, 10, 64); err == nil {
		return value, nil
	}
	// "1.000" is ambiguous with any separator: an integer column is not expected to have a fraction.
	integer, fraction, err := splitNumber(text, r.header.separator == ',' && !strings.Contains(text, "."))
	if err != nil {
		return 0, r.Errorf(column, "%w", err)
	}
	if scale > 0 && fraction != "" && strings.Trim(integer+fraction, "0") != "" {
		return 0, r.Errorf(column, "has decimal places, so it may be in major units: expected an integer in minor units, of which one major unit has 1%s",
			strings.Repeat("0", int(scale)))
	}
	if strings.Trim(fraction, "0") != "" {
		return 0, r.Errorf(column, "is not an integer")
	}
	value, err := strconv.ParseUint(integer, 10, 64)
	if err != nil {
		return 0, r.Errorf(column, "is above %d", uint64(math.MaxUint64))
	}
	return value, nil
}

// ParseFloat returns the value as a non-negative number that may have a fraction.
func (r *Reader) ParseFloat(column int) (float64, error) {
	text := r.GetField(column)
	if value, err := strconv.ParseUint(text, 10, 64); err == nil {
		return float64(value), nil
	}
	if value, err := strconv.ParseFloat(text, 64); err == nil && exponentPattern.MatchString(text) {
		return value, nil
	}
	integer, fraction, err := splitNumber(text, r.header.separator == ',')
	if err != nil {
		return 0, r.Errorf(column, "%w", err)
	}
	value, err := strconv.ParseFloat(integer+"."+fraction, 64)
	if err != nil {
		return 0, r.Errorf(column, "is out of range")
	}
	return value, nil
}

// splitNumber returns the digits before and after the decimal mark. A text that is valid under both
// conventions with different values, such as 1,234, is an error unless assumeDecimalPoint is set.
// Spreadsheets separate fields with commas where the decimal mark is a point.
func splitNumber(text string, assumeDecimalPoint bool) (integer, fraction string, err error) {
	if match := scientificPattern.FindStringSubmatch(text); match != nil {
		if exponent, _ := strconv.Atoi(match[3]); exponent <= len(match[2]) { // No digit is omitted.
			return match[1] + match[2][:exponent], match[2][exponent:], nil
		}
	}
	match := decimalPointPattern.FindStringSubmatch(text)
	if match == nil || !assumeDecimalPoint {
		other := decimalCommaPattern.FindStringSubmatch(text)
		if match == nil {
			match = other
		} else if other != nil && other[2] != match[2] {
			return "", "", errors.New("is ambiguous, since the mark can group digits or start a fraction: " +
				"write the number without digit grouping")
		}
	}
	switch {
	case match != nil:
		return strings.Map(keepDigit, match[1]), match[2], nil
	case text == "":
		return "", "", errors.New("is empty")
	case negativePattern.MatchString(text):
		return "", "", errors.New("is negative")
	case exponentPattern.MatchString(text):
		return "", "", errors.New("is in scientific notation, which can omit digits: format the column as a plain number")
	}
	return "", "", errors.New("is not a number")
}

func keepDigit(character rune) rune {
	if character < '0' || character > '9' {
		return -1
	}
	return character
}
