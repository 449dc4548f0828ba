package wallet

import (
	"errors"
	"fmt"
	"slices"
)

// Each invariant has an error.
var (
	ErrConservation  = errors.New("an asset is not conserved")
	ErrSystemAccount = errors.New("a system account differs from what it owes")
	ErrAllOrNone     = errors.New("a group is paid in part")
	ErrStatus        = errors.New("a status contradicts the payments")
	ErrDebitLimit    = errors.New("an account spends more than a limit")
	ErrCreditLimit   = errors.New("an account keeps more than a limit")
	ErrNeedlessLimit = errors.New("a limit stops an amount that is within it")
	ErrRepayment     = errors.New("a payer gets back more than it paid")
	ErrAvailable     = errors.New("available falls without an operation on the account's shard")
	ErrTermination   = errors.New("a group does not end without its caller")
)

// checkHeight checks the ordered state.
func (w *World) checkHeight() error {
	return errors.Join(w.checkConservation(), w.checkSystemAccounts(), w.checkStatuses())
}

func (w *World) checkConservation() error {
	differences := make(map[int]int)
	for id, account := range w.scenario.Accounts {
		differences[id.Asset] -= account.Balance
	}
	for shard, tip := range w.chain.tips {
		for id, account := range tip.Accounts {
			differences[id.Asset] += account.Balance
		}
		for _, segment := range w.chain.inboxes[shard] {
			for _, credit := range segment.Credits {
				differences[credit.To.Asset] += credit.Amount
			}
		}
	}
	for asset, difference := range differences {
		if difference != 0 {
			return fmt.Errorf("%w: asset %d differs from its supply by %d", ErrConservation, asset, difference)
		}
	}
	return nil
}

func (w *World) checkSystemAccounts() error {
	for _, tip := range w.chain.tips {
		owed := make(map[AccountID]int)
		for _, escrow := range tip.Escrows {
			owed[escrow.To] += escrow.Amount
		}
		for payment, totals := range tip.Payments {
			owed[payment.Payee.getOverflowAccount()] += totals.Diverted
		}
		for id, account := range tip.Accounts {
			if id.isSystem() && account.Balance != owed[id] {
				return fmt.Errorf("%w: %v has %d, and owes %d", ErrSystemAccount, id, account.Balance, owed[id])
			}
		}
	}
	return nil
}

// checkStatuses requires that a payment is Final exactly if it has paid, and that a group's members are Final at the same height.
// An entry is never undone, so a status of Final or Rejected is permanent.
func (w *World) checkStatuses() error {
	shards := w.ListShards()
	for _, request := range w.scenario.Requests {
		finalCount := 0
		for index, member := range request {
			status := GetStatus(shards, request, index)
			_, isPaid := w.chain.observer.unrepaid[member.Key]
			if isPayment := member.Kind == Transfer || member.Kind == Refund || member.Kind == Capture; isPayment && status != NotFound && isPaid != (status == Final) {
				return fmt.Errorf("%w: %v has status %d, and has paid: %t", ErrStatus, member, status, isPaid)
			}
			if status == Final {
				finalCount++
			}
		}
		if finalCount != 0 && finalCount != len(request) {
			return fmt.Errorf("%w: %d members of %v are final", ErrAllOrNone, finalCount, request)
		}
	}
	return nil
}

// checkAvailable requires that money which a read showed as available is not diverted later. Only an operation or a change of
// the rules on the account's own shard may lower it.
func (w *World) checkAvailable(previous *chain, ordered *block) error {
	for shard, tip := range w.chain.tips {
		if shard == ordered.ID && !ordered.consumesSegment {
			continue
		}
		before, after := previous.tips[shard].projectInbox(previous.inboxes[shard], previous.time), tip.projectInbox(w.chain.inboxes[shard], w.chain.time)
		for id, account := range before.Accounts {
			if available := after.Accounts[id].getAvailable(); !id.isSystem() && available < account.getAvailable() {
				return fmt.Errorf("%w: account %v goes from %d to %d", ErrAvailable, id, account.getAvailable(), available)
			}
		}
	}
	return nil
}

// checkTermination checks a World in which the ledger has no step of its own left. Each such step uses up an input, so
// every World reaches one of these once callers and faults stop.
func (w *World) checkTermination() error {
	shards := w.ListShards()
	if slices.ContainsFunc(shards, func(shard *Shard) bool { return len(shard.Escrows) > 0 }) {
		return fmt.Errorf("%w: an escrow remains", ErrTermination)
	}
	for _, request := range w.scenario.Requests {
		for index, member := range request {
			if GetStatus(shards, request, index) == Pending {
				return fmt.Errorf("%w: %v stays pending", ErrTermination, member)
			}
		}
	}
	return nil
}
