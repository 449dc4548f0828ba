package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
)

// model is the reference ledger: plain maps, written from the documented rules. It shares only data
// types with the product.
type model struct {
	// debitHistories has what a read does not show of each payer's counters.
	debitHistories map[block.AccountID]debitHistory
	shardCount     int
	supply         int64
	accounts       map[block.AccountID]modelAccount
	// states has the accounts at each height, and projections the model at each height after the consumption of every credit.
	states      []map[block.AccountID]modelAccount
	projections []*model
	shards      []modelShard
	records     map[block.Key]*record
	// refundable is the part of each received payment that has not been refunded.
	refundable map[payment]uint64
	statements map[block.AccountID][]statementLine
	// diverted has what remains in the overflow accounts, and unrecorded the diversions whose records must follow.
	diverted   map[payment]modelDiversion
	unrecorded []block.Operation
	// groups has the members of each linked operation's group.
	groups map[block.Key][]*block.Operation
	// escrows is described in model_escrows_test.go.
	escrows       map[block.Key]*record
	attemptsByKey map[block.Key][]*attempt
	// partlyLostKeys has the splits and captures of which a credit has survived a loss, and the lost holds of those captures.
	partlyLostKeys map[block.Key]bool
	// lostKeys has those of the operations in lost blocks. Other shards may have acted on them, and callers may know their epochs.
	lostKeys map[block.Key]bool
	// orphanedRefunds sums the recovered refunds of each lost payment, until that is paid again.
	orphanedRefunds map[payment]uint64
}

// modelAccount is what a read shows. balance includes incoming and held, and is negative for a debt.
type modelAccount struct {
	balance                        int64
	incoming, held, overdraftLimit uint64
	// excess is the part of incoming that a limit will divert. It is set only in model.states.
	excess                   uint64
	limits                   block.Limits
	counters                 [block.MaxBalanceLimit]state.Counter
	code                     uint16
	asset                    block.AssetID
	freezeCauses             block.FreezeCauses
	exists, treasury, closed bool
}

// getSpendable leaves out incoming, which the account's shard has not consumed.
func (a modelAccount) getSpendable() int64 {
	return a.balance + int64(a.overdraftLimit) - int64(a.incoming+a.held)
}

type modelShard struct {
	entries []block.Entry
	inbox   []block.InboxSegment
	// assets has the totals that the headers give.
	assets block.ShardAssets
	// rules are those of the last block.
	rules *block.LimitRules
	// lostHash is that of the last block with a substitute. The elements of entries have the substitutes' roots.
	lostHash block.Hash
}

type payment struct {
	key   block.Key
	payee block.AccountID
}

// record is an ordered operation.
type record struct {
	operation *block.Operation
	entry     *block.Entry
	// sequence is the operation's index among all ordered operations.
	sequence int
	// fundedHeight, for a rejection, is the height by which the chain held unconsumed credits that would
	// have avoided it, or 0.
	fundedHeight block.Height
	// holdEnding and holdEndHeight are set once a hold has ended.
	holdEnding    block.Kind
	holdEndHeight block.Height
	// creditFields is the result of inheritLabels for a successful operation.
	creditFields block.Fields
	// isConsumed is set once the coordinator has an escrow.
	isConsumed bool
	// isRecovered marks the record of a substitute, and paidAmount is what substitutes have paid of an escrow.
	isRecovered bool
	paidAmount  uint64
	// counted, for a hold or an escrow, has its parts in the debit counters.
	counted countedParts
	// changes has what a hold reserved after each capture, adjustment and ending.
	changes []holdChange
}

func newModel(shardCount int, genesis map[block.AccountID]modelAccount) *model {
	m := &model{
		shardCount: shardCount, accounts: maps.Clone(genesis),
		shards: make([]modelShard, shardCount), records: map[block.Key]*record{}, refundable: map[payment]uint64{},
		statements: map[block.AccountID][]statementLine{}, debitHistories: map[block.AccountID]debitHistory{}, diverted: map[payment]modelDiversion{},
		escrows: map[block.Key]*record{}, partlyLostKeys: map[block.Key]bool{}, lostKeys: map[block.Key]bool{}, orphanedRefunds: map[payment]uint64{},
	}
	for _, account := range genesis {
		m.supply += account.balance
	}
	for shard := range block.ShardID(shardCount) {
		for asset := range secondAsset + 1 {
			m.accounts[block.NewOverflowAccountID(shard, asset, shardCount)] = modelAccount{exists: true, treasury: true, asset: asset}
			m.accounts[block.NewEscrowAccountID(shard, asset, shardCount)] = modelAccount{exists: true, treasury: true, asset: asset}
		}
	}
	m.appendState()
	return m
}

