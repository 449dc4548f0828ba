// Package codec has the Connect codecs of the public API. They are the protobuf runtime's, with fast
// paths for the messages that carry transfers and receipts.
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

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
)

var (
	// Binary is the protobuf wire format. Its fast path does not check that strings are UTF-8.
	Binary connect.Codec = binaryCodec{connectproto.NewBinaryCodec()}
	// JSON is the protobuf JSON mapping. It refuses unknown fields and prints zero values.
	JSON connect.Codec = jsonCodec{&connectproto.JSONCodec{MarshalOptions: protojson.MarshalOptions{EmitDefaultValues: true}}}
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

// getScratch returns an empty slice with room for size bytes, in the destination's own buffer if it has one.
func getScratch(destination io.Writer, size int) []byte {
	if buffer, isBuffer := destination.(interface {
		Grow(int)
		AvailableBuffer() []byte
	}); isBuffer {
		buffer.Grow(size)
		return buffer.AvailableBuffer()
	}
	return make([]byte, 0, size)
}

type jsonCodec struct{ connect.Codec }

func (c jsonCodec) UnmarshalRead(ctx context.Context, source io.Reader, message any) error {
	return readMessage(source, func(data []byte) error {
		if request, isBatch := message.(*pollardv1.CreateTransfersRequest); !isBatch || !scanRequest(string(data), request) {
			if err := c.Codec.UnmarshalRead(ctx, bytes.NewBuffer(data), message); err != nil {
				return err
			}
			// protojson accepts some text that is not JSON, such as an exponent without digits.
			if !json.Valid(data) {
				return json.Unmarshal(data, new(json.RawMessage))
			}
		}
		return nil
	})
}

func (c jsonCodec) MarshalWrite(ctx context.Context, destination io.Writer, message any) error {
	var receipts []*pollardv1.Receipt
	switch message := message.(type) {
	case *pollardv1.CreateTransfersResponse:
		receipts = message.GetReceipts()
	case *pollardv1.GetTransfersResponse:
		if receipts = message.GetReceipts(); message.Height != nil || slices.ContainsFunc(receipts, hasDetails) {
			return c.Codec.MarshalWrite(ctx, destination, message)
		}
	default:
		return c.Codec.MarshalWrite(ctx, destination, message)
	}
	_, err := destination.Write(appendReceiptsJSON(getScratch(destination, (len(receipts)+1)*typicalReceiptJSONBytes), receipts))
	return err
}

type binaryCodec struct{ connect.Codec }

func (c binaryCodec) UnmarshalRead(ctx context.Context, source io.Reader, message any) error {
	if generated, isGenerated := message.(interface{ UnmarshalVT([]byte) error }); isGenerated {
		return readMessage(source, generated.UnmarshalVT)
	}
	return c.Codec.UnmarshalRead(ctx, source, message)
}

func (c binaryCodec) MarshalWrite(ctx context.Context, destination io.Writer, message any) error {
	generated, isGenerated := message.(interface {
		SizeVT() int
		MarshalToSizedBufferVT([]byte) (int, error)
	})
	if !isGenerated {
		return c.Codec.MarshalWrite(ctx, destination, message)
	}
	size := generated.SizeVT()
	encoded := getScratch(destination, size)[:size]
	if _, err := generated.MarshalToSizedBufferVT(encoded); err != nil {
		return err
	}
	_, err := destination.Write(encoded)
	return err
}
