package codec

import (
	"reflect"
	"strconv"
	"strings"
	"sync"
	"unsafe"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/timestamppb"
)

// The fast JSON path works from tables that are derived from a message's descriptor and its generated struct, so a new
// field needs no code. It never reports an error: a scanFunc or appendFunc returns nil, and protojson then handles
// that message. So protojson defines the language and words the errors. See journal/json-tables.md.
type (
	// scanFunc decodes the value at the start of text into destination, and returns the remaining text.
	scanFunc[T any] func(text []byte, destination *T) []byte
	// appendFunc appends the encoding of value to buffer.
	appendFunc[T any] func(buffer []byte, value T) []byte
)

// maxTableFields is the width of the set with which scanFields detects a duplicate.
const maxTableFields = 64

// messageTable describes one generated struct.
type messageTable struct {
	structType reflect.Type
	// fields is nil if only protojson can handle the message.
	fields []fieldTable
}

type fieldTable struct {
	jsonName, protoName string
	// prefix is a comma, the quoted jsonName and a colon.
	prefix string
	offset uintptr
	// isOptional says that the struct's field is a pointer, which is omitted if it is nil.
	isOptional bool
	// scan and append get the address of the struct's field.
	scan   func(text []byte, address unsafe.Pointer) []byte
	append func(buffer []byte, address unsafe.Pointer) []byte
}

// tables maps the reflect.Type of a struct to its *messageTable.
var tables sync.Map

func getTable(structType reflect.Type) *messageTable {
	table, exists := tables.Load(structType)
	if !exists {
		table, _ = tables.LoadOrStore(structType, &messageTable{structType: structType, fields: buildFields(structType)})
	}
	return table.(*messageTable)
}

// getMessage returns the struct at address as a message.
func (t *messageTable) getMessage(address unsafe.Pointer) proto.Message {
	return reflect.NewAt(t.structType, address).Interface().(proto.Message)
}

func buildFields(structType reflect.Type) []fieldTable {
	descriptor := reflect.New(structType).Interface().(proto.Message).ProtoReflect().Descriptor()
	if descriptor.Syntax() != protoreflect.Proto3 || descriptor.FullName().Parent() == "google.protobuf" || descriptor.Fields().Len() > maxTableFields {
		return nil
	}
	// A member of a oneof has no such tag, and so keeps the zero StructField.
	structFields := map[string]reflect.StructField{}
	for structField := range structType.Fields() {
		if parts := strings.Split(structField.Tag.Get("protobuf"), ","); len(parts) > 1 {
			structFields[parts[1]] = structField
		}
	}
	fields := make([]fieldTable, descriptor.Fields().Len())
	for index := range fields {
		field := descriptor.Fields().Get(index)
		structField, exists := structFields[strconv.Itoa(int(field.Number()))]
		fields[index] = fieldTable{
			jsonName: field.JSONName(), protoName: string(field.Name()), prefix: `,"` + field.JSONName() + `":`,
			offset: structField.Offset, isOptional: field.HasPresence(),
		}
		if !exists || field.IsMap() || !fields[index].bindKind(field, structField.Type) {
			return nil
		}
	}
	return fields
}

// bindKind sets scan and append, or returns false for a kind that the tables do not handle.
func (f *fieldTable) bindKind(field protoreflect.FieldDescriptor, fieldType reflect.Type) bool {
	switch field.Kind() {
	case protoreflect.BoolKind:
		bindValue(f, field, scanBool, strconv.AppendBool)
	case protoreflect.StringKind:
		bindValue(f, field, scanString, appendString)
	case protoreflect.Uint32Kind:
		bindValue(f, field, scanInteger[uint32], appendUint32)
	case protoreflect.Uint64Kind:
		bindValue(f, field, scanInteger[uint64], appendUint64)
	case protoreflect.Int64Kind:
		bindValue(f, field, scanInteger[int64], appendInt64)
	case protoreflect.EnumKind:
		enum := newEnumTable(field.Enum())
		bindValue(f, field, enum.scanValue, enum.appendValue)
	case protoreflect.MessageKind:
		if field.IsList() {
			fieldType = fieldType.Elem()
		}
		// The lookup is deferred, since a message may contain itself.
		getNested := sync.OnceValue(func() *messageTable { return getTable(fieldType.Elem()) })
		appendNested := func(buffer []byte, address unsafe.Pointer) []byte { return getNested().appendMessage(buffer, address) }
		if fieldType == reflect.TypeFor[*timestamppb.Timestamp]() {
			appendNested = func(buffer []byte, address unsafe.Pointer) []byte {
				return AppendTimestamp(buffer, (*timestamppb.Timestamp)(address))
			}
		}
		bindValue(f, field, func(text []byte, address *unsafe.Pointer) []byte { return getNested().scanNested(text, address) }, appendNested)
	default:
		return false
	}
	return true
}

// bindValue sets scan and append for a field whose values have the memory layout of T.
func bindValue[T any](f *fieldTable, field protoreflect.FieldDescriptor, scanValue scanFunc[T], appendValue appendFunc[T]) {
	switch {
	case field.IsList():
		f.scan = func(text []byte, address unsafe.Pointer) []byte { return scanList(text, (*[]T)(address), scanValue) }
		f.append = func(buffer []byte, address unsafe.Pointer) []byte {
			return appendList(buffer, *(*[]T)(address), appendValue)
		}
	case field.HasPresence() && field.Message() == nil:
		f.scan = func(text []byte, address unsafe.Pointer) []byte {
			*(**T)(address) = new(T)
			return scanValue(text, *(**T)(address))
		}
		f.append = func(buffer []byte, address unsafe.Pointer) []byte { return appendValue(buffer, **(**T)(address)) }
	default:
		f.scan = func(text []byte, address unsafe.Pointer) []byte { return scanValue(text, (*T)(address)) }
		f.append = func(buffer []byte, address unsafe.Pointer) []byte { return appendValue(buffer, *(*T)(address)) }
	}
}

type enumTable struct {
	numbers map[string]int32
	// quotedNames is indexed by number. It has "" for an unknown one.
	quotedNames []string
}

func newEnumTable(enum protoreflect.EnumDescriptor) *enumTable {
	table := &enumTable{numbers: map[string]int32{}}
	for index := range enum.Values().Len() {
		value := enum.Values().Get(index)
		table.numbers[string(value.Name())] = int32(value.Number())
		for len(table.quotedNames) <= int(value.Number()) {
			table.quotedNames = append(table.quotedNames, "")
		}
		if value.Number() >= 0 {
			table.quotedNames[value.Number()] = `"` + string(enum.Values().ByNumber(value.Number()).Name()) + `"`
		}
	}
	return table
}
