package transport

import (
	"testing"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// A peer cannot tell a copy across a partition from a moved orderer. See journal/ordering-copy-of-a-paused-orderer.md.
func TestPeerThatKnowsNoOtherInstanceHearsAnOrderer(t *testing.T) {
	t.Parallel()
	authority := newAuthority(t)
	options := endpointOptions{name: "orderer-1", role: wire.RoleOrderer, issuer: authority, trusted: authority}
	for _, name := range []string{"orderer-2", "orderer-3"} {
		observer := startEndpoint(t, endpointOptions{name: name, role: wire.RoleOrderer, issuer: authority, trusted: authority})
		instance := startEndpoint(t, options)
		options.certificate, _ = instance.options.GetCredentials()
		sendUntil(t, instance, observer, func() bool { return len(observer.deliveries) > 0 || instance.duplicated.Err() != nil })
		if err := instance.duplicated.Err(); err != nil {
			t.Errorf("the only instance that %s knows is stopped: %v", name, err)
		}
	}
}
