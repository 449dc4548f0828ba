package callserver

import (
	"bytes"
	"net/http"
	"strconv"

	"golang.org/x/net/http2/hpack"
)

const (
	// emptyTableUpdate is the HPACK instruction that sets the size of the dynamic table to 0.
	emptyTableUpdate = 0x20
	// contentLengthPrefix starts an HPACK literal, without indexing, whose name is content-length.
	contentLengthPrefix = "\x0f\x0d"
	// The cache holds the fields of the usual responses of every protocol.
	cachedFieldCount, maxCachedFieldBytes = 16, 256
)

// fieldEncoder encodes response fields for all HTTP/2 connections of a loop. It uses no dynamic table, so a
// field has one encoding, which it remembers. A table for each connection would miss the processor's cache.
type fieldEncoder struct {
	encoder *hpack.Encoder
	encoded bytes.Buffer
	cache   [cachedFieldCount]cachedField
	// nextIndex is the element of cache to replace.
	nextIndex int
}

type cachedField struct {
	name, value string
	encoding    []byte
}

func newFieldEncoder() *fieldEncoder {
	e := new(fieldEncoder)
	e.encoder = hpack.NewEncoder(&e.encoded)
	e.encoder.SetMaxDynamicTableSize(0)
	// The first field carries emptyTableUpdate, which each connection sends by itself.
	_ = e.encoder.WriteField(Field{Name: ":status", Value: "200"})
	return e
}

// appendFields appends the fields of a call's owner.
func (e *fieldEncoder) appendFields(block []byte, fields []Field) []byte {
	for index := range fields {
		if field := &fields[index]; isSendable(field) {
			block = e.appendField(block, field.Name, field.Value)
		}
	}
	return block
}

func (e *fieldEncoder) appendStatus(block []byte, status int) []byte {
	if status == http.StatusOK {
		return e.appendField(block, ":status", "200")
	}
	return e.appendField(block, ":status", strconv.Itoa(status))
}

func (e *fieldEncoder) appendField(block []byte, name, value string) []byte {
	for index := range e.cache {
		if cached := &e.cache[index]; cached.value == value && cached.name == name {
			return append(block, cached.encoding...)
		}
	}
	e.encoded.Reset()
	_ = e.encoder.WriteField(Field{Name: name, Value: value}) // A write to memory cannot fail.
	if e.encoded.Len() <= maxCachedFieldBytes {
		cached := &e.cache[e.nextIndex]
		cached.name, cached.value, cached.encoding = name, value, append(cached.encoding[:0], e.encoded.Bytes()...)
		e.nextIndex = (e.nextIndex + 1) % len(e.cache)
	}
	return append(block, e.encoded.Bytes()...)
}

func appendContentLength(block []byte, length int64) []byte {
	block = append(append(block, contentLengthPrefix...), 0)
	start := len(block)
	block = strconv.AppendInt(block, length, 10)
	block[start-1] = byte(len(block) - start)
	return block
}
