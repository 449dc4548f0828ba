package loadgen

import (
	"fmt"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
)

// checker judges each answer, and applies the outcomes to the model. The recorder's mutex guards it.
type checker struct {
	results *Measurements
	model   *model
	// openingHeight is the height before the run, and knownHeight the greatest height of any outcome.
	openingHeight, knownHeight uint64
	// outcomes is nil unless the run replays a trace, whose IDs may repeat or be in use already.
	outcomes map[client.Key]outcome
}

type outcome struct {
	to, amount, height uint64
	status             client.Status
}

func (c *checker) reportWrong(format string, arguments ...any) {
	c.results.WrongCount++
	if len(c.results.WrongExamples) < maxWrongExamples {
		c.results.WrongExamples = append(c.results.WrongExamples, fmt.Sprintf(format, arguments...))
	}
}

// checkOutcome handles a final or rejected receipt. It returns false for the recorded outcome of an
// earlier transfer. heightBefore was known to be ordered when the transfer was submitted.
func (c *checker) checkOutcome(transfer *transferState, answer *client.Receipt, heightBefore uint64) bool {
	if shard, _ := c.model.space.locateAccount(transfer.from); int(answer.Shard) != shard || answer.Height == 0 || answer.Epoch == 0 {
		c.reportWrong("%s: expected shard %d, an epoch and a height", answer.String(), shard)
	}
	if answer.Epoch == transfer.epoch && (answer.Number != transfer.number || transfer.succeeded != (answer.Status == client.StatusFinal)) {
		c.reportWrong("%s in block %d contradicts its pending receipt in block %d", answer.String(), answer.Number, transfer.number)
	}
	if c.outcomes == nil && answer.Height <= heightBefore {
		c.reportWrong("%s: height %d was ordered before the transfer was submitted", answer.String(), heightBefore)
	}
	c.knownHeight = max(c.knownHeight, answer.Height)
	if c.outcomes != nil && !c.recordTraceOutcome(transfer, answer) {
		return false
	}
	switch {
	case answer.Status == client.StatusFinal:
		c.model.applyFinal(&transfer.payment)
	case answer.Reason == block.ResultInsufficientFunds.String() && transfer.kind != client.KindCapture, answer.Reason == block.ResultFrozen.String():
		c.model.limitHeadroom(transfer.from, transfer.getDebit()-1, "the rejection of a transfer")
	default:
		c.reportWrong("%s: the reason does not apply to this %s", answer.String(), transfer.kind)
	}
	return true
}

// recordTraceOutcome returns true for the first outcome of an ID that was unused before the run.
func (c *checker) recordTraceOutcome(transfer *transferState, answer *client.Receipt) bool {
	current := outcome{to: transfer.to, amount: transfer.amount, height: answer.Height, status: answer.Status}
	first, exists := c.outcomes[answer.Key()]
	if !exists {
		c.outcomes[answer.Key()] = current
	} else if first != current {
		c.reportWrong("%s differs from the first outcome of its ID, at height %d", answer.String(), first.height)
	}
	return !exists && answer.Height > c.openingHeight
}

// checkRefusal handles a refusal. The closing balances show whether it really had no effect.
func (c *checker) checkRefusal(transfer *transferState, answer *client.Receipt) {
	switch {
	case transfer.epoch != 0:
		c.reportWrong("%s: the transfer was accepted in epoch %d and not dropped", answer.String(), transfer.epoch)
	case answer.RetryAfter > 0, answer.Reason == receipt.RefusalTreasury.String():
	case answer.Reason == receipt.RefusalConflict.String() && c.outcomes != nil:
	default:
		c.reportWrong("%s: the transfer is valid", answer.String())
	}
}

// balanceExpectation is what the receipts implied when a read started.
type balanceExpectation struct {
	modelAccount
	height uint64
}

func (c *checker) getExpectation(account uint64) balanceExpectation {
	c.model.applyQueuedTransfers()
	expected := balanceExpectation{height: c.knownHeight}
	if modelled := c.model.findAccount(account); modelled != nil {
		expected.modelAccount = *modelled
	}
	// A capture lowers the balance and not the headroom, so any open hold may already have been paid out.
	if c.model.hasHolds {
		expected.balance -= c.model.held[account]
	}
	return expected
}

// checkBalanceRead verifies that a read includes every transfer that was final when it started.
func (c *checker) checkBalanceRead(actual *client.Account, expected *balanceExpectation) {
	if actual.Height < expected.height {
		c.reportWrong("account %d was read at height %d after a receipt at height %d", actual.ID, actual.Height, expected.height)
	}
	if shortfall := expected.balance - int64(actual.Balance); shortfall > 0 {
		c.model.limitHeadroom(actual.ID, expected.headroom-shortfall, "a read that lacks a final credit")
	}
}
