package leader

import (
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
)

const (
	limitedAccount block.AccountID = 2
	limitedCode    uint16          = 1
)

func (f *fixture) newLimitChange(kind block.LimitKind, limit block.Limit) block.Operation {
	var changes block.Limits
	changes[kind] = limit
	change := block.Operation{Kind: block.KindSetLimits, ID: f.newTransfers(1, 0, 0)[0].ID, From: limitedAccount, Details: new(block.Details)}
	change.Details.SetLimitChanges(changes)
	return change
}

// sumDiversions returns what the blocks have diverted of the payments from payer.
func (f *fixture) sumDiversions(payer block.AccountID) (sum uint64) {
	f.requireValidBlocks()
	for _, sealed := range f.sealed {
		for _, operation := range sealed.Body.Operations {
			if operation.Kind == block.KindOverflow && operation.Details.Resolved.Account == payer {
				sum += operation.Amount
			}
		}
	}
	return sum
}

func TestFinalCreditPrecedesALaterRequest(t *testing.T) {
	const creditAmount, creditPayer = 50, 3
	limitBalance := func(f *fixture, room uint64) block.Operation {
		return f.newLimitChange(block.MaxBalanceLimit, block.NewLimit(richBalance+room))
	}
	for name, test := range map[string]struct {
		// prepare runs before the credit is ordered, and returns the later request.
		prepare           func(*fixture) []block.Operation
		expectedDiversion uint64
	}{
		"lowered limit": {prepare: func(f *fixture) []block.Operation { return []block.Operation{limitBalance(f, 10)} }},
		"code of a capped profile": {prepare: func(f *fixture) []block.Operation {
			profile := block.Profile{ProfileKey: block.ProfileKey{Code: limitedCode}, Limits: block.Limits{block.MaxBalanceLimit: block.NewLimit(1)}}
			rules, _ := new(block.LimitRules).WithProfile(profile)
			f.orderRules(rules)
			change := block.Operation{Kind: block.KindSetCode, ID: block.OperationID{1}, From: limitedAccount, Details: new(block.Details)}
			change.Details.AccountCode = limitedCode
			return []block.Operation{change}
		}},
		"lifted sanction": {expectedDiversion: creditAmount, prepare: func(f *fixture) []block.Operation {
			f.submitConfirmed(f.newLimitChange(block.DailyCreditLimit, block.NewLimit(0)))
			return []block.Operation{f.newLimitChange(block.DailyCreditLimit, block.RemovedLimit)}
		}},
		"payment on the shard": {prepare: func(f *fixture) []block.Operation {
			f.submitConfirmed(limitBalance(f, creditAmount))
			return f.newTransfers(1, 4, limitedAccount)
		}},
		"linked payment on the shard": {prepare: func(f *fixture) []block.Operation {
			f.submitConfirmed(limitBalance(f, creditAmount))
			return stageGroup(f.newTransfers(2, 4, limitedAccount), block.StageNone)
		}},
		"debit of a full account": {expectedDiversion: creditAmount, prepare: func(f *fixture) []block.Operation {
			f.submitConfirmed(limitBalance(f, 0))
			return f.newTransfers(1, limitedAccount, 4)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			request := test.prepare(f)
			f.submit("b", f.newTransfers(1, 6, 8)...) // A block consumes the inbox when it opens.
			f.orderCredit(limitedAccount, creditAmount)
			f.requireStatus(f.submitConfirmed(request...), receipt.StatusAccepted)
			if diverted := f.sumDiversions(creditPayer); diverted != test.expectedDiversion {
				t.Errorf("%d of the credit are diverted, expected %d", diverted, test.expectedDiversion)
			}
		})
	}
}

func TestFinalCreditsPrecedeALaterProfile(t *testing.T) {
	for _, hasRequest := range []bool{false, true} {
		f := newFixture(t)
		for range 3 {
			f.appendSegment(block.MaxSegmentCredits)
		}
		f.orderProfile(block.DailyCreditLimit, 0)
		if hasRequest {
			f.requireStatus(f.submitConfirmed(f.newTransfers(1, 4, limitedAccount)...), receipt.StatusAccepted)
		}
		f.advance(2 * BlockInterval)
		f.orderCredit(limitedAccount, 7)
		if diverted := f.sumDiversions(3); diverted != 7 {
			t.Errorf("%d are diverted, expected only the 7 that were ordered after the profile", diverted)
		}
		if diverted := f.sumDiversions(4); hasRequest && diverted != 1 {
			t.Errorf("%d of the payment after the profile are diverted, expected 1", diverted)
		}
	}
}
