package liveness

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
)

func TestFindWritableReturnsOnlyNodesOfTheChain(t *testing.T) {
	startNode := func(chainID string) *httptest.Server {
		server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			MarkWritable(writer, request, chainID, func(context.Context) bool { return true })
		}))
		t.Cleanup(server.Close)
		return server
	}
	live, foreign, stopped := startNode("aa"), startNode("bb"), startNode("aa")
	stopped.Close()
	if actual := FindWritable(t.Context(), []string{stopped.URL, live.URL, foreign.URL, live.URL}, "aa"); !slices.Equal(actual, []string{live.URL}) {
		t.Errorf("the writable endpoints are %q, expected only %s", actual, live.URL)
	}
}
