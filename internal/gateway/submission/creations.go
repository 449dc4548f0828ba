package submission

import (
	"context"
	"sync"

	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ledger/reference"
)

// creationResults has the outcome of the admitted elements of a CreateAccounts call.
type creationResults struct {
	answers []receipt.Receipt
	// readHeight is the greatest height at which the account of an imported or loaded reference was read.
	readHeight block.Height
	waste      admission.WastedWork
}

// runCreations runs the plain creations beside the unique ones. It replaces each unique one in operations with the request
// that its reservation names.
func (s *Service) runCreations(ctx context.Context, operations []block.Operation, isUnique func(position int) bool) creationResults {
	timeout := maxSubmitTimeout
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		timeout = defaultSubmitTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	results := creationResults{answers: make([]receipt.Receipt, len(operations))}
	var wasteMutex sync.Mutex
	submit := func(batch []block.Operation) []receipt.Receipt {
		answers, waste := s.collectAnswers(ctx, batch, receipt.WaitFinal)
		if batch[0].Kind == block.KindReserveReference {
			waste.ResentCount = 0 // Only an element's last step counts as waste.
		}
		wasteMutex.Lock()
		defer wasteMutex.Unlock()
		results.waste.Add(waste)
		return answers
	}
	var plain, unique []block.Operation
	var plainPositions, uniquePositions []int
	mayPredateVersion4 := s.references.MayPredateVersion4()
	for position, operation := range operations {
		if isUnique(position) {
			unique, uniquePositions = append(unique, operation), append(uniquePositions, position)
			continue
		}
		if mayPredateVersion4 {
			reference.MarkPlainCreation(&operation)
		}
		plain, plainPositions = append(plain, operation), append(plainPositions, position)
	}
	var plainRun sync.WaitGroup
	if len(plain) > 0 {
		plainRun.Go(func() {
			for index, answer := range submit(plain) {
				results.answers[plainPositions[index]] = answer
			}
		})
	}
	for index, creation := range s.references.CreateAccounts(ctx, unique, submit) {
		operations[uniquePositions[index]], results.answers[uniquePositions[index]] = creation.Operation, creation.Answer
		results.readHeight = max(results.readHeight, creation.ReadHeight)
	}
	plainRun.Wait()
	return results
}
