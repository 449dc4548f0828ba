package codec

import (
	"encoding/json"
	"strings"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protojson"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
)

const (
	// maxScannedDigits is the longest decimal number that always fits a uint64.
	maxScannedDigits = 19
	// minTransferJSONBytes is the size of the shortest valid plain transfer.
	minTransferJSONBytes = 72
)

// scanner reads the subset of JSON of plain transfers: no escape, null, sign, fraction,
// exponent or repeated field. It never reports an error. Whatever it does not recognize is left to
// protojson and encoding/json, which define the language and word the errors.
type scanner struct {
	rest string
}

// scanRequest reports whether it has decoded text into request. If not, request may be partly set.
func scanRequest(text string, request *pollardv1.CreateTransfersRequest) bool {
	s := scanner{text}
	return s.scanMessage(func(name string) (fieldNumber int, ok bool) {
		switch name {
		case "transfers":
			request.Transfers, ok = scanList(&s, minTransferJSONBytes, s.scanTransfer)
			return 1, ok
		case "wait":
			request.Wait, ok = scanEnum[pollardv1.Wait](&s, pollardv1.Wait_value)
			return 2, ok
		}
		return 0, false
	})
}

// scanMessage is scanObject for the whole remaining text.
func (s *scanner) scanMessage(scanValue func(name string) (fieldNumber int, ok bool)) bool {
	isScanned := utf8.ValidString(s.rest) && s.scanObject(scanValue)
	s.skipWhitespace()
	return isScanned && s.rest == ""
}

// scanList reads an array of at least one object. It fails if their mean size is below minElementBytes.
func scanList[T any](s *scanner, minElementBytes int, scanElement func(*T) bool) ([]*T, bool) {
	unused := make([]T, min(strings.Count(s.rest, "{"), len(s.rest)/minElementBytes))
	elements := make([]*T, 0, len(unused))
	for separator := byte('['); s.skipByte(separator); separator = ',' {
		if len(unused) == 0 || !scanElement(&unused[0]) {
			return nil, false
		}
		elements, unused = append(elements, &unused[0]), unused[1:]
	}
	return elements, len(elements) > 0 && s.skipByte(']')
}

func scanEnum[T ~int32](s *scanner, values map[string]int32) (T, bool) {
	name, isString := s.scanString()
	value, isKnown := values[name]
	return T(value), isString && isKnown
}

func (s *scanner) scanTransfer(transfer *pollardv1.Transfer) bool {
	start := s.rest
	if s.scanObject(func(name string) (fieldNumber int, ok bool) {
		switch name {
		case "id":
			transfer.Id, ok = s.scanString()
			return 1, ok
		case "from":
			transfer.From, ok = s.scanUint64()
			return 2, ok
		case "to":
			transfer.To, ok = s.scanUint64()
			return 3, ok
		case "amount":
			transfer.Amount, ok = s.scanUint64()
			return 4, ok
		case "reference":
			// The ledger keeps a reference after the call, so it must not retain the whole request.
			transfer.Reference, ok = s.scanString()
			transfer.Reference = strings.Clone(transfer.Reference)
			return 5, ok
		}
		return 0, false
	}) {
		return true
	}
	// One hold or escaped reference must not slow the rest of its batch.
	length := measureObject(start)
	s.rest = start[length:]
	object := []byte(start[:length])
	return json.Valid(object) && protojson.Unmarshal(object, transfer) == nil
}

// measureObject returns the length of the object that text starts with, if that is valid JSON.
func measureObject(text string) int {
	depth, isInString := 0, false
	for index := 0; index < len(text); index++ {
		switch next := text[index]; {
		case next == '\\':
			index++
		case next == '"':
			isInString = !isInString
		case next == '{' && !isInString:
			depth++
		case next == '}' && !isInString:
			if depth--; depth == 0 {
				return index + 1
			}
		}
	}
	return 0
}

// scanObject reads an object with at least one field. scanValue reads the value of the named field.
func (s *scanner) scanObject(scanValue func(name string) (fieldNumber int, ok bool)) bool {
	seenFields := 0
	for separator := byte('{'); s.skipByte(separator); separator = ',' {
		name, ok := s.scanString()
		if !ok || !s.skipByte(':') {
			return false
		}
		fieldNumber, ok := scanValue(name)
		if !ok || seenFields&(1<<fieldNumber) != 0 {
			return false
		}
		seenFields |= 1 << fieldNumber
	}
	return seenFields != 0 && s.skipByte('}')
}

func (s *scanner) scanString() (value string, ok bool) {
	if !s.skipByte('"') {
		return "", false
	}
	value = s.rest[:countPlainBytes(s.rest)]
	s.rest, ok = strings.CutPrefix(s.rest[len(value):], `"`)
	return value, ok
}

// scanUint64 leaves a fraction or exponent unread, so the enclosing object then fails.
func (s *scanner) scanUint64() (value uint64, ok bool) {
	isQuoted := s.skipByte('"')
	length := 0
	for ; length < len(s.rest) && s.rest[length]-'0' < 10; length++ {
		value = value*10 + uint64(s.rest[length]-'0')
	}
	if length == 0 || length > maxScannedDigits || (length > 1 && s.rest[0] == '0') {
		return 0, false
	}
	if s.rest, ok = s.rest[length:], true; isQuoted {
		s.rest, ok = strings.CutPrefix(s.rest, `"`)
	}
	return value, ok
}

// skipByte consumes whitespace, and then expected if that comes next.
func (s *scanner) skipByte(expected byte) bool {
	s.skipWhitespace()
	if s.rest == "" || s.rest[0] != expected {
		return false
	}
	s.rest = s.rest[1:]
	return true
}

func (s *scanner) skipWhitespace() {
	for s.rest != "" && (s.rest[0] == ' ' || s.rest[0] == '\n' || s.rest[0] == '\t' || s.rest[0] == '\r') {
		s.rest = s.rest[1:]
	}
}
