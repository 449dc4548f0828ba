package gateway

import (
	"bytes"
	"io"
	"net/http"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
)

func TestUnaryConnectResponseHasContentLength(t *testing.T) {
	f := newFixture(t)
	batch := new(pollardv1.CreateTransfersRequest)
	for range 500 {
		batch.Transfers = append(batch.Transfers, newTransfers(1)...)
	}
	for contentType, marshal := range map[string]func(proto.Message) ([]byte, error){"application/proto": proto.Marshal, "application/json; charset=utf-8": protojson.Marshal} {
		body, err := marshal(batch)
		requireNoError(t, err)
		for _, httpClient := range []*http.Client{f.server.Client(), f.h2c} {
			for token, expectedStatus := range map[string]int{"transfer": http.StatusOK, "read": http.StatusForbidden} {
				response, err := httpClient.Do(f.newRequest(t, token, "CreateTransfers", contentType, bytes.NewReader(body)))
				requireNoError(t, err)
				byteCount, err := io.Copy(io.Discard, response.Body)
				response.Body.Close()
				requireNoError(t, err)
				if response.StatusCode != expectedStatus || response.ContentLength != byteCount {
					t.Errorf("%s over %s has status %d and Content-Length %d, expected %d and %d",
						contentType, response.Proto, response.StatusCode, response.ContentLength, expectedStatus, byteCount)
				}
			}
		}
	}
}
