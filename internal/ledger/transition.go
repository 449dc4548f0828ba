package ledger

import (
	"fmt"

	"github.com/pollard-pay/pollard/internal/block"
)

// The transition function is executeOperation and consumeSegment. A Result is an outcome that a
// valid block records. An error means that no valid block contains the input.

// maxAccountsPerWeight is the number of accounts that a unit of weight writes at most: a payer and a payee.
const maxAccountsPerWeight = 2

// ApplyBody re-executes a block and checks each recorded outcome. visit, if not nil, is called once
// for each account that the block writes or creates, with its value before the block; a rejected
// operation writes none. After an error the state is undefined.
func (s *State) ApplyBody(body *block.Body, visit func(index uint64, before Account)) error {
	s.visitAccount, s.visitedAccounts = visit, indexSetPool.Get().(*indexSet)
	err := s.replayBody(body)
	indexSetPool.Put(s.visitedAccounts)
	s.visitAccount, s.visitedAccounts = nil, nil
	if err != nil {
		return fmt.Errorf("block %d of shard %d: %w", body.Number, body.Shard, err)
	}
	return nil
}

func (s *State) replayBody(body *block.Body) error {
	weight := body.Weight()
	switch {
	case body.Shard != s.shard:
		return fmt.Errorf("the state belongs to shard %d", s.shard)
	case body.Timestamp < s.timestamp:
		return fmt.Errorf("timestamp %d is before the previous block's, %d", body.Timestamp, s.timestamp)
	case weight > block.MaxWeight:
		return fmt.Errorf("weight %d is above the limit of %d", weight, block.MaxWeight)
	}
	if s.visitAccount != nil {
		s.visitedAccounts.reset(maxAccountsPerWeight * weight)
	}
	s.timestamp = body.Timestamp
	segments := body.Segments
	for position := 0; ; position++ {
		for ; len(segments) > 0 && segments[0].Position == position; segments = segments[1:] {
			if err := s.consumeSegment(segments[0].InboxSegment); err != nil {
				return err
			}
		}
		if position == len(body.Operations) {
			break
		}
		operation := &body.Operations[position]
		if err := s.replayOperation(operation); err != nil {
			return fmt.Errorf("operation %d (id %s from %d): %w", position, operation.ID, operation.From, err)
		}
	}
	if len(segments) > 0 {
		return fmt.Errorf("inbox segment position %d is out of order or range", segments[0].Position)
	}
	return nil
}

func (s *State) replayOperation(operation *block.Operation) error {
	if err := operation.Validate(); err != nil {
		return err
	}
	var resolved block.Resolved
	result, err := s.executeOperation(operation, &resolved)
	switch recorded := &operation.GetDetails().Resolved; {
	case err != nil:
		return err
	case result != operation.Result:
		return fmt.Errorf("recorded result is %s, expected %s", operation.Result, result)
	case resolved != *recorded:
		return fmt.Errorf("resolved fields are %+v, expected %+v", *recorded, resolved)
	}
	return nil
}

// executeOperation runs a valid operation and fills resolved, which must be zero. Of the operation's
// own Resolved it reads only what the state cannot supply: a refund's amounts, and the slot of a
// hold to end.
func (s *State) executeOperation(operation *block.Operation, resolved *block.Resolved) (block.Result, error) {
	details := operation.GetDetails()
	if operation.Kind == block.KindCreateAccount {
		return block.ResultOK, s.createAccount(details, resolved)
	}
	index, err := s.findAccount(operation.From)
	if err != nil {
		return 0, err
	}
	if operation.Kind == block.KindRefund {
		resolved.PaidAmount, resolved.RefundedAmount = details.Resolved.PaidAmount, details.Resolved.RefundedAmount
	}
	if s.hasExpired(details.ExpiresAt) {
		return block.ResultExpired, nil
	}
	switch operation.Kind {
	case block.KindTransfer, block.KindSplit, block.KindHold, block.KindRefund:
		return s.executeDebit(operation, index, resolved)
	case block.KindCapture, block.KindVoid, block.KindExpireHold:
		return s.endHold(operation, index, resolved)
	case block.KindFreeze, block.KindUnfreeze:
		record := s.getRecord(index)
		account := decodeAccount(record)
		account.Frozen = operation.Kind == block.KindFreeze
		s.writeAccount(index, record, account)
		return block.ResultOK, nil
	case block.KindCancel:
		return block.ResultCancelled, nil
	default:
		return 0, fmt.Errorf("kind %d is unknown", operation.Kind)
	}
}

