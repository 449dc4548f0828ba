package daemon

import (
	"crypto/subtle"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/http/pprof"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/pollard-pay/pollard/internal/cluster/config"
	"github.com/pollard-pay/pollard/internal/cluster/pki"
	"github.com/pollard-pay/pollard/internal/platform/connlimit"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
)

const (
	credentialPollInterval = time.Second
	maxConcurrentScrapes   = 8
)

func (d *daemon) serveMonitoring(readiness http.Handler) error {
	d.metrics.MustRegister(collectors.NewGoCollector(), collectors.NewBuildInfoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	promauto.With(d.metrics).NewCounterFunc(prometheus.CounterOpts{
		Name: "pollard_log_lost_lines_total", Help: "Log lines lost because standard error was blocked, closed or on a full disk.",
	}, func() float64 { return float64(d.CountLostLogLines()) })
	address := d.Process.MonitoringListen
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	listener = connlimit.NewListener(listener, connlimit.Options{GetLimit: func() int { return computeConnectionLimits().monitoring }})
	if !config.IsLoopback(address) || !config.IsLoopback(listener.Addr().String()) {
		listener = tls.NewListener(listener, &tls.Config{
			GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return d.credentials.GetCertificate(), nil },
			// isMonitor verifies the certificate, since health checks need none.
			ClientAuth: tls.RequestClientCert, NextProtos: []string{"h2", "http/1.1"},
		})
	}
	go d.runServer(listener, d.newHTTPServer(d.newMonitoringHandler(readiness)).Serve)
	return nil
}

// newMonitoringHandler serves health checks to anyone, metrics to loopback and to the monitoring
// certificate, and profiles to a loopback caller that can read the process's key. Some proxies cannot be told from a local
// caller, so nothing here may show an account, an amount or a secret.
func (d *daemon) newMonitoringHandler(readiness http.Handler) http.Handler {
	profiles := http.NewServeMux()
	profiles.Handle("/debug/pprof/", restrictHandler(http.HandlerFunc(pprof.Index), "debug must be 0 or 1: a full dump shows the values of arguments",
		func(request *http.Request) bool {
			return slices.Contains([]string{"", "0", "1"}, request.FormValue("debug"))
		}))
	profiles.HandleFunc("/debug/pprof/profile", pprof.Profile)
	profiles.HandleFunc("/debug/pprof/trace", pprof.Trace)

	mux := http.NewServeMux()
	mux.Handle("GET /healthz", newCheckHandler(func() error { return nil }))
	mux.Handle("GET /readyz", readiness)
	mux.Handle("GET /metrics", restrictHandler(d.newMetricsHandler(), "metrics need the monitoring certificate",
		func(request *http.Request) bool { return isLocal(request) || d.isMonitor(request) }))
	mux.Handle("GET /debug/pprof/", restrictHandler(profiles, "profiles are served to loopback only, with the SHA-256 hash of "+pki.IdentityFile+" as the bearer token",
		func(request *http.Request) bool {
			return isLocal(request) && subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), []byte("Bearer "+d.credentials.GetIdentityHash())) == 1
		}))
	return mux
}

func (d *daemon) newMetricsHandler() http.Handler {
	return promhttp.HandlerFor(d.metrics, promhttp.HandlerOpts{MaxRequestsInFlight: maxConcurrentScrapes})
}

// isLocal reports whether request comes from this host, and not through a proxy on it. A proxy forwards the caller's
// Host, adds a header about the caller or, like nginx by default, uses HTTP/1.0.
func isLocal(request *http.Request) bool {
	for name := range request.Header {
		if name == "Via" || name == "Forwarded" || name == "X-Real-Ip" || strings.HasPrefix(name, "X-Forwarded-") {
			return false
		}
	}
	return config.IsLoopback(request.RemoteAddr) && config.IsLoopback(request.Host) && request.ProtoAtLeast(1, 1)
}

func (d *daemon) isMonitor(request *http.Request) bool {
	if request.TLS == nil || len(request.TLS.PeerCertificates) == 0 {
		return false
	}
	certificate := request.TLS.PeerCertificates[0]
	_, err := certificate.Verify(x509.VerifyOptions{Roots: d.credentials.GetRoots(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}})
	return err == nil && slices.Equal(certificate.Subject.OrganizationalUnit, []string{config.MonitorRole})
}

func restrictHandler(handler http.Handler, refusal string, isAllowed func(*http.Request) bool) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isAllowed(request) {
			handler.ServeHTTP(writer, request)
		} else {
			http.Error(writer, refusal, http.StatusForbidden)
		}
	})
}

func newCheckHandler(check func() error) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if err := check(); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		} else {
			fmt.Fprintln(writer, "ok")
		}
	})
}

// watchCredentials reloads the certificates when their files change.
func (d *daemon) watchCredentials() {
	factory := promauto.With(d.metrics)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "pollard_certificate_expiry_timestamp_seconds", Help: "Unix time at which the first certificate in use expires.",
	}, func() float64 { return float64(slices.Min(slices.Collect(maps.Values(d.credentials.GetExpiries())))) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "pollard_certificate_authority_expiry_timestamp_seconds", Help: "Unix time at which the authority of the process's certificate expires.",
	}, func() float64 { return float64(d.credentials.GetExpiries()[pki.TrustFile]) })
	reloads := factory.NewCounter(prometheus.CounterOpts{
		Name: "pollard_certificate_reloads_total", Help: "Changes of the certificate files that were loaded.",
	})
	isInvalid := factory.NewGauge(prometheus.GaugeOpts{
		Name: "pollard_certificate_files_invalid", Help: "1 while the certificate files cannot be loaded, so that a restart would fail.",
	})
	wasValid := true
	eventloop.Repeat(d.loop, credentialPollInterval, func() bool {
		hasChanged, err := d.credentials.Reload()
		if err == nil {
			isInvalid.Set(0)
		} else if wasValid {
			isInvalid.Set(1)
			d.Logger.Error("cannot load the changed certificates; the previous ones stay in use", "error", err)
		}
		wasValid = err == nil
		d.reloadError.Store(&err)
		if hasChanged {
			reloads.Inc()
			leaf := d.credentials.GetCertificate().Leaf
			d.Logger.Info("loaded new certificates", "issuer", leaf.Issuer.CommonName, "expiry", leaf.NotAfter)
		}
		return true
	})
}
