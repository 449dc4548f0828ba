package daemon

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
)

func TestBodyTimeoutEndsOnlyIncompleteRequests(t *testing.T) {
	const timeout = 100 * time.Millisecond
	server := httptest.NewServer(limitBodyTime(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		request.Body.Close()
		select {
		case <-time.After(3 * timeout):
			_, _ = io.WriteString(writer, "final")
		case <-request.Context().Done():
		}
	}), timeout))
	defer server.Close()
	for request, isComplete := range map[string]bool{"Content-Length: 2\r\n\r\n{": false, "Content-Length: 2\r\n\r\n{}": true, "\r\n": true} {
		connection, err := net.Dial("tcp", server.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer connection.Close()
		_ = connection.SetDeadline(time.Now().Add(30 * time.Second))
		_, _ = io.WriteString(connection, "POST / HTTP/1.1\r\nHost: localhost\r\n"+request)
		response := make([]byte, 1024)
		size, err := connection.Read(response)
		if err != nil || strings.HasSuffix(string(response[:size]), "final") != isComplete {
			t.Errorf("request %q: got %q, %v, expected a response that is complete: %t", request, response[:size], err, isComplete)
		}
	}
}

func TestConnectionAnnouncesFramesWithinItsMemory(t *testing.T) {
	server := httptest.NewUnstartedServer(nil)
	server.Config = (&daemon{Options: Options{Logger: slog.New(slog.DiscardHandler)}}).newHTTPServer(http.NotFoundHandler())
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	defer server.Close()
	connection, err := net.Dial("tcp", server.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	_, _ = io.WriteString(connection, http2.ClientPreface)
	frame, err := http2.NewFramer(nil, connection).ReadFrame()
	if err != nil {
		t.Fatal(err)
	}
	if size, _ := frame.(*http2.SettingsFrame).Value(http2.SettingMaxFrameSize); size > connectionBytes/4 {
		t.Errorf("the largest frame has %d bytes, expected at most a quarter of %d", size, connectionBytes)
	}
}
