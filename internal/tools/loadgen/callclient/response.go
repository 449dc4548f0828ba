package callclient

import (
	"encoding/binary"
	"encoding/json"
	"net/http"
	"net/url"
	"strconv"

	"connectrpc.com/connect/v2"
)

// grpcPrefixBytes is the size of the compression flag and the length that precede a gRPC message.
const grpcPrefixBytes = 5

// response is what has arrived of a call's headers, body and trailers.
type response struct {
	status                  int
	grpcStatus, grpcMessage string
	body                    []byte
}

func (r *response) setHeader(name, value string) {
	switch name {
	case ":status":
		r.status, _ = strconv.Atoi(value) // A malformed status counts as a failure.
	case "grpc-status":
		r.grpcStatus = value
	case "grpc-message":
		r.grpcMessage = value
	}
}

// getMessage returns the encoded message of a complete response, or its error.
func (r *response) getMessage(protocol Protocol) ([]byte, error) {
	switch {
	case r.status != http.StatusOK:
		return nil, r.decodeHTTPError()
	case protocol != ProtocolGRPC:
		return r.body, nil
	case r.grpcStatus != "0":
		return nil, r.decodeGRPCError()
	case len(r.body) < grpcPrefixBytes || r.body[0] != 0 || int(binary.BigEndian.Uint32(r.body[1:])) != len(r.body)-grpcPrefixBytes:
		return nil, connect.Errorf(connect.CodeInternal, "the response of %d bytes is not one uncompressed gRPC message", len(r.body))
	}
	return r.body[grpcPrefixBytes:], nil
}

func (r *response) decodeHTTPError() error {
	var failure struct {
		Code    connect.Code `json:"code"`
		Message string       `json:"message"`
	}
	if json.Unmarshal(r.body, &failure) != nil || failure.Code == 0 {
		return connect.Errorf(connect.CodeUnknown, "the response has HTTP status %d and the body %.100q", r.status, r.body)
	}
	return connect.NewError(failure.Code, failure.Message).WithRemote()
}

func (r *response) decodeGRPCError() error {
	code, err := strconv.ParseUint(r.grpcStatus, 10, 32)
	if err != nil {
		return connect.Errorf(connect.CodeInternal, "the response has grpc-status %q", r.grpcStatus)
	}
	message, err := url.PathUnescape(r.grpcMessage)
	if err != nil {
		message = r.grpcMessage
	}
	return connect.NewError(connect.Code(code), message).WithRemote()
}