func (m *model) appendState() {
	accounts, projected := m.projectAccounts()
	m.states, m.projections = append(m.states, accounts), append(m.projections, projected)
}

func (m *model) getShard(id block.AccountID) *modelShard { return &m.shards[int(id)%m.shardCount] }

func (m *model) updateAccount(id block.AccountID, change func(*modelAccount)) {
	account := m.accounts[id]
	change(&account)
	m.accounts[id] = account
}

// applyBlock executes the next block of the chain and compares each outcome with the recorded one.
func (m *model) applyBlock(entry *block.Entry, body *block.Body) error {
	header, shard := &entry.Header, &m.shards[entry.Header.Shard]
	if expected := len(shard.entries) + 1; int(header.Number) != expected {
		return fmt.Errorf("P8: number is %d, expected %d", header.Number, expected)
	}
	if header.Number > 1 {
		parent := &shard.entries[header.Number-2].Header
		if header.ParentHash != parent.Hash() && header.ParentHash != shard.lostHash || header.OldRoot != parent.NewRoot || header.Epoch < parent.Epoch || header.Timestamp < parent.Timestamp {
			return fmt.Errorf("P8: header %+v does not extend %+v", header, parent)
		}
	}
	shard.entries = append(shard.entries, *entry)
	if body.Rules != nil {
		shard.rules = body.Rules
	}
	segments := body.Segments
	for position := range len(body.Operations) + 1 {
		for ; len(segments) > 0 && segments[0].Position == position; segments = segments[1:] {
			if err := m.consumeSegment(shard, segments[0].InboxSegment); err != nil {
				return err
			}
		}
		if position < len(body.Operations) && body.Operations[position].Kind == block.KindOverflow {
			if err := m.checkDiversion(entry, &body.Operations[position]); err != nil {
				return err
			}
		} else if position < len(body.Operations) && body.Operations[position].Kind == block.KindReturnEscrow {
			if err := m.applyReturn(entry, &body.Operations[position]); err != nil {
				return err
			}
		} else if position < len(body.Operations) {
			err := m.applyPosition(entry, body.Operations, position)
			if err == nil {
				err = m.checkAsOfHeight(entry, body.Operations, position)
			}
			if err != nil {
				return fmt.Errorf("%s: %w", describeOperation(&body.Operations[position]), err)
			}
		}
	}
	if len(m.unrecorded) > 0 {
		return fmt.Errorf("the block lacks the record of %s", describeOperation(&m.unrecorded[0]))
	}
	m.appendState()
	return m.checkTotals(header)
}

func (m *model) checkTotals(header *block.Header) error {
	shard := &m.shards[header.Shard]
	shard.assets = shard.assets.ApplyHeader(header)
	excesses, expected := [secondAsset + 1]int64{-m.supply}, [secondAsset + 1]block.AssetTotals{}
	for id, account := range m.accounts {
		excesses[account.asset] += account.balance
		if totals, consumed := &expected[account.asset], account.balance-int64(account.incoming); m.getShard(id) == shard {
			totals.Money, totals.Debt = totals.Money+uint64(max(consumed, 0)), totals.Debt+uint64(max(-consumed, 0))
			if !id.IsSystem(m.shardCount) {
				totals.AccountCount++
			}
		}
	}
	for asset, excess := range excesses {
		if actual := shard.assets.Get(block.AssetID(asset)); excess != 0 || actual != expected[asset] {
			return fmt.Errorf("P3: asset %d exceeds its supply by %d, and the shard has the totals %+v, expected %+v", asset, excess, actual, expected[asset])
		}
	}
	return nil
}

func (m *model) consumeSegment(shard *modelShard, segment block.InboxSegment) error {
	if len(shard.inbox) == 0 || shard.inbox[0].Height != segment.Height || !slices.Equal(shard.inbox[0].Credits, segment.Credits) {
		return fmt.Errorf("P3, P7: consumed %+v, but the inbox is %+v", segment, shard.inbox)
	}
	shard.inbox = shard.inbox[1:]
	for _, credit := range segment.Credits {
		m.receiveCredit(credit)
	}
	return nil
}