func (s *State) hasExpired(expiresAt block.Timestamp) bool {
	return expiresAt != 0 && s.timestamp >= expiresAt
}

// executeDebit runs an operation that spends or reserves available money of the account at index.
func (s *State) executeDebit(operation *block.Operation, index uint64, resolved *block.Resolved) (block.Result, error) {
	if operation.Kind == block.KindRefund {
		switch paid, refunded := resolved.PaidAmount, resolved.RefundedAmount; {
		case paid == 0:
			return block.ResultPaymentNotFound, nil
		case refunded > paid || operation.Amount > paid-refunded:
			return block.ResultExceedsPayment, nil
		}
	}
	record := s.getRecord(index)
	payer := decodeAccount(record)
	switch {
	case payer.Frozen:
		return block.ResultFrozen, nil
	case operation.Amount > payer.Balance-payer.Held:
		return block.ResultInsufficientFunds, nil
	case operation.Kind == block.KindHold:
		payer.Held += operation.Amount
		s.writeAccount(index, record, payer)
		return block.ResultOK, s.openHold(operation, resolved)
	}
	payer.Balance -= operation.Amount
	s.writeAccount(index, record, payer)
	if operation.Kind != block.KindSplit {
		return block.ResultOK, s.payAccount(operation.To, operation.Amount)
	}
	for _, leg := range operation.Details.Legs {
		if err := s.payAccount(leg.To, leg.Amount); err != nil {
			return 0, err
		}
	}
	return block.ResultOK, nil
}

// payAccount delivers a debited amount: to a local account, or out of the shard (see BuildOutbox).
func (s *State) payAccount(to block.AccountID, amount uint64) error {
	if to.Shard(s.shardCount) != s.shard {
		s.totalMoney -= amount
		return nil
	}
	return s.creditAccount(to, amount)
}

// creditAccount adds an amount that totalMoney already counts, so the balance cannot overflow.
func (s *State) creditAccount(to block.AccountID, amount uint64) error {
	index, err := s.findAccount(to)
	if err != nil {
		return err
	}
	record := s.getRecord(index)
	payee := decodeAccount(record)
	payee.Balance += amount
	s.writeAccount(index, record, payee)
	return nil
}

func (s *State) createAccount(details *block.Details, resolved *block.Resolved) error {
	if details.Shard != s.shard || s.accountCount == MaxAccountCount {
		return fmt.Errorf("shard %d with %d accounts cannot create an account of shard %d", s.shard, s.accountCount, details.Shard)
	}
	index := s.accountCount
	s.accountCount++
	s.writeAccount(index, s.getRecord(index), Account{Treasury: details.Treasury})
	resolved.Account = block.NewAccountID(s.shard, index, s.shardCount)
	return nil
}

// consumeSegment credits one inbox segment. Whether it is the next one that the chain ordered for
// this shard is known only to the orderers, which compare the resulting inbox hash with their own.
func (s *State) consumeSegment(segment block.InboxSegment) error {
	if segment.Height <= s.inboxHeight || len(segment.Credits) == 0 {
		return fmt.Errorf("inbox segment of height %d with %d credits cannot follow the one of height %d",
			segment.Height, len(segment.Credits), s.inboxHeight)
	}
	for index := range segment.Credits {
		credit := &segment.Credits[index]
		if credit.Amount == 0 || credit.Amount > block.MaxAmount-s.totalMoney {
			return fmt.Errorf("credit %d of height %d has amount %d, with total money %d", index, segment.Height, credit.Amount, s.totalMoney)
		}
		s.totalMoney += credit.Amount
		if err := s.creditAccount(credit.To, credit.Amount); err != nil {
			return fmt.Errorf("credit %d of height %d: %w", index, segment.Height, err)
		}
	}
	s.inboxCursor += uint64(len(segment.Credits))
	s.inboxHeight = segment.Height
	s.inboxHash = block.ExtendInboxHash(s.inboxHash, segment.Height, block.HashCredits(segment.Credits))
	return nil
}

// getRecord returns the encoded account at index, which is valid until the next call.
func (s *State) getRecord(index uint64) *[accountBytes]byte {
	return (*[accountBytes]byte)(s.accounts.accessRecord(uint32(index)))
}

func (s *State) writeAccount(index uint64, record *[accountBytes]byte, account Account) {
	if s.visitAccount != nil && s.visitedAccounts.add(uint32(index)) {
		s.visitAccount(index, decodeAccount(record))
	}
	account.encode(record)
}
