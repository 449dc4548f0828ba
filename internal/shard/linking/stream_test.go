package linking

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

// submitStream makes one call of a stream for each of groups.
func submitStream(t *testing.T, groups ...[]block.AccountID) *fixture {
	f, options := newFixture(t), receipt.Options{Timeout: time.Minute, Stream: new(Stream)}
	for _, payers := range groups {
		f.submitGroups(options, payers)
	}
	return f
}

func TestLaterCallOfAStreamWaitsOnlyForTheStartOfItsPayersGroup(t *testing.T) {
	f := submitStream(t, []block.AccountID{1, 2}, []block.AccountID{1}, []block.AccountID{2}, []block.AccountID{1, 3}, []block.AccountID{1})
	f.requireRouted("1escrow 3 5escrow")
	f.finishOperations(escrowed, 5)
	f.requireRouted("")
	f.finishOperations(escrowed, 1)
	f.requireRouted("0 1payout 2 4 5payout 6")
	f.finishOperations(final, 0, 1, 2, 3, 4, 5, 6)
	f.requireAnswers("final,final,final,final,final,final,final")
}

func TestCallsThatWaitForARefusedGroupAreRefused(t *testing.T) {
	f, options := newFixture(t), receipt.Options{Timeout: time.Minute, Stream: new(Stream)}
	f.submitGroups(options, []block.AccountID{1, 2})
	f.submitGroups(options, []block.AccountID{1}, []block.AccountID{4})
	f.requireRouted("1escrow 3")
	f.finishOperations(receipt.NewRefused(2, receipt.RefusalOverloaded), 1)
	f.requireAnswers("refused:overloaded,refused:overloaded,refused:overloaded,")
	f.submitGroups(options, []block.AccountID{1})
	f.requireRouted("4")
	if entries := options.Stream.(*Stream).newest; len(entries) > 0 {
		t.Errorf("the stream has the entries %v, expected none", entries)
	}
}

func TestDeniedGroupReleasesTheLaterCallsOfItsPayers(t *testing.T) {
	for status, expected := range map[receipt.Status]struct{ routed, answer string }{
		receipt.StatusNotFound: {"2", ""},
		// The group is refused only temporarily, so its resend must precede the later call.
		receipt.StatusUnknown: {"", "refused:unavailable"},
	} {
		f, options := newFixture(t), receipt.Options{Timeout: time.Minute, Stream: new(Stream)}
		var completeReads []func()
		f.routes.ReadAccountsIn = func(_ block.ShardID, ids []block.AccountID, _ query.Options, done func([]query.AccountResult)) {
			account := query.AccountResult{Exists: true}
			account.ID, account.Treasury = ids[0], true
			completeReads = append(completeReads, func() { done([]query.AccountResult{account}) })
		}
		f.routes.LookUpIn = func(_ block.ShardID, _ []receipt.Lookup, _ query.Options, done func([]receipt.Receipt)) {
			done([]receipt.Receipt{{Status: status}})
		}
		f.submitGroups(options, []block.AccountID{1, 2})
		f.submitGroups(options, []block.AccountID{1})
		for _, completeRead := range completeReads {
			completeRead()
		}
		f.requireRouted(expected.routed)
		if entries := options.Stream.(*Stream).newest; f.answers[2] != expected.answer || len(entries) > 0 {
			t.Errorf("after the lookup status %v, the later call has the answer %q and the stream the entries %v, expected %q and none", status, f.answers[2], entries, expected.answer)
		}
	}
}

func TestCallThatWaitsForAnEarlierOneEndsWithinItsTimeout(t *testing.T) {
	const timeout = 2500 * time.Millisecond
	f, stream := newFixture(t), new(Stream)
	f.submitGroups(receipt.Options{Timeout: time.Minute, Stream: stream}, []block.AccountID{1, 2})
	f.submitGroups(receipt.Options{Timeout: timeout, Stream: stream}, []block.AccountID{1})
	for index := 0; index < len(f.timers); index++ {
		f.requireAnswers(",,")
		f.now = f.timers[index].dueTime
		f.timers[index].task()
	}
	f.requireAnswers(",,refused:unavailable")
	if elapsed := f.now.Sub(time.Time{}); elapsed > timeout {
		t.Errorf("the call has ended after %v, expected at most %v", elapsed, timeout)
	}
	f.finishOperations(escrowed, 1)
	f.requireRouted("1escrow 0 1payout")
}

// runRounds finishes everything that is routed, round by round. It returns their number, and the most from an escrow to its payout.
func (f *fixture) runRounds() (roundCount, maxEscrowRounds int) {
	escrowRounds := map[int]int{}
	for ; len(f.routed) > 0; roundCount++ {
		routed := f.routed
		f.routed = nil
		for _, description := range routed {
			number := strings.TrimRight(description, "escrowpayut")
			id, _ := strconv.Atoi(number)
			answer := final
			switch description[len(number):] {
			case "escrow":
				answer, escrowRounds[id] = escrowed, roundCount
			case "payout":
				maxEscrowRounds = max(maxEscrowRounds, roundCount-escrowRounds[id])
			}
			f.finishOperations(answer, byte(id))
		}
	}
	f.requireAnswers(strings.Repeat(",final", len(f.answers))[1:])
	return roundCount, maxEscrowRounds
}

func TestEscrowIsFundedOnlyShortlyBeforeItsGroupRuns(t *testing.T) {
	// Each group follows the previous one's outcome, and its last payer has nothing to wait for.
	var groups [][]block.AccountID
	for index := range block.AccountID(60) {
		groups = append(groups, []block.AccountID{1 + index%2, 2 - index%2, testShardCount * (10 + index)})
	}
	for name, f := range map[string]*fixture{"call": submit(t, receipt.WaitFinal, groups...), "stream": submitStream(t, groups...)} {
		if _, rounds := f.runRounds(); rounds > 4 {
			t.Errorf("an escrow of the %s was open for %d rounds, expected at most 4", name, rounds)
		}
	}
}

func TestGroupsOfOnePayerThatIsLocalAndRemoteOverlap(t *testing.T) {
	var groups [][]block.AccountID
	for index := range block.AccountID(60) {
		groups = append(groups, []block.AccountID{10 + index, 111 + index, 1})
	}
	if rounds, _ := submitStream(t, groups...).runRounds(); rounds > 3 {
		t.Errorf("the groups took %d rounds, expected at most 3", rounds)
	}
}

func TestEscrowWaitsForManyPaymentsOfALocalPayer(t *testing.T) {
	const paymentCount = 100
	f := submit(t, receipt.WaitFinal, append(slices.Repeat([][]block.AccountID{{1}}, paymentCount), []block.AccountID{1, 2})...)
	if len(f.routed) != paymentCount {
		t.Fatalf("the routed operations are %v, expected only the payments", f.routed)
	}
	f.runRounds()
}

func TestGroupBehindARefusedPaymentFundsNoEscrow(t *testing.T) {
	const paymentCount = 30
	f := submit(t, receipt.WaitFinal, append(slices.Repeat([][]block.AccountID{{1}}, paymentCount), []block.AccountID{1, 2})...)
	for id := range byte(paymentCount) {
		f.finishOperations(receipt.NewRefused(1, receipt.RefusalOverloaded), paymentCount-1-id)
	}
	if len(f.routed) != paymentCount {
		t.Fatalf("the routed operations are %v, expected only the payments", f.routed)
	}
}
