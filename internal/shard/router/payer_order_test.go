package router

import (
	"slices"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
	"github.com/pollard-pay/pollard/test/payerorder"
)

func TestRouterKeepsEachPayersOrder(t *testing.T) {
	for _, test := range payerorder.ListCases() {
		network, loop := &forwardRecorder{}, simulator.NewScheduler(1).NewProcess().NewLoop("")
		r := New(Options{Incarnation: 2, Loop: loop, Network: network, StartTicking: func() {}, GetStepDelay: getZeroDelay})
		r.status = &chain.ShardStatus{Epoch: 1, Leader: "node-1"}
		r.Submit(r.Loop.Now(), test.Operations, make([]int32, len(test.Operations)), receipt.Options{Timeout: time.Minute}, func([]receipt.Update) {})
		// The replies for the later operations are lost.
		for index, answer := range test.FirstAnswers {
			r.handleForwardReply(network.ids[0], []receipt.Update{{Index: index, Receipt: answer}})
		}
		current := r.submissions.all[0]
		r.forwardSubmission(current, loop.Now())
		if !slices.Equal(current.forwardedPositions, test.Runnable) {
			t.Errorf("%s: the operations %v were forwarded again, expected %v", test.Name, current.forwardedPositions, test.Runnable)
		}
	}
}
