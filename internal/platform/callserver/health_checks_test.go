package callserver

import (
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestTLSPortServesOnlyOneHealthCheckInCleartext(t *testing.T) {
	server := startServer(t, Options{NewHandler: ServeWith(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.WriteString(writer, "served "+request.URL.Path)
	}))})
	const suffix = " HTTP/1.1\r\nHost: node\r\n\r\n"
	for path, expectedCount := range map[string]int{"/readyz": 1, "/healthz": 1, "/readyz/../other": 0, "/other": 0} {
		connection, err := net.Dial("tcp", server.tlsAddress)
		requireNoError(t, err)
		defer connection.Close()
		requireNoError(t, connection.SetDeadline(time.Now().Add(testTimeout)))
		_, err = io.WriteString(connection, "GET "+path+suffix+"GET /other"+suffix)
		requireNoError(t, err)
		response, err := io.ReadAll(connection)
		requireNoError(t, err)
		if text := string(response); strings.Count(text, "served ") != expectedCount || strings.Contains(text, "served /other") {
			t.Errorf("%s and a second request got %q, expected %d served", path, response, expectedCount)
		}
	}
}
