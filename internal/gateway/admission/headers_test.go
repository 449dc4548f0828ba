package admission

import (
	"maps"
	"net/http"
	"testing"
	"unsafe"

	"github.com/prometheus/client_golang/prometheus/promauto"
)

func TestEmptyHeadersAreCharged(t *testing.T) {
	header := http.Header{"A": make([]string, 1900)}
	_, call := NewController(t.Context(), 48<<20, promauto.With(nil)).NewCall(t.Context())
	err := call.Admit(Token{}, ClassLookup, maps.All(header))
	if minBytes := callBytes + 1900*int64(unsafe.Sizeof("")); err != nil || call.fixedBytes < minBytes {
		t.Errorf("the call holds %d bytes, with error %v, expected at least %d", call.fixedBytes, err, minBytes)
	}
}
