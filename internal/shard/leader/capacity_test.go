package leader

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ledger/state"
)

// newSplitGroup returns memberCount linked splits from account 2, each with legCount credits to payee.
func (f *fixture) newSplitGroup(memberCount, legCount int, payee block.AccountID) []block.Operation {
	members := f.newTransfers(memberCount, 2, 0)
	for index := range members {
		members[index].Kind, members[index].Amount = block.KindSplit, uint64(legCount)
		members[index].Details = &block.Details{Legs: slices.Repeat([]block.Leg{{To: payee, Amount: 1}}, legCount)}
	}
	return linkOperations(members...)
}

func (f *fixture) appendSegment(creditCount int) {
	f.env.View.Height++
	credits := slices.Repeat([]block.Credit{{From: 3, To: 4, Amount: 1}}, creditCount)
	f.env.Inbox = append(f.env.Inbox, block.InboxSegment{Height: f.env.View.Height, Credits: credits})
}

func TestLargestGroupFitsBesideCreditsAndExpiries(t *testing.T) {
	f := newFixture(t)
	f.submit("", f.newHolds(expiriesPerStep, 6, 1, f.env.LedgerTime+1e6)...)
	f.advance(BlockInterval)
	f.env.LedgerTime += 1e6
	f.appendSegment(block.MaxSegmentCredits)
	f.requireResult(f.submit("", f.newSplitGroup(block.MaxLinkedOperations, block.MaxLegs, 1)...), block.ResultOK)
}

// Each round draws the open block's weight, the proof's remainder, the credits, the expiries and a group, mostly at a limit.
func TestEveryMixAtTheLimitsGivesValidBlocks(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
			drawCount := func(minimum, limit int) int {
				return []int{minimum, minimum + random.IntN(limit-minimum), limit - 1, limit, limit}[random.IntN(5)]
			}
			drawPayee := func() block.AccountID { return block.AccountID(3 + random.IntN(2)) }
			for range 6 {
				expiresAt := f.env.LedgerTime + 10e6
				group := f.newSplitGroup(drawCount(2, block.MaxLinkedOperations), drawCount(2, block.MaxLegs), drawPayee())
				for index := range drawCount(0, len(group)) * random.IntN(2) {
					hold := f.newHolds(1, 2, block.MaxLegs, 0)
					f.requireResult(f.submit("", hold...), block.ResultOK)
					group[index].Kind, group[index].Details.Target = block.KindCapture, hold[0].Key()
				}
				f.requireResult(f.submit("", f.newHolds(drawCount(0, 2*expiriesPerStep), block.AccountID(2+4*random.IntN(2)), 1, expiresAt)...), block.ResultOK)
				if payer := f.sealer.builder.GetAccount(0); random.IntN(2) == 0 {
					f.requireResult(f.submit("", f.newHolds(1, 2, payer.GetAvailable(), expiresAt)...), block.ResultOK)
				}
				f.advance(2 * BlockInterval)
				f.commitBlocks()

				remainder := drawCount(0, block.MaxWeight) * random.IntN(2)
				f.env.LedgerTime, f.env.GetRunRemainder = expiresAt, func(...int) int { return remainder }
				for range random.IntN(4) {
					f.appendSegment(drawCount(1, block.MaxSegmentCredits))
				}
				f.requireResult(f.submit("", f.newTransfers(drawCount(0, block.MaxSegmentCredits)*random.IntN(2), 8, drawPayee())...), block.ResultOK)
				f.requireResult(f.submitConfirmed(group...), block.ResultOK)
				f.advance(4 * BlockInterval)
				f.commitBlocks()
			}
			for _, sealed := range f.sealed {
				if err := state.VerifyBlock(&sealed.Header, sealed.EncodedBody, sealed.Witness); err != nil {
					t.Errorf("block %d is invalid: %v", sealed.Header.Number, err)
				}
			}
			if _, hasHold := f.sealer.builder.NextHoldExpiry(); hasHold || len(f.sealer.listUnconsumedSegments()) > 0 {
				t.Errorf("hasHold is %t and %d segments are unconsumed, expected no work to remain", hasHold, len(f.sealer.listUnconsumedSegments()))
			}
		})
	}
}

func TestLimitChangesFillOnlyHalfOfABlock(t *testing.T) {
	f := newFixture(t)
	changes := f.newTransfers(block.MaxWeight, 2, 0)
	for index := range changes {
		changes[index].Kind, changes[index].Amount = block.KindSetLimits, 0
		changes[index].Details = &block.Details{Extension: block.Extension{Limits: block.LimitChange{SetsDailyDebit: true, DailyDebit: 1}}}
	}
	f.requireStatus(f.submitForward(&Forward{Admin: true, Operations: changes}), receipt.StatusAccepted)
	f.requireStatus(f.submit("", f.newTransfers(block.MaxWeight, 4, 6)...), receipt.StatusAccepted)
	f.advance(2 * BlockInterval)
	var weights []int
	for _, sealed := range f.sealed {
		weights = append(weights, sealed.Header.Weight)
	}
	if expected := []int{block.MaxWeight / 2, block.MaxWeight / 2, block.MaxWeight}; !slices.Equal(weights, expected) {
		t.Errorf("the blocks have the weights %v, expected %v", weights, expected)
	}
}
