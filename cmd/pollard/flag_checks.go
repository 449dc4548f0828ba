package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// A command cannot tell a flag that is set to its zero value from an omitted one, and a script produces that
// value by mistake, as in --genesis "$UNSET". So checkZeroFlags refuses it where it would select a default.
const (
	allowsEmptyAnnotation = "allows-empty"
	refusesZeroAnnotation = "refuses-zero"
)

// allowEmptyFlag marks a text flag whose empty value means itself. All others refuse it.
func allowEmptyFlag(command *cobra.Command, name string) {
	cobra.CheckErr(command.Flags().SetAnnotation(name, allowsEmptyAnnotation, []string{}))
}

// refuseZeroFlags marks numeric flags for which the command reads 0 as omitted.
func refuseZeroFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.Flags().SetAnnotation(name, refusesZeroAnnotation, []string{}))
	}
}

func checkZeroFlags(command *cobra.Command, _ []string) (err error) {
	command.Flags().Visit(func(flag *pflag.Flag) {
		_, allowsEmpty := flag.Annotations[allowsEmptyAnnotation]
		_, refusesZero := flag.Annotations[refusesZeroAnnotation]
		switch value, valueType := flag.Value.String(), flag.Value.Type(); {
		case !allowsEmpty && (valueType == "string" && value == "" || valueType == "stringSlice" && value == "[]"):
			err = errors.Join(err, fmt.Errorf("--%s is empty: give a value, or omit the flag", flag.Name))
		case refusesZero && (value == "0" || value == "0s"):
			err = errors.Join(err, fmt.Errorf("--%s %s is not positive", flag.Name, value))
		}
	})
	return err
}
