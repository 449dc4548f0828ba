package admin

import (
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/cluster/discovery"
	"github.com/pollard-pay/pollard/internal/cluster/pki"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// listRunningNodes returns the answers of a model's three nodes, of which node-1 has address.
func listRunningNodes(m *model, address string) map[string]discovery.Process {
	processes := map[string]discovery.Process{}
	for _, node := range m.view.Config.GetNodes() {
		processes[node.GetName()] = discovery.Process{Hello: &wire.Hello{AdvertiseAddress: node.GetAddress()}}
	}
	processes["node-1"].Hello.AdvertiseAddress = address
	return processes
}

func TestRunningNodeIsNotRevokedWhileItHasTheOnlyCopy(t *testing.T) {
	for _, test := range []struct {
		// answeringAddress is that of the process that answers as node-1, if any.
		answeringAddress           string
		areOthersDead, expectsWait bool
	}{{"host:1", true, true}, {"host:1", false, false}, {"", true, false}, {"new:1", true, false}} {
		m, service := newModel(t, 1, 3, 0, 3)
		service.Sleep = func(time.Duration) {}
		for range 100 {
			m.advanceTime()
		}
		m.isDead["node-2"], m.isDead["node-3"] = test.areOthersDead, test.areOthersDead
		if test.answeringAddress != "" {
			m.processes = listRunningNodes(m, test.answeringAddress)
		}
		request := &pollardv1.RegisterProcessRequest{
			Role: "node", Name: "node-1", Address: "new:1", Endpoint: "https://new:2", Replace: true, EnrollmentId: pki.GenerateEnrollmentID(),
		}
		err := getError(service.RegisterProcess(newAdminContext(t), request))
		if test.expectsWait && connect.CodeOf(err) != connect.CodeUnavailable || !test.expectsWait && err != nil {
			t.Errorf("%+v: the replacement returns %v", test, err)
		}
	}
}

func TestConcurrentReplacementInvalidatesTheCheckOfARunningNode(t *testing.T) {
	m, service := newModel(t, 1, 3, 0, 3)
	service.Sleep = func(time.Duration) {}
	for range 100 {
		m.advanceTime()
	}
	m.processes = listRunningNodes(m, "host:1")
	request, checkedNodes := &pollardv1.RegisterProcessRequest{Name: "node-1", Address: "new:1", Replace: true}, ""
	requireNoError(t, service.checkOldNodeIsDispensable(t.Context(), m.view.Config, request, &checkedNodes))
	// The replaced processes still report ready replicas.
	for _, name := range []string{"node-2", "node-3"} {
		chain.FindNode(m.view.Config, name).Address = name + ":2"
	}
	if err := service.checkOldNodeIsDispensable(t.Context(), m.view.Config, request, &checkedNodes); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("the attempt after the other replicas' replacement returns %v, expected unavailable", err)
	}
}
