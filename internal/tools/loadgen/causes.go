package loadgen

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"
)

const (
	// maxCauseCount bounds the entries of a causeCounts. Further causes count as otherCause.
	maxCauseCount = 100
	otherCause    = "other"
	// The causes of failed reads that have no error.
	causeUnknownReceipt = "the receipt has the status unknown"
	causeTooManyReads   = "not sent, since too many reads were open"
)

// causeCounts counts failures by their description.
type causeCounts map[string]int64

func (c causeCounts) addCause(cause string, count int64) {
	if len(c) >= maxCauseCount && c[cause] == 0 {
		cause = otherCause
	}
	c[cause] += count
}

func (c causeCounts) merge(other causeCounts) {
	for cause, count := range other {
		c.addCause(cause, count)
	}
}

// formatLines returns a line for each cause, the most frequent first.
func (c causeCounts) formatLines() []string {
	lines := slices.SortedFunc(maps.Keys(c), func(a, b string) int { return cmp.Or(cmp.Compare(c[b], c[a]), cmp.Compare(a, b)) })
	for index, cause := range lines {
		lines[index] = fmt.Sprintf("%d: %s", c[cause], cause)
	}
	return lines
}

// describeCause returns the error's text with N for each word that has a digit, such as a shard, an address or an ID.
func describeCause(err error) string {
	words := strings.Fields(err.Error())
	for index, word := range words {
		if strings.ContainsFunc(word, unicode.IsDigit) {
			words[index] = "N"
		}
	}
	return strings.Join(words, " ")
}
