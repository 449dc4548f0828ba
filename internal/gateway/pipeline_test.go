package gateway

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/framing"
	"github.com/pollard-pay/pollard/internal/platform/callserver"
	"github.com/pollard-pay/pollard/internal/platform/callserver/callservertest"
)

// comparison sends each request to a pipeline and to Connect's handlers.
type comparison struct {
	*fixture
	pipelineURL, connectURL string
	fallbackCount           atomic.Int64
}

func newComparison(t testing.TB) *comparison {
	c := &comparison{fixture: newFixture(t)}
	c.connectURL = callservertest.Start(t, callserver.ServeWith(c.gateway))
	c.pipelineURL = callservertest.Start(t, c.gateway.NewHandler(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		c.fallbackCount.Add(1)
		c.gateway.ServeHTTP(writer, request)
	})))
	return c
}

// compareResponses returns the response as text, and whether the pipeline answered by itself.
func (c *comparison) compareResponses(t *testing.T, client *http.Client, method string, header http.Header, body []byte) (text string, isOwn bool) {
	t.Helper()
	describeResponse := func(url string) string {
		request, err := http.NewRequest(http.MethodPost, url+"/pollard.v1.LedgerService/"+method, bytes.NewReader(body))
		requireNoError(t, err)
		request.Header = header
		response, err := client.Do(request)
		requireNoError(t, err)
		defer response.Body.Close()
		data, err := io.ReadAll(response.Body)
		requireNoError(t, err)
		// The lists of compressions are empty, and only an unframed response needs its length.
		for _, name := range []string{"Date", "Accept-Encoding", "Grpc-Accept-Encoding", "Content-Length"} {
			response.Header.Del(name)
		}
		return fmt.Sprintf("%d %v %q %v", response.StatusCode, response.Header, data, response.Trailer)
	}
	previousCount := c.fallbackCount.Load()
	actual, expected := describeResponse(c.pipelineURL), describeResponse(c.connectURL)
	if actual != expected {
		t.Errorf("%s with %v and %.200q:\nthe pipeline answers %.600s\nand Connect answers  %.600s", method, header, body, actual, expected)
	}
	return actual, c.fallbackCount.Load() == previousCount
}

func encodeBody(t testing.TB, contentType string, message proto.Message) []byte {
	marshal := proto.Marshal
	if strings.Contains(contentType, "json") {
		marshal = protojson.Marshal
	}
	body, err := marshal(message)
	requireNoError(t, err)
	if strings.Contains(contentType, "grpc") {
		return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(body))), body...)
	}
	return body
}

func TestKnownMethodWithAQueryOrAnEscapeIsServed(t *testing.T) {
	c := newComparison(t)
	header := http.Header{"Content-Type": {"application/json"}, "Authorization": {"Bearer read"}}
	for _, method := range []string{"GetRouting?trace=1", "Get%52outing"} {
		if text, _ := c.compareResponses(t, c.h2c, method, header, []byte("{}")); !strings.HasPrefix(text, "200 ") {
			t.Errorf("%s has the response %.200s, expected status 200", method, text)
		}
	}
}

func TestPipelineAnswersAsConnectDoes(t *testing.T) {
	c := newComparison(t)
	payment := &pollardv1.CreateTransfersRequest{Transfers: newTransfers(1, 0)}
	for _, contentType := range append([]string{"application/json; charset=utf-8"}, unaryTypes...) {
		for _, test := range []struct {
			token, method string
			request       proto.Message
		}{
			{"transfer", "CreateTransfers", payment},
			{"transfer", "CreateTransfers", &pollardv1.CreateTransfersRequest{Transfers: newTransfers(slices.Repeat([]uint64{1}, 500)...)}},
			{"transfer", "CreateTransfers", new(pollardv1.CreateTransfersRequest)},
			{"transfer", "CreateTransfers", &pollardv1.CreateTransfersRequest{Transfers: payment.GetTransfers(), Wait: 7}},
			{"transfer", "CreateTransfers", &pollardv1.GetAccountsRequest{Ids: []uint64{1, 255}}},
			{"transfer", "CreateTransfers", &pollardv1.CreateTransfersRequest{Transfers: []*pollardv1.Transfer{{Id: "é%", From: 1}}}},
			{"transfer", "CancelTransfers", &pollardv1.CancelTransfersRequest{Keys: testLookup.GetKeys()}},
			{"read", "CreateTransfers", payment},
			{"", "CreateTransfers", payment},
			{"read", "GetTransfers", testLookup},
			{"read", "GetAccounts", &pollardv1.GetAccountsRequest{Ids: []uint64{1}, Height: new(uint64(testHeight + 1))}},
			{"read", "FindAccounts", &pollardv1.FindAccountsRequest{References: []string{strings.Repeat("é%\n", 100)}}},
			{"read", "GetRouting", new(pollardv1.GetRoutingRequest)},
			{"read", "CreateMoney", payment},
		} {
			header := http.Header{"Content-Type": {contentType}, "Authorization": {"Bearer " + test.token}, "Connect-Timeout-Ms": {"60000"}, "Grpc-Timeout": {"1M"}}
			if text, isOwn := c.compareResponses(t, c.h2c, test.method, header, encodeBody(t, contentType, test.request)); !isOwn {
				t.Errorf("the pipeline left %s in %s to Connect, which answered %.200s", test.method, contentType, text)
			}
			c.compareResponses(t, http.DefaultClient, test.method, header, encodeBody(t, contentType, test.request))
		}
	}
}

func FuzzPipelineAnswersAsConnectDoes(f *testing.F) {
	c := newComparison(f)
	names := []string{"Connect-Timeout-Ms", "Grpc-Timeout", "Content-Encoding", "Grpc-Encoding", "Connect-Protocol-Version"}
	for typeIndex, contentType := range unaryTypes {
		body := encodeBody(f, contentType, testLookup)
		for _, damaged := range [][]byte{nil, body[:3], body[:len(body)-1], slices.Concat(body, body), slices.Concat([]byte{1}, body[1:]), {0, 0, 0, 0, 0}} {
			f.Add(uint(typeIndex), uint(4), "1", damaged)
		}
		for nameIndex := range names {
			for _, value := range []string{"", "0", "0n", "2", "gzip", "identity", "-1", "+90000", "+90S", "9x", "S", "99999999H", "100000000S", "9999999999", "00000099999"} {
				f.Add(uint(typeIndex), uint(nameIndex), value, body)
			}
		}
	}
	f.Fuzz(func(t *testing.T, typeIndex, nameIndex uint, value string, body []byte) {
		name := names[nameIndex%uint(len(names))]
		contentType := unaryTypes[typeIndex%uint(len(unaryTypes))]
		header := http.Header{"Content-Type": {contentType}, "Authorization": {"Bearer read"}, name: {value}}
		// A short timeout may pass during only one of the two calls.
		request, _ := framing.ParseRequest([]callserver.Field{{Name: "content-type", Value: contentType}, {Name: strings.ToLower(name), Value: value}}, 2)
		isShort := request.Timeout > 0 && request.Timeout < time.Minute
		if strings.ContainsFunc(value, func(character rune) bool { return character <= ' ' || character > '~' }) || isShort {
			t.Skip()
		}
		c.compareResponses(t, c.h2c, "GetTransfers", header, body)
	})
}
