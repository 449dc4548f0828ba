package block

import (
	"testing"
	"time"
)

func TestParseUTCOffset(t *testing.T) {
	for text, expected := range map[string]UTCOffset{"Z": 0, "-00:30": -30, "+0545": 345, "-12": -720, "+14:00": 840} {
		if actual, err := ParseUTCOffset(text); err != nil || actual != expected {
			t.Errorf("%q gives %d, %v, expected %d", text, actual, err, expected)
		}
	}
	for _, text := range []string{"", "8", "+8", "08:00", "+08:60", "+08:", "-12:01", "+14:01", "+08:00\n"} {
		if actual, err := ParseUTCOffset(text); err == nil {
			t.Errorf("%q gives %s, expected an error", text, actual)
		}
	}
}

func TestPeriodsEndAtLocalMidnight(t *testing.T) {
	for _, offset := range []UTCOffset{MinUTCOffset, -30, 0, 345, MaxUTCOffset} {
		for day := time.Date(2027, 12, 1, 0, 0, 0, 0, offset.GetLocation()); day.Year() < 2029; day = day.AddDate(0, 0, 1) {
			dayEnd, monthEnd := NewTimestamp(day.AddDate(0, 0, 1)), NewTimestamp(day.AddDate(0, 1, 1-day.Day()))
			for _, now := range []Timestamp{NewTimestamp(day), dayEnd - 1} {
				if offset.GetDay(now).GetEnd() != dayEnd || offset.GetMonth(now).GetEnd() != monthEnd {
					t.Fatalf("%s is in the day %+v and the month %+v of the offset %s", now.Time(), offset.GetDay(now), offset.GetMonth(now), offset)
				}
				dayStart, monthStart := Cycle{Offset: offset}.GetPeriodStart(now), Cycle{IsMonthly: true, Offset: offset}.GetPeriodStart(now)
				if dayStart != NewTimestamp(day) || monthStart != NewTimestamp(day.AddDate(0, 0, 1-day.Day())) {
					t.Fatalf("under the offset %s, the day of %s starts at %s and its month at %s", offset, now.Time(), dayStart.Time(), monthStart.Time())
				}
			}
		}
	}
}
