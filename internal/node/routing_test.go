package node

import (
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/platform/detector"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
	"github.com/pollard-pay/pollard/internal/shard/router"
)

func TestIdleRoutingLoopKeepsATimeoutOfOneTick(t *testing.T) {
	const timeout = router.TickInterval + time.Millisecond
	for phase := time.Duration(0); phase < router.TickInterval; phase += time.Millisecond {
		scheduler := simulator.NewScheduler(1)
		l := &routingLoop{chainLoop: &chainLoop{Loop: scheduler.NewProcess().NewLoop(""), appliedUpdate: new(linkedUpdate)}}
		l.routers = append(l.routers, router.New(router.Options{Loop: l, StartTicking: l.startTicking, GetStepDelay: func() detector.StepDelay { return 0 }}))
		scheduler.RunFor(phase)
		isAnswered := false
		l.routers[0].Submit(l.Now(), make([]block.Operation, 1), firstIndex, receipt.Options{Timeout: timeout}, func([]receipt.Update) { isAnswered = true })
		scheduler.RunFor(timeout)
		if !isAnswered {
			t.Errorf("a call at %v has no answer after its timeout of %v", phase, timeout)
		}
	}
}
