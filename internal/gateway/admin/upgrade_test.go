package admin

import (
	"errors"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/cluster/discovery"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestUpgradeFinishesOnlyOnceEveryProcessIsNew(t *testing.T) {
	m, service := newModel(t, 1, 3, 0, 3)
	m.view.Config.ActiveVersion = 4
	m.processes = map[string]discovery.Process{}
	for _, name := range discovery.ListProcesses(m.view.Config) {
		m.processes[name] = discovery.Process{Hello: &wire.Hello{MaxVersion: 5}}
	}
	upgraded := m.processes["prover-1"]
	for _, test := range []struct {
		prover     discovery.Process
		minVersion uint32
		expected   string
	}{
		{discovery.Process{Hello: &wire.Hello{Release: "v1", MaxVersion: 4}}, 0, "version 5, but prover-1 runs the older release v1"},
		{discovery.Process{}, 0, "prover-1 does not answer"},
		{discovery.Process{ExclusionError: errors.New("too old")}, 0, "prover-1 is excluded: too old"},
		{upgraded, 6, "version 6, but orderer-1 runs the older release"},
	} {
		m.processes["prover-1"] = test.prover
		_, err := service.FinishUpgrade(t.Context(), &pollardv1.FinishUpgradeRequest{MinClusterVersion: test.minVersion})
		if active := chain.GetActiveVersion(m.view.Config); err == nil || !strings.Contains(err.Error(), test.expected) || active != 4 {
			t.Errorf("got error %v and active version %d, expected %q and 4", err, active, test.expected)
		}
	}
	for range 2 {
		response, err := service.FinishUpgrade(t.Context(), &pollardv1.FinishUpgradeRequest{})
		if err != nil || response.GetClusterVersion() != 5 || chain.GetActiveVersion(m.view.Config) != 5 {
			t.Errorf("got %v and error %v, expected version 5 to be active", response, err)
		}
	}
	lowered := proto.CloneOf(m.view.Config)
	lowered.ActiveVersion = 4
	if m.view.ValidateConfigChange(lowered) == nil {
		t.Error("the chain accepts a lower active version")
	}
}
