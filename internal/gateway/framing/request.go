package framing

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/internal/platform/callserver"
)

// These are the greatest numbers that the timeout headers may have.
const maxGRPCTimeout, maxConnectTimeout = 99_999_999, 9_999_999_999

// fieldBytes is the memory of a header without its text, in a list that has grown.
const fieldBytes = 56

// Request is what the headers of a unary call say.
type Request struct {
	Protocol *Protocol
	// Timeout is 0 for a call without a deadline.
	Timeout time.Duration
	// Authorization and Replay are the values of those headers.
	Authorization, Replay string
	// HeaderBytes is the memory of all fields.
	HeaderBytes int
}

// ParseRequest reads the headers of a POST request over HTTP/protoMajor. It returns false if only Connect's handler can answer it.
func ParseRequest(header []callserver.Field, protoMajor int) (request Request, isSupported bool) {
	var contentType, grpcTimeout, connectTimeout string
	// The first value of a repeated header counts.
	for _, field := range slices.Backward(header) {
		request.HeaderBytes += fieldBytes + len(field.Name) + len(field.Value)
		switch field.Name {
		case "content-type":
			contentType = field.Value
		case "authorization":
			request.Authorization = field.Value
		case "pollard-replay":
			request.Replay = field.Value
		case "grpc-timeout":
			grpcTimeout = field.Value
		case "connect-timeout-ms":
			connectTimeout = cmp.Or(field.Value, "empty") // An empty value is an error only here.
		case "content-encoding", "grpc-encoding":
			if field.Value != connect.CompressionNameIdentity {
				return request, false
			}
		case "connect-protocol-version":
			if field.Value != "1" {
				return request, false
			}
		}
	}
	request.Protocol = findProtocol(contentType)
	if request.Protocol == nil {
		request.Protocol = findProtocol(ParseMediaType(contentType))
	}
	switch {
	case request.Protocol == nil || request.Protocol.family == familyGRPC && protoMajor < 2:
		return request, false
	case request.Protocol.family == familyConnect && connectTimeout != "":
		request.Timeout = parseTimeout(connectTimeout, maxConnectTimeout, time.Millisecond)
	case request.Protocol.family != familyConnect && grpcTimeout != "":
		last := len(grpcTimeout) - 1
		request.Timeout = parseTimeout(grpcTimeout[:last], maxGRPCTimeout, grpcTimeoutUnits[grpcTimeout[last]])
	default:
		return request, true
	}
	return request, request.Timeout > 0
}

var grpcTimeoutUnits = [256]time.Duration{
	'n': time.Nanosecond, 'u': time.Microsecond, 'm': time.Millisecond, 'S': time.Second, 'M': time.Minute, 'H': time.Hour,
}

// parseTimeout returns 0 for a timeout that is invalid or overflows.
func parseTimeout(digits string, maxCount uint64, unit time.Duration) time.Duration {
	count, err := strconv.ParseUint(digits, 10, 64)
	if err != nil || unit == 0 || len(digits) > len("9999999999") || count > min(maxCount, math.MaxInt64/uint64(unit)) {
		return 0
	}
	return time.Duration(count) * unit
}