func (m *model) addRefundable(credit block.Credit) {
	amount := credit.Amount
	if details := credit.GetDetails(); details.HasRefunder {
		amount = details.RefundableAmount
	}
	if credit.Kind <= block.KindCapture && amount > 0 {
		paid := payment{credit.Key(), credit.To}
		deducted := min(amount, m.orphanedRefunds[paid])
		m.refundable[paid] += amount - deducted
		if deducted > 0 {
			m.orphanedRefunds[paid] -= deducted
		}
	}
}

func (m *model) addRecord(entry *block.Entry, operation *block.Operation) (*record, error) {
	current := &record{operation: operation, entry: entry, sequence: len(m.records) + len(m.escrows)}
	earlier, isPayout := m.getFirstRecord(operation.Key()), operation.GetStage() == block.StagePayout
	if isPayout {
		earlier = m.records[operation.Key()]
	}
	switch err := m.checkStage(entry, operation); {
	case err != nil:
		return nil, err
	case operation.Kind == block.KindExpireHold:
	case isPayout && m.partlyLostKeys[operation.Key()] && operation.Kind == block.KindCancel: // It returns what remains of the escrow.
	case m.partlyLostKeys[operation.Key()]:
		return nil, errors.New("its key is partly lost")
	case earlier != nil:
		return nil, fmt.Errorf("its key was already used at height %d", earlier.entry.Height)
	case operation.HasFundedEscrow():
		m.escrows[operation.Key()] = current
	default:
		m.records[operation.Key()] = current
	}
	if isPayout && operation.Result != block.ResultOK {
		m.expectReturn(operation, entry.Header.Format)
	}
	return current, nil
}

func (m *model) applyOperation(entry *block.Entry, operation *block.Operation) error {
	shard := &m.shards[entry.Header.Shard]
	if operation.Kind != block.KindCreateAccount && (!m.accounts[operation.From].exists || m.getShard(operation.GetDebitedAccount()) != shard) {
		return fmt.Errorf("payer is not an account of shard %d", entry.Header.Shard)
	}
	current, err := m.addRecord(entry, operation)
	if err != nil {
		return err
	}
	reasons := m.listRejections(entry, operation)
	if operation.Result == block.ResultOK && len(reasons) == 0 {
		current.creditFields = m.inheritLabels(operation)
		return cmp.Or(m.checkShortfall(operation), m.applyEffects(entry, operation))
	}
	if !slices.Contains(reasons, operation.Result) {
		return fmt.Errorf("result is %s, but the reasons to reject it are %v", operation.Result, reasons)
	}
	current.fundedHeight = m.findFundedHeight(shard, operation)
	return nil
}

