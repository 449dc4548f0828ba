package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/test/knownbug"
)

// checkTimelyPayments offers one core overloadFactor times the single calls that it can serve, at the measured costs of a call and of a refusal.
// A refused call is resent up to resendCount times. It fails unless the guaranteed payments of the last second waited for under a second.
func checkTimelyPayments(overloadFactor, resendCount int) error {
	const callCost, refusalCost, duration = 13 * time.Microsecond, time.Microsecond, 6 * time.Second
	// The server spaces its refusals like this: see callserver.Call.Shed.
	const refusalInterval, maxRefusalDelay = 8 * time.Microsecond, time.Second
	var refusalTime time.Duration
	type attempt struct {
		class       Class
		sendTime    time.Duration
		resendCount int
	}
	p := NewPolicy(testMemoryBytes, 1, Meter{getNoWait, getNoWait})
	var socket, resends []attempt
	var busyUntil time.Duration
	timelyCount := 0
	for elapsed := time.Duration(0); elapsed < duration; elapsed += time.Millisecond {
		for range 25 * overloadFactor {
			socket = append(socket, attempt{ClassPayment, elapsed, 0}, attempt{ClassLookup, elapsed, 0}, attempt{ClassLookup, elapsed, 0})
		}
		for ; len(resends) > 0 && resends[0].sendTime <= elapsed; resends = resends[1:] {
			socket = append(socket, resends[0])
		}
		for busyUntil = max(busyUntil, elapsed); len(socket) > 0 && busyUntil < elapsed+time.Millisecond; socket = socket[1:] {
			next, now := socket[0], testStart.Add(elapsed)
			if p.ShouldShed(now, Token{}, next.class, elapsed-next.sendTime) {
				busyUntil += refusalCost
				refusalTime = min(max(refusalTime, elapsed)+refusalInterval, elapsed+maxRefusalDelay)
				if next.resendCount < resendCount {
					resends = append(resends, attempt{next.class, refusalTime + retryAfterOverload, next.resendCount + 1})
				}
				continue
			}
			busyUntil += callCost
			if next.class == ClassPayment {
				p.AdmitOperations(now, Token{}, 1, keepPrefix)
				if elapsed >= duration-time.Second && elapsed-next.sendTime < time.Second {
					timelyCount++
				}
			}
		}
	}
	if timelyCount < 11_000 {
		return fmt.Errorf("%d payments waited for under a second, expected about 12,000 or more", timelyCount)
	}
	return nil
}

func TestPaymentsStayTimelyBesideResendsOfEveryRefusal(t *testing.T) {
	for _, resendCount := range []int{0, 20} {
		if err := checkTimelyPayments(2, resendCount); err != nil {
			t.Errorf("with %d resends: %v", resendCount, err)
		}
	}
}

func TestKnownBugResendsCanOutpaceTheRefusals(t *testing.T) {
	if err := checkTimelyPayments(8, 0); err != nil {
		t.Fatalf("without resends: %v", err)
	}
	knownbug.ExpectFailure(t, "waited for under a second", checkTimelyPayments(8, 20))
}

// The guaranteed payments and the refusals together would take 1.17 cores of the one that the node has.
func TestCallersThatTimeOutStillGetPaymentsAnswered(t *testing.T) {
	const attemptInterval, paymentCost, refusalCost = time.Second / 700_000, 40 * time.Microsecond, time.Microsecond
	const duration, maxTimelyDelay = 8 * time.Second, 500 * time.Millisecond
	p, timelyCount := NewPolicy(testMemoryBytes, 1, Meter{getNoWait, getNoWait}), 0
	for sendTime, elapsed := time.Duration(0), time.Duration(0); elapsed < duration; sendTime += attemptInterval {
		elapsed = max(elapsed, sendTime)
		now, queueDelay := testStart.Add(elapsed), elapsed-sendTime
		p.ObserveCancellations(now, queueDelay)
		if p.ShouldShed(now, Token{}, ClassPayment, queueDelay) {
			elapsed += refusalCost
			continue
		}
		p.AdmitOperations(now, Token{}, 1, keepPrefix)
		elapsed += paymentCost
		if elapsed >= duration-2*time.Second && queueDelay < maxTimelyDelay {
			timelyCount++
		}
	}
	if rate := timelyCount / 2; rate < 6000 {
		t.Errorf("%d payments a second waited for under %s, expected at least 6,000 of the possible 7,700", rate, maxTimelyDelay)
	}
}
