package rpc

import (
	"net/http"

	"connectrpc.com/connect/v2/connecthttp"
)

// WriteError answers request with err, in the request's protocol. It does nothing if the caller has disconnected.
func WriteError(writer http.ResponseWriter, request *http.Request, err error) {
	_ = connecthttp.NewErrorWriter().Write(errorIgnoringWriter{writer}, request, err)
}

// errorIgnoringWriter hides a failed write, after which connecthttp.ErrorWriter panics for a Connect stream.
type errorIgnoringWriter struct{ http.ResponseWriter }

func (w errorIgnoringWriter) Write(data []byte) (int, error) {
	_, _ = w.ResponseWriter.Write(data)
	return len(data), nil
}
