// Package liveness lets a restore ask the nodes of the old cluster whether they still run. That needs neither a token nor
// the history location.
package liveness

import (
	"context"
	"crypto/tls"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/parallel"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	chainParameter = "chainId"
	writableHeader = "Pollard-Writable"
	// requestTimeout is what each restore waits for machines that are gone.
	requestTimeout = 5 * time.Second
	// confirmationTimeout allows for an election of the orderers, and leaves time to send the answer.
	confirmationTimeout = requestTimeout - time.Second
)

// MarkWritable extends the response to GET /healthz if isWritable confirms that the node's cluster can accept operations
// of the chain chainID. Only a caller that knows that ID learns anything, or causes a call of isWritable.
func MarkWritable(writer http.ResponseWriter, request *http.Request, chainID string, isWritable func(context.Context) bool) {
	if request.URL.Query().Get(chainParameter) != chainID {
		return
	}
	ctx, cancel := context.WithTimeout(request.Context(), confirmationTimeout)
	defer cancel()
	if isWritable(ctx) {
		writer.Header().Set(writableHeader, "true")
	}
}

// ListEndpoints returns the API addresses of the nodes of config.
func ListEndpoints(config *wire.Config) (endpoints []string) {
	for _, node := range config.GetNodes() {
		if node.GetEndpoint() != "" {
			endpoints = append(endpoints, node.GetEndpoint())
		}
	}
	return endpoints
}

// FindWritable returns those of endpoints at which a cluster can accept operations of the chain chainID.
func FindWritable(ctx context.Context, endpoints []string, chainID string) []string {
	// A backup has no certificate authority. The request has no secret, and a forged answer can only refuse a restore.
	transport := &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	endpoints = slices.Compact(slices.Sorted(slices.Values(endpoints)))
	writable := make([]string, len(endpoints))
	_ = parallel.ForEach(len(endpoints), len(endpoints), func(index int) error { // An error is no answer.
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(endpoints[index], "/")+"/healthz?"+chainParameter+"="+chainID, nil)
		if err != nil {
			return err
		}
		response, err := transport.RoundTrip(request)
		if err != nil {
			return err
		}
		if response.Header.Get(writableHeader) != "" {
			writable[index] = endpoints[index]
		}
		return response.Body.Close()
	})
	return slices.DeleteFunc(writable, func(endpoint string) bool { return endpoint == "" })
}
