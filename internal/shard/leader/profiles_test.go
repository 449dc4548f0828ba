package leader

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
)

func (f *fixture) orderRules(rules *block.LimitRules) {
	f.env.View.Config = proto.CloneOf(f.env.View.Config)
	f.env.View.Config.LimitRules = rules.GetEncoding()
	f.env.View.Height++
}

// orderProfile replaces the profile of every account by one limit.
func (f *fixture) orderProfile(kind block.LimitKind, amount uint64) {
	var profile block.Profile
	profile.Limits[kind] = block.NewLimit(amount)
	rules, err := chain.GetLimitRules(f.env.View.Config).WithProfile(profile)
	if err != nil {
		f.t.Fatal(err)
	}
	f.orderRules(rules)
}

// noticeRules makes the view's rules apply to the credits that are ordered from now on, without opening a block.
func (f *fixture) noticeRules() { f.sealer.getRules() }

func (f *fixture) requireValidBlocks() {
	f.t.Helper()
	f.advance(2 * BlockInterval)
	for _, sealed := range f.sealed {
		if err := state.VerifyBlock(&sealed.Header, sealed.EncodedBody, sealed.Witness); err != nil {
			f.t.Fatal(err)
		}
	}
}

func TestIdleLeaderAdoptsAProfileInOneBlock(t *testing.T) {
	f := newFixture(t)
	f.orderProfile(block.MaxBalanceLimit, 1)
	f.advance(5 * BlockInterval)
	if len(f.sealed) != 1 || f.sealed[0].Header.Rules != chain.GetLimitRules(f.env.View.Config).GetID() {
		t.Errorf("the leader has sealed %d blocks, expected one with the rules", len(f.sealed))
	}
}

func TestOpenBlockTakesNoPaymentAfterAChangeOfProfile(t *testing.T) {
	f := newFixture(t)
	f.requireResult(f.submitDebit(20), block.ResultOK)
	f.orderProfile(block.MonthlyDebitLimit, 10)
	f.requireResult(f.submitConfirmed(f.newPayments(2, 10)...), block.ResultOK)
	answers := f.submitConfirmed(f.newPayments(2, 1)...)
	f.orderBacklog()
	f.requireResult(answers, block.ResultExceedsDebitLimit)
}

// The read at the height of the credit counts all of it, since the shard adopts the profile only later.
func TestRejectionWaitsForAnUnorderedProfileAndItsDiversion(t *testing.T) {
	f := newFixture(t)
	f.setBalance(2, 0)
	f.orderProfile(block.MaxBalanceLimit, 10)
	f.noticeRules()
	f.orderCredit(2, 30)
	answers := f.submitConfirmed(f.newPayments(2, 11)...)
	f.requireStatus(answers, receipt.StatusUnknown)
	f.orderBacklog()
	f.requireAsOfHeight(answers, 4)
}

func TestRejectionDoesNotWaitForADiversionThatAReadShows(t *testing.T) {
	f := newFixture(t)
	f.orderProfile(block.MaxBalanceLimit, 10)
	f.setBalance(2, 0)
	f.orderCredit(2, 30)
	f.requireAsOfHeight(f.submitConfirmed(f.newPayments(2, 11)...), 3)
	f.requireResult(f.submitConfirmed(f.newPayments(2, 10)...), block.ResultOK)
}

// Until the diversion is ordered, a read shows the debt as repaid, and so the account as empty.
func TestRejectedClosureWaitsForTheDiversionOfItsRepayment(t *testing.T) {
	f := newFixture(t)
	f.env.DebtLimit = testDebt
	f.setBalance(2, 0)
	f.requireResult(f.submitConfirmed(f.newForcedTransfer(2, 1, 1)), block.ResultOK)
	f.orderProfile(block.DailyCreditLimit, 0)
	f.orderBacklog()
	f.orderBacklog()
	f.orderCredit(2, 1)
	answers := f.submitConfirmed(block.Operation{Kind: block.KindCloseAccount, ID: block.OperationID{1}, From: 2})
	f.requireStatus(answers, receipt.StatusUnknown)
	f.orderBacklog()
	f.requireResult(answers, block.ResultAccountNotEmpty)
	f.requireAsOfHeight(answers, f.env.View.Height)
}

func TestLargestGroupAndSegmentFitIfEveryCreditIsDiverted(t *testing.T) {
	f := newFixture(t)
	f.orderProfile(block.DailyCreditLimit, 0)
	f.noticeRules()
	f.appendSegment(block.MaxSegmentCredits)
	f.requireResult(f.submitConfirmed(f.newSplitGroup(block.MaxLinkedOperations, block.MaxLegs, 4)...), block.ResultOK)
	f.orderBacklog()
	f.orderBacklog()
	f.requireValidBlocks()
	overflow := f.ordered.GetAccount(block.GenesisAsset.GetOverflowIndex())
	if expected := uint64(block.MaxSegmentCredits + block.MaxLinkedOperations*block.MaxLegs); overflow.Balance != expected {
		t.Errorf("the overflow account has %d, expected %d", overflow.Balance, expected)
	}
}

func TestExpiredHoldCausesNoRejectionByALimit(t *testing.T) {
	f := newFixture(t)
	f.orderProfile(block.MonthlyDebitLimit, 10)
	f.requireResult(f.submitConfirmed(f.newHolds(1, 2, 10, f.env.LedgerTime+1e6)...), block.ResultOK)
	f.orderBacklog()
	f.env.LedgerTime += 1e6
	f.requireResult(f.submitConfirmed(f.newPayments(2, 10)...), block.ResultOK)
}

func TestProfileCountsADebitWhoseOrderingStallsPastLocalMidnight(t *testing.T) {
	const offset = block.UTCOffset(8 * 60)
	f := newFixture(t)
	f.env.LedgerTime = block.Timestamp((16*time.Hour - stallDuration).Microseconds())
	f.orderProfile(block.DailyDebitLimit, 100)
	f.orderRules(chain.GetLimitRules(f.env.View.Config).WithOffset(offset))
	f.submitDebit(5)
	f.orderBacklog()
	f.submitDebit(70)
	f.advance(2 * stallDuration)
	f.commitBlocks()
	answers := f.submitDebit(31)
	f.requireStatus(answers, receipt.StatusUnknown) // The leader has followed the days of the former offset, so it reads this one.
	f.completeOrderedPeriodReads()
	f.advance(BlockInterval)
	f.requireResult(answers, block.ResultExceedsDebitLimit)
	f.requireRemainder(30)
}
