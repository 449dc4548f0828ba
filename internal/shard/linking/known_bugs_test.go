package linking

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/shard/query"
	"github.com/pollard-pay/pollard/test/knownbug"
)

// checkRoundCount runs groups as one call.
func checkRoundCount(t *testing.T, maxRoundCount int, groups [][]block.AccountID) error {
	if roundCount, _ := submit(t, receipt.WaitFinal, groups...).runRounds(); roundCount > maxRoundCount {
		return fmt.Errorf("the call took %d rounds, expected at most %d", roundCount, maxRoundCount)
	}
	return nil
}

// checkNoEscrowIsRouted is for a group behind so many payments that its shard may need over block.EscrowTimeout to decide them.
func (f *fixture) checkNoEscrowIsRouted(id int) error {
	if slices.Contains(f.routed, fmt.Sprint(id, "escrow")) {
		return fmt.Errorf("the escrow of operation %d is funded before the earlier operations have finished", id)
	}
	return nil
}

func TestKnownBugGroupsOfTwoSharedPayersOverlap(t *testing.T) {
	groups := slices.Repeat([][]block.AccountID{{1, 2}, {2, 1}}, 30)
	knownbug.ExpectFailure(t, `took \d+ rounds`, checkRoundCount(t, 5, groups))
}

func TestKnownBugGroupsBetweenPaymentsOfTheirPayerOverlap(t *testing.T) {
	period := append(slices.Repeat([][]block.AccountID{{1}}, 20), []block.AccountID{1, 2})
	knownbug.ExpectFailure(t, `took \d+ rounds`, checkRoundCount(t, 5, slices.Repeat(period, 10)))
}

func TestKnownBugEscrowWaitsForThePaymentsOfAnEarlierCall(t *testing.T) {
	const paymentCount = 100
	f, options := newFixture(t), receipt.Options{Timeout: time.Minute, Stream: new(Stream)}
	f.submitGroups(options, slices.Repeat([][]block.AccountID{{1}}, paymentCount)...)
	f.submitGroups(options, []block.AccountID{1, 2})
	knownbug.ExpectFailure(t, "is funded before", f.checkNoEscrowIsRouted(paymentCount+1))
}

func TestKnownBugEscrowWaitsForManyGroupsOfItsFirstPayer(t *testing.T) {
	const groupCount = 100
	f := submit(t, receipt.WaitFinal, slices.Repeat([][]block.AccountID{{1, 2}}, groupCount)...)
	knownbug.ExpectFailure(t, "is funded before", f.checkNoEscrowIsRouted(2*groupCount-1))
}

// Every group has run in an earlier call, so the shards answer each step and each lookup after one round trip.
func TestKnownBugResendOfFinalGroupsEndsWithinItsTimeout(t *testing.T) {
	const roundTripTime, timeout = 40 * time.Millisecond, 2 * time.Second
	f := newFixture(t)
	f.routes.Route = func(operations []block.Operation, _ receipt.Options, deliver func([]receipt.Update)) {
		updates := make([]receipt.Update, len(operations))
		for index := range operations {
			updates[index] = receipt.Update{Index: index, Last: true, Receipt: final}
			if operations[index].GetStage() == block.StageEscrow {
				updates[index].Receipt = escrowed
			}
		}
		f.routes.AfterFunc(roundTripTime, func() { deliver(updates) })
	}
	f.routes.LookUpIn = func(_ block.ShardID, lookups []receipt.Lookup, _ query.Options, done func([]receipt.Receipt)) {
		f.routes.AfterFunc(roundTripTime, func() { done(slices.Repeat([]receipt.Receipt{final}, len(lookups))) })
	}
	f.submitGroups(receipt.Options{Timeout: timeout}, slices.Repeat([][]block.AccountID{{1, 2}, {2, 1}}, 60)...)
	for position := 0; position < len(f.timers); position++ {
		f.now = f.timers[position].dueTime
		f.timers[position].task()
	}
	var err error
	if index := slices.IndexFunc(f.answers, func(answer string) bool { return answer != "final" }); index >= 0 {
		err = fmt.Errorf("operation %d of %d has the answer %q, expected final", index, len(f.answers), f.answers[index])
	}
	knownbug.ExpectFailure(t, `has the answer "refused:unavailable"`, err)
}
