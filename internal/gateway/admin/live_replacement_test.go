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
			m.processes = map[string]discovery.Process{"node-1": {Hello: &wire.Hello{AdvertiseAddress: test.answeringAddress}}}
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
	m.processes = map[string]discovery.Process{"node-1": {Hello: &wire.Hello{AdvertiseAddress: "host:1"}}}
	request, checkedNodes := &pollardv1.RegisterProcessRequest{Name: "node-1", Address: "new:1", Replace: true}, ""
	requireNoError(t, service.checkOldNodeIsDispensable(t.Context(), m.view.Config, request, &checkedNodes))
	for _, name := range []string{"node-2", "node-3"} {
		chain.FindNode(m.view.Config, name).Address, m.isDead[name] = name+":2", true
	}
	if err := service.checkOldNodeIsDispensable(t.Context(), m.view.Config, request, &checkedNodes); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("the attempt after the other replicas' replacement returns %v, expected unavailable", err)
	}
}
