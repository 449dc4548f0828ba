package nodepool

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"sync/atomic"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
)

var errUnknownLength = errors.New("the response has no Content-Length, so a proxy may have truncated it")

// truncationGuard checks the unary Connect responses that have no Content-Length, as the large ones of older nodes do.
// A proxy can end such an HTTP/2 response early without an error. net/http detects every other truncation.
type truncationGuard struct {
	client connecthttp.HTTPClient
	// framed is preferred with the gRPC-Web protocol, which marks the end of a response and needs no HTTP trailers.
	preferred, framed connect.Transport
	// needsFraming is set by the first binary response that cannot be checked.
	needsFraming atomic.Bool
}

// NewClientStream implements connect.Transport.
func (g *truncationGuard) NewClientStream(ctx context.Context, spec connect.Spec) (connect.ClientStream, error) {
	if spec.StreamType == connect.StreamTypeUnary && g.needsFraming.Load() {
		return g.framed.NewClientStream(ctx, spec)
	}
	return g.preferred.NewClientStream(ctx, spec)
}

// Do implements connecthttp.HTTPClient. Connect reports its errors as unavailable, so the call is resent.
func (g *truncationGuard) Do(request *http.Request) (*http.Response, error) {
	response, err := g.client.Do(request)
	if err != nil || response.StatusCode != http.StatusOK || response.ProtoMajor < 2 || response.Header.Get("Content-Length") != "" {
		return response, err
	}
	switch response.Header.Get("Content-Type") {
	case "application/proto":
		// A prefix that ends between two fields is a valid message.
		g.needsFraming.Store(true)
		_ = response.Body.Close()
		return nil, errUnknownLength
	case "application/json":
		// Connect reports a prefix as a permanent decoding error. It also applies the size limit.
		body, err := io.ReadAll(io.LimitReader(response.Body, maxResponseBytes+1))
		if _ = response.Body.Close(); err != nil {
			return nil, err
		}
		if len(body) <= maxResponseBytes && !json.Valid(body) {
			return nil, errors.New("the response is not complete JSON")
		}
		response.Body = io.NopCloser(bytes.NewReader(body))
	}
	return response, nil
}
