package admin

import (
	"strings"
	"testing"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/cluster/discovery"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestActivationCommitsOnlyAnAgreedHashOfTheReferences(t *testing.T) {
	m, service := newModel(t, 1, 3, 0, 3)
	m.view.Config.ActiveVersion = version.V5
	m.processes = map[string]discovery.Process{}
	hello := &wire.Hello{MaxVersion: version.V6}
	for _, name := range discovery.ListProcesses(m.view.Config) {
		m.processes[name] = discovery.Process{Hello: hello, Host: &wire.HostReport{ReferencesHash: []byte("a")}}
	}
	finishUpgrade := func(report *wire.HostReport) error {
		m.processes["node-2"] = discovery.Process{Hello: hello, Host: report}
		_, err := service.FinishUpgrade(t.Context(), new(pollardv1.FinishUpgradeRequest))
		return err
	}
	for expected, report := range map[string]*wire.HostReport{
		"unavailable: node-2 has not yet read":        {IsHashingReferences: true},
		"node-1 has 61, node-2 has 62, node-3 has 61": {ReferencesHash: []byte("b")},
	} {
		if err := finishUpgrade(report); err == nil || !strings.Contains(err.Error(), expected) || chain.GetActiveVersion(m.view.Config) != version.V5 {
			t.Errorf("the error is %v, expected %q and no activation", err, expected)
		}
	}
	// A node without the table does not object, and a later call changes nothing.
	for _, report := range []*wire.HostReport{{}, {ReferencesHash: []byte("b")}} {
		if err := finishUpgrade(report); err != nil || string(m.view.Config.GetReferencesHash()) != "a" {
			t.Errorf("the error is %v and the hash is %q, expected the hash a", err, m.view.Config.GetReferencesHash())
		}
	}
}
