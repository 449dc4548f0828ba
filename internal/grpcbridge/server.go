package grpcbridge

import (
	"context"
	"errors"
	"log/slog"
	"runtime/debug"

	"connectrpc.com/connect/v2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// NewServer returns a server of the methods of services. Of a request's headers, they get only Authorization.
func NewServer(services *connect.Server, binary connect.Codec, maxRequestBytes int, logger *slog.Logger, options ...grpc.ServerOption) *grpc.Server {
	hasRequestStream := map[string]bool{}
	for spec := range services.Specs() {
		hasRequestStream[spec.Procedure] = spec.StreamType&connect.StreamTypeClient != 0
	}
	serveCall := func(_ any, stream grpc.ServerStream) (err error) {
		procedure, _ := grpc.MethodFromServerStream(stream)
		defer func() {
			if cause := recover(); cause != nil {
				logger.Error("call panicked", "procedure", procedure, "cause", cause, "stack", string(debug.Stack()))
				err = status.Error(codes.Internal, "")
			}
		}()
		info := new(connect.CallInfo)
		info.RequestHeader().SetValues("Authorization", metadata.ValueFromIncomingContext(stream.Context(), "authorization"))
		var call connect.ServerStream = singleRequestCall{serverStream{stream}}
		if hasRequestStream[procedure] {
			call = requestStreamCall{serverStream{stream}, codec{binary}, maxRequestBytes}
		}
		return convertToStatus(services.Call(stream.Context(), procedure, info, call))
	}
	return grpc.NewServer(append(options, grpc.MaxRecvMsgSize(maxRequestBytes), grpc.ForceServerCodecV2(codec{binary}), grpc.UnknownServiceHandler(serveCall))...)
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

// convertFromStatus returns any other error, such as io.EOF, unchanged.
func convertFromStatus(ctx context.Context, err error) error {
	if outcome, isStatus := status.FromError(err); err != nil && isStatus {
		return connect.NewError(connect.Code(outcome.Code()), outcome.Message()).WithCause(ctx.Err()).WithRemote()
	}
	return err
}

func receiveMessage(ctx context.Context, stream interface{ RecvMsg(any) error }, message any) error {
	incoming := incomingMessage{message: message}
	if err := stream.RecvMsg(&incoming); err != nil {
		return convertFromStatus(ctx, err)
	}
	return incoming.err
}

// serverStream is the sending side of a connect.ServerStream.
type serverStream struct{ grpc.ServerStream }

// Send waits until a large message is written. grpc-go queues a call's first message whatever its size, so a
// caller that reads nothing would otherwise hold memory outside the limits on open calls.
func (s serverStream) Send(message any) error {
	outgoing := outgoingMessage{message: message}
	if err := s.SendMsg(&outgoing); err != nil || outgoing.released == nil {
		return convertFromStatus(s.Context(), err)
	}
	select {
	case <-outgoing.released:
		return nil
	case <-s.Context().Done():
		return s.Context().Err()
	}
}

func (s serverStream) SendHeaders() error { return convertFromStatus(s.Context(), s.SendHeader(nil)) }
