package client_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/fakeledger"
)

func TestClientLeavesANodeThatAsksAndReturnsLater(t *testing.T) {
	var isAvoided, hasReachedLeader atomic.Bool
	cluster := fakeledger.Start(t, fakeledger.Hooks{
		Route: func(node int, response *pollardv1.GetRoutingResponse) { response.Avoid = node == 1 && isAvoided.Load() },
		Submit: func(c *fakeledger.Cluster, node int, transfer *pollardv1.Transfer) answers {
			hasReachedLeader.Store(node == 1)
			return answers{c.Execute(transfer)}
		},
	})
	ledger := openClient(t, cluster.Config, client.Options{})
	for _, expected := range []bool{true, false, true} {
		isAvoided.Store(!expected)
		for deadline := time.Now().Add(time.Minute); hasReachedLeader.Load() != expected; time.Sleep(10 * time.Millisecond) {
			if _, err := ledger.Transfer(t.Context(), payment); err != nil || time.Now().After(deadline) {
				t.Fatalf("error is %v, expected the leader's use to become %t", err, expected)
			}
		}
	}
}

func TestClientViaProxyNeedsOnlyHTTP1AndNoOtherEndpoint(t *testing.T) {
	cluster := fakeledger.Start(t, fakeledger.Hooks{Submit: func(c *fakeledger.Cluster, node int, transfer *pollardv1.Transfer) answers {
		if node != 0 {
			t.Errorf("a transfer bypassed the proxy and reached node %d", node)
		}
		return answers{c.Execute(transfer)}
	}})
	var callCount atomic.Int64
	handler := cluster.Nodes[0].NewHandler()
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if callCount.Add(1)%3 == 0 {
			http.Error(writer, "one node is down", http.StatusBadGateway)
		} else {
			handler.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(proxy.Close)
	ledger := openClient(t, client.Config{Endpoints: []string{proxy.URL}, Token: cluster.Config.Token, ViaProxy: true}, client.Options{})
	for range 20 {
		if _, err := ledger.Transfer(t.Context(), payment); err != nil {
			t.Fatal(err)
		}
	}
	if account, err := ledger.GetAccount(t.Context(), 1); err != nil || account.Balance != fakeledger.InitialBalance-20*payment.Amount {
		t.Errorf("got %+v, %v, expected 20 debits", account, err)
	}
}

func TestNewClientWaitsForNodesWhoseFirstProbesTimeOut(t *testing.T) {
	t.Parallel()
	cluster := fakeledger.Start(t, fakeledger.Hooks{})
	setPaused := func(isPaused bool) {
		for _, node := range cluster.Nodes {
			node.Paused.Store(isPaused)
		}
	}
	setPaused(true)
	ledger := openClient(t, cluster.Config, client.Options{})
	// The timeout is twice that of a probe.
	ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
	defer cancel()
	if _, err := ledger.GetAccount(ctx, 1); !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(fmt.Sprint(err), "no node is available: http") {
		t.Errorf("got %v, expected the caller's timeout and the endpoint", err)
	}
	// This call sees at least one more probe of each node time out.
	time.AfterFunc(4*time.Second, func() { setPaused(false) })
	if _, err := ledger.Transfer(t.Context(), payment); err != nil {
		t.Error(err)
	}
}

func TestUnreachableGRPCPortIsNotUsed(t *testing.T) {
	// The port accepts connections and never answers.
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	cluster := fakeledger.Start(t, fakeledger.Hooks{Route: func(_ int, response *pollardv1.GetRoutingResponse) {
		response.GrpcPort = uint32(listener.Addr().(*net.TCPAddr).Port)
	}})
	if _, err := openClient(t, cluster.Config, client.Options{Protocol: client.ProtocolGRPC}).Transfer(t.Context(), payment); err != nil {
		t.Error(err)
	}
}

func TestClientWithoutDiscoveryLeavesANodeThatGivesNoOutcome(t *testing.T) {
	unavailable := &pollardv1.Receipt{Status: client.StatusRefused, Reason: "unavailable", RetryAfterMs: 1}
	runWithEachProtocol(t, func(t *testing.T, options client.Options) {
		options.DisableDiscovery = true
		for _, answer := range (answers{unknown, unavailable}) {
			partitionedNode := -1
			cluster := fakeledger.Start(t, fakeledger.Hooks{Submit: func(_ *fakeledger.Cluster, node int, _ *pollardv1.Transfer) answers {
				if partitionedNode < 0 || node == partitionedNode {
					partitionedNode = node
					return answers{answer}
				}
				return answers{final}
			}})
			if _, err := openClient(t, cluster.Config, options).Transfer(t.Context(), payment); err != nil {
				t.Errorf("after {%v}: %v", answer, err)
			}
		}
	})
}
