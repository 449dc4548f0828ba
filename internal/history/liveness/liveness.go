// Package liveness lets a restore ask the nodes of the old cluster whether they still run, and at which height. That needs neither a token nor
// the history location.
package liveness

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/parallel"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	chainParameter = "chainId"
	writableHeader = "Pollard-Writable"
	progressHeader = "Pollard-Progress"
	// requestTimeout is what each restore waits for machines that are gone.
	requestTimeout = 5 * time.Second
	// confirmationTimeout allows for an election of the orderers, and leaves time to send the answer.
	confirmationTimeout = requestTimeout - time.Second
)

// State is what a node tells a restore.
type State struct {
	// IsWritable means that an ordering majority has confirmed that the node's cluster accepts operations.
	IsWritable bool
	// Progress is nil for a node of an earlier release.
	Progress *Progress
}

// Progress is how far a node has followed its chain.
type Progress struct {
	Generation block.Generation `json:"generation"`
	// Height is final. It is nil if the node has not reached the orderers since it started.
	Height *block.Height `json:"height,omitempty"`
}

// Answer is the state of the node at Endpoint.
type Answer struct {
	Endpoint string
	State
}

// WriteState extends the response to GET /healthz by the result of readState. Only a caller that knows chainID learns
// anything, or causes that call.
func WriteState(writer http.ResponseWriter, request *http.Request, chainID string, readState func(context.Context) State) {
	if request.URL.Query().Get(chainParameter) != chainID {
		return
	}
	ctx, cancel := context.WithTimeout(request.Context(), confirmationTimeout)
	defer cancel()
	state := readState(ctx)
	if state.IsWritable {
		writer.Header().Set(writableHeader, "true")
	}
	progress, _ := json.Marshal(state.Progress) // This type cannot fail.
	writer.Header().Set(progressHeader, string(progress))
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

// AskNodes returns the answers of those of endpoints at which a node of the chain chainID runs.
func AskNodes(ctx context.Context, endpoints []string, chainID string) []Answer {
	// A backup has no certificate authority. The request has no secret, and a forged answer can only refuse a restore.
	transport := &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	endpoints = slices.Compact(slices.Sorted(slices.Values(endpoints)))
	answers := make([]Answer, len(endpoints))
	_ = parallel.ForEach(len(endpoints), len(endpoints), func(index int) error { // An error is no answer.
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(endpoints[index], "/")+"/healthz?"+chainParameter+"="+chainID, nil)
		if err != nil {
			return err
		}
		response, err := transport.RoundTrip(request)
		if err != nil {
			return err
		}
		answer := &answers[index]
		answer.Endpoint, answer.IsWritable = endpoints[index], response.Header.Get(writableHeader) != ""
		if json.Unmarshal([]byte(response.Header.Get(progressHeader)), &answer.Progress) != nil {
			answer.Progress = nil
		}
		return response.Body.Close()
	})
	return slices.DeleteFunc(answers, func(answer Answer) bool { return answer.State == State{} })
}
