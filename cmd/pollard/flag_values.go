package main

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/google/uuid"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/pollard-pay/pollard/internal/platform/syntax"
)

// numberValue is a numeric flag. Unlike pflag's own, it does not read 010 as octal.
type numberValue[T any] struct {
	target   *T
	typeName string
	parse    func(string) (T, error)
}

func newIntegerValue[T syntax.Integer](target *T) pflag.Value {
	return &numberValue[T]{target, "integer", syntax.ParseInteger[T]}
}

func newFloatValue(target *float64) pflag.Value {
	return &numberValue[float64]{target, "number", syntax.ParseFloat}
}

func (v *numberValue[T]) Type() string   { return v.typeName }
func (v *numberValue[T]) String() string { return fmt.Sprint(*v.target) }

func (v *numberValue[T]) Set(text string) (err error) {
	*v.target, err = v.parse(text)
	return err
}

// decimalValue is an integer flag in the range of the ledger's amounts, accounts and heights.
type decimalValue uint64

func (v *decimalValue) Type() string   { return "integer" }
func (v *decimalValue) String() string { return strconv.FormatUint(uint64(*v), 10) }

func (v *decimalValue) Set(text string) error {
	value, err := syntax.ParseInteger[int64](text)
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
	value, ok := syntax.ParseUUID(text)
	if !ok || value == uuid.Nil {
		return errors.New("expected a non-zero UUID such as 0194f0a2-7c1e-7d3a-9b55-3f2a1c9e8d40")
	}
	*v = uuidValue(value)
	return nil
}

// durationValue is a flag that takes a non-negative duration.
type durationValue time.Duration

func (v *durationValue) Type() string { return "duration" }

func (v *durationValue) String() string {
	if *v == 0 {
		return "0" // The help text omits this default.
	}
	return formatDuration(time.Duration(*v))
}

func (v *durationValue) Set(text string) error {
	duration, ok := syntax.ParseDuration(text)
	if !ok || duration < 0 {
		return errors.New("expected a non-negative duration such as 200ms, 90m or 7d")
	}
	*v = durationValue(duration)
	return nil
}

func formatDuration(duration time.Duration) string {
	if duration == 0 || duration%syntax.Day != 0 {
		return duration.String()
	}
	return fmt.Sprintf("%dd", duration/syntax.Day)
}

// futureTimeValue is a flag that takes an RFC 3339 time or a duration from now.
type futureTimeValue time.Time

func (v *futureTimeValue) Type() string   { return "time" }
func (v *futureTimeValue) String() string { return "" }

func (v *futureTimeValue) Set(text string) error {
	if duration, ok := syntax.ParseDuration(text); ok {
		*v = futureTimeValue(time.Now().Add(duration).Truncate(time.Millisecond))
		return nil
	}
	// A date could mean its start or its end.
	period, ok := syntax.ParsePeriod(text)
	if !ok || period.Length == syntax.Day || period.Start.IsZero() {
		return errors.New("expected a duration such as 15m or an RFC 3339 time such as 2030-01-31T12:00:00Z")
	}
	*v = futureTimeValue(period.Start)
	return nil
}

// requireFlagsOrArguments makes flags required, and accepts their values as positional arguments too.
func requireFlagsOrArguments(command *cobra.Command, names ...string) {
	command.Args = func(command *cobra.Command, arguments []string) error {
		return setRequiredFlags(command, arguments, names...)
	}
}

// setRequiredFlags gives each of those flags that was not passed the next of arguments.
func setRequiredFlags(command *cobra.Command, arguments []string, names ...string) error {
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
