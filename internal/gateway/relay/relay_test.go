package relay

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"
)

func TestRelayEndsWithTheTrustInItsPeer(t *testing.T) {
	for name, endTrust := range map[string]func(*tls.Config){
		"retired": func(config *tls.Config) { config.RootCAs = x509.NewCertPool() },
		"revoked": func(config *tls.Config) {
			config.VerifyConnection = func(tls.ConnectionState) error { return errors.New("the certificate is revoked") }
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
			server.EnableHTTP2 = true
			server.StartTLS()
			t.Cleanup(server.Close)
			var isUntrusted atomic.Bool
			relay := Start(t.Context(), Options{
				GetCondition: func() Condition { return Condition{IsSlow: true, Faster: []string{server.URL}} },
				NewTLSConfig: func() *tls.Config {
					config := &tls.Config{RootCAs: x509.NewCertPool()}
					config.RootCAs.AddCert(server.Certificate())
					if isUntrusted.Load() {
						endTrust(config)
					}
					return config
				},
				Logger: slog.New(slog.DiscardHandler),
			})
			for _, expected := range []bool{true, false} {
				isUntrusted.Store(!expected)
				for deadline := time.Now().Add(time.Minute); relay.IsRelaying() != expected; time.Sleep(pollInterval) {
					if time.Now().After(deadline) {
						t.Fatalf("IsRelaying is %t, expected %t", !expected, expected)
					}
				}
			}
		})
	}
}
