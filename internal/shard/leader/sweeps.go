package leader

import (
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
)

// A transfer with UpTo may pay less than its amount only if a read shows no more available, at a height that includes all that was
// final before the request. Until then it waits like a rejection: see ordering_wait.go.

// sweepSample has the free balances that a read at height shows. height is valid for the call that keeps it.
type sweepSample struct {
	height   block.Height
	balances state.FreeBalances
}

// isWithin reports whether each of tentative has at least what the sample shows.
func (s *sweepSample) isWithin(tentative state.FreeBalances) bool {
	for payer, balance := range tentative {
		if ordered, exists := s.balances[payer]; !exists || ordered > balance {
			return false
		}
	}
	return true
}

// resolveShortfallHeight is resolveRejectionHeight for operations that will succeed.
func (e *executor) resolveShortfallHeight(current *call, operations []block.Operation) ([]block.Operation, progress) {
	payers := e.sealer.builder.ListShortPayers(operations)
	if len(payers) == 0 {
		return operations, needsExecution
	}
	// The previous sample comes first. A payer with a credit at every height would otherwise never catch up with the newest.
	if current.sweepSample == nil || !current.sweepSample.isWithin(payers) {
		sample := &sweepSample{balances: make(state.FreeBalances)}
		e.env.VisitOrderedState(func(ordered state.OrderedState) {
			sample.height = ordered.Height
			for payer := range payers {
				sample.balances[payer] = ordered.GetFreeBalance(payer)
			}
		})
		if sample.height < e.confirmer.confirmedHeight {
			return nil, needsCaughtUpStore
		}
		current.sweepSample = sample
	}
	switch height := current.sweepSample.height; {
	case current.sweepSample.isWithin(payers):
		return copyWithAsOfHeight(operations, height), needsExecution
	case e.consumeNewCredits(height):
		return nil, needsBudget
	}
	return nil, needsOrdering
}
