package framing

import (
	"slices"
	"testing"
	"unsafe"

	"github.com/pollard-pay/pollard/internal/platform/callserver"
)

func TestHeaderBytesCoverTheMemoryOfEmptyFields(t *testing.T) {
	header := append(slices.Repeat([]callserver.Field{{Name: "a"}}, 1900), callserver.Field{Name: "content-type", Value: "application/json"})
	request, isSupported := ParseRequest(header, 2)
	if minBytes := len(header) * int(unsafe.Sizeof(header[0])); !isSupported || request.HeaderBytes < minBytes {
		t.Errorf("HeaderBytes is %d and isSupported is %t, expected at least %d and true", request.HeaderBytes, isSupported, minBytes)
	}
}
