// Package resendrules states the SDKs' resend rules as data, and runs them on the Go SDK. sdk/typescript runs the same files.
// answers.json names the receipts that the cases of cases.json use. errors.json says what each code of a failed call means, and
// internal/gateway runs it too.
package resendrules

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"google.golang.org/protobuf/encoding/protojson"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/client"
)

// testCase is one batch. The amount of each transfer is its index plus 1.
type testCase struct {
	Name string
	// Payers has the payer of each transfer. The default is one transfer of account 1.
	Payers []uint64
	// Linked has the indexes of the transfers that are linked to the next.
	Linked []int
	// Attempts has every request that the SDK must send.
	Attempts []attempt
	// Expected has the status that the caller gets for each transfer.
	Expected []string
}

// attempt has one of Answers, Error and Abort.
type attempt struct {
	// Sent has the indexes that the request must have. The default is all.
	Sent []int
	// MinDelayMs is the least time since the previous request.
	MinDelayMs int64
	Answers    []string
	// Error is the code with which the node fails the call.
	Error connect.Code
	// Abort makes the caller end the call while the node has the request.
	Abort bool
}

// errorRule is a row of errors.json.
type errorRule struct {
	Code connect.Code
	// HadNoEffect means that a unary call with this code has had no effect. IsResent means that the SDKs send it again.
	HadNoEffect, IsResent bool
	// EndsAnsweredStream means that the unanswered transfers of a stream with this code have had none either.
	EndsAnsweredStream bool
}

// listErrorCases returns, for each rule, a case with its code as the first answer and one with it after an unknown status.
func listErrorCases(rules []errorRule) (cases []testCase) {
	for _, rule := range rules {
		attempts, expected := []attempt{{Error: rule.Code}}, "unknown"
		if rule.IsResent {
			attempts = append(attempts, attempt{Answers: []string{"refused"}})
		}
		if rule.HadNoEffect {
			expected = "refused"
		}
		afterDoubt := append([]attempt{{Answers: []string{"unknown"}}}, attempts...)
		cases = append(cases, testCase{Name: rule.Code.String() + " first", Attempts: attempts, Expected: []string{expected}},
			testCase{Name: rule.Code.String() + " after doubt", Attempts: afterDoubt, Expected: []string{"unknown"}})
	}
	return cases
}

// scriptedNode answers the attempts of one case.
type scriptedNode struct {
	pollardv1connect.UnimplementedLedgerServiceHandler
	t         *testing.T
	answers   map[string]json.RawMessage
	transfers []client.Transfer
	abortCall context.CancelFunc

	mutex             sync.Mutex
	remainingAttempts []attempt
	lastRequestAt     time.Time
}

func (*scriptedNode) GetRouting(context.Context, *pollardv1.GetRoutingRequest) (*pollardv1.GetRoutingResponse, error) {
	return &pollardv1.GetRoutingResponse{ChainId: "scripted", ShardCount: 1, Shards: []*pollardv1.ShardRoute{{Epoch: 1}}}, nil
}

func (n *scriptedNode) CreateTransfers(ctx context.Context, request *pollardv1.CreateTransfersRequest) (*pollardv1.CreateTransfersResponse, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if len(n.remainingAttempts) == 0 {
		n.t.Errorf("the SDK sent the unexpected request %v", request)
		return nil, connect.NewError(connect.CodeInvalidArgument, "the case has no further attempt")
	}
	next := n.remainingAttempts[0]
	n.remainingAttempts = n.remainingAttempts[1:]
	n.checkRequest(next, request)
	if next.Abort {
		n.abortCall()
		return nil, connect.NewError(connect.CodeUnavailable, "the caller has left")
	}
	if next.Error != 0 {
		return nil, connect.NewError(next.Error, "scripted")
	}
	response := new(pollardv1.CreateTransfersResponse)
	for _, name := range next.Answers {
		receipt := new(pollardv1.Receipt)
		if err := protojson.Unmarshal(n.answers[name], receipt); err != nil {
			n.t.Errorf("answer %q: %v", name, err)
		}
		response.Receipts = append(response.Receipts, receipt)
	}
	return response, ctx.Err()
}

func (n *scriptedNode) checkRequest(expected attempt, request *pollardv1.CreateTransfersRequest) {
	if delay := time.Since(n.lastRequestAt); delay.Milliseconds() < expected.MinDelayMs {
		n.t.Errorf("the resend came after %s, expected at least %d ms", delay, expected.MinDelayMs)
	}
	n.lastRequestAt = time.Now()
	var actualIDs, expectedIDs []string
	for _, transfer := range request.Transfers {
		actualIDs = append(actualIDs, transfer.Id)
	}
	for index, transfer := range n.transfers {
		if expected.Sent == nil || slices.Contains(expected.Sent, index) {
			expectedIDs = append(expectedIDs, transfer.ID.String())
		}
	}
	if !slices.Equal(actualIDs, expectedIDs) {
		n.t.Errorf("the request has the IDs %v, expected %v", actualIDs, expectedIDs)
	}
}

func readJSON[Value any](t *testing.T, path string) (value Value) {
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, &value)
	}
	if err != nil {
		t.Fatal(err)
	}
	return value
}

func connectToNode(t *testing.T, node pollardv1connect.LedgerServiceHandler, viaProxy bool, options client.Options) *client.Client {
	service, mux := connect.NewServer(), http.NewServeMux()
	pollardv1connect.RegisterLedgerServiceHandler(service, node)
	connecthttp.Mount(mux, service)
	server := httptest.NewUnstartedServer(mux)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	ledger, err := client.New(client.Config{Endpoints: []string{server.URL}, Token: "token", ViaProxy: viaProxy}, options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { ledger.Close() })
	return ledger
}

func TestGoSDKFollowsTheResendRules(t *testing.T) {
	answers := readJSON[map[string]json.RawMessage](t, "answers.json")
	for _, test := range slices.Concat(readJSON[[]testCase](t, "cases.json"), listErrorCases(readJSON[[]errorRule](t, "errors.json"))) {
		t.Run(test.Name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			node := &scriptedNode{t: t, answers: answers, abortCall: cancel, remainingAttempts: test.Attempts}
			if test.Payers == nil {
				test.Payers = []uint64{1}
			}
			for index, payer := range test.Payers {
				node.transfers = append(node.transfers, client.Transfer{
					ID: client.NewID(), From: payer, To: 9, Amount: uint64(index + 1), Linked: slices.Contains(test.Linked, index),
				})
			}
			receipts, err := connectToNode(t, node, true, client.Options{}).CreateTransfers(ctx, node.transfers, client.SubmitOptions{})
			var statuses []string
			for _, receipt := range receipts {
				statuses = append(statuses, strings.ToLower(strings.TrimPrefix(receipt.Status.String(), "STATUS_")))
			}
			node.mutex.Lock()
			defer node.mutex.Unlock()
			if !slices.Equal(statuses, test.Expected) || len(node.remainingAttempts) > 0 {
				t.Errorf("got %v and the error %v with %d attempts left, expected %v", statuses, err, len(node.remainingAttempts), test.Expected)
			}
		})
	}
}
