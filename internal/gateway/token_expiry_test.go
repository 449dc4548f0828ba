package gateway

import (
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestTokenExpiresByLedgerTimeAndNotByTheNodesClock(t *testing.T) {
	for _, clockOffset := range []time.Duration{24 * time.Hour, -24 * time.Hour} {
		f, expiry := newFixture(t), time.Now().Add(-clockOffset).UnixMicro()
		callAt := func(ledgerTime int64, lead uint64) error {
			f.chain.ledgerTime.Store(uint64(ledgerTime))
			f.chain.commit(func(view *chain.View) {
				view.Config.Tokens[0].ExpiresAt, view.Clock = expiry, &wire.ClockRecord{Lead: lead}
			})
			f.chain.catchUp()
			_, err := f.newClient("read").GetTransfers(t.Context(), testLookup)
			return err
		}
		requireNoError(t, callAt(expiry-1, 0))
		requireCode(t, callAt(expiry, 0), connect.CodeUnauthenticated)
		requireCode(t, callAt(expiry, 10), connect.CodeUnavailable)
		requireCode(t, callAt(expiry+10, 10), connect.CodeUnauthenticated)
	}
}

func TestTokenThatMayHaveExpiredDuringAStopIsUnavailable(t *testing.T) {
	f := newFixture(t)
	f.chain.ledgerTime.Store(1e6)
	f.chain.commit(func(view *chain.View) { view.Config.Tokens[0].ExpiresAt = 11e6 })
	f.chain.catchUp()
	f.chain.maxLag.Store(int64(10 * time.Second))
	_, err := f.newClient("read").GetTransfers(t.Context(), testLookup)
	requireCode(t, err, connect.CodeUnavailable)
	f.requirePayment(t, "transfer")
	f.chain.maxLag.Store(int64(9 * time.Second))
	_, err = f.newClient("read").GetTransfers(t.Context(), testLookup)
	requireNoError(t, err)
}
