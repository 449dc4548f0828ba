package block

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"reflect"
	"unsafe"
)

const wordBytes = 8

// zeroArray is as long as the longest array among tagged fields may be.
var zeroArray [len(Hash{})]byte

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
	// Unless the field is an array, its number is the word at wordOffset, under mask.
	wordOffset uintptr
	mask       uint64
}

// newFieldLayout describes member, which is a part of the struct at base. structSize is at least wordBytes.
func newFieldLayout(base unsafe.Pointer, structSize uintptr, member reflect.Value) fieldLayout {
	types := map[reflect.Kind]fieldType{
		reflect.Uint64: uint64Field, reflect.Uint32: uint32Field, reflect.Uint16: uint16Field, reflect.Uint8: uint8Field,
		reflect.Bool: boolField, reflect.String: stringField, reflect.Array: arrayField,
	}
	layout := fieldLayout{fieldType: types[member.Kind()], offset: member.UnsafeAddr() - uintptr(base), size: member.Type().Size()}
	if layout.fieldType == 0 || layout.fieldType == arrayField && (member.Type().Elem().Kind() != reflect.Uint8 || member.Len() > len(zeroArray)) {
		panic(fmt.Sprintf("a tagged field has type %s, expected an unsigned integer, a bool, a string or an array of up to %d bytes", member.Type(), len(zeroArray)))
	}
	start, size := layout.offset, min(layout.size, wordBytes)
	if layout.fieldType == stringField {
		start, size = start+layout.size/2, layout.size/2 // The length follows the pointer.
	}
	layout.wordOffset = min(start, structSize-wordBytes)
	var mask [wordBytes]byte
	copy(mask[start-layout.wordOffset:], bytes.Repeat([]byte{math.MaxUint8}, int(size)))
	layout.mask = binary.NativeEndian.Uint64(mask[:])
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

func (l *fieldLayout) getMaskedWord(base unsafe.Pointer) uint64 {
	return binary.NativeEndian.Uint64((*[wordBytes]byte)(unsafe.Add(base, l.wordOffset))[:]) & l.mask
}

// isSet reports whether the field differs from its zero value.
func (l *fieldLayout) isSet(base unsafe.Pointer) bool {
	if l.fieldType == arrayField {
		return string(l.getBytes(base)) != string(zeroArray[:l.size])
	}
	return l.getMaskedWord(base) != 0
}

// getNumber returns an integer, or the length of a string.
func (l *fieldLayout) getNumber(base unsafe.Pointer) uint64 {
	return l.getMaskedWord(base) >> bits.TrailingZeros64(l.mask)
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
