package main

import (
	"encoding/json"
	"fmt"
	"text/tabwriter"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// newTable starts a table on the command's output. Tabs separate the cells of header and of each row.
func newTable(command *cobra.Command, header string) *tabwriter.Writer {
	table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, header)
	return table
}

// printJSON prints a Go value or a protobuf message. A message has its schema's snake_case field names,
// its zero values, and numbers for 64-bit integers.
func printJSON(command *cobra.Command, value any) error {
	if message, ok := value.(proto.Message); ok {
		value = convertMessage(message.ProtoReflect())
	}
	encoder := json.NewEncoder(command.OutOrStdout())
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

// convertMessage exists because protojson has no option to print 64-bit integers as numbers.
func convertMessage(message protoreflect.Message) any {
	if message.Descriptor().ParentFile().Package() == "google.protobuf" {
		return json.RawMessage(protojson.Format(message.Interface()))
	}
	object, fields := map[string]any{}, message.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		switch value := message.Get(field); {
		case field.IsList():
			elements := make([]any, value.List().Len())
			for position := range elements {
				elements[position] = convertValue(field, value.List().Get(position))
			}
			object[field.TextName()] = elements
		case !field.HasPresence() || message.Has(field):
			object[field.TextName()] = convertValue(field, value)
		}
	}
	return object
}

func convertValue(field protoreflect.FieldDescriptor, value protoreflect.Value) any {
	if field.Message() != nil {
		return convertMessage(value.Message())
	}
	if field.Enum() != nil {
		if constant := field.Enum().Values().ByNumber(value.Enum()); constant != nil {
			return constant.Name()
		}
	}
	return value.Interface()
}
