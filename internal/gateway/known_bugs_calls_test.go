package gateway

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/prometheus/client_golang/prometheus"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/internal/shard/peers"
	"github.com/pollard-pay/pollard/test/knownbug"
)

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
