package transport

import (
	"errors"
	"testing"

	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/test/knownbug"
)

// Each side of the partition knows only the addresses of its own processes.
func TestOnlyOneInstanceOfAnOrdererIsHeardAcrossAPartition(t *testing.T) {
	t.Parallel()
	authority := newAuthority(t)
	options := endpointOptions{name: "orderer-1", role: wire.RoleOrderer, issuer: authority, trusted: authority}
	heardCount := 0
	for _, name := range []string{"orderer-2", "orderer-3"} {
		observer := startEndpoint(t, endpointOptions{name: name, role: wire.RoleOrderer, issuer: authority, trusted: authority})
		instance := startEndpoint(t, options)
		options.certificate, _ = instance.options.GetCredentials()
		sendUntil(t, instance, observer, func() bool { return len(observer.deliveries) > 0 || instance.duplicated.Err() != nil })
		if len(observer.deliveries) > 0 {
			heardCount++
		}
	}
	var err error
	if heardCount > 1 {
		err = errors.New("both instances of orderer-1 are heard")
	}
	knownbug.ExpectFailure(t, "both instances", err)
}
