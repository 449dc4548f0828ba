package main

import (
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// singleValue is a flag that refuses a second, different value.
type singleValue struct {
	pflag.Value
	firstText *string
}

func (v *singleValue) Set(text string) error {
	if v.firstText != nil && *v.firstText != text {
		return fmt.Errorf("the flag is already set to %q", *v.firstText)
	}
	v.firstText = &text
	return v.Value.Set(text)
}

// refuseRepeatedFlags makes a singleValue of each flag that describes an operation, in command and its subcommands. Those are
// the own flags of a command whose --id names one. For all others the last value counts, so that a script can override its defaults.
func refuseRepeatedFlags(command *cobra.Command) {
	for _, child := range command.Commands() {
		refuseRepeatedFlags(child)
	}
	if id := command.Flags().Lookup("id"); id == nil || id.Value.Type() != new(uuidValue).Type() {
		return
	}
	command.LocalNonPersistentFlags().VisitAll(func(flag *pflag.Flag) {
		if _, isList := flag.Value.(*creditsValue); !isList && flag.NoOptDefVal == "" {
			flag.Value = &singleValue{Value: flag.Value}
		}
	})
}
