package block

import (
	"fmt"
	"regexp"
	"strconv"
	"time"
)

const (
	microsecondsPerMinute = 60 * 1_000_000
	minutesPerDay         = 24 * 60
	microsecondsPerDay    = minutesPerDay * microsecondsPerMinute

	// MinUTCOffset and MaxUTCOffset bound the offsets of all time zones.
	MinUTCOffset UTCOffset = -12 * 60
	MaxUTCOffset UTCOffset = 14 * 60
)

// UTCOffset is the number of minutes by which the ledger's days and months begin before those of UTC.
type UTCOffset int16

var utcOffsetPattern = regexp.MustCompile(`^([+-])(\d\d)(?::?([0-5]\d))?$`)

// ParseUTCOffset is the inverse of UTCOffset.String. It also takes the forms +08, +0800 and Z.
func ParseUTCOffset(text string) (UTCOffset, error) {
	if text == "Z" {
		return 0, nil
	}
	if parts := utcOffsetPattern.FindStringSubmatch(text); parts != nil {
		hours, _ := strconv.Atoi(parts[1] + parts[2])
		minutes, _ := strconv.Atoi(parts[1] + "0" + parts[3])
		if offset := UTCOffset(60*hours + minutes); offset.IsValid() {
			return offset, nil
		}
	}
	return 0, fmt.Errorf("UTC offset %.16q is not a sign with hours and minutes from %s to %s, such as +08:00", text, MinUTCOffset, MaxUTCOffset)
}

// IsValid reports whether o is from MinUTCOffset to MaxUTCOffset.
func (o UTCOffset) IsValid() bool { return MinUTCOffset <= o && o <= MaxUTCOffset }

func (o UTCOffset) String() string { return time.Time{}.In(o.GetLocation()).Format("-07:00") }

// GetLocation returns the time zone with the offset.
func (o UTCOffset) GetLocation() *time.Location { return time.FixedZone("", int(o)*60) }

// Period is a day or a month under one offset.
type Period struct {
	// LastDay is the number of local days from 1970 to the period's last one.
	LastDay uint32
	Offset  UTCOffset
}

// GetDay returns the day that contains now.
func (o UTCOffset) GetDay(now Timestamp) Period {
	return Period{LastDay: uint32(max(int64(now)+int64(o)*microsecondsPerMinute, 0) / microsecondsPerDay), Offset: o}
}

// GetMonth returns the month that contains now.
func (o UTCOffset) GetMonth(now Timestamp) Period {
	year, month, _ := o.GetDay(now).GetLastDate().Date()
	lastDate := time.Date(year, month+1, 0, 0, 0, 0, 0, time.UTC)
	return Period{LastDay: uint32(lastDate.UnixMicro() / microsecondsPerDay), Offset: o}
}

// GetLastDate returns the local date of the last day, as midnight in UTC.
func (p Period) GetLastDate() time.Time { return (Timestamp(p.LastDay) * microsecondsPerDay).Time() }

// GetEnd returns the first time after the period.
func (p Period) GetEnd() Timestamp {
	return Timestamp(((int64(p.LastDay)+1)*minutesPerDay - int64(p.Offset)) * microsecondsPerMinute)
}

// Cycle divides time into the days or the months of one offset.
type Cycle struct {
	IsMonthly bool
	Offset    UTCOffset
}

// GetPeriodStart returns the first time of the day or the month that contains now.
func (c Cycle) GetPeriodStart(now Timestamp) Timestamp {
	day := c.Offset.GetDay(now)
	firstDay := day.LastDay
	if c.IsMonthly {
		firstDay -= uint32(day.GetLastDate().Day() - 1)
	}
	if firstDay == 0 {
		return 0
	}
	return Period{LastDay: firstDay - 1, Offset: c.Offset}.GetEnd()
}
