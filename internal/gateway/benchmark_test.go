package gateway

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
)

// BenchmarkSubmission measures the handler from request bytes to response bytes, without sockets and with a
// node that answers at once. With -cpu 1 the time includes garbage collection.
func BenchmarkSubmission(b *testing.B) {
	f := newFixture(b)
	f.node.discardsOperations = true
	f.gateway.admission.SetMemoryLimit(4 << 30)
	// A node's live heap sets the pace of collections.
	heap := make([]byte, 64<<20)
	defer func() { heap[0] = 1 }()
	for _, size := range []int{1, 1024} {
		transfers := newTransfers(slices.Repeat([]uint64{20_000_000}, size)...)
		run := func(name, method, contentType string, body []byte, transferCount int) {
			b.Run(fmt.Sprintf("%s/batch=%d", name, size), func(b *testing.B) {
				request := httptest.NewRequest(http.MethodPost, "/pollard.v1.LedgerService/"+method, nil)
				request.ProtoMajor, request.Header = 2, http.Header{"Authorization": {"Bearer transfer"}, "Content-Type": {contentType}}
				var output bytes.Buffer
				for b.Loop() {
					output.Reset()
					request.Body = io.NopCloser(bytes.NewReader(body))
					f.gateway.ServeHTTP(&httptest.ResponseRecorder{Body: &output}, request)
				}
				if output.Len() < 8*transferCount || bytes.Contains(output.Bytes(), []byte("invalid")) {
					b.Fatalf("answer is %.200q, expected %d receipts", output.Bytes(), transferCount)
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*transferCount), "ns/transfer")
			})
		}
		unary := &pollardv1.CreateTransfersRequest{Transfers: transfers}
		jsonBody, err := protojson.Marshal(unary)
		requireNoError(b, err)
		run("json", "CreateTransfers", "application/json", jsonBody, size)
		run("grpc", "CreateTransfers", "application/grpc", encodeFrame(b, unary), size)
		const batchCount = 16
		streamed := encodeFrame(b, &pollardv1.SubmitTransfersRequest{Transfers: transfers, OmitKeys: true})
		run("stream", "SubmitTransfers", "application/grpc", bytes.Repeat(streamed, batchCount), size*batchCount)
	}
}

func encodeFrame(b *testing.B, message proto.Message) []byte {
	encoded, err := proto.Marshal(message)
	requireNoError(b, err)
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(encoded))), encoded...)
}
