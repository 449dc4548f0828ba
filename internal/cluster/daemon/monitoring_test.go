package daemon

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pollard-pay/pollard/internal/cluster/config"
	"github.com/pollard-pay/pollard/internal/cluster/pki"
)

// issueCredentials returns credentials for each role, from one new authority.
func issueCredentials(t *testing.T, roles ...string) (issued []*pki.Credentials) {
	directory := t.TempDir()
	writeFile := func(name string, content []byte, err error) {
		if err := errors.Join(err, os.WriteFile(filepath.Join(directory, name), content, 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	content, err := pki.GenerateAuthority()
	writeFile(pki.TrustFile, content, err)
	authority, err := pki.LoadAuthority(filepath.Join(directory, pki.TrustFile))
	if err != nil {
		t.Fatal(err)
	}
	for _, role := range roles {
		identity, err := authority.IssueIdentity(role, role, pki.GenerateEnrollmentID())
		writeFile(pki.IdentityFile, identity, err)
		credentials, err := pki.LoadCredentials(directory, role, role)
		if err != nil {
			t.Fatal(err)
		}
		issued = append(issued, credentials)
	}
	return issued
}

func TestMonitoringAccess(t *testing.T) {
	issued, foreignMonitor := issueCredentials(t, "node", config.MonitorRole), issueCredentials(t, config.MonitorRole)[0]
	node, monitor := issued[0], issued[1]
	d := &daemon{credentials: node, metrics: prometheus.NewRegistry()}
	handler := d.newMonitoringHandler(newCheckHandler(func() error { return errors.New("recovering") }))
	for index, test := range []struct {
		path     string
		isLocal  bool
		caller   *pki.Credentials
		expected int
	}{
		{"/healthz", false, nil, http.StatusOK},
		{"/readyz", false, nil, http.StatusServiceUnavailable},
		{"/metrics", true, nil, http.StatusOK},
		{"/metrics", false, monitor, http.StatusOK},
		{"/metrics", false, nil, http.StatusForbidden},
		{"/metrics", false, node, http.StatusForbidden},
		{"/metrics", false, foreignMonitor, http.StatusForbidden},
		{"/debug/pprof/heap", true, nil, http.StatusOK},
		{"/debug/pprof/goroutine?debug=1", true, nil, http.StatusOK},
		{"/debug/pprof/goroutine?debug=2", true, nil, http.StatusForbidden},
		{"/debug/pprof/goroutineleak?debug=2", true, nil, http.StatusForbidden},
		{"/debug/pprof/heap", false, monitor, http.StatusForbidden},
	} {
		request, response := httptest.NewRequest(http.MethodGet, test.path, nil), httptest.NewRecorder()
		if test.isLocal {
			request.RemoteAddr, request.Host = "127.0.0.1:1234", "localhost:7401"
		}
		if strings.HasPrefix(test.path, "/debug/") {
			request.Header.Set("Authorization", "Bearer "+node.GetIdentityHash())
		}
		if test.caller != nil {
			request.TLS = &tls.ConnectionState{PeerCertificates: []*x509.Certificate{test.caller.GetCertificate().Leaf}}
		}
		handler.ServeHTTP(response, request)
		if response.Code != test.expected {
			t.Errorf("case %d: %s has status %d, expected %d", index, test.path, response.Code, test.expected)
		}
	}
}

func TestProxyOnLoopbackIsNotLocal(t *testing.T) {
	for name, forward := range map[string]func(*http.Request){
		"header":   func(request *http.Request) { request.Header.Set("X-Forwarded-For", "192.0.2.1") },
		"host":     func(request *http.Request) { request.Host = "ledger.example.com" },
		"HTTP/1.0": func(request *http.Request) { request.ProtoMinor = 0 },
	} {
		request := httptest.NewRequest(http.MethodGet, "http://127.0.0.1:7401/metrics", nil)
		request.RemoteAddr = "127.0.0.1:1234"
		if !isLocal(request) {
			t.Fatal("a direct request is not local")
		}
		forward(request)
		if isLocal(request) {
			t.Errorf("a request with a proxy's %s is local", name)
		}
	}
}

func TestLocalCallerNeedsTheCredentialForProfiles(t *testing.T) {
	issued := issueCredentials(t, "node", "prover")
	handler := (&daemon{credentials: issued[0], metrics: prometheus.NewRegistry()}).newMonitoringHandler(http.NotFoundHandler())
	for authorization, expected := range map[string]int{
		"": http.StatusForbidden, "Bearer ": http.StatusForbidden,
		"Bearer " + issued[1].GetIdentityHash(): http.StatusForbidden, "Bearer " + issued[0].GetIdentityHash(): http.StatusOK,
	} {
		request, response := httptest.NewRequest(http.MethodGet, "http://127.0.0.1:7401/debug/pprof/heap", nil), httptest.NewRecorder()
		request.RemoteAddr = "127.0.0.1:1234"
		request.Header.Set("Authorization", authorization)
		handler.ServeHTTP(response, request)
		if response.Code != expected {
			t.Errorf("the authorization %q has status %d, expected %d", authorization, response.Code, expected)
		}
	}
}
