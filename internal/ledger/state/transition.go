package state

import (
	"cmp"
	"fmt"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// The transition function is executeOperation and consumeSegment. A Result is an outcome that a
// valid block records. An error means that no valid block contains the input.

// Settings are the inputs of a block's execution that the chain decides.
type Settings struct {
	Format block.Format
	// DebtLimit is a result of block.ComputeDebtLimit.
	DebtLimit uint64
	// Rules are the chain's. Only a Builder uses them.
	Rules *block.LimitRules
}

// outcome is what a block records about an operation besides the request.
type outcome struct {
	result   block.Result
	resolved block.Resolved
}

// ApplyBody re-executes a block and checks each recorded outcome. visit, if not nil, is called just before each write
// of an account, also a new one, with its stored words; GetAccount then still has the value behind a marker. A rejected
// operation writes no account, unless it is linked. After an error the state is undefined.
func (s *State) ApplyBody(body *block.Body, visit func(index uint64, stored ShortWords)) error {
	s.visitAccount = visit
	s.accounts.lockOverlays()
	err := s.replayBody(body)
	s.accounts.unlockOverlays()
	s.visitAccount = nil
	if err != nil {
		return fmt.Errorf("block %d of shard %d: %w", body.Number, body.Shard, err)
	}
	return nil
}

func (s *State) replayBody(body *block.Body) error {
	if body.Substitute != nil {
		return s.replaySubstitute(body)
	}
	if err := s.resumeAfterLoss(body.ResumedHeight); err != nil {
		return err
	}
	weight := body.Weight()
	switch {
	case body.Shard != s.shard:
		return fmt.Errorf("the state belongs to shard %d", s.shard)
	case body.Timestamp < s.timestamp:
		return fmt.Errorf("timestamp %d is before the previous block's, %d", body.Timestamp, s.timestamp)
	case weight > block.MaxWeight:
		return fmt.Errorf("weight %d is above the limit of %d", weight, block.MaxWeight)
	case body.DebtLimit > block.MaxAmount:
		return fmt.Errorf("debt limit %d is above the limit of %d", body.DebtLimit, uint64(block.MaxAmount))
	}
	s.timestamp, s.generation = body.Timestamp, body.Epoch.Generation()
	s.settings, s.lateDebits = Settings{Format: body.Format, DebtLimit: body.DebtLimit}, body.LateDebits
	s.adoptRules(body.Rules)
	segments := body.Segments
	for position, prefetchedCount := 0, 0; ; {
		for ; len(segments) > 0 && segments[0].Position == position; segments = segments[1:] {
			if err := s.consumeSegment(segments[0].InboxSegment); err != nil {
				return err
			}
			count, err := s.replayConsequences(body.Operations[position:])
			if err != nil {
				return fmt.Errorf("after the inbox segment of height %d: %w", segments[0].Height, err)
			}
			position += count
		}
		if position == len(body.Operations) {
			break
		}
		if position >= prefetchedCount {
			prefetchedCount = min(position+prefetchBatchSize, len(body.Operations))
			s.PrefetchAccounts(body.Operations[position:prefetchedCount])
		}
		count, err := s.replayNext(body.Operations[position:])
		if err == nil && len(s.unrecorded) > 0 {
			var consequenceCount int
			consequenceCount, err = s.replayConsequences(body.Operations[position+count:])
			count += consequenceCount
		}
		if operation := &body.Operations[position]; err != nil {
			return fmt.Errorf("operation %d (id %s from %d): %w", position, operation.ID, operation.From, err)
		}
		position += count
	}
	if len(segments) > 0 {
		return fmt.Errorf("inbox segment position %d is out of order or range", segments[0].Position)
	}
	return nil
}

// replayNext checks the operation or the linked group at the start of operations, and returns its length.
func (s *State) replayNext(operations []block.Operation) (int, error) {
	if count := block.CountLinked(operations); count > 1 && !isRejectedUnexecuted(operations[:count]) {
		return count, s.replayGroup(operations[:count])
	}
	operation := &operations[0]
	if err := s.validateOperation(operation); err != nil {
		return 0, err
	}
	var actual outcome
	if err := s.executeAlone(operation, &actual); err != nil {
		return 0, err
	}
	return 1, actual.compareRecorded(operation)
}

// validateOperation checks the rules for an operation of a block that need no state.
func (s *State) validateOperation(operation *block.Operation) error {
	if err := operation.Validate(); err != nil || operation.Details == nil {
		return err
	}
	if operation.GetStage() == block.StageFailed {
		return fmt.Errorf("no block may have stage %d", block.StageFailed)
	}
	return operation.ValidateStage(s.shardCount)
}

func (o *outcome) compareRecorded(operation *block.Operation) error {
	switch recorded := &operation.GetDetails().Resolved; {
	case o.result != operation.Result:
		return fmt.Errorf("recorded result is %s, expected %s", operation.Result, o.result)
	case o.resolved != *recorded:
		return fmt.Errorf("resolved fields are %+v, expected %+v", *recorded, o.resolved)
	}
	return nil
}

// executeAlone runs a valid operation outside a group, and fills actual, which must be zero.
func (s *State) executeAlone(operation *block.Operation, actual *outcome) (err error) {
	if operation.Details != nil && operation.Details.Link != (block.Link{}) {
		actual.result, actual.resolved.ClosedPayee = block.ResultLinkedOperationFailed, operation.Details.Resolved.ClosedPayee
	} else if actual.result, err = s.executeOperation(operation, &actual.resolved); err != nil || actual.result == block.ResultOK {
		return err
	}
	return cmp.Or(s.describeOpenHold(operation, &actual.resolved), s.completeRejection(operation, &actual.resolved))
}

// completeRejection runs for each rejected operation, after its effects are undone.
func (s *State) completeRejection(rejected *block.Operation, resolved *block.Resolved) error {
	resolved.Shortfall = 0 // Its evidence would show the payer's funds.
	resolved.UncountedLimits = 0
	s.copyAsOfHeight(rejected, resolved)
	return s.returnEscrow(rejected, resolved)
}

// copyAsOfHeight records the leader's input for an operation that is rejected or has a shortfall.
func (s *State) copyAsOfHeight(operation *block.Operation, resolved *block.Resolved) {
	if s.settings.Format >= block.Format5 {
		resolved.AsOfHeight = operation.GetDetails().Resolved.AsOfHeight
	}
}

// executeOperation runs a valid operation and fills resolved, which must be zero. Of the operation's
// own Resolved it reads only what the state cannot supply: a refund's amounts, inherited text, the slot
// of a hold or an escrow to end, and an unknown payee.
func (s *State) executeOperation(operation *block.Operation, resolved *block.Resolved) (block.Result, error) {
	details := operation.GetDetails()
	switch operation.Kind {
	case block.KindCreateAccount:
		return s.createAccount(details, resolved)
	case block.KindReserveReference:
		if details.Shard != s.shard || int(details.ReservedShard) >= s.shardCount {
			return 0, fmt.Errorf("shard %d cannot record a reservation of shard %d for shard %d", s.shard, details.Shard, details.ReservedShard)
		}
		return block.ResultOK, nil
	case block.KindRefund:
		resolved.SetRefundTotals(details.Resolved.GetRefundTotals())
		if details.ExternalID == "" {
			resolved.InheritedExternalID = details.Resolved.InheritedExternalID
		}
	default:
	}
	if details.Stage == block.StagePayout {
		return s.executePayout(operation, resolved)
	}
	index, err := s.findAccount(operation.From)
	if err != nil {
		return 0, err
	}
	if s.hasExpired(details.ExpiresAt) {
		return block.ResultExpired, nil
	}
	if details.Resolved.UnknownPayee != 0 || !operation.HasOnlyGenesisAccounts(s.shardCount) {
		if result, err := s.checkPayees(operation, resolved); err != nil || result != block.ResultOK {
			return result, err
		}
	}
	switch operation.Kind {
	case block.KindTransfer, block.KindSplit, block.KindHold, block.KindRefund:
		return s.executeDebit(operation, index, resolved)
	case block.KindCapture, block.KindVoid, block.KindExpireHold, block.KindAdjustHold:
		return s.changeHold(operation, index, resolved)
	case block.KindFreeze, block.KindUnfreeze, block.KindSetLimits, block.KindSetCode, block.KindCloseAccount:
		return s.controlAccount(operation, index), nil
	case block.KindReleaseOverflow, block.KindReturnOverflow:
		return s.resolveDiversion(operation, index, resolved)
	case block.KindCancel:
		return block.ResultCancelled, nil
	default:
		return 0, fmt.Errorf("kind %s has no cause in the block", operation.Kind)
	}
}

// checkPayees applies the leader's verdict of an unknown payee, and then checkNamedAccounts.
func (s *State) checkPayees(operation *block.Operation, resolved *block.Resolved) (block.Result, error) {
	payee := operation.GetDetails().Resolved.UnknownPayee
	switch {
	case payee == 0:
		return s.checkNamedAccounts(operation, resolved)
	case s.settings.Format < block.Format5 || !operation.HasPayee(payee):
		return 0, fmt.Errorf("unknown payee %d is not a payee of the operation, or format %s has no such verdict", payee, s.settings.Format)
	}
	resolved.UnknownPayee = payee
	return block.ResultUnknownPayee, nil
}

func (s *State) hasExpired(expiresAt block.Timestamp) bool {
	return expiresAt != 0 && s.timestamp >= expiresAt
}

// controlAccount runs an operation that changes what the account at index may do.
func (s *State) controlAccount(operation *block.Operation, index uint64) block.Result {
	var account accountUpdate
	s.loadAccount(index, &account)
	switch kind, details := operation.Kind, operation.GetDetails(); {
	case kind == block.KindFreeze:
		account.FreezeCauses |= 1 << details.FreezeCause
	case kind == block.KindUnfreeze:
		account.FreezeCauses &^= 1 << details.FreezeCause
	case account.Closed && !operation.ChangesOnlyIncomingLimits():
		return block.ResultAccountClosed
	case kind == block.KindSetLimits:
		s.changeLimits(&account, details)
	case kind == block.KindSetCode:
		account.Code = details.AccountCode
	case account.Balance|account.Overdrawn|account.Held != 0:
		return block.ResultAccountNotEmpty
	default:
		account.Closed = true
	}
	s.storeAccount(&account)
	return block.ResultOK
}

// executeDebit runs an operation that spends or reserves money of the account at index.
func (s *State) executeDebit(operation *block.Operation, index uint64, resolved *block.Resolved) (block.Result, error) {
	if operation.Kind == block.KindRefund {
		switch paid, refunded, diverted := resolved.PaidAmount, resolved.RefundedAmount, resolved.DivertedAmount; {
		case paid == 0:
			return block.ResultPaymentNotFound, nil
		case refunded > paid || operation.Amount+diverted > paid-refunded:
			return block.ResultExceedsPayment, nil
		}
	}
	amount, isForced := operation.Amount, false
	if details := operation.Details; details != nil {
		isForced = details.Force
		if details.UpTo {
			amount = s.limitToAvailable(operation, index, resolved)
		}
	}
	if isForced && s.isExcessRepayment(operation, amount) {
		return block.ResultExcessRepayment, nil
	}
	var payer accountUpdate
	s.loadAccount(index, &payer)
	if !isForced {
		if result := s.authorizeDebit(&payer, operation.From, amount); result != block.ResultOK {
			return result, nil
		}
		resolved.UncountedLimits = s.findUncountedLimits(&payer)
	}
	if operation.Kind == block.KindHold {
		payer.Held += operation.Amount
		counted := s.markCounters(&payer)
		s.storeAccount(&payer)
		return block.ResultOK, s.openHold(operation, counted, resolved)
	}
	if amount == 0 {
		return block.ResultOK, nil
	}
	if !s.debitAccount(&payer, amount) {
		return block.ResultExceedsDebtLimit, nil
	}
	if operation.GetStage() == block.StageEscrow {
		s.fundEscrow(operation.Details, &payer, resolved)
		return block.ResultOK, nil
	}
	resolved.SendsTarget = operation.Kind == block.KindRefund && s.settings.Format >= block.Format3
	resolved.IsForced = isForced && s.settings.Format >= block.Format5
	return block.ResultOK, s.payOut(operation, resolved, operation.To, amount)
}

// isExcessRepayment reports whether the forced operation, with amount, pays a closed account of this shard more than it owes.
func (s *State) isExcessRepayment(operation *block.Operation, amount uint64) bool {
	if s.settings.Format < block.Format5 || operation.To.Shard(s.shardCount) != s.shard {
		return false
	}
	// The credit reports a payee that does not exist.
	index, err := s.findAccount(operation.To)
	if err != nil {
		return false
	}
	var payee accountUpdate
	s.loadAccount(index, &payee)
	return payee.Closed && amount > payee.Overdrawn
}

// authorizeDebit applies the rules that Force skips, and counts amount against the limits of payer, whose ID is id.
func (s *State) authorizeDebit(payer *accountUpdate, id block.AccountID, amount uint64) block.Result {
	switch {
	case payer.Closed:
		return block.ResultAccountClosed
	case payer.IsFrozen():
		return block.ResultFrozen
	case amount > payer.getSpendable():
		return block.ResultInsufficientFunds
	}
	return s.countDebit(payer, id, amount)
}

// debitAccount subtracts amount and stores payer, unless that takes the shard's debt above its limit.
func (s *State) debitAccount(payer *accountUpdate, amount uint64) bool {
	if amount > payer.Balance && s.getSums(payer.asset).totalDebt+amount-payer.Balance > s.getDebtLimit(payer.asset) {
		return false
	}
	payer.subtractDebit(amount)
	s.storeAccount(payer)
	return true
}

// payOut delivers a debited amount to the operation's legs or, if it has none, to payee.
func (s *State) payOut(operation *block.Operation, resolved *block.Resolved, payee block.AccountID, amount uint64) error {
	legs := operation.GetDetails().Legs
	if len(legs) == 0 {
		return s.payAccount(operation, resolved, payee, amount)
	}
	for _, leg := range legs {
		if err := s.payAccount(operation, resolved, leg.To, leg.Amount); err != nil {
			return err
		}
	}
	return nil
}

// payAccount credits a local account. BuildOutbox sends the payments to other shards.
func (s *State) payAccount(operation *block.Operation, resolved *block.Resolved, to block.AccountID, amount uint64) error {
	if to.Shard(s.shardCount) != s.shard {
		return nil
	}
	excess, err := s.creditAccount(to, amount, operation.SkipsIncomingLimits())
	if excess == 0 {
		return err
	}
	// A leader's operation does not have resolved yet, and a verifier's does. Both must derive the same credit.
	executed, details := *operation, *operation.GetDetails()
	executed.Details, details.Resolved = &details, *resolved
	credit := executed.NewCredit(to, amount)
	return s.divertExcess(&credit, excess)
}

// creditAccount cannot fail in a valid block: the limit on debt keeps totalMoney within block.MaxAmount. The caller must divert excess.
func (s *State) creditAccount(to block.AccountID, amount uint64, isForced bool) (excess uint64, _ error) {
	index, err := s.findAccount(to)
	if err != nil {
		return 0, err
	}
	var payee accountUpdate
	s.loadAccount(index, &payee)
	if money := s.getSums(payee.asset).totalMoney; amount == 0 || amount > block.MaxAmount-money {
		return 0, fmt.Errorf("amount is %d, with total money %d", amount, money)
	}
	if limits := payee.findLimits(payee.asset, s.rules, new(block.Limits)); limits.HasIncomingLimit() && !isForced {
		excess = payee.keepCredit(limits, s.getCalendar(), amount)
	} else {
		payee.AddCredit(amount)
	}
	s.storeAccount(&payee)
	return excess, nil
}

func (s *State) createAccount(details *block.Details, resolved *block.Resolved) (block.Result, error) {
	if details.Shard != s.shard {
		return 0, fmt.Errorf("shard %d cannot create an account of shard %d", s.shard, details.Shard)
	}
	index, result, err := s.appendAccount(details.Asset)
	if err != nil || result != block.ResultOK {
		return result, err
	}
	var account accountUpdate
	s.loadAccount(index, &account)
	account.Treasury, account.Code = details.Treasury, details.AccountCode
	s.storeAccount(&account)
	resolved.Account = s.GetAccountID(index)
	return block.ResultOK, nil
}

// consumeSegment credits one inbox segment. Whether it is the next one that the chain ordered for
// this shard is known only to the orderers, which compare the resulting inbox hash with their own.
func (s *State) consumeSegment(segment block.InboxSegment) error {
	if segment.Height <= s.inboxHeight || len(segment.Credits) == 0 {
		return fmt.Errorf("inbox segment of height %d with %d credits cannot follow the one of height %d",
			segment.Height, len(segment.Credits), s.inboxHeight)
	}
	for index := range segment.Credits {
		if index%prefetchBatchSize == 0 {
			s.prefetchPayees(segment.Credits[index:min(index+prefetchBatchSize, len(segment.Credits))])
		}
		credit := &segment.Credits[index]
		var excess uint64
		var err error
		if credit.Kind.ConcernsEscrow() {
			excess, err = s.consumeEscrowCredit(credit)
		} else {
			excess, err = s.creditAccount(credit.To, credit.Amount, credit.IsForced())
		}
		if excess > 0 {
			err = s.divertExcess(credit, excess)
		}
		if err != nil {
			return fmt.Errorf("credit %d of height %d: %w", index, segment.Height, err)
		}
	}
	s.inboxCursor += uint64(len(segment.Credits))
	s.inboxHeight = segment.Height
	s.inboxHash = block.ExtendInboxHash(s.inboxHash, segment.Height, block.HashCredits(segment.Credits))
	return nil
}
