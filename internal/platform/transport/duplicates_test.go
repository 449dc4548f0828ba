package transport

import (
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// sendUntil sends from one endpoint to another until isDone.
func sendUntil(t *testing.T, from, to *endpoint, isDone func() bool) {
	t.Helper()
	from.SetAddress(to.options.Name, to.options.AdvertiseAddress)
	for deadline := time.Now().Add(testTimeout); !isDone(); time.Sleep(10 * time.Millisecond) {
		from.Send(to.options.Name, &wire.ReportRequest{})
		if time.Now().After(deadline) {
			t.Fatalf("the messages of %s to %s had no effect", from.options.Name, to.options.Name)
		}
	}
}

// startConnectedPair returns an observer whose control connection reaches original, and the options of original.
func startConnectedPair(t *testing.T, observerRole wire.Role, wrapConnection func(net.Conn) net.Conn) (observer, original *endpoint, options endpointOptions) {
	authority := newAuthority(t)
	options = endpointOptions{name: "node-1", issuer: authority, trusted: authority, wrapConnection: wrapConnection}
	observer, original = startEndpoint(t, endpointOptions{name: "observer", role: observerRole, issuer: authority, trusted: authority}), startEndpoint(t, options)
	sendUntil(t, observer, original, func() bool { return observer.getPeer("node-1").control.reached.Load() != nil })
	return observer, original, options
}

func TestSecondInstanceIsIgnoredAndReported(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		observerRole             wire.Role
		isReplacement, isStopped bool
	}{
		"an orderer stops a copy":         {wire.RoleOrderer, false, true},
		"a prover stops no copy":          {wire.RoleProver, false, false},
		"an orderer stops no replacement": {wire.RoleOrderer, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var isDelayed atomic.Bool
			observer, original, options := startConnectedPair(t, test.observerRole, func(accepted net.Conn) net.Conn {
				if isDelayed.Load() {
					return &slowConnection{Conn: accepted, delay: pingInterval}
				}
				return accepted
			})
			if test.isReplacement {
				time.Sleep(time.Second) // This is the resolution of a certificate's times.
			} else {
				options.certificate, _ = original.options.GetCredentials()
			}
			second := startEndpoint(t, options)
			waitForProbe := func() {
				record := &observer.getPeer("node-1").duplicate
				previous := record.Load()
				sendUntil(t, second, observer, func() bool {
					observer.Send("node-1", &wire.ReportRequest{})
					return record.Load() != previous && testutil.ToFloat64(observer.duplicateDetections) > 0 && (second.duplicated.Err() != nil || !test.isStopped)
				})
			}
			waitForProbe()
			// A connection that timed out before the first probe has let messages through.
			earlyCount := len(observer.deliveries)
			var reached *reachedInstance
			sendUntil(t, observer, original, func() bool { reached = observer.getPeer("node-1").control.reached.Load(); return reached != nil })
			isDelayed.Store(true)
			reached.disconnect(os.ErrDeadlineExceeded)
			waitForProbe()
			if len(observer.deliveries) > earlyCount || observer.ListDuplicates()["node-1"] == "" {
				t.Errorf("the observer has %d messages and the duplicates %v, expected none and node-1", len(observer.deliveries)-earlyCount, observer.ListDuplicates())
			}
			sendUntil(t, original, observer, func() bool { return len(observer.deliveries) > earlyCount })
			if originalErr, secondErr := original.duplicated.Err(), second.duplicated.Err(); originalErr != nil || (secondErr != nil) != test.isStopped {
				t.Errorf("the instances have the errors %v and %v, expected one only for the second: %t", originalErr, secondErr, test.isStopped)
			}
		})
	}
}

func TestRestartIsNoDuplicateAlthoughTheOldConnectionStillAcknowledges(t *testing.T) {
	t.Parallel()
	observer, original, options := startConnectedPair(t, wire.RoleOrderer, nil)
	original.listener.Close()
	options.address = original.options.AdvertiseAddress
	restarted := startEndpoint(t, options)
	sendUntil(t, restarted, observer, func() bool { return len(observer.deliveries) > 0 })
	if duplicates := observer.ListDuplicates(); len(duplicates) > 0 || restarted.duplicated.Err() != nil {
		t.Errorf("the restart gives the duplicates %v and error %v, expected neither", duplicates, restarted.duplicated.Err())
	}
}
