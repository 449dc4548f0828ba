package reads

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

const (
	testShardCount = 4
	// silentShard answers nothing until a request times out.
	silentShard = 3
	roundTrip   = time.Millisecond
)

// fixture is the chain and the shards of a reader. The balance of an account is its index modulo 100.
type fixture struct {
	*simulator.Scheduler
	loop   eventloop.Loop
	reader *Reader
	view   *chain.View
	// orderedHeight reaches view only through ReadIndex.
	orderedHeight block.Height
	lacksMajority bool
	roundCount    int
	requests      []query.Options
}

func newFixture() *fixture {
	f := &fixture{Scheduler: simulator.NewScheduler(1), view: &chain.View{Shards: make([]chain.ShardStatus, testShardCount)}}
	f.loop = f.NewProcess().NewLoop("reads")
	f.reader = New(f.loop, f, f, testShardCount)
	return f
}

func (f *fixture) View() *chain.View { return f.view }

func (f *fixture) ReadIndex(done func(block.Height, error)) {
	f.roundCount++
	if height := f.orderedHeight; !f.lacksMajority {
		f.AfterFunc(roundTrip, func() {
			f.view.Height = max(f.view.Height, height)
			done(height, nil)
		})
	}
}

func (f *fixture) Query(shard block.ShardID, _ block.Height, request *wire.ShardQuery, options query.Options, done func(*wire.ShardAnswer, error)) {
	f.requests = append(f.requests, options)
	if shard == silentShard {
		f.AfterFunc(options.Timeout, func() { done(nil, errors.New("no replica answered")) })
		return
	}
	answer := new(wire.ShardAnswer)
	for _, index := range request.GetAccounts().GetIndexes() {
		answer.Accounts = append(answer.Accounts, 1, byte(index%100))
	}
	f.AfterFunc(roundTrip, func() { done(answer, nil) })
}

// Lookup knows only the keys with an epoch, which it rejects.
func (f *fixture) Lookup(lookups []receipt.Lookup, options query.Options, done func([]receipt.Receipt)) {
	f.requests = append(f.requests, options)
	receipts := make([]receipt.Receipt, len(lookups))
	var known []receipt.Update
	for index, lookup := range lookups {
		if lookup.Epoch != 0 {
			receipts[index] = receipt.Receipt{Status: receipt.StatusRejected, Epoch: lookup.Epoch}
			known = append(known, receipt.Update{Index: index, Receipt: receipts[index]})
		}
	}
	if options.OnProgress != nil {
		options.OnProgress(known)
	}
	f.AfterFunc(options.Timeout, func() { done(receipts) })
}

// outcome is the result of a read of accounts.
type outcome struct {
	callCount int
	duration  time.Duration
	height    block.Height
	err       error
}

func (f *fixture) readAccounts(t *testing.T, options query.Options, ids ...block.AccountID) *outcome {
	result, startTime := new(outcome), f.Now()
	f.reader.ReadAccounts(ids, Height{IsCurrent: true}, options, func(accounts []query.AccountResult, height block.Height, err error) {
		*result = outcome{callCount: result.callCount + 1, duration: f.Now() - startTime, height: height, err: err}
		for index := 0; index < len(ids) && err == nil; index++ {
			if actual := accounts[index]; actual.ID != ids[index] || actual.Balance != ids[index].Index(testShardCount)%100 {
				t.Errorf("the read of account %d returned %+v", ids[index], actual)
			}
		}
	})
	return result
}

func newAccountID(shard block.ShardID, index int) block.AccountID {
	return block.NewAccountID(shard, uint64(index), testShardCount)
}

var defaultOptions = query.Options{Timeout: MaxTimeout}

