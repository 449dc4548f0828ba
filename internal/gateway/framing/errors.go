package framing

import (
	"maps"
	"net/http"
	"slices"
	"strings"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"github.com/pollard-pay/pollard/internal/platform/callserver"
)

// maxCachedErrors exceeds the number of constant errors with which a node refuses calls.
const maxCachedErrors = 64

var errorWriter = connecthttp.NewErrorWriter()

// ErrorCache builds the responses of failed calls. Connect's own code encodes each error, with its details. A constant
// error, such as a refusal of an overloaded node, is encoded once. The zero value is ready for one goroutine.
type ErrorCache struct {
	responses map[errorKey]callserver.Response
}

type errorKey struct {
	protocol *Protocol
	err      *connect.Error
}

// BuildResponse returns the response that carries err. The caller must not modify it.
func (c *ErrorCache) BuildResponse(protocol *Protocol, err error) callserver.Response {
	public, isPublic := err.(*connect.Error) //nolint:errorlint // The pointer is the key.
	if !isPublic {
		return encodeError(protocol, err)
	}
	key := errorKey{protocol, public}
	response, exists := c.responses[key]
	if !exists {
		if c.responses == nil || len(c.responses) == maxCachedErrors {
			c.responses = make(map[errorKey]callserver.Response, maxCachedErrors)
		}
		response = encodeError(protocol, err)
		c.responses[key] = response
	}
	return response
}

func encodeError(protocol *Protocol, err error) callserver.Response {
	recorder := &responseRecorder{header: http.Header{}}
	request := &http.Request{Method: http.MethodPost, Header: http.Header{"Content-Type": {protocol.contentType}}}
	_ = errorWriter.Write(recorder, request, err) // The recorder never fails.
	trailerNames := strings.Split(recorder.header.Get("Trailer"), ",")
	recorder.header.Del("Trailer")
	for _, name := range slices.Sorted(maps.Keys(recorder.header)) {
		field := callserver.Field{Name: strings.ToLower(name), Value: recorder.header.Get(name)}
		if slices.Contains(trailerNames, name) {
			recorder.response.Trailer = append(recorder.response.Trailer, field)
		} else {
			recorder.response.Header = append(recorder.response.Header, field)
		}
	}
	return recorder.response
}

// responseRecorder is the http.ResponseWriter of encodeError.
type responseRecorder struct {
	header   http.Header
	response callserver.Response
}

func (r *responseRecorder) Header() http.Header { return r.header }

func (r *responseRecorder) WriteHeader(statusCode int) { r.response.Status = statusCode }

func (r *responseRecorder) Write(data []byte) (int, error) {
	r.response.Body = append(r.response.Body, data...)
	return len(data), nil
}
