package grpcbridge

import (
	"encoding/binary"
	"errors"
	"io"

	"connectrpc.com/connect/v2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
)

// singleRequestCall is a call of a method that takes one request. grpc-go regards every call of an
// UnknownServiceHandler as bidirectional, and so does not count the requests.
type singleRequestCall struct{ serverStream }

func (c singleRequestCall) Receive(message any) error {
	if err := receiveMessage(c.Context(), c.ServerStream, message); errors.Is(err, io.EOF) {
		return connect.NewError(connect.CodeUnimplemented, "unary request has zero messages")
	} else if err != nil {
		return err
	}
	if err := receiveMessage(c.Context(), c.ServerStream, message); err == nil {
		return connect.NewError(connect.CodeUnimplemented, "unary request has multiple messages")
	} else if !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

// requestStreamCall is a call of a method that takes a stream of requests. After an oversized one, RecvMsg would end the
// call before the handler has answered the earlier ones, so Receive reads the transport's stream instead.
type requestStreamCall struct {
	serverStream
	codec           codec
	maxRequestBytes int
}

// transportReader has the methods of grpc-go's transport stream that RecvMsg uses. They are not part of its
// stable API: if an upgrade changes them, every test of a request stream fails.
type transportReader interface {
	ReadMessageHeader(header []byte) error
	Read(size int) (mem.BufferSlice, error)
}

func (c requestStreamCall) Receive(message any) error {
	data, err := c.readMessage()
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return connect.NewError(connect.CodeInvalidArgument, "the last request message is truncated")
	} else if err != nil {
		return convertFromStatus(c.Context(), err)
	}
	defer data.Free()
	return c.codec.decodeMessage(data, message)
}

func (c requestStreamCall) readMessage() (mem.BufferSlice, error) {
	reader := grpc.ServerTransportStreamFromContext(c.Context()).(transportReader)
	var header [5]byte
	if err := reader.ReadMessageHeader(header[:]); err != nil {
		return nil, err
	}
	isCompressed, size := header[0] != 0, int64(binary.BigEndian.Uint32(header[1:]))
	if isCompressed {
		return nil, connect.NewError(connect.CodeUnimplemented, "compressed messages are not supported")
	}
	if size > int64(c.maxRequestBytes) {
		return nil, connect.Errorf(connect.CodeResourceExhausted, "message size is %d, expected at most %d", size, c.maxRequestBytes)
	}
	data, err := reader.Read(int(size))
	if errors.Is(err, io.EOF) {
		return nil, io.ErrUnexpectedEOF
	}
	return data, err
}
