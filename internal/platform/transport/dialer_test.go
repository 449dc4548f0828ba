package transport

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestDialerConnectsSoonAfterAnOutage(t *testing.T) {
	const outage = time.Second
	for roundTrip, limit := range map[time.Duration]time.Duration{0: outage + dialTimeout, 2 * time.Second: longDialTimeout + dialTimeout + 2*time.Second} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			d := dialer{widenTimeout: new(schedulingDelay).widenTimeout, dialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
				var answer <-chan time.Time
				if time.Since(startTime) >= outage {
					answer = time.After(roundTrip)
				}
				select {
				case <-answer:
					socket, _ := net.Pipe()
					return socket, nil
				case <-ctx.Done():
					return nil, ctx.Err()
				}
			}}
			for ; time.Since(startTime) <= limit; time.Sleep(redialDelay) {
				if _, err := d.dialAddress(t.Context(), "peer"); err == nil {
					return
				}
			}
			t.Errorf("with a round trip of %v, no dial succeeded within %v", roundTrip, limit)
		})
	}
}

func TestDistantPeerIsReached(t *testing.T) {
	t.Parallel()
	const roundTrip = 2 * time.Second
	authority := newAuthority(t)
	sender := startEndpoint(t, endpointOptions{name: "node-1", issuer: authority, trusted: authority})
	receiver := startEndpoint(t, endpointOptions{name: "node-2", issuer: authority, trusted: authority, wrapConnection: func(accepted net.Conn) net.Conn {
		return &slowConnection{Conn: &slowConnection{Conn: accepted, delay: roundTrip}, slowWriteIndex: 1, delay: roundTrip}
	}})
	sender.getPeer("node-2").bulk.dialer.dialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		time.Sleep(roundTrip)
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	sender.SetAddress("node-2", receiver.options.AdvertiseAddress)
	sendUntilDelivered(t, sender, receiver, &wire.Genesis{SaltKey: make([]byte, wire.MaxMessageBytes/2)})
}