// listRejections returns every reason that applies. The documented rules give them no precedence.
func (m *model) listRejections(entry *block.Entry, operation *block.Operation) []block.Result {
	var reasons []block.Result
	rejectIf := func(condition bool, reason block.Result) {
		if condition {
			reasons = append(reasons, reason)
		}
	}
	isExpired := func(subject *block.Operation) bool {
		return subject.GetDetails().ExpiresAt != 0 && entry.Header.Timestamp >= subject.GetDetails().ExpiresAt
	}
	payer, target := m.accounts[operation.From], operation.GetDetails().Target
	rejectIf(isExpired(operation), block.ResultExpired)
	rejectIf(operation.Kind == block.KindCancel, block.ResultCancelled)
	if payee := m.accounts[operation.To]; entry.Header.Format >= block.Format5 {
		rejectIf(m.hasForeignPayee(operation), block.ResultAssetMismatch)
		// checkAsOfHeight checks that the account is unknown.
		rejectIf(operation.GetDetails().Resolved.UnknownPayee != 0, block.ResultUnknownPayee)
		rejectIf(operation.GetDetails().Force && payee.closed && m.getShard(operation.To) == m.getShard(operation.GetDebitedAccount()) &&
			int64(m.computeDebit(operation)) > max(int64(payee.incoming)-payee.balance, 0), block.ResultExcessRepayment)
	}
	if operation.GetStage() == block.StagePayout {
		rejectIf(entry.Header.Timestamp >= m.escrows[operation.Key()].getDeadline(), block.ResultExpired)
		return reasons
	}
	checkDebit := func() {
		amount := m.computeDebit(operation)
		rejectIf(payer.closed, block.ResultAccountClosed)
		rejectIf(payer.freezeCauses != 0, block.ResultFrozen)
		rejectIf(amount > 0 && int64(amount) > payer.getSpendable(), block.ResultInsufficientFunds)
		rejectIf(amount > m.getRoom(operation.From, debitLimits, entry.Header.Timestamp), block.ResultExceedsDebitLimit)
	}
	switch operation.Kind {
	case block.KindRefund:
		refundable, wasPaid := m.refundable[payment{target, operation.From}]
		rejectIf(!wasPaid, block.ResultPaymentNotFound)
		rejectIf(wasPaid && operation.Amount > refundable, block.ResultExceedsPayment)
		fallthrough
	case block.KindTransfer, block.KindSplit, block.KindHold:
		if !operation.GetDetails().Force {
			checkDebit()
		}
	case block.KindReleaseOverflow, block.KindReturnOverflow:
		open := m.diverted[m.findDiversion(operation)]
		rejectIf(operation.Amount > open.amount || operation.Kind == block.KindReturnOverflow && !open.isReturnable, block.ResultExceedsPayment)
		rejectIf(operation.Kind == block.KindReleaseOverflow && operation.Amount > m.getIncomingRoom(operation.To), block.ResultExceedsCreditLimit)
	case block.KindCloseAccount:
		rejectIf(payer.balance != int64(payer.incoming) || payer.held != 0, block.ResultAccountNotEmpty)
		fallthrough
	case block.KindSetLimits, block.KindSetCode:
		rejectIf(payer.closed && !operation.ChangesOnlyIncomingLimits(), block.ResultAccountClosed)
	case block.KindCapture, block.KindVoid, block.KindExpireHold, block.KindAdjustHold:
		hold := m.records[target]
		isOpen := hold != nil && hold.isOpenHold() && isExpired(hold.operation) == (operation.Kind == block.KindExpireHold)
		rejectIf(!isOpen, block.ResultHoldNotOpen)
		rejectIf(isOpen && operation.Kind == block.KindCapture && operation.Amount > hold.getReserved(), block.ResultExceedsHold)
		rejectIf(operation.Kind == block.KindCapture && payer.freezeCauses != 0 && !operation.Details.Force, block.ResultFrozen)
		if isOpen && operation.Kind == block.KindAdjustHold && m.computeDebit(operation) > 0 {
			checkDebit()
		}
	default:
	}
	return reasons
}

func (r *record) isOpenHold() bool {
	return r.operation.Kind == block.KindHold && r.operation.Result == block.ResultOK && r.holdEndHeight == 0
}

func (m *model) findFundedHeight(shard *modelShard, rejected *block.Operation) block.Height {
	available, projected := m.accounts[rejected.From].getSpendable(), m.cloneFor(nil)
	for _, segment := range shard.inbox {
		for _, credit := range segment.Credits {
			if credit.To != rejected.From {
				continue
			}
			available += int64(credit.Amount - projected.keepCredit(credit))
			details := credit.GetDetails()
			if rejected.Result == block.ResultInsufficientFunds && available >= int64(m.computeDebit(rejected)) ||
				rejected.Result == block.ResultPaymentNotFound && credit.Key() == rejected.Details.Target && (!details.HasRefunder || details.RefundableAmount > 0) {
				return segment.Height
			}
		}
	}
	return 0
}

