package gateway

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"testing"
	"time"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/gateway/framing"
	"github.com/pollard-pay/pollard/internal/platform/callserver"
)

// benchmarkServer is the loop and the call of a pipeline, without sockets.
type benchmarkServer struct {
	serverCall
	now      time.Time
	tasks    chan func()
	receiver callserver.Receiver
	status   int
}

func (*benchmarkServer) GetQueueDelay() time.Duration { return 0 }
func (*benchmarkServer) IsPeerCanceling() bool        { return false }
func (*benchmarkServer) IsQueueStanding() bool        { return false }
func (s *benchmarkServer) Now() time.Time             { return s.now }
func (s *benchmarkServer) Post(task func())           { s.tasks <- task }
func (*benchmarkServer) IsExcess() bool               { return false }
func (s *benchmarkServer) Shed(refusal *callserver.Refusal) {
	refusal.Count++
	s.Respond(refusal.Response)
}

func (*benchmarkServer) MarkAuthenticated()                      {}
func (*benchmarkServer) DropRequest()                            {}
func (*benchmarkServer) SetDeadline(time.Time)                   {}
func (s *benchmarkServer) ReadBody(receiver callserver.Receiver) { s.receiver = receiver }
func (s *benchmarkServer) Respond(response callserver.Response)  { s.status = response.Status }

// runCall returns the response's status.
func (s *benchmarkServer) runCall(p *pipeline, header []callserver.Field, body []byte) int {
	s.now, s.status = time.Now(), 0
	request, _ := framing.ParseRequest(header, 2)
	p.startUnaryCall(s, p.gateway.policies[pollardv1connect.LedgerServiceCreateTransfersProcedure], &request, -1)
	if s.status == 0 {
		s.receiver.ReserveBody(len(body))
		s.receiver.ReceiveBody(body)
		(<-s.tasks)()
	}
	s.receiver.ReleaseCall(nil)
	return s.status
}

// BenchmarkSubmission measures the gateway from request bytes to response bytes, without sockets and with a node that answers
// at once. It needs an idle core besides its own, since admission would otherwise refuse the transfers.
func BenchmarkSubmission(b *testing.B) {
	f := newFixtureWithoutServer(b, &fakeNode{discardsOperations: true})
	f.gateway.admission.SetMemoryLimit(4 << 30)
	// The fake node's receipts are then not those of resends.
	f.chain.View().Height--
	// A node's live heap sets the pace of collections.
	defer runtime.KeepAlive(make([]byte, 64<<20))
	server := &benchmarkServer{tasks: make(chan func(), 16)}
	p := f.gateway.newPipeline(server, nil)
	run := func(name string, transferCount int, runCall func() bool) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if !runCall() {
					b.Fatal("a call has an unexpected answer")
				}
			}
			if f.getMetric(b, "pollard_api_limited_total", string(admission.CauseCPU)) > 0 {
				b.Fatal("the node was short of CPU")
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*transferCount), "ns/transfer")
		})
	}
	for _, size := range []int{1, 1024} {
		transfers := newTransfers(slices.Repeat([]uint64{20_000_000}, size)...)
		for _, protocol := range []string{"json", "grpc"} {
			header := []callserver.Field{
				{Name: "content-type", Value: "application/" + protocol}, {Name: "authorization", Value: "Bearer transfer"},
				{Name: "grpc-timeout", Value: "10S"}, {Name: "connect-timeout-ms", Value: "10000"},
			}
			body := encodeBody(b, protocol, &pollardv1.CreateTransfersRequest{Transfers: transfers})
			run(fmt.Sprintf("%s/batch=%d", protocol, size), size, func() bool { return server.runCall(p, header, body) == http.StatusOK })
		}
		const batchCount = 16
		body := bytes.Repeat(encodeBody(b, "grpc", &pollardv1.SubmitTransfersRequest{Transfers: transfers, OmitKeys: true}), batchCount)
		request := httptest.NewRequest(http.MethodPost, pollardv1connect.LedgerServiceSubmitTransfersProcedure, nil)
		request.ProtoMajor, request.Header = 2, http.Header{"Authorization": {"Bearer transfer"}, "Content-Type": {"application/grpc"}}
		var output bytes.Buffer
		run(fmt.Sprintf("stream/batch=%d", size), size*batchCount, func() bool {
			output.Reset()
			request.Body = io.NopCloser(bytes.NewReader(body))
			f.gateway.ServeHTTP(&httptest.ResponseRecorder{Body: &output}, request)
			return output.Len() >= 8*size*batchCount && !bytes.Contains(output.Bytes(), []byte("invalid"))
		})
	}
	f.gateway.admission.SetMemoryLimit(1)
	header := []callserver.Field{{Name: "content-type", Value: "application/json"}, {Name: "authorization", Value: "Bearer transfer"}}
	run("refusal", 1, func() bool { return server.runCall(p, header, nil) == http.StatusTooManyRequests })
}
