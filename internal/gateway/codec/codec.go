// Package codec has the codecs of the public API. They are the protobuf runtime's, with fast paths.
package codec

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"slices"
	"sync"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connectproto"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// Codec is a connect.Codec that also works on byte slices.
type Codec interface {
	connect.Codec
	// Unmarshal decodes data into message, which does not refer to data afterwards.
	Unmarshal(data []byte, message any) error
	// MarshalAppend appends the encoding of message to buffer.
	MarshalAppend(buffer []byte, message any) ([]byte, error)
}

var jsonOptions = protojson.MarshalOptions{EmitDefaultValues: true}

var (
	// Binary is the protobuf wire format. Its fast path does not check that strings are UTF-8.
	Binary Codec = binaryCodec{connectproto.NewBinaryCodec()}
	// JSON is the protobuf JSON mapping. It refuses unknown fields and prints zero values.
	JSON Codec = jsonCodec{&connectproto.JSONCodec{MarshalOptions: jsonOptions}}
)

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// readMessage calls decode with all of source. decode must not keep its argument.
func readMessage(source io.Reader, decode func([]byte) error) error {
	if buffer, isBuffer := source.(*bytes.Buffer); isBuffer {
		return decode(buffer.Next(buffer.Len()))
	}
	buffer := buffers.Get().(*bytes.Buffer)
	defer buffers.Put(buffer)
	buffer.Reset()
	if _, err := buffer.ReadFrom(source); err != nil {
		return err
	}
	return decode(buffer.Bytes())
}

// writeMessage encodes in the destination's own buffer if it has one.
func writeMessage(codec Codec, destination io.Writer, message any) error {
	var scratch []byte
	if buffer, isBuffer := destination.(interface{ AvailableBuffer() []byte }); isBuffer {
		scratch = buffer.AvailableBuffer()
	}
	encoded, err := codec.MarshalAppend(scratch, message)
	if err == nil {
		_, err = destination.Write(encoded)
	}
	return err
}

// appendWithRuntime is MarshalAppend for a codec of the protobuf runtime.
func appendWithRuntime(codec connect.Codec, buffer []byte, message any) ([]byte, error) {
	destination := bytes.NewBuffer(buffer)
	err := codec.MarshalWrite(context.Background(), destination, message)
	return destination.Bytes(), err
}

type jsonCodec struct{ connect.Codec }

func (c jsonCodec) UnmarshalRead(_ context.Context, source io.Reader, message any) error {
	return readMessage(source, func(data []byte) error { return c.Unmarshal(data, message) })
}

func (c jsonCodec) MarshalWrite(_ context.Context, destination io.Writer, message any) error {
	return writeMessage(c, destination, message)
}

func (c jsonCodec) Unmarshal(data []byte, message any) error {
	if generated, isGenerated := message.(generatedMessage); isGenerated && scanMessage(data, generated) {
		return nil
	}
	if err := c.Codec.UnmarshalRead(context.Background(), bytes.NewBuffer(data), message); err != nil {
		return err
	}
	// protojson accepts some text that is not JSON, such as an exponent without digits.
	if !json.Valid(data) {
		return json.Unmarshal(data, new(json.RawMessage))
	}
	return nil
}

func (c jsonCodec) MarshalAppend(buffer []byte, message any) ([]byte, error) {
	if generated, isGenerated := message.(generatedMessage); isGenerated {
		if encoded := appendJSON(buffer, generated); encoded != nil {
			return encoded, nil
		}
	}
	return appendWithRuntime(c.Codec, buffer, message)
}

// generatedMessage is a pointer to a struct of protoc-gen-go.
type generatedMessage interface {
	proto.Message
	Descriptor() ([]byte, []int)
}

type binaryCodec struct{ connect.Codec }

func (c binaryCodec) UnmarshalRead(_ context.Context, source io.Reader, message any) error {
	return readMessage(source, func(data []byte) error { return c.Unmarshal(data, message) })
}

func (c binaryCodec) MarshalWrite(_ context.Context, destination io.Writer, message any) error {
	return writeMessage(c, destination, message)
}

func (c binaryCodec) Unmarshal(data []byte, message any) error {
	if generated, isGenerated := message.(interface{ UnmarshalVT([]byte) error }); isGenerated {
		return generated.UnmarshalVT(data)
	}
	return c.Codec.UnmarshalRead(context.Background(), bytes.NewBuffer(data), message)
}

func (c binaryCodec) MarshalAppend(buffer []byte, message any) ([]byte, error) {
	generated, isGenerated := message.(interface {
		SizeVT() int
		MarshalToSizedBufferVT([]byte) (int, error)
	})
	if !isGenerated {
		return appendWithRuntime(c.Codec, buffer, message)
	}
	start, size := len(buffer), generated.SizeVT()
	buffer = slices.Grow(buffer, size)[:start+size]
	_, err := generated.MarshalToSizedBufferVT(buffer[start:])
	return buffer, err
}
