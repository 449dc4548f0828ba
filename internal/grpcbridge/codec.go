// Package grpcbridge runs Connect servers and clients on the transport of grpc-go, which needs about half the
// CPU time of net/http for a small call: see journal/single-transfer-calls.md.
package grpcbridge

import (
	"bytes"
	"context"

	"connectrpc.com/connect/v2"
	"google.golang.org/grpc/mem"
)

// maxUnawaitedBytes, one frame, is the largest response that a handler may leave in the connection's queue.
const maxUnawaitedBytes = 16 << 10

// codec adapts a Connect codec to grpc-go.
type codec struct{ connect.Codec }

// incomingMessage takes the error of decoding past grpc-go, which would end the call as an internal error.
type incomingMessage struct {
	message any
	err     error
}

// outgoingMessage is its own buffer pool, by which it learns that grpc-go has written or discarded it.
type outgoingMessage struct {
	mem.NopBufferPool
	message any
	// released is closed by Put. It is nil unless the message exceeds maxUnawaitedBytes.
	released chan struct{}
}

func (m *outgoingMessage) Put(*[]byte) { close(m.released) }

// Marshal encodes an *outgoingMessage.
func (c codec) Marshal(source any) (mem.BufferSlice, error) {
	outgoing := source.(*outgoingMessage)
	var buffer bytes.Buffer
	if err := c.MarshalWrite(context.Background(), &buffer, outgoing.message); err != nil {
		return nil, err
	}
	if buffer.Len() <= maxUnawaitedBytes {
		return mem.BufferSlice{mem.SliceBuffer(buffer.Bytes())}, nil
	}
	outgoing.released = make(chan struct{})
	return mem.BufferSlice{mem.NewBuffer(new(buffer.Bytes()), outgoing)}, nil
}

// Unmarshal decodes into an *incomingMessage.
func (c codec) Unmarshal(data mem.BufferSlice, destination any) error {
	incoming := destination.(*incomingMessage)
	incoming.err = c.decodeMessage(data, incoming.message)
	return nil
}

func (c codec) decodeMessage(data mem.BufferSlice, message any) error {
	if err := c.UnmarshalRead(context.Background(), bytes.NewBuffer(data.Materialize()), message); err != nil {
		return connect.Errorf(connect.CodeInvalidArgument, "unmarshal message: %v", err)
	}
	return nil
}