func TestCallsShareRoundsButNoneThatBeganBeforeThem(t *testing.T) {
	const callCount = 4000
	f := newFixture()
	var outcomes []*outcome
	for index := range callCount {
		f.orderedHeight++
		outcomes = append(outcomes, f.readAccounts(t, defaultOptions, newAccountID(block.ShardID(index%3), index), newAccountID(1, 2*index)))
		f.RunFor(25 * time.Microsecond)
	}
	f.RunFor(time.Second)
	for index, result := range outcomes {
		if result.callCount != 1 || result.err != nil || result.height <= block.Height(index) || result.duration > baseBatchInterval+4*roundTrip {
			t.Fatalf("call %d has the outcome %+v, expected one prompt answer above height %d", index, result, index)
		}
	}
	if f.roundCount > callCount/80 || len(f.requests) > 3*f.roundCount {
		t.Errorf("%d calls took %d rounds and %d requests, expected at most %d rounds of 3 requests", callCount, f.roundCount, len(f.requests), callCount/80)
	}
}

func TestSilentShardFailsOnlyItsCallsAndEachInItsOwnTime(t *testing.T) {
	f := newFixture()
	healthy := f.readAccounts(t, defaultOptions, newAccountID(0, 1))
	outcomes := make(map[time.Duration]*outcome)
	for _, timeout := range []time.Duration{0, 10 * time.Millisecond, time.Second, time.Second + time.Millisecond, MaxTimeout} {
		outcomes[timeout] = f.readAccounts(t, query.Options{Timeout: timeout}, newAccountID(0, 2), newAccountID(silentShard, 1))
	}
	f.RunFor(time.Minute)
	if healthy.err != nil || healthy.duration > 3*roundTrip {
		t.Errorf("the read of another shard has the outcome %+v, expected a prompt answer", healthy)
	}
	for timeout, result := range outcomes {
		if result.callCount != 1 || result.err == nil || result.duration < timeout*15/16 || result.duration > timeout+roundTrip {
			t.Errorf("the call with timeout %v has the outcome %+v, expected one error at that time", timeout, result)
		}
	}
}

func TestCallsWithoutAMajorityEndAtTheirTimeouts(t *testing.T) {
	f := newFixture()
	f.lacksMajority = true
	short, long := f.readAccounts(t, query.Options{Timeout: time.Second}, 1), f.readAccounts(t, query.Options{Timeout: time.Hour}, 1)
	f.RunFor(time.Minute)
	for timeout, result := range map[time.Duration]*outcome{time.Second: short, MaxTimeout: long} {
		if result.callCount != 1 || !errors.Is(result.err, errNoHeight) || (result.duration-timeout).Abs() > roundTrip {
			t.Errorf("the outcome is %+v, expected errNoHeight after %v", result, timeout)
		}
	}
}

func TestRequestIsWithdrawnOnceAllItsCallsAreCancelled(t *testing.T) {
	for _, lacksMajority := range []bool{false, true} {
		f := newFixture()
		f.lacksMajority = lacksMajority
		var outcomes []*outcome
		var cancellations []func()
		for index := range 2 {
			ctx, cancel := context.WithCancel(t.Context())
			outcomes = append(outcomes, f.readAccounts(t, query.Options{Timeout: MaxTimeout, Context: ctx}, newAccountID(silentShard, index)))
			cancellations = append(cancellations, cancel)
		}
		for index, cancel := range cancellations {
			f.RunFor(time.Second)
			if outcomes[index].callCount != 0 || !lacksMajority && f.requests[0].Context.Err() != nil {
				t.Fatalf("call %d or its request has ended before its cancellation: %+v", index, outcomes[index])
			}
			cancel()
			f.RunFor(2 * cancellationInterval)
			if !errors.Is(outcomes[index].err, context.Canceled) {
				t.Fatalf("call %d has the outcome %+v, expected its cancellation", index, outcomes[index])
			}
		}
		if !lacksMajority && (len(f.requests) != 1 || f.requests[0].Context.Err() == nil) {
			t.Errorf("the requests are %+v, expected one that is withdrawn", f.requests)
		}
		f.RunFor(time.Minute)
		if outcomes[0].callCount != 1 || outcomes[1].callCount != 1 || len(f.reader.steps) != 0 {
			t.Errorf("the outcomes are %+v and %+v with %d steps left, expected one answer each and no step", outcomes[0], outcomes[1], len(f.reader.steps))
		}
	}
}

