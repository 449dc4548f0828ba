package apicodec

import (
	"bytes"
	"context"
	"fmt"
	"io"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// LimitElements returns codec with a check that refuses, before decoding it, a message with more than limit
// top-level elements. An empty element takes 2 bytes to send and about 200 once decoded, so a limit on
// the size of a message does not bound the memory that it takes.
func LimitElements(codec connect.Codec, limit int) connect.Codec { return limitedCodec{codec, limit} }

type limitedCodec struct {
	connect.Codec
	limit int
}

func (c limitedCodec) UnmarshalRead(ctx context.Context, source io.Reader, message any) error {
	return readMessage(source, func(data []byte) error {
		count := 0
		if c.Name() == connect.CodecNameProto {
			count = countFields(data)
		} else if bytes.Count(data, []byte("{")) > c.limit {
			count = countObjects(data)
		}
		if count > c.limit {
			return fmt.Errorf("%s has %d elements, expected 1 to %d", getListName(message), count, c.limit)
		}
		return c.Codec.UnmarshalRead(ctx, bytes.NewBuffer(data), message)
	})
}

// getListName returns the name of the message's first field if that is a list, as it is in every batch.
func getListName(message any) string {
	if fields := message.(proto.Message).ProtoReflect().Descriptor().Fields(); fields.Len() > 0 && fields.Get(0).IsList() {
		return fields.Get(0).JSONName()
	}
	return "the request"
}

// countFields counts the length-delimited fields of a binary message, up to its first error.
func countFields(data []byte) (count int) {
	for {
		_, wireType, length := protowire.ConsumeField(data)
		if length < 0 {
			return count
		}
		if wireType == protowire.BytesType {
			count++
		}
		data = data[length:]
	}
}

// countObjects counts the objects that a JSON object holds directly or in its arrays.
func countObjects(data []byte) (count int) {
	for _, depth := range findObjectEnds(string(data)) {
		if depth == 1 {
			count++
		}
	}
	return count
}
