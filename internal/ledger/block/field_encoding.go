package block

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"reflect"
	"strings"
	"unicode/utf8"
	"unsafe"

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
	// layout is set by bindLayouts.
	layout fieldLayout
}

// fieldSpecs has one element for each member of T, in ascending order of tags.
type fieldSpecs[T any] []fieldSpec[T]

// bindLayouts completes a table, and returns it.
func (specs fieldSpecs[T]) bindLayouts() fieldSpecs[T] {
	sample := new(T)
	for index := range specs {
		specs[index].layout = newFieldLayout(unsafe.Pointer(sample), unsafe.Sizeof(*sample), specs[index].getValue(sample))
	}
	return specs
}

func (s *fieldSpec[T]) getValue(fields *T) reflect.Value {
	return reflect.ValueOf(s.getPointer(fields)).Elem()
}

// appendEncoding appends nothing if no field is set.
func (specs fieldSpecs[T]) appendEncoding(buffer []byte, fields *T) []byte {
	base, countOffset := unsafe.Pointer(fields), len(buffer)
	for index := range specs {
		spec := &specs[index]
		if !spec.layout.isSet(base) {
			continue
		}
		if len(buffer) == countOffset {
			buffer = append(buffer, 0)
		}
		buffer[countOffset]++
		buffer = append(buffer, spec.tag)
		switch spec.layout.fieldType {
		case boolField:
		case stringField:
			buffer = codec.AppendString(buffer, *spec.layout.getString(base))
		case arrayField:
			buffer = append(buffer, spec.layout.getBytes(base)...)
		default:
			buffer = binary.AppendUvarint(buffer, spec.layout.getNumber(base))
		}
	}
	return buffer
}

// decode is the inverse of appendEncoding. It fails on a field that reader may not see.
func (specs fieldSpecs[T]) decode(input *codec.Reader, reader audience) (fields T) {
	specs.decodeInto(&fields, input, reader, copyText)
	return fields
}

// textMode says whether decoded strings have memory of their own.
type textMode uint8

const (
	copyText textMode = iota
	// aliasText requires that the input does not change while the result is in use.
	aliasText
)

// decodeInto is decode for fields, which must be zero.
func (specs fieldSpecs[T]) decodeInto(fields *T, input *codec.Reader, reader audience, mode textMode) {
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
		specs[0].decodeValue(input, fields, mode)
		specs = specs[1:]
	}
}

func (s *fieldSpec[T]) decodeValue(input *codec.Reader, fields *T, mode textMode) {
	base := unsafe.Pointer(fields)
	switch s.layout.fieldType {
	case boolField:
		s.layout.setNumber(base, 1)
	case stringField:
		text := input.ReadBytes(s.name, int(s.limit))
		if mode == copyText {
			text = bytes.Clone(text)
		}
		*s.layout.getString(base) = unsafe.String(unsafe.SliceData(text), len(text))
	case arrayField:
		input.ReadFixed(s.layout.getBytes(base))
	default:
		number := input.ReadUvarint()
		if number > s.limit {
			input.Failf("%s is %d, above the limit of %d", s.name, number, s.limit)
		}
		s.layout.setNumber(base, number)
	}
	if !s.layout.isSet(base) {
		input.Failf("%s is encoded with the zero value", s.name)
	}
}

// validate checks the fields of an operation of kind.
func (specs fieldSpecs[T]) validate(fields *T, kind Kind) error {
	base := unsafe.Pointer(fields)
	for index := range specs {
		spec := &specs[index]
		if !spec.layout.isSet(base) {
			continue
		}
		switch number := spec.layout.getNumber(base); {
		case spec.kinds&(1<<kind) == 0:
			return fmt.Errorf("%s does not apply to an operation of kind %s", spec.name, kind)
		case spec.layout.isInteger() && number > spec.limit:
			return fmt.Errorf("%s %d is above the limit of %d", spec.name, number, spec.limit)
		case spec.layout.fieldType != stringField:
		case number > spec.limit:
			return fmt.Errorf("%s has %d bytes, above the limit of %d", spec.name, number, spec.limit)
		case !utf8.ValidString(*spec.layout.getString(base)) || strings.ContainsRune(*spec.layout.getString(base), 0):
			return fmt.Errorf("%s %q is not UTF-8 without NUL", spec.name, *spec.layout.getString(base))
		}
	}
	return nil
}

// selectVisible clears the fields that reader may not see.
func (specs fieldSpecs[T]) selectVisible(fields T, reader audience) T {
	for index := range specs {
		if specs[index].audience < reader {
			specs[index].layout.clearField(unsafe.Pointer(&fields))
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
