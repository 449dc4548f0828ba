// Package payerorder specifies the order of one payer's operations in a call. The leader, the router and the SDK each
// implement a part of it, and their tests run the same cases.
//
// An operation may run only after each earlier operation of its payer is recorded or can never run. A linked group is one
// operation of all its payers. Then no resend of the call, whole or in part, can run two of a payer's operations out of order.
package payerorder

import (
	"fmt"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
)

// The accounts of the cases. All payers are on shard 0 of two shards.
const (
	FirstPayer  block.AccountID = 200
	secondPayer block.AccountID = 4
	thirdPayer  block.AccountID = 6
	Payee       block.AccountID = 3
)

// Outcome is what becomes of the first operation of a batch.
type Outcome string

// The outcomes.
const (
	Paid              Outcome = "paid"
	InsufficientFunds Outcome = "insufficient funds"
	UnknownPayee      Outcome = "unknown payee"
	ExcessRepayment   Outcome = "excess repayment"
	ClosedPayee       Outcome = "closed payee"
	UnknownPayer      Outcome = "unknown payer"
	Unavailable       Outcome = "unavailable"
)

// outcomes has, for each outcome, the answer without a status, and whether a resend can still run the operation.
var outcomes = []struct {
	Outcome
	answer      receipt.Receipt
	mayRunLater bool
}{
	{Paid, receipt.Receipt{}, false},
	{InsufficientFunds, receipt.Receipt{Result: block.ResultInsufficientFunds}, false},
	{UnknownPayee, receipt.Receipt{Result: block.ResultUnknownPayee}, false},
	{ExcessRepayment, receipt.Receipt{Result: block.ResultExcessRepayment}, false},
	{ClosedPayee, receipt.Receipt{Refusal: receipt.RefusalAccountClosed, Account: 1}, false},
	{UnknownPayer, receipt.Receipt{Refusal: receipt.RefusalUnknownAccount, Account: FirstPayer}, true},
	{Unavailable, receipt.Receipt{Refusal: receipt.RefusalUnavailable}, true},
}

// batches has the payers of each operation or linked group.
var batches = [][][]block.AccountID{
	{{FirstPayer}, {FirstPayer}, {secondPayer}},
	{{FirstPayer, secondPayer}, {secondPayer}, {FirstPayer}, {thirdPayer}},
	{{FirstPayer}, {secondPayer}, {secondPayer, FirstPayer}, {secondPayer}, {thirdPayer}},
}

// Case is one batch with one outcome.
type Case struct {
	Name    string
	Outcome Outcome
	// Operations are transfers to Payee. The amount of each is its index plus 1.
	Operations []block.Operation
	// FirstAnswers are the last receipts of the first operation or group.
	FirstAnswers []receipt.Receipt
	// Runnable has the indexes of the later operations that must run. No other may.
	Runnable []int
}

// ListCases returns every combination of a batch and an outcome.
func ListCases() (cases []Case) {
	for _, outcome := range outcomes {
		for _, batch := range batches {
			cases = append(cases, Case{
				Name: fmt.Sprintf("%s in %v", outcome.Outcome, batch), Outcome: outcome.Outcome, Operations: buildOperations(batch),
				FirstAnswers: buildAnswers(outcome.answer, len(batch[0])), Runnable: listRunnable(batch, outcome.mayRunLater),
			})
		}
	}
	return cases
}

// listRunnable is the rule. An operation that it keeps from running may run later too.
func listRunnable(batch [][]block.AccountID, mayFirstRunLater bool) (indexes []int) {
	var blockedPayers []block.AccountID
	if mayFirstRunLater {
		blockedPayers = slices.Clone(batch[0])
	}
	next := len(batch[0])
	for _, payers := range batch[1:] {
		if slices.ContainsFunc(payers, func(payer block.AccountID) bool { return slices.Contains(blockedPayers, payer) }) {
			blockedPayers = append(blockedPayers, payers...)
		} else {
			for position := range payers {
				indexes = append(indexes, next+position)
			}
		}
		next += len(payers)
	}
	return indexes
}

func buildOperations(batch [][]block.AccountID) (operations []block.Operation) {
	for _, payers := range batch {
		for position, payer := range payers {
			number := len(operations) + 1
			operation := block.Operation{ID: block.OperationID{1, byte(number)}, From: payer, To: Payee, Amount: uint64(number), Details: new(block.Details)}
			if len(payers) > 1 {
				operation.Details.Link = block.Link{Index: uint8(position), Count: uint8(len(payers))}
			}
			operations = append(operations, operation)
		}
	}
	return operations
}

// buildAnswers returns the receipts of count linked operations, the first of which has the result or the refusal of first.
func buildAnswers(first receipt.Receipt, count int) []receipt.Receipt {
	answers := make([]receipt.Receipt, count)
	for position := range answers {
		answer := &answers[position]
		switch {
		case first.Refusal.IsTemporary():
			*answer = receipt.NewRefused(0, first.Refusal)
		case first.Refusal != receipt.RefusalNone && position == 0:
			*answer = receipt.Receipt{Status: receipt.StatusRefused, Refusal: first.Refusal, Account: first.Account}
		case first.Refusal != receipt.RefusalNone:
			*answer = receipt.Receipt{Status: receipt.StatusRefused, Refusal: receipt.RefusalLinked}
			if first.Refusal == receipt.RefusalUnknownAccount {
				answer.Account = first.Account
			}
		default:
			*answer = receipt.Receipt{Result: first.Result, Epoch: 1, Number: 1}
			if position > 0 && first.Result != block.ResultOK {
				answer.Result = block.ResultLinkedOperationFailed
			}
			answer.MarkOrdered(1)
		}
	}
	return answers
}
