package callserver

import (
	"cmp"
	"net"
	"os/exec"
	"strings"
	"testing"
)

// h2spec has a module of its own, so that its dependencies stay out of the product's.
func TestServerPassesH2spec(t *testing.T) {
	t.Parallel()
	_, port, _ := net.SplitHostPort(newTestOwner().start(t, withOtherTimeoutsLong(Options{MaxStreams: 100})).tlsAddress)
	command := exec.CommandContext(t.Context(), "go", "tool", "h2spec", "--strict", "--tls", "--insecure", "--timeout", "20", "--host", "127.0.0.1", "--port", port, "--path", "/short")
	command.Dir = "testdata/h2spec"
	output, err := command.CombinedOutput()
	if _, failures, _ := strings.Cut(string(output), "Failures:"); err != nil || !strings.Contains(string(output), "146 passed, 0 skipped, 0 failed") {
		t.Fatalf("h2spec ended with error %v: %s", err, cmp.Or(failures, string(output)))
	}
}
