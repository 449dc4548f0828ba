package block

import (
	"encoding/binary"
	"fmt"
	"reflect"
	"strings"
	"unicode/utf8"

	"github.com/pollard-pay/pollard/internal/platform/codec"
)

// Tagged fields are encoded as their count, and then each tag with its value. The encoding is canonical: the count is not
// 0, the tags ascend, and no value is zero. It cannot be skipped, since a reader that lacks a tag could not execute the block.
//
//	unsigned integer   a varint
//	bool               nothing
//	string             its length and its bytes
//	byte array         its bytes

// audience says who sees a field. Each value includes the readers of the earlier ones.
type audience uint8

const (
	// audienceAudit is for a field that describes other operations. Only the body has it, and a credit whose kind ConcernsEscrow.
	audienceAudit audience = iota
	// audiencePayer adds the evidence of the whole operation.
	audiencePayer
	// audiencePayee adds the operation's credits, and the evidence for one payee of a split.
	audiencePayee
)

// fieldSpec describes one member of the struct T.
type fieldSpec[T any] struct {
	tag uint8
	// name appears in errors and in verified evidence.
	name string
	// limit is the greatest value of an integer, or the greatest size of a string in bytes.
	limit uint64
	// kinds has the operations that may set the field.
	kinds    kindSet
	audience audience
	// getPointer returns the member's address.
	getPointer func(*T) any
}

// fieldSpecs has one element for each member of T, in ascending order of tags. Its methods take T by value, so that only
// an operation with a tagged field pays for the heap copy that getPointer needs.
type fieldSpecs[T any] []fieldSpec[T]

func (s *fieldSpec[T]) getValue(fields *T) reflect.Value {
	return reflect.ValueOf(s.getPointer(fields)).Elem()
}

// appendEncoding requires that a field is set.
func (specs fieldSpecs[T]) appendEncoding(buffer []byte, fields T) []byte {
	countOffset := len(buffer)
	buffer = append(buffer, 0)
	for index := range specs {
		value := specs[index].getValue(&fields)
		if value.IsZero() {
			continue
		}
		buffer[countOffset]++
		buffer = append(buffer, specs[index].tag)
		switch value.Kind() {
		case reflect.Bool:
		case reflect.String:
			buffer = codec.AppendString(buffer, value.String())
		case reflect.Array:
			buffer = append(buffer, value.Bytes()...)
		default:
			buffer = binary.AppendUvarint(buffer, value.Uint())
		}
	}
	return buffer
}

// decode is the inverse of appendEncoding. It fails on a field that reader may not see.
func (specs fieldSpecs[T]) decode(input *codec.Reader, reader audience) (fields T) {
	count := input.ReadUint8()
	if count == 0 {
		input.Failf("tagged field count is 0")
	}
	for range count {
		tag := input.ReadUint8()
		for len(specs) > 0 && specs[0].tag < tag {
			specs = specs[1:]
		}
		if len(specs) == 0 || specs[0].tag != tag || specs[0].audience < reader {
			input.Failf("field tag %d is unknown, repeated or out of order", tag)
			break
		}
		specs[0].decodeValue(input, &fields)
		specs = specs[1:]
	}
	return fields
}

func (s *fieldSpec[T]) decodeValue(input *codec.Reader, fields *T) {
	value := s.getValue(fields)
	switch value.Kind() {
	case reflect.Bool:
		value.SetBool(true)
	case reflect.String:
		value.SetString(string(input.ReadBytes(s.name, int(s.limit))))
	case reflect.Array:
		input.ReadFixed(value.Bytes())
	default:
		number := input.ReadUvarint()
		if number > s.limit {
			input.Failf("%s is %d, above the limit of %d", s.name, number, s.limit)
		}
		value.SetUint(number)
	}
	if value.IsZero() {
		input.Failf("%s is encoded with the zero value", s.name)
	}
}

// validate checks the fields of an operation of kind.
func (specs fieldSpecs[T]) validate(fields T, kind Kind) error {
	for index := range specs {
		spec := &specs[index]
		switch value := spec.getValue(&fields); {
		case value.IsZero():
		case spec.kinds&(1<<kind) == 0:
			return fmt.Errorf("%s does not apply to an operation of kind %s", spec.name, kind)
		case value.CanUint() && value.Uint() > spec.limit:
			return fmt.Errorf("%s %d is above the limit of %d", spec.name, value.Uint(), spec.limit)
		case value.Kind() != reflect.String:
		case uint64(value.Len()) > spec.limit:
			return fmt.Errorf("%s has %d bytes, above the limit of %d", spec.name, value.Len(), spec.limit)
		case !utf8.ValidString(value.String()) || strings.ContainsRune(value.String(), 0):
			return fmt.Errorf("%s %q is not UTF-8 without NUL", spec.name, value.String())
		}
	}
	return nil
}

// selectVisible clears the fields that reader may not see.
func (specs fieldSpecs[T]) selectVisible(fields T, reader audience) T {
	for index := range specs {
		if specs[index].audience < reader {
			specs[index].getValue(&fields).SetZero()
		}
	}
	return fields
}

func (specs fieldSpecs[T]) visitValues(fields T, visit func(name string, value any)) {
	for index := range specs {
		if value := specs[index].getValue(&fields); !value.IsZero() {
			visit(specs[index].name, value.Interface())
		}
	}
}
