package main

import (
	"reflect"
	"slices"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func visitFlags(command *cobra.Command, visit func(name string, value pflag.Value)) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) { visit(command.CommandPath()+" --"+flag.Name, flag.Value) })
	for _, child := range command.Commands() {
		visitFlags(child, visit)
	}
}

func TestEveryFlagHasOneReading(t *testing.T) {
	integerCount := 0
	visitFlags(rootCommand, func(name string, value pflag.Value) {
		if slices.Contains([]string{"bool", "string", "stringSlice", "stringArray", "location"}, value.Type()) || name == "pollard statement --reference" ||
			name == "pollard statement --external-id" {
			return
		}
		if reflect.Indirect(reflect.ValueOf(value)).Type().PkgPath() == "github.com/spf13/pflag" && value.Type() != "func" {
			t.Errorf("%s has pflag's type %s, expected a type of flag_values.go", name, value.Type())
		}
		for _, text := range []string{"0x10", "0x1p4", "0b11", "1_0", "NaN", "-1", "1=0x10", "p0194f0a2-7c1e-7d3a-9b55-3f2a1c9e8d401"} {
			if value.Set(text) == nil {
				t.Errorf("%s accepts %q", name, text)
			}
		}
		if value.Type() == "integer" && value.String() != "" {
			integerCount++
			if value.Set("010") != nil || value.String() != "10" {
				t.Errorf("%s reads 010 as %s, expected 10", name, value)
			}
		}
	})
	if integerCount == 0 {
		t.Error("no integer flag was checked")
	}
}
