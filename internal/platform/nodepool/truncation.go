package nodepool

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"path"
	"slices"
	"sync/atomic"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"google.golang.org/protobuf/encoding/protowire"
)

var errUnknownLength = errors.New("the response has no Content-Length, so a proxy may have truncated it")

// batchMethods have their elements in field 1 of the request, and a receipt for each in the response's only field.
var batchMethods = []string{"CreateTransfers", "CancelTransfers", "FreezeAccounts", "UnfreezeAccounts", "SetAccountLimits", "SetAccountCodes", "CloseAccounts"}

// truncationGuard checks the unary Connect responses that have no Content-Length, as the large ones of older nodes do.
// A proxy can end such an HTTP/2 response early without an error. net/http detects every other truncation.
type truncationGuard struct {
	client connecthttp.HTTPClient
	// framed is preferred with the gRPC-Web protocol, which marks the end of a response and needs no HTTP trailers.
	preferred, framed connect.Transport
	// needsFraming is set by the first binary response without a Content-Length.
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
	getRequestBody := request.GetBody // singleAttemptClient clears it.
	response, err := g.client.Do(request)
	if err != nil || response.StatusCode != http.StatusOK || response.ProtoMajor < 2 || response.Header.Get("Content-Length") != "" {
		return response, err
	}
	contentType := response.Header.Get("Content-Type")
	if contentType != "application/proto" && contentType != "application/json" {
		return response, nil
	}
	// Connect applies the size limit.
	body, err := io.ReadAll(io.LimitReader(response.Body, maxResponseBytes+1))
	_ = response.Body.Close()
	if err != nil {
		return nil, err
	}
	if contentType == "application/proto" {
		// A prefix that ends between two fields is a valid message.
		g.needsFraming.Store(true)
		if !hasEveryReceipt(request.URL.Path, getRequestBody, body) {
			return nil, errUnknownLength
		}
	} else if len(body) <= maxResponseBytes && !json.Valid(body) {
		// Connect reports a prefix as a permanent decoding error.
		return nil, errors.New("the response is not complete JSON")
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}

// hasEveryReceipt reports whether response is the complete one of a batch. A resend would turn its refusals into unknown outcomes.
func hasEveryReceipt(procedure string, getRequestBody func() (io.ReadCloser, error), response []byte) bool {
	if getRequestBody == nil || !slices.Contains(batchMethods, path.Base(procedure)) {
		return false
	}
	reader, err := getRequestBody()
	if err != nil {
		return false
	}
	defer reader.Close()
	request, err := io.ReadAll(reader)
	count := countElements(request)
	return err == nil && count > 0 && count == countElements(response)
}

// countElements returns how often field 1 occurs in message, or -1 if that ends within a field.
func countElements(message []byte) (count int) {
	for len(message) > 0 {
		number, _, length := protowire.ConsumeField(message)
		if length < 0 {
			return -1
		}
		message = message[length:]
		if number == 1 {
			count++
		}
	}
	return count
}
