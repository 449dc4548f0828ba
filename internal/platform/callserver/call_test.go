package callserver

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"
)

func TestConcurrentCallsGetTheirOwnBodies(t *testing.T) {
	forEachVariant(t, func(t *testing.T, v variant) {
		owner := newTestOwner()
		client := owner.start(t, Options{LoopCount: 2}).newClient(t, v)
		var workers sync.WaitGroup
		for worker := range 16 {
			workers.Go(func() {
				source := rand.NewChaCha8([32]byte{byte(worker)})
				random := rand.New(source)
				for range 40 {
					sent := make([]byte, random.IntN(1<<random.IntN(21)))
					_, _ = source.Read(sent)
					path, body := []string{"/echo", "/trailer", "/handler", "/handover"}[random.IntN(4)], io.Reader(bytes.NewReader(sent))
					if random.IntN(2) == 0 {
						body = io.MultiReader(body) // Its length is unknown.
					}
					response, err := client.post(path, body)
					if err != nil || response.body != string(sent) || (path == "/trailer") != (response.trailer.Get("Grpc-Status") == "0") {
						t.Errorf("%s with %d bytes returned %d bytes, the trailer %v and the error %v", path, len(sent), len(response.body), response.trailer, err)
					}
				}
			})
		}
		workers.Wait()
		owner.waitForRelease(t)
	})
}

func TestRefusalPrecedesABodyOfAnySize(t *testing.T) {
	forEachVariant(t, func(t *testing.T, v variant) {
		client := newTestOwner().start(t, Options{}).newClient(t, v)
		for _, size := range []int{0, 100, maxDiscardedBytes - 1, maxDiscardedBytes + 1, len(largeBody)} {
			response, err := client.post("/refuse", bytes.NewReader(largeBody[:size]))
			requireNoError(t, err)
			requireEqual(t, fmt.Sprintf("the response to %d bytes", size), response.body, "refused")
		}
	})
}

func TestLargeHeadersPassInBothDirections(t *testing.T) {
	forEachVariant(t, func(t *testing.T, v variant) {
		client := newTestOwner().start(t, Options{}).newClient(t, v)
		request, _ := http.NewRequest(http.MethodGet, client.url+"/echo", nil)
		request.Header.Set("X-Echo", strings.Repeat("~", maxHeaderBytes-1000))
		response, err := client.send(request)
		requireNoError(t, err)
		requireEqual(t, "the header", response.header.Get("X-Echo"), request.Header.Get("X-Echo"))
	})
}

func TestContinueIsSentOnlyIfTheBodyIsRead(t *testing.T) {
	forEachVariant(t, func(t *testing.T, v variant) {
		client := newTestOwner().start(t, Options{}).newClient(t, v)
		for path, expected := range map[string]string{"/echo": "body", "/handler": "body", "/refuse": "refused"} {
			request, _ := http.NewRequest(http.MethodPost, client.url+path, strings.NewReader("body"))
			request.Header.Set("Expect", "100-continue")
			response, err := client.send(request)
			requireNoError(t, err)
			requireEqual(t, "the response of "+path, response.body, expected)
		}
	})
}

func TestReceiverLearnsOfCancellation(t *testing.T) {
	forEachVariant(t, func(t *testing.T, v variant) {
		owner := newTestOwner()
		client := owner.start(t, Options{}).newClient(t, v)
		ctx, cancel := context.WithCancel(t.Context())
		request, _ := http.NewRequestWithContext(ctx, http.MethodPost, client.url+"/hold", nil)
		go func() { _, _ = client.send(request) }()
		receiver := receive(t, owner.held)
		cancel()
		requireEqual(t, "the cause", receive(t, receiver.cancellations), ErrCanceled)
		requireEqual(t, "the number of open receivers before the answer", owner.openCount.Load(), 1)
		receiver.answer()
		owner.waitForRelease(t)
	})
}

func TestCallCanBeAnsweredAfterItsDeadline(t *testing.T) {
	forEachVariant(t, func(t *testing.T, v variant) {
		owner := newTestOwner()
		client := owner.start(t, Options{}).newClient(t, v)
		go func() {
			receiver := <-owner.held
			if cause := <-receiver.cancellations; cause != ErrDeadlineExceeded { //nolint:errorlint // The cause is not wrapped.
				t.Errorf("the cause is %v, expected %v", cause, ErrDeadlineExceeded)
			}
			receiver.answer()
		}()
		response, err := client.post("/deadline", nil)
		requireNoError(t, err)
		requireEqual(t, "the body", response.body, "late")
	})
}

func TestDeadlinesExpireInOrder(t *testing.T) {
	var deadlines deadlineHeap
	random, expected := rand.New(rand.NewPCG(1, 2)), map[*Call]int64{}
	calls := make([]Call, 50)
	for now := range int64(2000) {
		if call := &calls[random.IntN(len(calls))]; random.IntN(4) == 0 {
			deadlines.removeCall(call)
			delete(expected, call)
		} else {
			expected[call] = now + random.Int64N(100)
			deadlines.setDeadline(call, time.Unix(expected[call], 0))
		}
		deadlines.expireCalls(time.Unix(now, 0))
		for index := range calls {
			requireEqual(t, "whether the call has a deadline", calls[index].deadlinePosition != 0, expected[&calls[index]] > now)
		}
	}
}

func TestPanicOfACallbackClosesOnlyItsConnection(t *testing.T) {
	forEachVariant(t, func(t *testing.T, v variant) {
		server := newTestOwner().start(t, Options{LoopCount: 1})
		other := server.dial(t)
		if _, err := server.newClient(t, v).post("/panic", nil); err == nil || isTimeout(err) {
			t.Errorf("the error is %v, expected a closed connection", err)
		}
		other.writeText("GET /refuse HTTP/1.1\r\nHost: test\r\n\r\n")
		requireEqual(t, "the body", other.readHTTP1Response().body, "refused")
	})
}

func TestShutdownWaitsForOpenCalls(t *testing.T) {
	forEachVariant(t, func(t *testing.T, v variant) {
		owner := newTestOwner()
		server := owner.start(t, Options{})
		bodies, results, idle := make(chan string), make(chan error), server.dial(t)
		go func() {
			response, err := server.newClient(t, v).post("/hold", nil)
			bodies <- fmt.Sprint(response.body, err)
		}()
		receiver := receive(t, owner.held)
		go func() { results <- server.Shutdown(t.Context()) }()
		idle.waitForClose()
		receiver.answer()
		requireEqual(t, "the response", receive(t, bodies), "late<nil>")
		requireNoError(t, receive(t, results))
	})
}

func TestShutdownCancelsCallsAtItsDeadline(t *testing.T) {
	owner := newTestOwner()
	server := owner.start(t, Options{})
	requireNoError(t, server.dialHTTP2(t).writeHeaders(1, "/hold", true))
	receiver := receive(t, owner.held)
	ctx, cancel := context.WithTimeout(t.Context(), shortTimeout)
	defer cancel()
	requireEqual(t, "the error", server.Shutdown(ctx), context.DeadlineExceeded)
	requireEqual(t, "the cause", receive(t, receiver.cancellations), ErrCanceled)
	receiver.answer()
}
