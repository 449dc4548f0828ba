package codec

import (
	"bytes"
	"encoding/json"
	"reflect"
	"strconv"
	"time"
	"unicode/utf8"
	"unsafe"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"
)

// This file writes what protojson writes with jsonOptions, without its random whitespace. Every function returns nil for a
// value that has no encoding.

func appendJSON(buffer []byte, message proto.Message) []byte {
	value := reflect.ValueOf(message)
	return getTable(value.Type().Elem()).appendMessage(buffer, value.UnsafePointer())
}

// appendMessage appends the struct at address, which may be nil.
func (t *messageTable) appendMessage(buffer []byte, address unsafe.Pointer) []byte {
	if t.fields == nil || address == nil {
		encoded, err := jsonOptions.Marshal(t.getMessage(address))
		compacted := bytes.NewBuffer(buffer)
		if err != nil || json.Compact(compacted, encoded) != nil {
			return nil
		}
		return compacted.Bytes()
	}
	start := len(buffer)
	for index := range t.fields {
		field := &t.fields[index]
		fieldAddress := unsafe.Add(address, field.offset)
		if field.isOptional && *(*unsafe.Pointer)(fieldAddress) == nil {
			continue
		}
		buffer = field.append(append(buffer, field.prefix...), fieldAddress)
		if buffer == nil {
			return nil
		}
	}
	if len(buffer) == start {
		return append(buffer, "{}"...)
	}
	buffer[start] = '{' // It replaces the comma of the first prefix.
	return append(buffer, '}')
}

func appendList[T any](buffer []byte, list []T, appendElement appendFunc[T]) []byte {
	buffer = append(buffer, '[')
	for index, element := range list {
		if index > 0 {
			buffer = append(buffer, ',')
		}
		buffer = appendElement(buffer, element)
		if buffer == nil {
			return nil
		}
	}
	return append(buffer, ']')
}

func (e *enumTable) appendValue(buffer []byte, number int32) []byte {
	if number >= 0 && int(number) < len(e.quotedNames) && e.quotedNames[number] != "" {
		return append(buffer, e.quotedNames[number]...)
	}
	return strconv.AppendInt(buffer, int64(number), 10)
}

func appendUint32(buffer []byte, value uint32) []byte {
	return strconv.AppendUint(buffer, uint64(value), 10)
}

// appendUint64 and appendInt64 quote the value, as the JSON mapping requires for 64-bit integers.
func appendUint64(buffer []byte, value uint64) []byte {
	if value < 10 {
		return append(buffer, '"', '0'+byte(value), '"')
	}
	return append(strconv.AppendUint(append(buffer, '"'), value, 10), '"')
}

func appendInt64(buffer []byte, value int64) []byte {
	return append(strconv.AppendInt(append(buffer, '"'), value, 10), '"')
}

// stringEscapes has the escape of each ASCII character that needs one.
var stringEscapes = func() (escapes [256]string) {
	for character := range ' ' {
		escapes[character] = `\u00` + strconv.FormatInt(0x100+int64(character), 16)[1:]
	}
	for character, letter := range map[byte]string{'"': `"`, '\\': `\`, '\b': "b", '\f': "f", '\n': "n", '\r': "r", '\t': "t"} {
		escapes[character] = `\` + letter
	}
	return escapes
}()

func appendString(buffer []byte, value string) []byte {
	buffer = append(buffer, '"')
	start, allBits := 0, byte(0)
	for index := range len(value) {
		allBits |= value[index]
		if escape := stringEscapes[value[index]]; escape != "" {
			buffer, start = append(append(buffer, value[start:index]...), escape...), index+1
		}
	}
	if allBits >= utf8.RuneSelf && !utf8.ValidString(value) {
		return nil
	}
	return append(append(buffer, value[start:]...), '"')
}

// AppendTimestamp appends a JSON string with 0, 3, 6 or 9 fractional digits. It returns nil for an invalid timestamp.
func AppendTimestamp(buffer []byte, timestamp *timestamppb.Timestamp) []byte {
	if !timestamp.IsValid() {
		return nil
	}
	buffer = timestamp.AsTime().AppendFormat(append(buffer, '"'), time.RFC3339Nano)
	buffer = buffer[:len(buffer)-len("Z")]
	for timestamp.GetNanos() != 0 && (len(buffer)-1-bytes.LastIndexByte(buffer, '.'))%3 != 0 {
		buffer = append(buffer, '0')
	}
	return append(buffer, `Z"`...)
}
