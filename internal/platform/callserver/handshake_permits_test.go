package callserver

import (
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestFewHandshakesComputeAtOnceAndSilentOnesBlockNone(t *testing.T) {
	server, err := New(Options{NewHandler: ServeWith(http.NotFoundHandler()), HeaderTimeout: 2 * testTimeout})
	requireNoError(t, err)
	defer server.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	serverConfig, clientConfig := getTLSConfigs()
	permitCount := cap(server.handshakePermits)
	var computingCount atomic.Int64
	go func() {
		_ = server.Serve(listener, &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			defer computingCount.Add(-1)
			if count := computingCount.Add(1); count > int64(permitCount) {
				t.Errorf("%d handshakes compute at once, expected at most %d", count, permitCount)
			}
			time.Sleep(10 * time.Millisecond)
			return &serverConfig.Certificates[0], nil
		}})
	}()
	for range permitCount {
		silent, err := net.Dial("tcp", listener.Addr().String())
		requireNoError(t, err)
		defer silent.Close()
		_, err = silent.Write([]byte{0x16}) // The first byte of a handshake record.
		requireNoError(t, err)
	}
	var handshakes sync.WaitGroup
	for range 4 * permitCount {
		handshakes.Go(func() {
			connection, err := tls.DialWithDialer(&net.Dialer{Timeout: testTimeout}, "tcp", listener.Addr().String(), clientConfig)
			if err != nil {
				t.Error(err)
				return
			}
			connection.Close()
		})
	}
	handshakes.Wait()
}
