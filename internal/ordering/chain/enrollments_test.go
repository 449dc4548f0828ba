package chain

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestConfigChangeUndoesNoRevocation(t *testing.T) {
	before := &wire.Config{
		ActiveVersion: version.V5, ProofIterations: 1, RetiredEnrollmentIds: []string{"RETIRED"},
		Orderers: []*wire.OrdererConfig{{Name: "orderer-1", EnrollmentId: "A"}}, Nodes: []*wire.NodeConfig{{Name: "node-1"}, {Name: "node-2", EnrollmentId: "B"}},
		CertificateRevocations: []*wire.CertificateRevocation{{Name: "node-1", MinNotBefore: 7}},
	}
	for _, test := range []struct {
		expected string
		change   func(*wire.Config)
	}{
		{"does not start with", func(c *wire.Config) { c.RetiredEnrollmentIds = nil }},
		{"does not start with", func(c *wire.Config) { c.RetiredEnrollmentIds[0] = "OTHER" }},
		{"is frozen", func(c *wire.Config) { c.CertificateRevocations = nil }},
		{"is frozen", func(c *wire.Config) { MarkRemoved(c, "node-1", 6) }},
		{"loses its enrollment_id", func(c *wire.Config) { SetEnrollmentID(c, "node-2", "") }},
		{"have the same enrollment_id", func(c *wire.Config) { SetEnrollmentID(c, "node-1", "A") }},
		{"RETIRED of node-1 is retired", func(c *wire.Config) { SetEnrollmentID(c, "node-1", "RETIRED") }},
		{"is not retired", func(c *wire.Config) { c.Orderers[0].EnrollmentId = "C" }},
		{"is not retired", func(c *wire.Config) { c.Nodes = c.GetNodes()[:1] }},
		{"", func(c *wire.Config) { SetEnrollmentID(c, "orderer-1", "C") }},
		{"", func(c *wire.Config) { MarkRemoved(c, "node-1", 7) }},
		// A member can stay in the configuration without a valid certificate, also one that has had no ID.
		{"", func(c *wire.Config) { RetireEnrollment(c, "B") }},
		{"", func(c *wire.Config) {
			SetEnrollmentID(c, "node-1", "C")
			RetireEnrollment(c, "C")
		}},
	} {
		after := proto.CloneOf(before)
		test.change(after)
		if err := (&View{Config: before}).ValidateConfigChange(after); (err == nil) != (test.expected == "") || err != nil && !strings.Contains(err.Error(), test.expected) {
			t.Errorf("error is %v for %v, expected %q", err, after, test.expected)
		}
	}
}
