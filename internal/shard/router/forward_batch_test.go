package router

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestForwardsShareARequestOnlyWithTheSamePermissionsAndEpoch(t *testing.T) {
	network, loop := &requestRecorder{}, simulator.NewScheduler(1).NewProcess().NewLoop("")
	r := New(Options{Incarnation: 2, Loop: loop, Network: network, StartTicking: func() {}, GetStepDelay: getZeroDelay})
	r.status, r.config = &chain.ShardStatus{Epoch: 1, Leader: "first"}, &wire.Config{ActiveVersion: version.V5}
	submit := func(operationCount int, options receipt.Options) {
		options.Timeout += TickInterval
		r.Submit(r.Loop.Now(), make([]block.Operation, operationCount), make([]int32, operationCount), options, func([]receipt.Update) {})
	}
	submit(1, receipt.Options{Caller: "a", Timeout: time.Second})
	submit(2, receipt.Options{Caller: "a", Timeout: time.Millisecond})
	submit(1, receipt.Options{Caller: "b"})
	submit(1, receipt.Options{Caller: "b", Admin: true})
	last := receipt.Options{Caller: "b", Admin: true, TreasuryOnly: true}
	submit(1, last)
	r.allocateID()
	submit(2, last)
	submit(maxBatchedOperations-1, last)
	r.status = &chain.ShardStatus{Epoch: 2, Leader: "second"}
	submit(1, last)
	r.FlushForwards()

	expected := [][]wire.ForwardPart{
		{{ID: 2, End: 1, TimeoutMicros: 1e6}, {ID: 3, Start: 1, End: 3, TimeoutMicros: 1e3}},
		{{ID: 4, End: 1}}, {{ID: 5, End: 1}}, {{ID: 6, End: 1}}, {{ID: 8, End: 2}}, {{ID: 9, End: maxBatchedOperations - 1}}, {{ID: 10, End: 1}},
	}
	parts := make([][]wire.ForwardPart, len(network.requests))
	for index, request := range network.requests {
		operations, err := block.DecodeOperations(request.GetOperations())
		if err == nil {
			err = request.VisitForwards(len(operations), func(part wire.ForwardPart) { parts[index] = append(parts[index], part) })
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	if !reflect.DeepEqual(parts, expected) || slices.Index(network.recipients, "second") != len(expected)-1 {
		t.Errorf("sent %v to %v, expected %v, and only the last request to the second leader", parts, network.recipients, expected)
	}
}
