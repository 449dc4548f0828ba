package gateway

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
)

type clientStream = pollardv1connect.LedgerServiceSubmitTransfersClientStream

// readStream returns the receipts of each "batch/index" as text, and the error that ended the stream.
func readStream(stream clientStream) (map[string]string, error) {
	histories := map[string]string{}
	for {
		response, err := stream.Receive()
		if err != nil {
			return histories, err
		}
		for _, part := range response.GetBatches() {
			for position, answer := range part.GetReceipts() {
				key := fmt.Sprintf("%d/%d", part.GetBatchId(), part.GetIndexes()[position])
				histories[key] += fmt.Sprintf("(%d %s %t)", answer.GetFrom(), answer.GetStatus(), part.GetLast()[position])
			}
		}
	}
}

// openStalledStream returns a stream with one transfer that is accepted and not final.
func openStalledStream(t *testing.T, f *fixture) clientStream {
	stream, err := f.newClient("transfer").SubmitTransfers(t.Context())
	requireNoError(t, err)
	requireNoError(t, stream.Send(&pollardv1.SubmitTransfersRequest{Transfers: newTransfers(stalledAccount)}))
	response, err := stream.Receive()
	requireNoError(t, err)
	requireOutcomes(t, response.GetBatches()[0].GetReceipts(), "ACCEPTED")
	return stream
}

func TestStreamReportsAcceptanceThenOutcome(t *testing.T) {
	f := newFixture(t)
	stream, err := f.newClient("transfer").SubmitTransfers(t.Context())
	requireNoError(t, err)
	expected := map[string]string{}
	for batchID, size := range []int{1, 40, admission.MaxBatchSize, 3} {
		request := &pollardv1.SubmitTransfersRequest{BatchId: uint64(batchID), OmitKeys: batchID == 1}
		for index := range size {
			// Every seventh transfer has the invalid payer 0.
			from := uint64(index % 7 * 10)
			request.Transfers = append(request.Transfers, newTransfers(from)...)
			history := fmt.Sprintf("(%d STATUS_ACCEPTED false)(%[1]d STATUS_FINAL true)", from)
			if from == 0 {
				history = "(0 STATUS_REFUSED true)"
			} else if request.GetOmitKeys() {
				history = "(0 STATUS_ACCEPTED false)(0 STATUS_FINAL true)"
			}
			expected[fmt.Sprintf("%d/%d", batchID, index)] = history
		}
		requireNoError(t, stream.Send(request))
	}
	requireNoError(t, stream.CloseSend())
	if actual, err := readStream(stream); !errors.Is(err, io.EOF) || !maps.Equal(actual, expected) {
		t.Errorf("stream ended with %v after %.500s, expected io.EOF after %.500s", err, fmt.Sprint(actual), fmt.Sprint(expected))
	}
	waitUntil(t, "the stream holds no memory", func() bool { return f.getUsedRatio(t, "submit_streams") == 0 })
}

func TestDrainAnswersOpenBatchesAndRefusesNewCalls(t *testing.T) {
	f := newFixture(t)
	requireHealth := func(path string, expected int) {
		if code := f.getStatusCode(t, path); code != expected {
			t.Errorf("%s has status %d, expected %d", path, code, expected)
		}
	}
	stream := openStalledStream(t, f)
	requireHealth("/readyz", http.StatusOK)
	f.gateway.Drain()
	requireHealth("/readyz", http.StatusServiceUnavailable)
	requireHealth("/healthz", http.StatusOK)
	_, err := f.newClient("transfer").GetRouting(t.Context(), &pollardv1.GetRoutingRequest{})
	requireCode(t, err, connect.CodeUnavailable)

	f.node.resume()
	histories, err := readStream(stream)
	requireCode(t, err, connect.CodeUnavailable)
	if histories["0/0"] != "(3 STATUS_FINAL true)" {
		t.Errorf("receipts after Drain are %v, expected the final receipt", histories)
	}
}

func TestOversizedBatchEndsTheStreamAfterOpenBatches(t *testing.T) {
	f := newFixture(t)
	stream := openStalledStream(t, f)
	// The delay lets the server read the oversized batch first, which a caller cannot observe.
	time.AfterFunc(300*time.Millisecond, f.node.resume)
	_ = stream.Send(&pollardv1.SubmitTransfersRequest{Transfers: []*pollardv1.Transfer{{Reference: strings.Repeat("x", admission.MaxRequestBytes)}}})
	histories, err := readStream(stream)
	requireCode(t, err, connect.CodeInvalidArgument)
	if histories["0/0"] != "(3 STATUS_FINAL true)" {
		t.Errorf("receipts are %v, expected the final receipt of the open batch", histories)
	}
}

func TestRevocationEndsAnOpenStream(t *testing.T) {
	f := newFixture(t)
	stream := openStalledStream(t, f)
	f.node.resume()
	_, err := stream.Receive()
	requireNoError(t, err)
	f.chain.commit(func(view *chain.View) { view.Config.Tokens = nil })
	f.chain.view.Store(f.chain.committed.Load())

	requireNoError(t, stream.Send(&pollardv1.SubmitTransfersRequest{Transfers: newTransfers(1)}))
	_, err = readStream(stream)
	requireCode(t, err, connect.CodeUnauthenticated)
	if operations, _ := f.node.takeOperations(); len(operations) != 1 {
		t.Errorf("the node received %d operations, expected only the one before the revocation", len(operations))
	}
}

func TestRefusedBatchWithoutKeysNamesEachShard(t *testing.T) {
	stream, err := newFixture(t).newClient("limited").SubmitTransfers(t.Context())
	requireNoError(t, err)
	// The rate limit admits a linked group whole. This one overdraws it for half a minute.
	linked := newTransfers(slices.Repeat([]uint64{1}, block.MaxLinkedOperations)...)
	for _, transfer := range linked[:len(linked)-1] {
		transfer.Linked = true
	}
	payers := []uint64{1, 2, 1 + testShardCount}
	requireNoError(t, stream.Send(&pollardv1.SubmitTransfersRequest{Transfers: linked}))
	requireNoError(t, stream.Send(&pollardv1.SubmitTransfersRequest{BatchId: 1, OmitKeys: true, Transfers: newTransfers(payers...)}))
	for {
		response, err := stream.Receive()
		requireNoError(t, err)
		for _, part := range response.GetBatches() {
			if part.GetBatchId() == 0 {
				continue
			}
			requireOutcomes(t, part.GetReceipts(), "REFUSED:rate_limited REFUSED:rate_limited REFUSED:rate_limited")
			for position, refusal := range part.GetReceipts() {
				if expected := payers[part.GetIndexes()[position]] % testShardCount; uint64(refusal.GetShard()) != expected ||
					refusal.GetFrom() != 0 || refusal.GetId() != "" || refusal.GetRetryAfterMs() == 0 || !part.GetLast()[position] {
					t.Errorf("refusal %d is %v, expected a last and temporary one of shard %d without a key", position, refusal, expected)
				}
			}
			return
		}
	}
}
