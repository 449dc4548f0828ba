package gateway

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/nodepool"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/peers"
	"github.com/pollard-pay/pollard/internal/shard/query"
	"github.com/pollard-pay/pollard/test/knownbug"
)

// remoteShardNode has no replica. It encodes each query as the peer transport does, and gives one answer to all.
type remoteShardNode struct {
	fakeNode
	answer *wire.ShardAnswer
}

func (n *remoteShardNode) Query(_ block.ShardID, _ block.Height, request *wire.ShardQuery, _ query.Options, done func(*wire.ShardAnswer, error)) {
	_, err := proto.Marshal(request)
	done(n.answer, err)
}

func newRemoteShardFixture(t *testing.T, answer *wire.ShardAnswer) *fixture {
	f := newFixtureWithoutServer(t, &remoteShardNode{answer: answer})
	f.startServer(t)
	return f
}

func TestKnownBugStatementFilterThatIsNotUTF8IsInvalid(t *testing.T) {
	f := newRemoteShardFixture(t, &wire.ShardAnswer{Statement: &wire.StatementPage{AccountExists: true}})
	for _, request := range []*pollardv1.ListEntriesRequest{{Account: 1, Reference: new("cafe")}, {Account: 1, ExternalId: new("cafe")}} {
		encoded, err := proto.Marshal(request)
		requireNoError(t, err)
		statusCode, answer := f.post(t, "read", "ListEntries", "application/proto", strings.Replace(string(encoded), "cafe", "café"[:4], 1))
		if statusCode != http.StatusBadRequest {
			err = fmt.Errorf("the answer is %d %s, expected invalid_argument", statusCode, answer)
		}
		knownbug.ExpectFailure(t, "the answer is 503 .*invalid UTF-8", err)
	}
}

func TestKnownBugTooManyTotalsIsAPermanentError(t *testing.T) {
	answer := new(wire.ShardAnswer)
	for index := range uint32(query.MaxTotals + 1) {
		answer.Totals = append(answer.Totals, &wire.Total{Asset: index % 2, Code: index / 2, AccountCount: 1})
	}
	_, callError := newRemoteShardFixture(t, answer).newClient("read").GetTotals(t.Context(), new(pollardv1.GetTotalsRequest))
	var err error
	if callError != nil && !nodepool.IsPermanent(callError) {
		err = fmt.Errorf("the SDK retries the error %w", callError)
	}
	knownbug.ExpectFailure(t, "resource_exhausted: the ledger has more than 65536 pairs", err)
}

func TestKnownBugQueryStringIsChargedToItsCall(t *testing.T) {
	const queryBytes = 60_000
	f := newFixture(t)
	transfer := fmt.Sprintf(`"id": %q, "from": %d, "to": 2, "amount": 1`, testID, stalledAccount)
	request := f.newRequest(t, "transfer", "CreateTransfers?"+strings.Repeat("q", queryBytes), "application/json", strings.NewReader(wrapTransfer(transfer)))
	results := make(chan error, 1)
	go func() {
		response, err := f.server.Client().Do(request)
		if err == nil {
			err = response.Body.Close()
		}
		results <- err
	}()
	waitUntil(t, "the call is refused or waits for its receipt", func() bool {
		operations, _ := f.node.takeOperations()
		return len(operations)+len(results) > 0
	})
	var err error
	if chargedBytes := f.getUsedRatio(t, "submissions") * testMemoryBytes; len(results) == 0 && chargedBytes < queryBytes {
		err = fmt.Errorf("the open call is charged %.0f bytes, expected at least the %d of its query string", chargedBytes, queryBytes)
	}
	f.node.resume()
	requireNoError(t, <-results)
	knownbug.ExpectFailure(t, "the open call is charged", err)
}

// The planted panic is in the task that unaryCall.complete posts to the loop.
func TestKnownBugPanicInAPostedTaskEndsItsCall(t *testing.T) {
	f, panics := newFixtureWithoutServer(t, new(fakeNode)), make(chan struct{}, 1)
	f.gateway.policies[pollardv1connect.LedgerServiceCreateTransfersProcedure].duration = prometheus.ObserverFunc(func(float64) {
		select {
		case panics <- struct{}{}:
		default:
		}
		panic("planted")
	})
	f.startServer(t)
	results := make(chan error, 1)
	go func() {
		_, err := f.newClient("transfer").CreateTransfers(t.Context(), &pollardv1.CreateTransfersRequest{Transfers: newTransfers(1)})
		results <- err
	}()
	<-panics
	var err error
	select {
	case callError := <-results:
		t.Logf("the call ended with the error %v", callError)
	case <-time.After(time.Second):
		err = errors.New("the call is still open after the panic, expected an error or a closed connection")
	}
	knownbug.ExpectFailure(t, "still open after the panic", err)
}

func TestKnownBugRecoveredNodeEndsRelayedStreamsAsUnavailable(t *testing.T) {
	slow, peer := newFixture(t), newFixture(t)
	slow.slowDown(peer.server.URL)
	waitUntil(t, "the node relays", slow.gateway.relay.IsRelaying)
	stream := openStalledStream(t, slow)
	slow.condition.Store(new(peers.Condition))
	var err error
	if _, streamError := readStream(stream); connect.CodeOf(streamError) != connect.CodeUnavailable {
		err = fmt.Errorf("the stream ended with %w, expected unavailable", streamError)
	}
	knownbug.ExpectFailure(t, "the stream ended with internal", err)
}
