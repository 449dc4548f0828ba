package main

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
)

func TestDayStartsUnderTheOffsetOfItsTime(t *testing.T) {
	date := time.Date(2030, time.March, 31, 0, 0, 0, 0, time.UTC)
	for name, test := range map[string]struct {
		offset string
		// The offset +01:00 ends at endedAt. Both durations count from date.
		endedAt, expected time.Duration
	}{
		"raised after midnight":  {"+02:00", -time.Minute, -time.Hour},
		"lowered after midnight": {"+00:00", -time.Minute, -time.Hour},
		"lowered at midnight":    {"+00:00", -time.Hour, -time.Hour},
		"raised the day before":  {"+02:00", -5 * time.Hour, -2 * time.Hour},
		"lowered the day before": {"+00:00", -5 * time.Hour, 0},
		"raised across midnight": {"+02:00", -90 * time.Minute, -90 * time.Minute},
	} {
		ended := &pollardv1.EndedUtcOffset{UtcOffset: "+01:00", EndedAt: timestamppb.New(date.Add(test.endedAt))}
		start, err := findDayStart(date, &pollardv1.GetLimitProfilesResponse{UtcOffset: test.offset, EndedUtcOffsets: []*pollardv1.EndedUtcOffset{ended}})
		if expected := date.Add(test.expected); err != nil || !start.Equal(expected) {
			t.Errorf("%s: the day starts at %v with error %v, expected %v", name, start, err, expected)
		}
	}
}
