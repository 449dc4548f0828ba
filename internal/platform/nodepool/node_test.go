package nodepool

import "testing"

func TestPlainHTTPNeedsLoopback(t *testing.T) {
	for endpoint, expected := range map[string]string{
		"http://127.0.0.1:7000/": "http://127.0.0.1:7000", "HTTP://[::1]:7000": "http://[::1]:7000",
		"https://node.invalid": "https://node.invalid", "http://node.invalid": "", "node.invalid:7000": "",
	} {
		if actual, err := normalizeEndpoint(endpoint); actual != expected || (err == nil) != (expected != "") {
			t.Errorf("%s: got %q, %v, expected %q", endpoint, actual, err, expected)
		}
	}
}
