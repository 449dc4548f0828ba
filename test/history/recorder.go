package history

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
)

const (
	// attemptTimeout bounds one attempt of a call that is retried.
	attemptTimeout = 6 * time.Second
	retryInterval  = 100 * time.Millisecond
)

type service = pollardv1connect.LedgerServiceClient

// Config is the content of client.json. The token needs the admin scope.
type Config struct {
	Endpoints     []string `json:"endpoints"`
	Token         string   `json:"token"`
	CACertificate string   `json:"ca_certificate"`
}

// LoadConfig reads a client.json.
func LoadConfig(path string) (config Config, err error) {
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, &config)
	}
	if err != nil {
		return config, fmt.Errorf("client config %q: %w", path, err)
	}
	return config, nil
}

// recorder has one generated client per node, and appends their calls to a Record.
type recorder struct {
	transports []*mixedTransport
	nodes      []service
	callsMutex sync.Mutex
	record     *Record
}

func newRecorder(config Config) (*recorder, error) {
	if len(config.Endpoints) == 0 {
		return nil, errors.New("client config: endpoints is empty")
	}
	r := &recorder{record: &Record{FormatVersion: recordFormatVersion, StartedAt: time.Now()}}
	for _, endpoint := range config.Endpoints {
		transport, err := newMixedTransport(config, endpoint)
		if err != nil {
			r.closeConnections()
			return nil, fmt.Errorf("client config: %w", err)
		}
		r.transports = append(r.transports, transport)
		r.nodes = append(r.nodes, pollardv1connect.NewLedgerServiceClient(connect.NewClient(transport)))
	}
	return r, nil
}

func (r *recorder) closeConnections() {
	for _, transport := range r.transports {
		transport.closeConnections()
	}
}

// ListCalls returns the calls that have ended so far. The caller must not modify them.
func (r *recorder) ListCalls() []*Call {
	r.callsMutex.Lock()
	defer r.callsMutex.Unlock()
	return r.record.Calls
}

// GetTime returns the current time on the scale of Call.Start.
func (r *recorder) GetTime() time.Duration { return time.Since(r.record.StartedAt) }

// GetClient returns the client of an endpoint. Calls through it are not recorded.
func (r *recorder) GetClient(node int) pollardv1connect.LedgerServiceClient { return r.nodes[node] }

func (r *recorder) drawNode() int { return rand.IntN(len(r.nodes)) }

func (r *recorder) beginCall(node int, request proto.Message) Call {
	return Call{Node: node, Start: r.GetTime(), Request: Message{request}}
}

func (r *recorder) endCall(call Call, response proto.Message, err error) {
	if err != nil {
		call.ErrorCode, call.Error = connect.CodeOf(err).String(), err.Error()
	} else {
		call.Response = Message{response}
	}
	r.callsMutex.Lock()
	defer r.callsMutex.Unlock()
	call.End = r.GetTime()
	r.record.Calls = append(r.record.Calls, &call)
}

type unlimitedAttemptsKey struct{}

// withoutAttemptTimeout lets each call last as long as ctx, so that it succeeds on a cluster of any latency.
func withoutAttemptTimeout(ctx context.Context) context.Context {
	return context.WithValue(ctx, unlimitedAttemptsKey{}, true)
}

// callUnary makes one attempt and records it.
func callUnary[Request, Response proto.Message](ctx context.Context, r *recorder, node int,
	method func(service, context.Context, Request) (Response, error), request Request,
) (Response, error) {
	if ctx.Value(unlimitedAttemptsKey{}) == nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
	}
	call := r.beginCall(node, request)
	response, err := method(r.nodes[node], ctx, request)
	r.endCall(call, response, err)
	return response, err
}

// retryOnAnyNode calls attempt with random nodes until it succeeds or ctx ends.
func (r *recorder) retryOnAnyNode(ctx context.Context, attempt func(node int) error) error {
	var lastError error
	for ctx.Err() == nil {
		err := attempt(r.drawNode())
		if err == nil {
			return nil
		}
		if lastError == nil || ctx.Err() == nil {
			lastError = err
		}
		time.Sleep(retryInterval)
	}
	return errors.Join(ctx.Err(), lastError)
}