func TestCallersAndLargeCallsShareNoRequest(t *testing.T) {
	f := newFixture()
	large := make([]block.AccountID, query.MaxQueryKeys+1)
	for index := range large {
		large[index] = newAccountID(0, index)
	}
	outcomes := []*outcome{
		f.readAccounts(t, query.Options{Timeout: MaxTimeout, Caller: "first"}, newAccountID(0, 1)),
		f.readAccounts(t, query.Options{Timeout: MaxTimeout, Caller: "second"}, newAccountID(0, 2)),
		f.readAccounts(t, query.Options{Timeout: MaxTimeout, Caller: "second"}, large...),
	}
	f.RunFor(time.Second)
	if len(f.requests) != 4 || f.requests[0].Caller != "first" || f.requests[1].Caller != "second" {
		t.Errorf("the requests are %+v, expected one of the first caller and three of the second", f.requests)
	}
	for _, result := range outcomes {
		if result.callCount != 1 || result.err != nil {
			t.Errorf("the outcome is %+v, expected one answer", result)
		}
	}
}

func TestLookupDoesNotWaitForTheOtherKeysOfItsRequest(t *testing.T) {
	f := newFixture()
	answers := make(map[block.Epoch]receipt.Receipt)
	for epoch := range block.Epoch(3) {
		f.reader.LookUpReceipts([]receipt.Lookup{{Key: block.Key{From: 1}, Epoch: epoch}}, defaultOptions, func(receipts []receipt.Receipt) { answers[epoch] = receipts[0] })
	}
	f.RunFor(roundTrip)
	if len(f.requests) != 1 || len(answers) != 2 || answers[1].Epoch != 1 || answers[2].Epoch != 2 {
		t.Fatalf("%d requests gave %+v, expected one request and the two known receipts", len(f.requests), answers)
	}
	f.RunFor(MaxTimeout)
	if answer, exists := answers[0]; !exists || answer.Status != receipt.StatusUnknown {
		t.Errorf("the receipts are %+v, expected an unknown one for epoch 0", answers)
	}
}

func TestBatchesGrowOnlyWithManyRequestsAndDistantOrderers(t *testing.T) {
	for _, test := range []struct {
		requestCount       int
		shortest, expected time.Duration
	}{
		{128, time.Millisecond, maxBatchInterval},
		{128, 60 * time.Millisecond, 256 * requestInterval},
		{128, 20 * time.Millisecond, 10 * time.Millisecond},
		{1000, time.Second, maxDistantInterval},
		{16, 60 * time.Millisecond, baseBatchInterval + 16*requestInterval},
	} {
		r := newFixture().reader
		for index := range 25 {
			// Every other confirmation meets a stall.
			r.recordConfirmation(time.Unix(1, 0).Add(time.Duration(index)*confirmationWindow/10), test.shortest+time.Duration(index%2)*time.Second)
		}
		r.requestCount = test.requestCount
		if actual := r.computeBatchInterval(); actual != test.expected {
			t.Errorf("%+v has an interval of %s", test, actual)
		}
	}
}

func TestOnlyAnUnsharedLookupMayUseTheRestOfItsTimeout(t *testing.T) {
	for callCount, expected := range map[int]time.Duration{1: time.Second, 2: 0} {
		f := newFixture()
		for range callCount {
			f.reader.LookUpReceipts(make([]receipt.Lookup, 1), query.Options{Timeout: MaxTimeout + time.Second}, func([]receipt.Receipt) {})
		}
		f.RunFor(time.Second)
		if len(f.requests) != 1 || f.requests[0].Timeout > MaxTimeout || f.requests[0].Extension != expected {
			t.Errorf("%d calls made the requests %+v, expected one with the extension %v", callCount, f.requests, expected)
		}
	}
}
