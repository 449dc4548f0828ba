package gateway

import (
	"net/http"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/gateway/auth"
	"github.com/pollard-pay/pollard/internal/gateway/framing"
	"github.com/pollard-pay/pollard/internal/platform/callserver"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
)

// saturatedServer is a loop on which every call has waited for a second.
type saturatedServer struct{ benchmarkServer }

func (*saturatedServer) GetQueueDelay() time.Duration { return time.Second }
func (*saturatedServer) IsQueueStanding() bool        { return true }

func TestOverloadedNodeRefusesCallsBeforeTheirBodies(t *testing.T) {
	for _, test := range []struct {
		method, replay string
		// expectedStatus is 0 for a call whose body is read.
		expectedStatus int
	}{
		{"GetAccounts", rpc.ReplayPossible, http.StatusTooManyRequests},
		{"ListEntries", "", http.StatusTooManyRequests},
		{"CreateTransfers", rpc.ReplayNever, http.StatusTooManyRequests},
		{"CreateTransfers", "", http.StatusServiceUnavailable},
		{"CreateTransfers", rpc.ReplayPossible, http.StatusServiceUnavailable},
		{"GetRouting", "", 0},
		{"GetStatus", "", 0},
		{"FreezeAccounts", "", 0},
	} {
		f := newFixtureWithoutServer(t, new(fakeNode))
		server := new(saturatedServer)
		p := f.gateway.newPipeline(server, nil)
		startCall := func(now time.Time) {
			server.now, server.status, server.receiver = now, 0, nil
			request, _ := framing.ParseRequest([]callserver.Field{
				{Name: "content-type", Value: "application/json"}, {Name: "authorization", Value: "Bearer admin"}, {Name: "pollard-replay", Value: test.replay},
			}, 2)
			p.startUnaryCall(server, f.gateway.policies["/pollard.v1.LedgerService/"+test.method], &request, -1)
		}
		// The delay lasts for a second, and then the token uses up its guaranteed rate.
		now := time.Now()
		startCall(now.Add(-time.Second))
		startCall(now)
		lookup := f.admitCancelledCall(t, "admin", admission.ClassLookup)
		if f.gateway.policies["/pollard.v1.LedgerService/"+test.method].class.IsRead() {
			admission.ChargeRead(lookup, 1<<30)
		} else {
			admission.AdmitOperations(lookup, 1<<30, nil)
		}
		startCall(now)
		if server.status != test.expectedStatus || (server.receiver == nil) != (test.expectedStatus != 0) {
			t.Errorf("%+v has status %d, and its body is read: %t", test, server.status, server.receiver != nil)
		}
		p.FinishBatch()
		count := testutil.ToFloat64(f.gateway.metrics.errors.WithLabelValues(test.method, "resource_exhausted"))
		if expected := min(test.expectedStatus, 1); count != float64(expected) {
			t.Errorf("%+v counts %v errors, expected %d", test, count, expected)
		}
	}
}

// stallingServer is a loop whose calls wait for 30 ms, and that often empties its sockets.
type stallingServer struct{ benchmarkServer }

func (*stallingServer) GetQueueDelay() time.Duration { return 30 * time.Millisecond }

func TestDelaysWithoutAStandingQueueRefuseNoRead(t *testing.T) {
	f, server := newFixtureWithoutServer(t, new(fakeNode)), new(stallingServer)
	p, methodPolicy := f.gateway.newPipeline(server, nil), f.gateway.policies["/pollard.v1.LedgerService/GetAccounts"]
	request, _ := framing.ParseRequest([]callserver.Field{{Name: "content-type", Value: "application/json"}}, 2)
	// The calls come after any saturation of the test's own process.
	server.now = time.Now().Add(time.Hour)
	for index := range 1_000_000 {
		server.now = server.now.Add(time.Microsecond)
		if p.shedCall(server, &auth.Caller{Name: "admin"}, methodPolicy, &request) {
			t.Fatalf("read %d is refused", index)
		}
	}
}
