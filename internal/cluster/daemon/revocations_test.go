package daemon

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestProverAppliesOnlyTheRevocationsOfAnOrderingMajority(t *testing.T) {
	applied := ""
	handle := newRevocationHandler(5, func(list *wire.RevocationList) { applied = list.GetRevocations()[0].GetName() },
		func(wire.Peer, proto.Message) bool { return false })
	for _, step := range []struct {
		role                      wire.Role
		sender, revoked, expected string
	}{
		{wire.RoleOrderer, "orderer-1", "node-1", ""},
		{wire.RoleOrderer, "orderer-2", "node-1", ""},
		{wire.RoleOrderer, "orderer-2", "node-1", ""},
		{wire.RoleNode, "node-3", "node-1", ""},
		{wire.RoleOrderer, "orderer-3", "node-2", ""},
		{wire.RoleOrderer, "orderer-4", "node-1", "node-1"},
		{wire.RoleOrderer, "orderer-5", "node-2", "node-1"},
	} {
		handle(wire.Peer{Name: step.sender, Role: step.role}, &wire.RevocationList{Revocations: []*wire.CertificateRevocation{{Name: step.revoked}}})
		if applied != step.expected {
			t.Fatalf("the revoked name is %q after step %+v", applied, step)
		}
	}
}
