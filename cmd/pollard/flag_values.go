package main

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/google/uuid"
	"github.com/spf13/cobra"
)

// decimalValue is a uint64 flag. Unlike pflag's own, it does not read 010 as octal.
type decimalValue uint64

func (v *decimalValue) Type() string   { return "integer" }
func (v *decimalValue) String() string { return strconv.FormatUint(uint64(*v), 10) }

func (v *decimalValue) Set(text string) error {
	value, err := strconv.ParseUint(text, 10, 63)
	if err != nil {
		return errors.New("expected a non-negative integer below 2^63")
	}
	*v = decimalValue(value)
	return nil
}

// parseRanges visits each number or inclusive range of a comma-separated list. noun describes one number in an error.
func parseRanges(text, noun string, minimum, maximum decimalValue, visit func(first, last uint64)) error {
	for element := range strings.SplitSeq(text, ",") {
		firstText, lastText, isRange := strings.Cut(element, "-")
		if !isRange {
			lastText = firstText
		}
		var first, last decimalValue
		if first.Set(strings.TrimSpace(firstText)) != nil || last.Set(strings.TrimSpace(lastText)) != nil || first < minimum || first > last || last > maximum {
			return fmt.Errorf("%q is not %s or an ascending range such as 100-200", element, noun)
		}
		visit(uint64(first), uint64(last))
	}
	return nil
}

// uuidValue is a UUID flag.
type uuidValue uuid.UUID

func (v *uuidValue) Type() string   { return "uuid" }
func (v *uuidValue) String() string { return "" }

func (v *uuidValue) Set(text string) error {
	// The SDK would replace the nil UUID by a new one, so that a repeated command paid twice.
	value, err := uuid.Parse(text)
	if err != nil || value == uuid.Nil {
		return errors.New("expected a non-zero UUID such as 0194f0a2-7c1e-7d3a-9b55-3f2a1c9e8d40")
	}
	*v = uuidValue(value)
	return nil
}

// futureTimeValue is a flag that takes an RFC 3339 time or a duration from now.
type futureTimeValue time.Time

func (v *futureTimeValue) Type() string   { return "time" }
func (v *futureTimeValue) String() string { return "" }

func (v *futureTimeValue) Set(text string) error {
	if duration, err := time.ParseDuration(text); err == nil {
		*v = futureTimeValue(time.Now().Add(duration).Truncate(time.Millisecond))
		return nil
	}
	value, err := time.Parse(time.RFC3339, text)
	if err != nil || value.IsZero() {
		return errors.New("expected a duration such as 15m or an RFC 3339 time such as 2030-01-31T12:00:00Z")
	}
	*v = futureTimeValue(value)
	return nil
}

// requireFlagsOrArguments makes flags required, and accepts their values as positional arguments too.
func requireFlagsOrArguments(command *cobra.Command, names ...string) {
	command.Args = func(command *cobra.Command, arguments []string) error {
		for _, name := range names {
			if command.Flags().Changed(name) {
				continue
			}
			if len(arguments) == 0 {
				return fmt.Errorf("--%s is required (see '%s --help')", name, command.CommandPath())
			}
			if err := command.Flags().Set(name, arguments[0]); err != nil {
				return err
			}
			arguments = arguments[1:]
		}
		if len(arguments) > 0 {
			return fmt.Errorf("argument %q is unexpected (see '%s --help')", arguments[0], command.CommandPath())
		}
		return nil
	}
}
