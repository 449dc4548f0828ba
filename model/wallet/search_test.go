package wallet

import (
	"errors"
	"testing"
)

func TestEveryInterleavingKeepsTheInvariants(t *testing.T) {
	for name, newScenario := range scenarios {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stateCount, err := Explore(newScenario(), Correct, func(*World) {})
			if err != nil {
				t.Fatal(err)
			}
			t.Logf("%d states", stateCount)
		})
	}
}

// TestEveryVariantHasACounterexample prints each one with -v.
func TestEveryVariantHasACounterexample(t *testing.T) {
	for _, test := range []struct {
		variant  Variant
		scenario string
		expected error
	}{
		{statusFromDecisionRecord, "changed resend", ErrStatus},
		{statusFromDecisionRecord, "poor member", ErrTermination},
		{returnIgnoresPeriod, "return over midnight", ErrDebitLimit},
		{releaseByPeriod, "removed limit", ErrDebitLimit},
		{counterHasPeriodNumber, "codes and offsets", ErrDebitLimit},
		{divertAfterGroup, "sanctioned intermediary", ErrCreditLimit},
		{everyLegIsReturnable, "refunder", ErrRepayment},
		{systemAccountsCanPay, "sanctioned intermediary", ErrSystemAccount},
		{availableByHeightTime, "incoming over midnight", ErrAvailable},
		{availableFromSums, "forced credit", ErrAvailable},

		{noAssetCheck, "exchange", ErrConservation},
		{restoreOneShard, "restore", ErrConservation},
		{payWithoutEveryEscrow, "three payers", ErrAllOrNone},
		{escrowIgnoresHash, "changed resend", ErrSystemAccount},
		{escrowIsRefundable, "group refund", ErrRepayment},
		{noDeadline, "cancellations", ErrTermination},
		{holdKeepsCount, "holds", ErrNeedlessLimit},
		{codeClearsCounters, "codes and offsets", ErrDebitLimit},
		{releaseIgnoresLimits, "overflow", ErrCreditLimit},
		{diversionIsRefundable, "overflow", ErrRepayment},
		{returnIgnoresMaximum, "return to a full account", ErrCreditLimit},
	} {
		t.Run(string(test.variant), func(t *testing.T) {
			t.Parallel()
			stateCount, err := Explore(scenarios[test.scenario](), test.variant, func(*World) {})
			if !errors.Is(err, test.expected) {
				t.Fatalf("%s: the search returned %v, expected %v", test.scenario, err, test.expected)
			}
			t.Logf("%s, %d states: %v", test.scenario, stateCount, err)
		})
	}
}

// TestGroupsCanEndEitherWay shows that the invariants do not hold only because no group is ever paid.
func TestGroupsCanEndEitherWay(t *testing.T) {
	for _, name := range []string{"exchange", "cancellations", "poor member"} {
		scenario, isReached := scenarios[name](), map[Status]bool{}
		_, err := Explore(scenario, Correct, func(world *World) { isReached[GetStatus(world.ListShards(), scenario.Requests[0], 1)] = true })
		if err != nil || len(isReached) != int(Rejected)+1 {
			t.Errorf("%s: the remote member reaches only the statuses %v (%v)", name, isReached, err)
		}
	}
}

func TestAvailableCountsACreditUpToTheRoom(t *testing.T) {
	rules := newRules(0, map[LimitKind]int{MaxBalance: 10, DailyCredit: 7})
	shard := NewShard(1, &rules, map[AccountID]Account{bob1: {Balance: 5, Held: 1, Code: 1}, shop1: {Code: 1}})
	inbox := []Segment{{Credits: []Credit{{To: bob1, Amount: 8}, {To: shop1, Amount: 8}}}}
	if first, second := shard.GetAvailable(bob1, inbox), shard.GetAvailable(shop1, inbox); first != 9 || second != 7 {
		t.Errorf("available is %d and %d, expected 9 and 7", first, second)
	}
}

// TestRestoreReachesNoNewState shows why a restore needs no rule: it equals a run in which the later blocks were dropped.
func TestRestoreReachesNoNewState(t *testing.T) {
	isReached, scenario := map[uint64]bool{}, scenarios["restore"]()
	scenario.LastTime, scenario.MaxUnorderedBlocks = 1, 1
	for _, scenario.HasRestore = range []bool{false, true} {

		_, err := Explore(scenario, Correct, func(world *World) {
			if !scenario.HasRestore {
				isReached[world.chain.hash] = true
			} else if world.now <= scenario.LastTime && !isReached[world.chain.hash] {
				t.Fatalf("only a restore reaches the shards %+v", world.ListShards())
			}
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}
