package nodepool

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"testing"

	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
)

// unknownLengthClient answers each request with itself as a binary HTTP/2 response that has no Content-Length.
type unknownLengthClient []byte

func (c unknownLengthClient) Do(*http.Request) (*http.Response, error) {
	header := http.Header{"Content-Type": {"application/proto"}}
	return &http.Response{StatusCode: http.StatusOK, ProtoMajor: 2, Header: header, Body: io.NopCloser(bytes.NewReader(c))}, nil
}

func TestOnlyACompleteBatchResponseNeedsNoContentLength(t *testing.T) {
	requestBody, requestErr := proto.Marshal(&pollardv1.CreateTransfersRequest{Transfers: []*pollardv1.Transfer{{}, {}}, Wait: pollardv1.Wait_WAIT_FINAL})
	responseBody, responseErr := proto.Marshal(&pollardv1.CreateTransfersResponse{Receipts: []*pollardv1.Receipt{
		{Status: pollardv1.Status_STATUS_FINAL}, {Status: pollardv1.Status_STATUS_REFUSED},
	}})
	if err := errors.Join(requestErr, responseErr); err != nil {
		t.Fatal(err)
	}
	for _, method := range []string{"CreateTransfers", "GetTransfers"} {
		for length := range len(responseBody) + 1 {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://node.invalid/pollard.v1.LedgerService/"+method, bytes.NewReader(requestBody))
			if err != nil {
				t.Fatal(err)
			}
			response, err := (&truncationGuard{client: singleAttemptClient{unknownLengthClient(responseBody[:length])}}).Do(request)
			if err == nil {
				response.Body.Close()
			}
			if isAccepted := method == "CreateTransfers" && length == len(responseBody); isAccepted != (err == nil) {
				t.Errorf("%d of %d bytes of %s give the error %v, expected acceptance to be %t", length, len(responseBody), method, err, isAccepted)
			}
		}
	}
}
