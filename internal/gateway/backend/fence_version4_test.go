package backend

import (
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

type chainWithHistory struct{ Chain }

func (chainWithHistory) View() *chain.View {
	return &chain.View{Config: &wire.Config{History: new(wire.HistoryConfig)}}
}

func TestOperationsWaitForTheFirstReadOfTheLocation(t *testing.T) {
	for name, test := range map[string]struct {
		readTime, expectedTime time.Duration
		isTakenOver            bool
	}{
		"own location": {time.Second, time.Second, false},
		"takeover":     {time.Second, maxFenceWait, true},
		"outage":       {time.Hour, maxFenceWait, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			ledger := &Ledger{Chain: chainWithHistory{}, GetFenceState: func() (bool, bool) {
				isRead := time.Since(startTime) >= test.readTime
				return !isRead, isRead && test.isTakenOver
			}}
			if err := ledger.WaitUntilWritable(t.Context()); (err != nil) != test.isTakenOver || time.Since(startTime) != test.expectedTime {
				t.Errorf("%s: the result is %v after %v, expected %+v", name, err, time.Since(startTime), test)
			}
		})
	}
}

func TestOperationsAreRefusedTemporarilyWhileADamagedManifestMayBeATakeover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger := &Ledger{Chain: chainWithHistory{}, GetFenceState: func() (bool, bool) { return true, true }}
		if err := ledger.WaitUntilWritable(t.Context()); connect.CodeOf(err) != connect.CodeUnavailable {
			t.Errorf("the error is %v, expected the code unavailable", err)
		}
	})
}

func TestFinalReceiptWaitsForTheReadOfTheLocation(t *testing.T) {
	for isTakenOver, expected := range map[bool]receipt.Status{false: receipt.StatusFinal, true: receipt.StatusUnknown} {
		synctest.Test(t, func(t *testing.T) {
			ledger := &Ledger{Chain: chainWithHistory{}}
			checkFence, resumeTime := ledger.NewFenceCheck(), time.Now()
			ledger.GetFenceState = func() (bool, bool) {
				isRead := time.Since(resumeTime) >= time.Second
				return !isRead, isRead && isTakenOver
			}
			if isHeld, isFenced := checkFence(); !isHeld || isFenced {
				t.Errorf("before the read, isHeld is %t and isFenced %t, expected only isHeld", isHeld, isFenced)
			}
			answer := receipt.Receipt{Status: receipt.StatusFinal}
			ledger.HideFencedOutcomes(t.Context(), 1, func(int) *receipt.Receipt { return &answer })
			if isHeld, _ := checkFence(); answer.Status != expected || isHeld != isTakenOver {
				t.Errorf("the status is %v and isHeld %t, expected %v and %t", answer.Status, isHeld, expected, isTakenOver)
			}
		})
	}
}
