package client_test

import (
	"crypto/tls"
	"io"
	"log"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/cluster/pki"
	"github.com/pollard-pay/pollard/test/fakeledger"
)

func mustSucceed[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestRevokedNodeGetsNoFurtherRequest(t *testing.T) {
	id := pki.GenerateEnrollmentID()
	t.Run("removed", func(t *testing.T) {
		checkRevokedNode(t, id, func(routing *pollardv1.GetRoutingResponse) {
			routing.MinCertificateNotBefore = map[string]int64{"node-1": math.MaxInt64}
		})
	})
	t.Run("replaced", func(t *testing.T) {
		checkRevokedNode(t, id, func(routing *pollardv1.GetRoutingResponse) { routing.RetiredEnrollmentIds = []string{id, "2", "1"} })
	})
	t.Run("replaced without an ID", func(t *testing.T) {
		checkRevokedNode(t, "", func(routing *pollardv1.GetRoutingResponse) {
			routing.RequiresEnrollment, routing.UnenrolledNames = true, []string{"node-2"}
		})
	})
}

func checkRevokedNode(t *testing.T, enrollmentID string, revoke func(*pollardv1.GetRoutingResponse)) {
	path := filepath.Join(t.TempDir(), "authority.pem")
	if err := os.WriteFile(path, mustSucceed(pki.GenerateAuthority()), 0o600); err != nil {
		t.Fatal(err)
	}
	authority := mustSucceed(pki.LoadAuthority(path))
	identity := mustSucceed(authority.IssueIdentity("node-1", "node", enrollmentID, "127.0.0.1"))

	var isRemoved atomic.Bool
	cluster := fakeledger.Start(t, fakeledger.Hooks{Route: func(node int, response *pollardv1.GetRoutingResponse) {
		if isRemoved.Load() && node != 0 {
			response.ConfigVersion = 1
			revoke(response)
		}
	}})
	// unusedCount is the number of connections that were opened since the last request.
	var requestCount, unusedCount atomic.Int64
	handler := cluster.Nodes[0].NewHandler()
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		unusedCount.Store(0)
		handler.ServeHTTP(writer, request)
	}))
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			unusedCount.Add(1)
		}
	}
	server.EnableHTTP2, server.Config.ErrorLog = true, log.New(io.Discard, "", 0)
	server.TLS = &tls.Config{Certificates: []tls.Certificate{mustSucceed(tls.X509KeyPair(identity, identity))}}
	server.StartTLS()
	t.Cleanup(server.Close)

	config := client.Config{
		Endpoints: []string{server.URL, cluster.Config.Endpoints[1]}, Token: cluster.Config.Token, CACertificate: string(authority.EncodeCertificate()),
	}
	ledger := openClient(t, config, client.Options{DisableDiscovery: true})
	readUntil := func(counter *atomic.Int64, expected int64) {
		for deadline := time.Now().Add(time.Minute); counter.Load() < expected; time.Sleep(10 * time.Millisecond) {
			if _, err := ledger.GetAccount(t.Context(), 1); err != nil || time.Now().After(deadline) {
				t.Fatalf("the count is %d with error %v, expected %d", counter.Load(), err, expected)
			}
		}
	}
	readUntil(&requestCount, 1)
	isRemoved.Store(true)
	readUntil(&unusedCount, 4)
}