func (m *model) applyEffects(entry *block.Entry, operation *block.Operation) error {
	details := operation.GetDetails()
	m.countDebit(entry, operation)
	if details.Stage == block.StageEscrow {
		m.sendCredit(entry.Height, operation.From, m.newEscrowCredit(m.escrows[operation.Key()]))
		return nil
	}
	legs := details.Legs
	switch operation.Kind {
	case block.KindTransfer, block.KindRefund:
		if amount := m.computeDebit(operation); amount > 0 {
			legs = []block.Leg{{To: operation.To, Amount: amount}}
		}
	case block.KindReleaseOverflow, block.KindReturnOverflow:
		m.resolveDiversion(operation)
		legs = []block.Leg{{To: operation.To, Amount: operation.Amount}}
	case block.KindSetLimits:
		m.setLimits(operation.From, details)
	case block.KindSetCode:
		m.updateAccount(operation.From, func(payer *modelAccount) { payer.code = details.AccountCode })
	case block.KindCloseAccount:
		m.updateAccount(operation.From, func(payer *modelAccount) { payer.closed = true })
	case block.KindHold:
		m.updateAccount(operation.From, func(payer *modelAccount) { payer.held += operation.Amount })
	case block.KindCapture, block.KindVoid, block.KindExpireHold, block.KindAdjustHold:
		legs = m.changeHold(entry.Height, operation)
	case block.KindFreeze:
		m.updateAccount(operation.From, func(payer *modelAccount) { payer.freezeCauses |= 1 << details.FreezeCause })
	case block.KindUnfreeze:
		m.updateAccount(operation.From, func(payer *modelAccount) { payer.freezeCauses &^= 1 << details.FreezeCause })
	case block.KindCreateAccount:
		id := entry.Header.Epoch.Generation().NewAccountID(details.Shard, m.getNextIndex(details.Shard, details.Asset), m.shardCount)
		if details.Shard != entry.Header.Shard || details.Resolved.Account != id {
			return fmt.Errorf("created account %d, expected %d", details.Resolved.Account, id)
		}
		m.accounts[id] = modelAccount{exists: true, asset: details.Asset, treasury: details.Treasury, code: details.AccountCode}
	default:
	}
	for _, leg := range legs {
		if !m.states[entry.Height-1][leg.To].exists {
			return fmt.Errorf("payee %d does not exist", leg.To)
		}
		m.moveMoney(entry, operation, leg)
	}
	return nil
}

// addLines adds a move of money to both statements.
func (m *model) addLines(height block.Height, debited block.AccountID, credit *block.Credit) {
	addLine := func(id, counterparty block.AccountID, amount int64) {
		balance := m.states[0][id].balance
		if lines := m.statements[id]; len(lines) > 0 {
			balance = lines[len(lines)-1].balance
		}
		m.statements[id] = append(m.statements[id], statementLine{height, credit.ID, counterparty, amount, balance + amount, credit.GetLabels()})
	}
	addLine(debited, credit.To, -int64(credit.Amount))
	addLine(credit.To, credit.From, int64(credit.Amount))
}

func (m *model) moveMoney(entry *block.Entry, operation *block.Operation, leg block.Leg) {
	if operation.Kind == block.KindRefund {
		m.refundable[payment{operation.Details.Target, operation.From}] -= leg.Amount
	}
	m.sendCredit(entry.Height, operation.GetDebitedAccount(), m.newCredit(operation, leg, entry.Header.Format))
}

func (m *model) sendCredit(height block.Height, debited block.AccountID, credit block.Credit) {
	destination := m.getShard(credit.To)
	m.addLines(height, debited, &credit)
	m.updateAccount(debited, func(payer *modelAccount) { payer.balance -= int64(credit.Amount) })
	m.updateAccount(credit.To, func(payee *modelAccount) {
		payee.balance, payee.incoming = payee.balance+int64(credit.Amount), payee.incoming+credit.Amount
	})
	if destination == m.getShard(debited) {
		m.receiveCredit(credit)
		return
	}
	if count := len(destination.inbox); count == 0 || destination.inbox[count-1].Height != height {
		destination.inbox = append(destination.inbox, block.InboxSegment{Height: height})
	}
	segment := &destination.inbox[len(destination.inbox)-1]
	segment.Credits = append(segment.Credits, credit)
}

func (m *model) newCredit(operation *block.Operation, leg block.Leg, format block.Format) block.Credit {
	request := operation.GetDetails()
	credit := block.Credit{ID: operation.ID, From: operation.From, To: leg.To, Amount: leg.Amount, Reference: operation.Reference, Kind: operation.Kind}
	if operation.Kind == block.KindCapture {
		credit.Reference = cmp.Or(credit.Reference, m.records[request.Target].operation.Reference)
	}
	details := block.CreditDetails{Fields: m.inheritLabels(operation), TargetID: request.Target.ID, HasRefunder: request.Refunder != 0}
	if leg.To == request.Refunder {
		details.RefundableAmount = operation.Amount
	}
	details.Fields.Stage, details.Fields.EscrowAccount = request.Stage, request.EscrowAccount
	details.Fields.IsForced = request.Force && format >= block.Format5 && operation.Kind != block.KindCapture
	credit.SetDetails(details)
	return credit
}

func describeOperation(operation *block.Operation) string {
	return fmt.Sprintf("%s %s from %d to %d of %d %+v", operation.Kind, operation.ID, operation.From, operation.To,
		operation.Amount, *operation.GetDetails())
}
