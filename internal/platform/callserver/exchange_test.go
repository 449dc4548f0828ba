package callserver

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"testing"
	"time"
)

func startHandler(t *testing.T, v variant, handler http.HandlerFunc) testClient {
	return startServer(t, Options{NewHandler: ServeWith(handler)}).newClient(t, v)
}

var comparedHandlers = map[string]http.HandlerFunc{
	"/empty":   func(http.ResponseWriter, *http.Request) {},
	"/sniffed": func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "<html></html>") },
	"/error":   func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "no", http.StatusForbidden) },
	"/none":    func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) },
	"/large":   func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(largeBody[:1<<20]) },
	"/file": func(w http.ResponseWriter, r *http.Request) {
		http.ServeContent(w, r, "a.txt", time.Unix(1e9, 0), strings.NewReader("content"))
	},
	"/request": func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprintln(w, r.Method, r.URL, r.RequestURI, r.Proto, r.Host, r.ContentLength, r.Header["X-List"], r.Cookies(), r.TLS != nil)
	},
	"/trailers": func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodHead {
			w.Header().Set("Trailer", "First, Second")
			_, _ = io.WriteString(w, "body")
			w.Header().Set("First", "1")
			w.Header().Set("Second", "2")
			w.Header().Set(http.TrailerPrefix+"Third", "3")
		}
	},
	"/aborted": func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodHead {
			_, _ = w.Write(largeBody[:1<<20])
		}
		panic(http.ErrAbortHandler)
	},
	"/short": func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", "10")
		_, _ = io.WriteString(w, "short")
	},
}

func TestHandlersBehaveAsWithNetHTTP(t *testing.T) {
	forEachVariant(t, func(t *testing.T, v variant) {
		handler := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { comparedHandlers[r.URL.Path](w, r) })
		client, reference := startHandler(t, v, handler), httptest.NewUnstartedServer(handler)
		defer reference.Close()
		reference.Config.Protocols, reference.EnableHTTP2 = client.Transport.(*http.Transport).Protocols, v.isHTTP2
		if v.hasTLS {
			reference.StartTLS()
		} else {
			reference.Start()
		}
		describeResponse := func(method, target string) string {
			request, _ := http.NewRequest(method, target+"?a=%20b", nil)
			request.Host, request.Header = "test", http.Header{"X-List": {"1", "2"}, "Cookie": {"a=1; b=2"}}
			response, err := client.send(request)
			if err != nil {
				return "an error"
			}
			response.header.Del("Date")
			if method == http.MethodHead || len(response.trailer) > 0 {
				response.header.Del("Content-Length") // It is optional there.
			}
			return fmt.Sprint(response)
		}
		for path := range comparedHandlers {
			for _, method := range []string{http.MethodGet, http.MethodHead, http.MethodPost} {
				requireEqual(t, method+" "+path, describeResponse(method, client.url+path), describeResponse(method, reference.URL+path))
			}
		}
	})
}

func TestHandlerStreamsInBothDirections(t *testing.T) {
	forEachVariant(t, func(t *testing.T, v variant) {
		client := startHandler(t, v, func(writer http.ResponseWriter, request *http.Request) {
			for message, err := make([]byte, 1), error(nil); err == nil; _, err = io.ReadFull(request.Body, message) {
				_, _ = writer.Write(message)
				writer.(http.Flusher).Flush()
			}
		})
		reader, writer := io.Pipe()
		defer writer.Close()
		response, err := client.Post(client.url, "", reader)
		requireNoError(t, err)
		defer response.Body.Close()
		for index := range byte(100) {
			message := make([]byte, 1)
			_, err := io.ReadFull(response.Body, message)
			requireNoError(t, err)
			requireEqual(t, "the message", message[0], index)
			_, _ = writer.Write([]byte{index + 1})
		}
	})
}

func TestContextEndsWithTheCall(t *testing.T) {
	forEachVariant(t, func(t *testing.T, v variant) {
		ended := make(chan struct{})
		client := startHandler(t, v, func(writer http.ResponseWriter, request *http.Request) {
			writer.(http.Flusher).Flush()
			<-request.Context().Done()
			close(ended)
		})
		response, err := client.Get(client.url)
		requireNoError(t, err)
		requireNoError(t, response.Body.Close())
		receive(t, ended)
	})
}

func TestDeadlinesAndCloseEndBlockedHandlers(t *testing.T) {
	forEachVariant(t, func(t *testing.T, v variant) {
		results := make(chan error, 1)
		client := startHandler(t, v, func(writer http.ResponseWriter, request *http.Request) {
			controller := http.NewResponseController(writer)
			err := controller.Flush()
			switch request.URL.Path {
			case "/write":
				_ = controller.SetWriteDeadline(time.Now().Add(shortTimeout))
				for err == nil {
					_, err = writer.Write(largeBody)
				}
			case "/read":
				_ = controller.SetReadDeadline(time.Now().Add(shortTimeout))
				_, err = io.ReadAll(request.Body)
			case "/close":
				time.AfterFunc(shortTimeout, func() { _ = request.Body.Close() })
				_, err = io.ReadAll(request.Body)
			}
			results <- err
		})
		for path, expected := range map[string]error{"/write": os.ErrDeadlineExceeded, "/read": os.ErrDeadlineExceeded, "/close": http.ErrBodyReadAfterClose} {
			reader, writer := io.Pipe()
			response, err := client.Post(client.url+path, "", reader)
			requireNoError(t, err)
			if err := receive(t, results); !errors.Is(err, expected) {
				t.Errorf("the handler of %s got %v, expected %v", path, err, expected)
			}
			_ = writer.Close()
			_ = response.Body.Close()
		}
	})
}

func TestProxyPassesOnATruncation(t *testing.T) {
	forEachVariant(t, func(t *testing.T, v variant) {
		target, _ := url.Parse(startHandler(t, variant{}, comparedHandlers["/aborted"]).url)
		if response, err := startHandler(t, v, httputil.NewSingleHostReverseProxy(target).ServeHTTP).post("/", nil); err == nil {
			t.Errorf("the response ended after %d bytes without an error", len(response.body))
		}
	})
}

func TestHeaderValueCannotAddAHeader(t *testing.T) {
	forEachVariant(t, func(t *testing.T, v variant) {
		response, err := startHandler(t, v, func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("X-Text", "a\r\nX-Injected: b")
		}).post("/", nil)
		requireNoError(t, err)
		requireEqual(t, "the injected header", response.header.Get("X-Injected"), "")
	})
}
