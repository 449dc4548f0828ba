package block

import (
	"fmt"
	"reflect"
	"unsafe"
)

// fieldType is the Go type of a tagged field.
type fieldType uint8

const (
	uint64Field fieldType = iota + 1
	uint32Field
	uint16Field
	uint8Field
	boolField
	stringField
	arrayField
)

// fieldLayout locates a tagged field in its struct. Reflection would move the struct to the heap and take ten times as long
// for each row, on the path of every transfer with a code. Each method takes the address of that struct.
type fieldLayout struct {
	fieldType    fieldType
	offset, size uintptr
}

// newFieldLayout describes member, which is a part of the struct at base.
func newFieldLayout(base unsafe.Pointer, member reflect.Value) fieldLayout {
	types := map[reflect.Kind]fieldType{
		reflect.Uint64: uint64Field, reflect.Uint32: uint32Field, reflect.Uint16: uint16Field, reflect.Uint8: uint8Field,
		reflect.Bool: boolField, reflect.String: stringField, reflect.Array: arrayField,
	}
	layout := fieldLayout{fieldType: types[member.Kind()], offset: member.UnsafeAddr() - uintptr(base), size: member.Type().Size()}
	if layout.fieldType == 0 || layout.fieldType == arrayField && member.Type().Elem().Kind() != reflect.Uint8 {
		panic(fmt.Sprintf("a tagged field has type %s, expected an unsigned integer, a bool, a string or a byte array", member.Type()))
	}
	return layout
}

func (l *fieldLayout) isInteger() bool { return l.fieldType < boolField }

// getString requires a stringField.
func (l *fieldLayout) getString(base unsafe.Pointer) *string {
	return (*string)(unsafe.Add(base, l.offset))
}

// getBytes requires any type but stringField.
func (l *fieldLayout) getBytes(base unsafe.Pointer) []byte {
	return unsafe.Slice((*byte)(unsafe.Add(base, l.offset)), l.size)
}

// getNumber returns an integer, a bool as 0 or 1, the length of a string, or the bitwise or of an array's bytes. So it is 0
// exactly if the field is absent.
func (l *fieldLayout) getNumber(base unsafe.Pointer) uint64 {
	switch address := unsafe.Add(base, l.offset); l.fieldType {
	case uint64Field:
		return *(*uint64)(address)
	case uint32Field:
		return uint64(*(*uint32)(address))
	case uint16Field:
		return uint64(*(*uint16)(address))
	case stringField:
		return uint64(len(*(*string)(address)))
	default:
		var union byte
		for offset := range l.size {
			union |= *(*byte)(unsafe.Add(address, offset))
		}
		return uint64(union)
	}
}

// setNumber requires an integer or a bool.
func (l *fieldLayout) setNumber(base unsafe.Pointer, number uint64) {
	switch address := unsafe.Add(base, l.offset); l.fieldType {
	case uint64Field:
		*(*uint64)(address) = number
	case uint32Field:
		*(*uint32)(address) = uint32(number)
	case uint16Field:
		*(*uint16)(address) = uint16(number)
	default:
		*(*uint8)(address) = uint8(number)
	}
}

func (l *fieldLayout) clearField(base unsafe.Pointer) {
	if l.fieldType == stringField {
		*l.getString(base) = ""
	} else {
		clear(l.getBytes(base))
	}
}
