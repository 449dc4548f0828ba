package relay

import (
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
)

type failingTransport struct{}

func (failingTransport) RoundTrip(*http.Request) (*http.Response, error) { return nil, net.ErrClosed }

// disconnectedWriter is the response of a caller that has left.
type disconnectedWriter struct{ http.ResponseWriter }

func (disconnectedWriter) Write([]byte) (int, error) { return 0, net.ErrClosed }

func TestFailedRelayOfAnAbandonedStreamDoesNotPanic(t *testing.T) {
	p := startPeer("https://node-2", failingTransport{}, nil, slog.New(slog.DiscardHandler))
	defer p.endCalls()
	request := httptest.NewRequest(http.MethodPost, "/pollard.v1.LedgerService/SubmitTransfers", nil)
	request.Header.Set("Content-Type", "application/connect+proto")
	defer func() {
		if cause := recover(); cause != nil {
			t.Errorf("the handler panicked: %v", cause)
		}
	}()
	p.newHandler(true).ServeHTTP(disconnectedWriter{httptest.NewRecorder()}, request)
}
