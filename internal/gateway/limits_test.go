package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/encoding/protowire"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
)

func encodeField(number protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), value)
}

func TestNoListIsDecodedAboveItsLimit(t *testing.T) {
	f := newFixture(t)
	creditsField := new(pollardv1.Transfer).ProtoReflect().Descriptor().Fields().ByName("credits").Number()
	encodeSplit := func(creditCount int) []byte {
		return encodeField(1, bytes.Repeat(encodeField(creditsField, nil), creditCount))
	}
	jsonSplit := `{"credits":[` + strings.Repeat("{},", 999) + `{}]},`
	tests := []struct{ method, contentType, body, expected string }{
		{"CreateTransfers", "proto", string(encodeSplit(2_000_000)), "more than 524288 elements"},
		{"CreateTransfers", "proto", strings.Repeat(string(encodeSplit(1000)), 2000), "more than 524288 elements"},
		{"CreateTransfers", "proto", string(encodeSplit(8193)), "credits has 8193 elements"},
		{"GetAccounts", "proto", string(encodeField(1, bytes.Repeat([]byte{1}, 4_000_000))), "ids has 4000000 elements"},
		{"GetAccounts", "proto", strings.Repeat("\x08\x01", 2_000_000), "ids has 2000000 elements"},
		{"CreateTransfers", "json", `{"transfers":[{"credits":[` + strings.Repeat("{},", 999_999) + `{}]}]}`, "more than 524288 elements"},
		{"CreateTransfers", "json", `{"transfers":[` + strings.Repeat(jsonSplit, 1000), "more than 524288 elements"},
		{"GetAccounts", "json", `{"ids":[` + strings.Repeat("1,", 1_999_999), "ids has 2000000 elements"},
		{"GetAccounts", "json", strings.Repeat("[", 4_000_000), "levels deep"},
	}
	for _, test := range tests {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		code, answer := f.post(t, "admin", test.method, "application/"+test.contentType, test.body)
		runtime.ReadMemStats(&after)
		if allocated := after.TotalAlloc - before.TotalAlloc; code != http.StatusBadRequest || !strings.Contains(answer, test.expected) || allocated > 48<<20 {
			t.Errorf("answer is %d %s after allocating %d bytes, expected 400 with %q", code, answer, allocated, test.expected)
		}
	}
	f.requireLimited(t, admission.CauseElements)
}

func TestRateLimitAppliesWithinOneCall(t *testing.T) {
	f := newFixture(t)
	client := f.newClient("limited")
	response, err := client.CreateTransfers(t.Context(), &pollardv1.CreateTransfersRequest{Transfers: newTransfers(slices.Repeat([]uint64{1}, admission.MaxBatchSize)...)})
	requireNoError(t, err)
	requireOutcomes(t, response.GetReceipts()[:3], "FINAL FINAL REFUSED:rate_limited")
	if operations, _ := f.node.takeOperations(); len(operations) != 2 {
		t.Errorf("the node received %d operations, expected the 2 of the token's rate", len(operations))
	}
	_, err = client.GetTransfers(t.Context(), &pollardv1.GetTransfersRequest{Keys: slices.Repeat(testLookup.GetKeys(), 3)})
	requireCode(t, err, connect.CodeInvalidArgument)
	f.requireLimited(t, admission.CauseTokenRate)
}

func TestPollingDoesNotStarvePayments(t *testing.T) {
	f := newFixture(t)
	client := f.newClient("limited")
	var err error
	for err == nil {
		// An unrelated configuration change must not refill the bucket.
		f.chain.commit(func(*chain.View) {})
		f.chain.catchUp()
		_, err = client.GetTransfers(t.Context(), testLookup)
	}
	requireCode(t, err, connect.CodeResourceExhausted)
	_, err = f.newClient("read").GetTransfers(t.Context(), testLookup)
	requireNoError(t, err)
	f.requirePayment(t, "limited")
}

