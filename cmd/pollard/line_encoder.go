package main

import (
	"encoding/json"
	"strconv"

	"google.golang.org/protobuf/types/known/timestamppb"
)

// lineEncoder appends the fields of one line, as the members of a JSON object or as name=value. Feeds and statements have
// millions of lines, for which fmt and encoding/json take several times as long.
type lineEncoder struct {
	text   []byte
	isJSON bool
}

func (e *lineEncoder) addName(name string) {
	if e.isJSON {
		e.text = append(append(append(e.text, ',', '"'), name...), '"', ':')
	} else {
		e.text = append(append(append(e.text, ' '), name...), '=')
	}
}

func (e *lineEncoder) addNumber(name string, value uint64) {
	e.addName(name)
	e.text = appendDecimal(e.text, value)
}

func (e *lineEncoder) addNonzeroNumber(name string, value uint64) {
	if value != 0 {
		e.addNumber(name, value)
	}
}

func (e *lineEncoder) addOptionalNumber(name string, value *uint32) {
	if value != nil {
		e.addNumber(name, uint64(*value))
	}
}

// addFlag omits a flag that is not set.
func (e *lineEncoder) addFlag(name string, isSet bool) {
	if isSet {
		e.addName(name)
		e.text = append(e.text, "true"...)
	}
}

func (e *lineEncoder) addString(name, value string) {
	e.addName(name)
	switch {
	case !needsEscaping(value):
		e.text = append(append(append(e.text, '"'), value...), '"')
	case e.isJSON:
		e.text = append(e.text, encodeJSON(value)...)
	default:
		e.text = strconv.AppendQuote(e.text, value)
	}
}

func (e *lineEncoder) addNonemptyString(name, value string) {
	if value != "" {
		e.addString(name, value)
	}
}

// closeObject makes a JSON object of the fields from the offset start on.
func (e *lineEncoder) closeObject(start int) {
	e.text[start] = '{'
	e.text = append(e.text, '}')
}

// isEscaped has the bytes that encoding/json or strconv.Quote may escape.
var isEscaped = func() (table [256]bool) {
	for character := range table {
		table[character] = character < ' ' || character > '~'
	}
	for _, character := range `"\<>&` {
		table[character] = true
	}
	return table
}()

func needsEscaping(value string) bool {
	for index := range len(value) {
		if isEscaped[value[index]] {
			return true
		}
	}
	return false
}

// encodeJSON is for values of strings, integers and booleans, which always have an encoding.
func encodeJSON(value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return encoded
}

func appendDecimal(buffer []byte, value uint64) []byte {
	if value < 10 {
		return append(buffer, '0'+byte(value))
	}
	return strconv.AppendUint(buffer, value, 10)
}

// timeFormatter formats with statementTimeLayout. It keeps the last result, since the operations of a block have one time.
type timeFormatter struct {
	seconds int64
	nanos   int32
	text    string
}

func (f *timeFormatter) formatTime(timestamp *timestamppb.Timestamp) string {
	if f.text == "" || timestamp.GetSeconds() != f.seconds || timestamp.GetNanos() != f.nanos {
		*f = timeFormatter{timestamp.GetSeconds(), timestamp.GetNanos(), timestamp.AsTime().Format(statementTimeLayout)}
	}
	return f.text
}
