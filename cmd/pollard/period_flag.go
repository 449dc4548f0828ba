package main

import (
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/syntax"
)

// periodValue is a flag that takes a time bound, which covers the whole unit in which it is written.
type periodValue struct {
	syntax.Period
	// parsed is the flag's value. If that is a date, it is the UTC day, and applyUTCOffset makes Period the ledger's.
	parsed syntax.Period
}

func (v *periodValue) isSet() bool    { return v.parsed.Length != 0 }
func (v *periodValue) Type() string   { return "time" }
func (v *periodValue) String() string { return "" }

func (v *periodValue) Set(text string) error {
	period, ok := syntax.ParsePeriod(text)
	if !ok {
		return errors.New("expected a date such as 2030-01-31, or a time with its offset such as 2030-01-31T12:00:00+01:00")
	}
	v.Period, v.parsed = period, period
	return nil
}

// applyUTCOffset makes a date the ledger's day of that name.
func (v *periodValue) applyUTCOffset(ctx context.Context, ledger *client.Client) error {
	if v.parsed.Length != syntax.Day {
		return nil
	}
	response, err := ledger.GetLimitProfiles(ctx)
	if connect.CodeOf(err) == connect.CodeUnimplemented {
		return nil // The previous release has no offset.
	}
	if err != nil {
		return err
	}
	start, startError := findDayStart(v.parsed.Start, response)
	end, endError := findDayStart(v.parsed.Start.Add(syntax.Day), response)
	v.Period = syntax.Period{Start: start, Length: end.Sub(start)}
	return errors.Join(startError, endError)
}

// findDayStart returns the first time at which the offset in force reaches date, which is a midnight in UTC. No later change moves it.
func findDayStart(date time.Time, offsets *pollardv1.GetLimitProfilesResponse) (start time.Time, _ error) {
	spans := append(slices.Clip(offsets.GetEndedUtcOffsets()), &pollardv1.EndedUtcOffset{UtcOffset: offsets.GetUtcOffset()})
	for index, span := range spans {
		offset, err := block.ParseUTCOffset(span.GetUtcOffset())
		if err != nil {
			return time.Time{}, err
		}
		start = date.Add(-time.Duration(offset) * time.Minute)
		if index > 0 && start.Before(spans[index-1].GetEndedAt().AsTime()) {
			start = spans[index-1].GetEndedAt().AsTime()
		}
		if !start.After(span.GetEndedAt().AsTime()) {
			break
		}
	}
	return start, nil
}

// waitForHeight is waitForFinalHeight for a bound of the period, which a change of the UTC offset can move until it has passed.
func (v *periodValue) waitForHeight(ctx context.Context, ledger *client.Client, getBound func(syntax.Period) time.Time) (uint64, error) {
	for {
		bound := getBound(v.Period)
		height, err := waitForFinalHeight(ctx, ledger, bound)
		if err == nil {
			err = v.applyUTCOffset(ctx, ledger)
		}
		if err != nil || getBound(v.Period).Equal(bound) {
			return height, err
		}
	}
}
