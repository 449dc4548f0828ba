package callclient

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
)

// testTimeout only ends a test that hangs.
const testTimeout = 30 * time.Second

// forEachVersion runs test with a client of 2 connections to net/http's server, which allows 3 streams on each.
func forEachVersion(t *testing.T, handler http.HandlerFunc, test func(*testing.T, *Client, context.CancelFunc)) {
	for name, protocol := range map[string]Protocol{"HTTP2": ProtocolJSON, "HTTP1": ProtocolJSONOverHTTP1} {
		t.Run(name, func(t *testing.T) {
			server := httptest.NewUnstartedServer(handler)
			server.EnableHTTP2, server.Config.HTTP2 = protocol == ProtocolJSON, &http.HTTP2Config{MaxConcurrentStreams: 3}
			server.StartTLS()
			defer server.Close()
			endpoint, _ := url.Parse(server.URL)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			roots := server.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs
			test(t, New(ctx, endpoint, Options{Protocol: protocol, RootCAs: roots, ConnectionCount: 2}), cancel)
		})
	}
}

func runCall(c *Client, procedure, request string, timeout time.Duration) (response string, err error) {
	var done sync.WaitGroup
	done.Add(1)
	c.Send(&Call{Procedure: procedure, Request: []byte(request), Timeout: timeout, Done: func(body []byte, failure error) {
		response, err = string(body), failure
		done.Done()
	}})
	done.Wait()
	return response, err
}

func TestCallsBeyondTheServersLimitsWaitAndGetTheirOwnResponses(t *testing.T) {
	forEachVersion(t, func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		_, _ = writer.Write(body)
	}, func(t *testing.T, c *Client, _ context.CancelFunc) {
		var calls sync.WaitGroup
		// The requests together exceed the connections' windows.
		for index := range 500 {
			calls.Go(func() {
				request := fmt.Sprintf("%10000d", index)
				if response, err := runCall(c, "/echo", request, testTimeout); response != request {
					t.Errorf("call %d got %d other bytes, with error %v", index, len(response), err)
				}
			})
		}
		calls.Wait()
	})
}

func TestConnectionThatTheServerRetiresIsReplaced(t *testing.T) {
	forEachVersion(t, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Connection", "close") // In HTTP/2 it causes GOAWAY.
	}, func(t *testing.T, c *Client, _ context.CancelFunc) {
		for answerCount := 0; answerCount < 6; {
			// A call can cross a GOAWAY frame.
			if _, err := runCall(c, "/", "", testTimeout); err == nil {
				answerCount++
			} else if connect.CodeOf(err) != connect.CodeUnavailable {
				t.Fatal(err)
			}
		}
	})
}

func TestTimeoutAndCloseEndOpenAndQueuedCalls(t *testing.T) {
	var openCount atomic.Int64
	forEachVersion(t, func(_ http.ResponseWriter, request *http.Request) {
		openCount.Add(1)
		defer openCount.Add(-1)
		<-request.Context().Done()
	}, func(t *testing.T, c *Client, closeClient context.CancelFunc) {
		waitForOpenCalls := func(isExpected func(int64) bool) {
			for deadline := time.Now().Add(testTimeout); !isExpected(openCount.Load()); time.Sleep(time.Millisecond) {
				if time.Now().After(deadline) {
					t.Fatalf("the server has %d open calls", openCount.Load())
				}
			}
		}
		var calls sync.WaitGroup
		startCalls := func(timeout time.Duration, expected connect.Code) {
			for range 20 {
				calls.Go(func() {
					if _, err := runCall(c, "/", "", timeout); connect.CodeOf(err) != expected {
						t.Errorf("got error %v, expected %s", err, expected)
					}
				})
			}
		}
		startCalls(200*time.Millisecond, connect.CodeDeadlineExceeded)
		calls.Wait()
		waitForOpenCalls(func(count int64) bool { return count == 0 })
		startCalls(testTimeout, connect.CodeUnavailable)
		waitForOpenCalls(func(count int64) bool { return count > 0 })
		closeClient()
		calls.Wait()
	})
}
