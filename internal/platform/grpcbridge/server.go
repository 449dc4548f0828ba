// Package grpcbridge runs small unary Connect calls on the transport of grpc-go, which needs half the CPU time of
// net/http for them: see journal/one-rpc-stack.md.
package grpcbridge

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"path"
	"runtime/debug"
	"strings"

	"connectrpc.com/connect/v2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

const (
	// MaxRequestBytes is also the HTTP/2 window of a call, since grpc-go buffers a request before its handler can refuse it.
	MaxRequestBytes = 64 << 10
	// minResponseCapacity is above the capacity up to which grpc-go does not return a buffer to its pool.
	minResponseCapacity = 1<<10 + 1
)

var errRequestCount = connect.NewError(connect.CodeUnimplemented, "a unary call needs exactly one uncompressed request")

// rawCodec passes a *mem.BufferSlice through, so that the Connect codec runs with the call's context.
type rawCodec struct{}

func (rawCodec) Name() string { return connect.CodecNameProto }

func (rawCodec) Marshal(source any) (mem.BufferSlice, error) { return *source.(*mem.BufferSlice), nil }

func (rawCodec) Unmarshal(data mem.BufferSlice, destination any) error {
	*destination.(*mem.BufferSlice) = mem.BufferSlice{mem.SliceBuffer(data.Materialize())}
	return nil
}

func decodeMessage(ctx context.Context, codec connect.Codec, data mem.BufferSlice, message any) error {
	if err := codec.UnmarshalRead(ctx, bytes.NewBuffer(data[0].ReadOnlyData()), message); err != nil {
		return connect.Errorf(connect.CodeInvalidArgument, "unmarshal message: %v", err).WithCause(err)
	}
	return nil
}

// Server describes the unary methods of Services to grpc-go. Of a request's headers, they get only Authorization.
type Server struct {
	Services *connect.Server
	Codec    connect.Codec
	Logger   *slog.Logger
	// StartCall returns the context of a call, or the error that refuses it.
	StartCall func(context.Context) (context.Context, error)
}

// Build returns the grpc-go server.
func (s Server) Build(options ...grpc.ServerOption) *grpc.Server {
	methodsByService := map[string][]grpc.StreamDesc{}
	for spec := range s.Services.Specs() {
		if service, method := path.Split(spec.Procedure); spec.StreamType == connect.StreamTypeUnary {
			methodsByService[service] = append(methodsByService[service], grpc.StreamDesc{
				StreamName: method, Handler: func(_ any, stream grpc.ServerStream) error {
					return convertToStatus(s.serveCall(spec.Procedure, stream))
				},
			})
		}
	}
	server := grpc.NewServer(append(options,
		grpc.MaxRecvMsgSize(MaxRequestBytes), grpc.StaticStreamWindowSize(MaxRequestBytes), grpc.ForceServerCodecV2(rawCodec{}))...)
	for service, methods := range methodsByService {
		server.RegisterService(&grpc.ServiceDesc{ServiceName: strings.Trim(service, "/"), Streams: methods}, nil)
	}
	return server
}

func (s Server) serveCall(procedure string, stream grpc.ServerStream) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			s.Logger.Error("call panicked", "procedure", procedure, "cause", cause, "stack", string(debug.Stack()))
			err = connect.NewError(connect.CodeInternal, "")
		}
	}()
	ctx, err := s.StartCall(stream.Context())
	if err != nil {
		return err
	}
	info := new(connect.CallInfo)
	info.RequestHeader().SetValues("Authorization", metadata.ValueFromIncomingContext(ctx, "authorization"))
	return s.Services.Call(ctx, procedure, info, &serverCall{ctx: ctx, stream: stream, codec: s.Codec})
}

// convertToStatus reveals, as Connect's own transports do, only the text of an error that is meant for the caller.
func convertToStatus(err error) error {
	switch public, isPublic := errors.AsType[*connect.Error](err); {
	case err == nil:
		return nil
	case isPublic && !public.IsRemote():
		return status.Error(codes.Code(public.Code()), public.Message())
	default:
		return status.Error(status.FromContextError(err).Code(), "")
	}
}

// convertFromStatus returns any other error unchanged.
func convertFromStatus(ctx context.Context, err error) error {
	if outcome, isStatus := status.FromError(err); err != nil && isStatus {
		return connect.NewError(connect.Code(outcome.Code()), outcome.Message()).WithCause(ctx.Err()).WithRemote()
	}
	return err
}

// serverCall is a connect.ServerStream. It is also the buffer pool of its response, by which it learns that
// grpc-go has written or discarded that.
type serverCall struct {
	mem.NopBufferPool
	ctx      context.Context
	stream   grpc.ServerStream
	codec    connect.Codec
	released chan struct{}
}

func (c *serverCall) Put(*[]byte) { close(c.released) }

func (c *serverCall) SendHeaders() error { return nil }

// requestReader is the part of grpc-go's transport stream that RecvMsg reads from. RecvMsg itself would answer an oversized
// request with resource_exhausted, which tells the caller to retry.
type requestReader interface {
	ReadMessageHeader(header []byte) error
	Read(size int) (mem.BufferSlice, error)
}

func readRequest(reader requestReader) ([]byte, error) {
	var header [5]byte // The compression flag and the size.
	if err := reader.ReadMessageHeader(header[:]); errors.Is(err, io.EOF) || header[0] != 0 {
		return nil, errRequestCount
	} else if err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(header[1:])
	if size > MaxRequestBytes {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "the request is larger than this port's limit of %d bytes: send it to the API port", MaxRequestBytes)
	}
	data, err := reader.Read(int(size))
	if err != nil {
		return nil, err
	}
	defer data.Free()
	if err := reader.ReadMessageHeader(header[:]); !errors.Is(err, io.EOF) {
		return nil, cmp.Or(err, error(errRequestCount))
	}
	return data.Materialize(), nil
}

func (c *serverCall) Receive(message any) error {
	data, err := readRequest(grpc.ServerTransportStreamFromContext(c.stream.Context()).(requestReader))
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return connect.NewError(connect.CodeInvalidArgument, "the request is truncated")
	} else if err != nil {
		return convertFromStatus(c.ctx, err)
	}
	return decodeMessage(c.ctx, c.codec, mem.BufferSlice{mem.SliceBuffer(data)}, message)
}

// Send waits until the response is written. grpc-go queues one of any size, so a caller that reads nothing
// would otherwise hold memory after the end of its call.
func (c *serverCall) Send(message any) error {
	buffer := bytes.NewBuffer(make([]byte, 0, minResponseCapacity))
	if err := c.codec.MarshalWrite(c.ctx, buffer, message); err != nil {
		return err
	}
	c.released = make(chan struct{})
	if err := c.stream.SendMsg(&mem.BufferSlice{mem.NewBuffer(new(buffer.Bytes()), c)}); err != nil {
		return convertFromStatus(c.ctx, err)
	}
	select {
	case <-c.released:
		return nil
	case <-c.ctx.Done():
		return c.ctx.Err()
	}
}
