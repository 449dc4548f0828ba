package syntax

import (
	"cmp"
	"regexp"
	"strings"
	"time"
)

// Day is the length of a UTC day.
const Day = 24 * time.Hour

// timePattern captures the date, the hour and minute, the second, its fraction and the offset's hours and minutes.
var timePattern = regexp.MustCompile(`^(\d{4}-\d\d-\d\d)[T ](\d?\d:\d\d)(?:(:\d\d)([.,]\d+)?)?(?:Z|([-+](?:[01]\d|2[0-3]))(?::?([0-5]\d))?)$`)

// Period is the unit in which a time is written: a day, a minute, a second or a decimal fraction of a second.
type Period struct {
	Start  time.Time
	Length time.Duration
}

// GetLastInstant returns the period's last nanosecond.
func (p Period) GetLastInstant() time.Time { return p.Start.Add(p.Length - time.Nanosecond) }

// ParsePeriod reads a UTC date, or an RFC 3339 time whose seconds are optional and whose offset may also be +0100 or +01.
func ParsePeriod(text string) (period Period, ok bool) {
	if start, err := time.Parse(time.DateOnly, text); err == nil {
		return Period{start, Day}, true
	}
	match := timePattern.FindStringSubmatch(strings.ToUpper(text))
	if match == nil {
		return Period{}, false
	}
	date, minute, second, fraction := match[1], match[2], match[3], match[4]
	offset := cmp.Or(match[5], "+00") + ":" + cmp.Or(match[6], "00")
	length := time.Second
	if second == "" {
		length = time.Minute
	}
	for range len(fraction) - 1 {
		length = max(length/10, time.Nanosecond)
	}
	start, err := time.Parse(time.RFC3339, date+"T"+minute+cmp.Or(second, ":00")+fraction+offset)
	return Period{start, length}, err == nil
}

// ParseDuration reads a duration with its unit, such as 1.5s or 1h30m, or a whole number of days, such as 7d.
func ParseDuration(text string) (duration time.Duration, ok bool) {
	if number, isDays := strings.CutSuffix(text, "d"); isDays {
		dayCount, err := ParseInteger[uint16](number)
		return time.Duration(dayCount) * Day, err == nil
	}
	duration, err := time.ParseDuration(text)
	return duration, err == nil
}
