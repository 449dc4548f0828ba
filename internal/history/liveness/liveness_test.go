package liveness

import (
	"context"
	"net/http"
	"net/http/httptest"
	"reflect"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

func TestOnlyNodesOfTheChainAnswer(t *testing.T) {
	state := State{IsWritable: true, Progress: &Progress{Generation: 3, Height: new(block.Height(70))}}
	startNode := func(chainID string) *httptest.Server {
		server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			WriteState(writer, request, chainID, func(context.Context) State { return state })
		}))
		t.Cleanup(server.Close)
		return server
	}
	live, foreign, stopped := startNode("aa"), startNode("bb"), startNode("aa")
	stopped.Close()
	if actual := AskNodes(t.Context(), []string{stopped.URL, live.URL, foreign.URL, live.URL}, "aa"); !reflect.DeepEqual(actual, []Answer{{live.URL, state}}) {
		t.Errorf("the answers are %+v, expected only that of %s", actual, live.URL)
	}
}