func TestTokenAtItsMemoryShareIsRefusedAlone(t *testing.T) {
	f := newFixture(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	stalled := &pollardv1.CreateTransfersRequest{Transfers: newTransfers(slices.Repeat([]uint64{stalledAccount}, admission.MaxBatchSize)...)}
	const callCount = testMemoryBytes / (admission.MaxBatchSize * admission.ElementBytes)
	errs := make(chan error, callCount)
	for range callCount {
		go func() {
			_, err := f.newClient("transfer").CreateTransfers(ctx, stalled)
			errs <- err
		}()
	}
	requireCode(t, <-errs, connect.CodeResourceExhausted)
	f.requireLimited(t, admission.CauseMemory)
	f.requirePayment(t, "admin")
	_, err := f.newClient("transfer").GetTransfers(t.Context(), testLookup)
	requireNoError(t, err)

	cancel()
	waitUntil(t, "the cancelled calls hold no memory", func() bool {
		f.node.resume()
		return f.getUsedRatio(t, "submissions") == 0
	})
}

func TestRequestBytesCountBeforeTheRequestIsComplete(t *testing.T) {
	f := newFixture(t)
	const callCount = testMemoryBytes / admission.MaxRequestBytes
	statusCodes := make(chan int, callCount)
	for range callCount {
		endless, closer := io.Pipe()
		defer closer.Close()
		request := f.newRequest(t, "transfer", "CreateTransfers", "application/json", struct {
			io.Reader
			io.Closer
		}{io.MultiReader(strings.NewReader(strings.Repeat(" ", admission.MaxRequestBytes/2)), endless), endless})
		go func() {
			if response, err := f.h2c.Do(request); err == nil {
				statusCodes <- response.StatusCode
				_ = response.Body.Close()
			}
		}()
	}
	if code := <-statusCodes; code != http.StatusTooManyRequests {
		t.Errorf("status is %d, expected 429", code)
	}
}

func (f *fixture) openUnreadStreams(t *testing.T, streamCount int) {
	f.node.discardsOperations = true
	request := &pollardv1.SubmitTransfersRequest{Transfers: newTransfers(slices.Repeat([]uint64{1}, 1024)...)}
	for range streamCount {
		stream, err := f.newClient("transfer").SubmitTransfers(t.Context())
		requireNoError(t, err)
		t.Cleanup(func() { _ = stream.Close() })
		go func() {
			for stream.Send(request) == nil {
			}
		}()
	}
}

func TestUnreadStreamsStopAtTheirShare(t *testing.T) {
	f := newFixture(t)
	f.openUnreadStreams(t, 8)
	waitUntil(t, "a stream waits for memory", func() bool { return f.getMetric(t, "pollard_api_limited_total", string(admission.CauseMemory)) > 0 })
	// On a busy machine, the streams have also used up this token's share of the CPU for a moment.
	var receipts []*pollardv1.Receipt
	waitUntil(t, "the node has CPU for the token", func() bool {
		response, err := f.newClient("transfer").CreateTransfers(t.Context(), &pollardv1.CreateTransfersRequest{Transfers: newTransfers(1)})
		requireNoError(t, err)
		receipts = response.GetReceipts()
		return receipts[0].GetMessage() != "this node is short of CPU"
	})
	requireOutcomes(t, receipts, "FINAL")
	if ratio := f.getUsedRatio(t, "submit_streams"); ratio > 0.6 {
		t.Errorf("one token's streams hold %v of the memory", ratio)
	}
}

func TestStreamPausesWhileItsOpenOperationsFillItsShare(t *testing.T) {
	const operationCount = 2048
	f := newFixture(t)
	// This leaves room for a stream, but not for its operations.
	ctx := f.admitCancelledCall(t, "transfer", admission.ClassPaymentStream)
	for admission.WaitForMemory(ctx) == nil {
		admission.AdjustMemory(ctx, 64<<10)
	}
	admission.AdjustMemory(ctx, -512<<10)
	stream, err := f.newClient("transfer").SubmitTransfers(t.Context())
	requireNoError(t, err)
	for _, payers := range [][]uint64{slices.Repeat([]uint64{stalledAccount}, operationCount), {1}} {
		requireNoError(t, stream.Send(&pollardv1.SubmitTransfersRequest{Transfers: newTransfers(payers...), Wait: pollardv1.Wait_WAIT_FINAL.Enum()}))
	}
	waitUntil(t, "the stream waits for memory", func() bool { return f.getMetric(t, "pollard_api_limited_total", string(admission.CauseMemory)) > 1 })
	if operations, _ := f.node.takeOperations(); len(operations) != operationCount {
		t.Errorf("the node received %d operations, expected the first batch's %d", len(operations), operationCount)
	}
	f.node.resume()
	for err = stream.CloseSend(); err == nil; {
		_, err = stream.Receive()
	}
	if !errors.Is(err, io.EOF) {
		t.Errorf("the stream ended with %v, expected EOF", err)
	}
}

func TestFewCallsWithAnUnknownTokenWaitForTheOrderers(t *testing.T) {
	f := newFixture(t)
	f.chain.isHung.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	const callCount = 257
	errs := make(chan error, callCount)
	for range callCount {
		go func() {
			_, err := f.newClient("unknown").GetTransfers(ctx, testLookup)
			errs <- err
		}()
	}
	requireCode(t, <-errs, connect.CodeResourceExhausted)
	f.requireLimited(t, admission.CauseUnknownTokens)
	f.requirePayment(t, "transfer")
}

func TestUnreadStreamTimesOut(t *testing.T) {
	f := newFixture(t)
	f.gateway.sendTimeout = 100 * time.Millisecond
	f.openUnreadStreams(t, 1)
	waitUntil(t, "the stream has ended", func() bool {
		return f.getMetric(t, "pollard_api_limited_total", string(admission.CauseSendTimeout)) > 0 && f.getUsedRatio(t, "submit_streams") == 0
	})
}

// admitCancelledCall returns a context through which a test charges the token without waiting.
func (f *fixture) admitCancelledCall(t *testing.T, token string, class admission.Class) context.Context {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	ctx, e := f.gateway.startExchange(ctx)
	requireNoError(t, e.call.Admit(admission.Token{Name: token}, class, maps.All(http.Header{})))
	return ctx
}

// chargeWaste makes the token's next wasted calls wait.
func (f *fixture) chargeWaste(t *testing.T, token string) {
	ctx, e := f.gateway.startExchange(t.Context())
	defer e.call.End()
	_ = e.call.Admit(admission.Token{Name: token}, admission.ClassPayment, maps.All(http.Header{})) // A refused call can be charged too.
	admission.ChargeWaste(ctx, admission.WastedWork{RefusedCount: 1 << 30})
}

func TestStreamOfATokenThatWastesCPUPauses(t *testing.T) {
	f := newFixture(t)
	f.chargeWaste(t, "transfer")
	stream, err := f.newClient("transfer").SubmitTransfers(t.Context())
	requireNoError(t, err)
	requireNoError(t, stream.Send(&pollardv1.SubmitTransfersRequest{Transfers: newTransfers(0)}))
	for err = stream.CloseSend(); err == nil; {
		_, err = stream.Receive()
	}
	if count := f.getMetric(t, "pollard_api_limited_total", string(admission.CauseWaste)); count != 2 {
		t.Errorf("the token was delayed %v times, expected 2 with the stream's refusal", count)
	}
}

func TestTokenThatWastesCPUGetsOnlyItsWastedCallsLater(t *testing.T) {
	f := newFixture(t)
	for _, test := range []struct {
		token, transfer string
		height          block.Height
		expectedCount   float64
	}{
		{"transfer", keyJSON + `"to": 2, "amount": 1`, testHeight - 1, 0},
		// The fake node finalizes at testHeight, so from that height on an operation is a resend.
		{"admin", keyJSON + `"to": 2, "amount": 1`, testHeight, 0},
		{"transfer", keyJSON + `"to": 2, "amount": 1`, testHeight, 1},
		{"transfer", keyJSON + `"to": 2`, testHeight, 1},
		{"transfer", keyJSON + `"amout": 1`, testHeight, 1},
	} {
		f.chain.commit(func(view *chain.View) { view.Height = test.height })
		f.chain.catchUp()
		f.chargeWaste(t, "transfer")
		before := f.getMetric(t, "pollard_api_limited_total", string(admission.CauseWaste))
		f.postJSON(t, test.token, "CreateTransfers", wrapTransfer(test.transfer))
		if count := f.getMetric(t, "pollard_api_limited_total", string(admission.CauseWaste)) - before; count != test.expectedCount {
			t.Errorf("%+v was delayed %v times", test, count)
		}
	}
}

func TestFloodBesideAnotherTokenIsRefusedUnread(t *testing.T) {
	f := newFixture(t)
	f.requirePayment(t, "admin")
	ctx := f.admitCancelledCall(t, "transfer", admission.ClassPayment)
	admission.ChargeWaste(ctx, admission.WastedWork{ResentCount: 1 << 20})

	// A body that is read is invalid. The deadline shortens the delay of the answer.
	request := f.newRequest(t, "transfer", "CreateTransfers", "application/json", strings.NewReader(strings.Repeat("x", 100_000)))
	request.Header.Set("Connect-Timeout-Ms", "1000")
	f.requirePayment(t, "admin")
	response, err := f.h2c.Do(request)
	requireNoError(t, err)
	_ = response.Body.Close()
	if response.StatusCode != http.StatusTooManyRequests {
		t.Errorf("status is %d, expected 429", response.StatusCode)
	}
	f.requireLimited(t, admission.CauseSurge)
}

func TestWrongContentTypeGetsAMessage(t *testing.T) {
	f := newFixture(t)
	for _, test := range []struct{ method, contentType, expected string }{
		{"GetRouting", "application/x-www-form-urlencoded", `415 {"code":"invalid_argument","message":"the Content-Type header is \"application/x-www-form-urlencoded\", but GetRouting expects application/json`},
		{"WatchTransfers", "application/json", "WatchTransfers expects application/connect+json"},
		{"GetRouting", "Application/JSON; charset=UTF-8", "200 {"},
	} {
		if code, answer := f.post(t, "read", test.method, test.contentType, "{}"); !strings.Contains(fmt.Sprint(code, " ", answer), test.expected) {
			t.Errorf("answer to %s is %d %s, expected %s", test.contentType, code, answer, test.expected)
		}
	}
}
