package node

import (
	"slices"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
)

func TestOnlyCallsBesideOpenOnesWaitForTheInterval(t *testing.T) {
	for _, test := range []struct {
		name string
		// updates answer each call of two operations before the next one arrives.
		updates  []receipt.Update
		expected []int
	}{
		{"finished calls", []receipt.Update{{}, {Last: true}, {Last: true}}, []int{0, 1, 2, 3, 4, 5, 6, 40}},
		{"open calls", []receipt.Update{{}, {Last: true}}, []int{0, 1, 3, 13, 40}},
	} {
		scheduler := simulator.NewScheduler(1)
		loop := scheduler.NewProcess().NewLoop("")
		startTime := loop.Now()
		var releaseSeconds []int
		p := &submissionPacer{loop: loop, interval: 10 * time.Second, release: func() {
			releaseSeconds = append(releaseSeconds, int(loop.Now().Sub(startTime).Round(time.Second).Seconds()))
		}}
		for _, pauseSeconds := range []int{1, 1, 1, 1, 1, 1, 34, 20} {
			deliver := p.trackCall(2, func([]receipt.Update) {})
			p.requestRelease(loop.Now())
			for update := range slices.Chunk(test.updates, 1) {
				deliver(update)
			}
			scheduler.RunFor(time.Duration(pauseSeconds) * time.Second)
		}
		if !slices.Equal(releaseSeconds, test.expected) {
			t.Errorf("%s were released after %v s, expected %v s", test.name, releaseSeconds, test.expected)
		}
	}
}
