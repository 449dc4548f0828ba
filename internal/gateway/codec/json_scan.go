package codec

import (
	"bytes"
	"encoding/json"
	"reflect"
	"unicode/utf8"
	"unsafe"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// This file reads the subset of JSON that has no escape, null, sign, fraction, exponent or duplicate field. Every function
// returns the remaining text, or nil if it does not recognize its value. Each also returns nil for a nil text.

// maxScannedDigits is the longest decimal number that always fits a uint64.
const maxScannedDigits = 19

// scanMessage reports whether it has decoded text into message. If not, message may be partly set.
func scanMessage(text []byte, message proto.Message) bool {
	proto.Reset(message)
	value := reflect.ValueOf(message)
	rest := skipWhitespace(getTable(value.Type().Elem()).scanFields(text, value.UnsafePointer()))
	return rest != nil && len(rest) == 0
}

// scanNested sets *address to a new message.
func (t *messageTable) scanNested(text []byte, address *unsafe.Pointer) []byte {
	*address = reflect.New(t.structType).UnsafePointer()
	if rest := t.scanFields(text, *address); rest != nil {
		return rest
	}
	// One escaped reference must not slow the rest of its batch.
	value := text[:measureValue(text)]
	if !json.Valid(value) || protojson.Unmarshal(value, t.getMessage(*address)) != nil {
		return nil
	}
	return text[len(value):]
}

// measureValue returns the length of the object or string that text starts with, if that is valid JSON.
func measureValue(text []byte) int {
	depth, isInString := 0, false
	for index := 0; index < len(text); index++ {
		switch next := text[index]; {
		case next == '\\':
			index++
			continue
		case next == '"':
			isInString = !isInString
		case next == '{' && !isInString:
			depth++
		case next == '}' && !isInString:
			depth--
		default:
			continue
		}
		if depth <= 0 && !isInString {
			return index + 1
		}
	}
	return 0
}

// scanFields reads an object into the empty struct at address.
func (t *messageTable) scanFields(text []byte, address unsafe.Pointer) []byte {
	if t.fields == nil {
		return nil
	}
	text = skipByte(text, '{')
	if rest := skipByte(text, '}'); rest != nil {
		return rest
	}
	var seenFields uint64
	for index := -1; text != nil; text = skipByte(text, ',') {
		var name []byte
		name, text = cutString(text)
		index = t.findField(name, index+1)
		if index < 0 || seenFields&(1<<index) != 0 {
			return nil
		}
		seenFields |= 1 << index
		text = t.fields[index].scan(skipByte(text, ':'), unsafe.Add(address, t.fields[index].offset))
		if rest := skipByte(text, '}'); rest != nil {
			return rest
		}
	}
	return nil
}

// findField returns the index of the field with name, or -1. It starts at firstIndex, since most callers keep the schema's order.
func (t *messageTable) findField(name []byte, firstIndex int) int {
	for step := range t.fields {
		index := firstIndex + step
		if index >= len(t.fields) {
			index -= len(t.fields)
		}
		if field := &t.fields[index]; field.jsonName == string(name) || field.protoName == string(name) {
			return index
		}
	}
	return -1
}

func scanList[T any](text []byte, list *[]T, scanElement scanFunc[T]) []byte {
	text = skipByte(text, '[')
	if rest := skipByte(text, ']'); rest != nil {
		return rest
	}
	for ; text != nil; text = skipByte(text, ',') {
		var zero T
		*list = append(*list, zero)
		text = scanElement(text, &(*list)[len(*list)-1])
		if rest := skipByte(text, ']'); rest != nil {
			return rest
		}
	}
	return nil
}

func (e *enumTable) scanValue(text []byte, number *int32) []byte {
	name, rest := cutString(text)
	var isKnown bool
	*number, isKnown = e.numbers[string(name)]
	if !isKnown {
		return nil
	}
	return rest
}

func scanBool(text []byte, value *bool) []byte {
	text = skipWhitespace(text)
	*value = bytes.HasPrefix(text, []byte("true"))
	if *value {
		return text[len("true"):]
	}
	if bytes.HasPrefix(text, []byte("false")) {
		return text[len("false"):]
	}
	return nil
}

// scanString copies the value, so that it does not retain the whole request.
func scanString(text []byte, value *string) []byte {
	content, rest := cutString(text)
	if !utf8.Valid(content) {
		return nil
	}
	*value = string(content)
	return rest
}

// cutString returns the content of a string without escapes.
func cutString(text []byte) (content, rest []byte) {
	text = skipByte(text, '"')
	for index, next := range text {
		if next == '"' {
			return text[:index], text[index+1:]
		} else if next < ' ' || next == '\\' {
			break
		}
	}
	return nil, nil
}

// scanInteger leaves a fraction or exponent unread, so the enclosing object or list then fails.
func scanInteger[T uint32 | uint64 | int64](text []byte, value *T) []byte {
	text = skipWhitespace(text)
	isQuoted := len(text) > 0 && text[0] == '"'
	if isQuoted {
		text = text[1:]
	}
	var number uint64
	length := 0
	for ; length < len(text) && text[length]-'0' < 10; length++ {
		number = number*10 + uint64(text[length]-'0')
	}
	*value = T(number)
	switch {
	case length == 0 || length > maxScannedDigits || length > 1 && text[0] == '0' || *value < 0 || uint64(*value) != number:
		return nil
	case !isQuoted:
		return text[length:]
	case length < len(text) && text[length] == '"':
		return text[length+1:]
	}
	return nil
}

// skipByte consumes whitespace and then expected.
func skipByte(text []byte, expected byte) []byte {
	text = skipWhitespace(text)
	if len(text) == 0 || text[0] != expected {
		return nil
	}
	return text[1:]
}

func skipWhitespace(text []byte) []byte {
	const whitespace uint64 = 1<<' ' | 1<<'\n' | 1<<'\t' | 1<<'\r'
	for len(text) > 0 && whitespace>>text[0]&1 != 0 {
		text = text[1:]
	}
	return text
}
