// Package dashboard serves the live page. Its files hold no ledger data: the page reads everything
// through the public API, with a token that the user enters.
package dashboard

import (
	"embed"
	"net/http"
)

//go:embed index.html assets
var files embed.FS

// Mount adds the page to mux, at the root path.
func Mount(mux *http.ServeMux) {
	server := http.FileServerFS(files)
	for _, pattern := range []string{"GET /{$}", "GET /assets/{name}"} {
		mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; form-action 'none'; frame-ancestors 'none'")
			server.ServeHTTP(writer, request)
		})
	}
}
