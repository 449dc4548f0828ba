package gateway

import (
	"bufio"
	"net"
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/internal/gateway/admission"
)

func TestOversizedRequestGetsAPermanentError(t *testing.T) {
	f := newFixture(t)
	for _, protocol := range []connecthttp.Option{
		connecthttp.WithProtoJSON(), connecthttp.WithSendCodec(connect.CodecNameProto), connecthttp.WithGRPC(), connecthttp.WithGRPCWeb(),
	} {
		client := pollardv1connect.NewLedgerServiceClient(connect.NewClient(connecthttp.NewTransport(f.h2c, f.server.URL, protocol)))
		// The second size also exceeds the token's memory share, which is a temporary error.
		for _, size := range []int{admission.MaxRequestBytes, testMemoryBytes / 2} {
			ctx, info := connect.NewClientContext(t.Context())
			info.RequestHeader().Set("Authorization", "Bearer transfer")
			_, err := client.CreateTransfers(ctx, &pollardv1.CreateTransfersRequest{Transfers: []*pollardv1.Transfer{{Reference: strings.Repeat("x", size)}}})
			requireCode(t, err, connect.CodeInvalidArgument)
		}
	}
}

// curl reports a stream that is reset during its request as a failure of the transport.
func TestOversizedRequestOverHTTP2IsReadToItsEnd(t *testing.T) {
	f := newFixture(t)
	body := strings.NewReader(strings.Repeat(" ", 4*admission.MaxRequestBytes))
	response, err := f.h2c.Do(f.newRequest(t, "transfer", "CreateTransfers", "application/json", body))
	requireNoError(t, err)
	_ = response.Body.Close()
	if response.StatusCode != http.StatusBadRequest || body.Len() != 0 {
		t.Errorf("status is %d with %d bytes unsent, expected 400 and none", response.StatusCode, body.Len())
	}
}

func TestClientThatWritesItsWholeRequestFirstGetsTheSizeError(t *testing.T) {
	f := newFixture(t)
	connection, err := net.Dial("tcp", f.server.getAddress())
	requireNoError(t, err)
	defer connection.Close()
	request := f.newRequest(t, "transfer", "CreateTransfers", "application/json", strings.NewReader(strings.Repeat(" ", maxDiscardedBytes)))
	requireNoError(t, request.Write(connection))
	response, err := http.ReadResponse(bufio.NewReader(connection), request)
	requireNoError(t, err)
	_ = response.Body.Close()
	if response.StatusCode != http.StatusBadRequest {
		t.Errorf("status is %d, expected 400", response.StatusCode)
	}
}
