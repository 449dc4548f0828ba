package linking

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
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
