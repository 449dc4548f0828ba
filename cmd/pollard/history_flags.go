package main

import (
	"encoding/hex"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// orderingTimeMargin exceeds the time from a block's ordering time to its commit, plus the usual difference
// between two synchronized clocks.
const orderingTimeMargin = 5 * time.Second

// optionalHeightValue is a flag whose height is nil unless it is given.
type optionalHeightValue struct{ height *uint64 }

func (v *optionalHeightValue) Type() string   { return "integer" }
func (v *optionalHeightValue) String() string { return "" }

func (v *optionalHeightValue) Set(text string) error {
	v.height = new(uint64)
	return (*decimalValue)(v.height).Set(text)
}

// periodValue is a flag that takes an instant or a whole day in UTC, and holds its first and last instants.
type periodValue struct {
	first, last time.Time
	isSet       bool
}

func (v *periodValue) Type() string   { return "time" }
func (v *periodValue) String() string { return "" }

func (v *periodValue) Set(text string) error {
	if day, err := time.Parse(time.DateOnly, text); err == nil {
		*v = periodValue{first: day, last: day.AddDate(0, 0, 1).Add(-time.Microsecond), isSet: true}
		return nil
	}
	instant, err := time.Parse(time.RFC3339, strings.Replace(strings.ToUpper(text), " ", "T", 1))
	if err != nil {
		return errors.New("expected a UTC date such as 2030-01-31, or a time with its offset such as 2030-01-31T12:00:00+01:00")
	}
	*v = periodValue{first: instant, last: instant, isSet: true}
	return nil
}

// hashValue is a flag that takes a hash in hexadecimal.
type hashValue block.Hash

func (v *hashValue) Type() string   { return "hash" }
func (v *hashValue) String() string { return "" }

func (v *hashValue) Set(text string) error {
	decoded, err := hex.DecodeString(strings.TrimSpace(text))
	if err != nil || len(decoded) != len(v) || hashValue(decoded) == (hashValue{}) {
		return errors.New("expected 64 hexadecimal digits, not all zero")
	}
	*v = hashValue(decoded)
	return nil
}

// heightFlags select the height of a read, directly or by a time.
type heightFlags struct {
	optionalHeightValue
	until periodValue
}

func addHeightFlags(command *cobra.Command) *heightFlags {
	flags := new(heightFlags)
	command.Flags().Var(&flags.optionalHeightValue, "height", "the last height to include (default: the newest)")
	command.Flags().Var(&flags.until, "until", "the last `time` or UTC date to include, which must have ended, instead of --height")
	command.MarkFlagsMutuallyExclusive("height", "until")
	return flags
}

// resolveHeight returns nil for the newest height.
func (f *heightFlags) resolveHeight(command *cobra.Command, ledger *client.Client) (*uint64, error) {
	if !f.until.isSet {
		return f.height, nil
	}
	end := f.until.last.UTC()
	height, isFinal, err := ledger.LookUpHeight(command.Context(), end)
	if err != nil || isFinal {
		return &height, err
	}
	if time.Now().Before(end) {
		return nil, fmt.Errorf("--until ends at %s, which has not passed, so the result would be incomplete: "+
			"omit --until to include everything so far", end.Format(time.RFC3339Nano))
	}
	// An idle ledger orders no block that would make the height final.
	select {
	case <-time.After(time.Until(end.Add(orderingTimeMargin))):
	case <-command.Context().Done():
		return nil, command.Context().Err()
	}
	if height, isFinal, err = ledger.LookUpHeight(command.Context(), end); err == nil && !isFinal {
		command.PrintErrf("No block was ordered after %s. Height %d is the last one up to that time, unless the clocks of this machine and the orderers differ.\n",
			end.Format(time.RFC3339Nano), height)
	}
	return &height, err
}
