package gateway

import (
	"cmp"
	"net/http"
	"slices"
	"strconv"
)

// contentLengthWriter adds Content-Length to a unary Connect response, which has no framing of its own. A proxy can end an
// HTTP/2 response early without an error, and a prefix of a binary message is often a valid message.
// Connect writes such a body in one call, and net/http refuses a second.
type contentLengthWriter struct {
	http.ResponseWriter
	// statusCode is withheld until the length is known.
	statusCode int
	hasBody    bool
}

// serveWithContentLength runs handler for a request whose Content-Type is normalized.
func serveWithContentLength(handler http.Handler, writer http.ResponseWriter, request *http.Request) {
	if !slices.Contains(unframedTypes, request.Header.Get("Content-Type")) {
		handler.ServeHTTP(writer, request)
		return
	}
	wrapper := &contentLengthWriter{ResponseWriter: writer}
	handler.ServeHTTP(wrapper, request)
	if !wrapper.hasBody && wrapper.statusCode != 0 {
		writer.WriteHeader(wrapper.statusCode)
	}
}

func (w *contentLengthWriter) WriteHeader(statusCode int) { w.statusCode = statusCode }

func (w *contentLengthWriter) Write(body []byte) (int, error) {
	if !w.hasBody {
		w.hasBody = true
		w.Header().Set("Content-Length", strconv.Itoa(len(body)))
		w.ResponseWriter.WriteHeader(cmp.Or(w.statusCode, http.StatusOK))
	}
	return w.ResponseWriter.Write(body)
}
