package ledgertest

import (
	"cmp"
	"maps"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
)

// Account is the model's state of one account. Balance and Overdrawn leave out Incoming.
type Account struct {
	state.Account
	// Excess is the part of Incoming that a limit will divert. It is set only in a Snapshot.
	Incoming, Excess uint64
	Asset            block.AssetID
}

func (a *Account) addNet(amount int64) {
	net := int64(a.Balance) - int64(a.Overdrawn) + amount
	a.Balance, a.Overdrawn = uint64(max(net, 0)), uint64(max(-net, 0))
}

// Payment is one movement of money.
type Payment struct {
	block.Credit
	Height block.Height
	// Diverted is the key of the payment of a block.KindOverflow.
	Diverted block.Key
}

// model is a second implementation of the ledger's rules, on maps, for all shards at once.
type model struct {
	shardCount int
	accounts   map[block.AccountID]Account
	// holds has the Amount that each still reserves.
	holds          map[block.Key]block.Operation
	paid, refunded map[block.Payment]uint64
	// counted has what each hold has in the debit counters.
	counted map[block.Key]countedParts
	// diverted has what remains in the overflow accounts, and unreleased also what was returned.
	diverted   map[block.Payment]diversion
	unreleased map[block.Payment]uint64
	// unrecorded has the diversions of the running operation, group or segment.
	unrecorded []block.Operation
	// rules and times are those of each shard's last block.
	rules       [ShardCount]*block.LimitRules
	times       [ShardCount]block.Timestamp
	lastSerials [ShardCount]uint64
	payments    []Payment
	// height, now and format belong to the block that is being built.
	height block.Height
	now    block.Timestamp
	format block.Format
}

func (m *model) clone() model {
	clone := *m
	clone.accounts, clone.holds, clone.paid, clone.refunded = maps.Clone(m.accounts), maps.Clone(m.holds), maps.Clone(m.paid), maps.Clone(m.refunded)
	clone.payments, clone.diverted, clone.unreleased = slices.Clip(m.payments), maps.Clone(m.diverted), maps.Clone(m.unreleased)
	clone.counted = maps.Clone(m.counted)
	return clone
}

func (m *model) isExpired(operation *block.Operation) bool {
	expiresAt := operation.GetDetails().ExpiresAt
	return expiresAt != 0 && expiresAt <= m.now
}

func (m *model) decideResult(operation *block.Operation) block.Result {
	payer, target := m.accounts[operation.From], operation.GetDetails().Target
	hold, isOpen := m.holds[target]
	payment := block.Payment{Key: target, Payee: operation.From}
	switch kind := operation.Kind; {
	case kind == block.KindCancel:
		return block.ResultCancelled
	case (kind == block.KindSetLimits || kind == block.KindSetCode || kind == block.KindCloseAccount) && payer.Closed && !operation.ChangesOnlyIncomingLimits():
		return block.ResultAccountClosed
	case kind == block.KindCloseAccount && (payer.Balance > 0 || payer.Overdrawn > 0 || payer.Held > 0):
		return block.ResultAccountNotEmpty
	case kind >= block.KindFreeze && !kind.ResolvesDiversion() && kind != block.KindAdjustHold:
		return block.ResultOK
	case m.isExpired(operation):
		return block.ResultExpired
	case operation.GetDetails().Resolved.UnknownPayee != 0:
		return block.ResultUnknownPayee
	case m.hasForeignPayee(operation):
		return block.ResultAssetMismatch
	case kind.ResolvesDiversion():
		return m.decideResolution(operation)
	case kind == block.KindExpireHold && isOpen && m.isExpired(&hold), kind == block.KindVoid && isOpen && !m.isExpired(&hold):
		return block.ResultOK
	case kind == block.KindExpireHold, kind == block.KindVoid, (kind == block.KindCapture || kind == block.KindAdjustHold) && (!isOpen || m.isExpired(&hold)):
		return block.ResultHoldNotOpen
	case kind == block.KindRefund && m.paid[payment] == 0:
		return block.ResultPaymentNotFound
	case kind == block.KindRefund && m.refunded[payment]+m.unreleased[payment]+operation.Amount > m.paid[payment]:
		return block.ResultExceedsPayment
	case kind == block.KindAdjustHold && operation.Amount <= hold.Amount:
		return block.ResultOK
	case kind == block.KindCapture && payer.FreezeCauses != 0 && !operation.Details.Force:
		return block.ResultFrozen
	case kind == block.KindCapture && operation.Amount > hold.Amount:
		return block.ResultExceedsHold
	case kind == block.KindCapture:
		return m.decideDebt(operation.From, cmp.Or(operation.Amount, hold.Amount))
	}
	return m.decideDebit(operation)
}

// computeDebit returns what a debit, a new hold or an adjustment takes of its payer's funds.
func (m *model) computeDebit(operation *block.Operation) uint64 {
	switch payer, details := m.accounts[operation.From], operation.GetDetails(); {
	case operation.Kind == block.KindAdjustHold:
		return uint64(max(int64(operation.Amount)-int64(m.holds[details.Target].Amount), 0))
	case details.UpTo:
		return min(operation.Amount, uint64(max(int64(payer.Balance)-int64(payer.Held), 0)))
	}
	return operation.Amount
}

func (m *model) decideDebit(operation *block.Operation) block.Result {
	amount := m.computeDebit(operation)
	switch payer, payee := m.accounts[operation.From], m.accounts[operation.To]; {
	case operation.GetDetails().Force:
		if m.format >= block.Format5 && payee.Closed && operation.To.Shard(m.shardCount) == operation.From.Shard(m.shardCount) && amount > payee.Overdrawn {
			return block.ResultExcessRepayment
		}
	case payer.Closed:
		return block.ResultAccountClosed
	case payer.FreezeCauses != 0:
		return block.ResultFrozen
	case amount > 0 && payer.Overdrawn+payer.Held+amount > payer.Balance+payer.OverdraftLimit:
		return block.ResultInsufficientFunds
	case amount > m.getRoom(operation.From, debitLimits):
		return block.ResultExceedsDebitLimit
	case operation.Kind == block.KindHold, operation.Kind == block.KindAdjustHold:
		return block.ResultOK
	}
	return m.decideDebt(operation.From, amount)
}

func (m *model) decideDebt(payer block.AccountID, amount uint64) block.Result {
	var debt uint64
	for id, account := range m.accounts {
		if id == payer {
			account.addNet(-int64(amount))
		}
		if id.Shard(m.shardCount) == payer.Shard(m.shardCount) && account.Asset == block.GenesisAsset {
			debt += account.Overdrawn
		}
	}
	if debt > debtLimit && m.accounts[payer].Asset == block.GenesisAsset {
		return block.ResultExceedsDebtLimit
	}
	return block.ResultOK
}

// runGroup returns the results of one operation or of a linked group, and applies it if it succeeds.
func (m *model) runGroup(group []block.Operation) []block.Result {
	results, before := make([]block.Result, len(group)), *m
	if len(group) > 1 {
		before = m.clone()
	}
	for index := range group {
		if result := m.decideResult(&group[index]); result != block.ResultOK {
			before.lastSerials = m.lastSerials
			*m, results = before, slices.Repeat([]block.Result{block.ResultLinkedOperationFailed}, len(group))
			results[index] = result
			break
		}
		m.applyOperation(&group[index])
	}
	return results
}

// applyOperation records an operation whose result is ResultOK.
func (m *model) applyOperation(operation *block.Operation) {
	details := operation.GetDetails()
	m.countDebit(operation)
	switch operation.Kind {
	case block.KindRefund:
		m.refunded[block.Payment{Key: details.Target, Payee: operation.From}] += operation.Amount
		m.movePayments(operation, new(block.Operation), operation.To, operation.Amount)
	case block.KindTransfer, block.KindSplit:
		if amount := m.computeDebit(operation); amount > 0 {
			m.movePayments(operation, new(block.Operation), operation.To, amount)
		}
	case block.KindReleaseOverflow, block.KindReturnOverflow:
		m.resolveDiversion(operation)
	case block.KindHold:
		m.holds[operation.Key()] = *operation
		m.updateAccount(operation.From, func(a *Account) { a.Held += operation.Amount })
	case block.KindCapture, block.KindVoid, block.KindExpireHold, block.KindAdjustHold:
		m.changeHold(operation)
	case block.KindFreeze:
		m.updateAccount(operation.From, func(a *Account) { a.FreezeCauses |= 1 << details.FreezeCause })
	case block.KindUnfreeze:
		m.updateAccount(operation.From, func(a *Account) { a.FreezeCauses &^= 1 << details.FreezeCause })
	case block.KindSetCode:
		m.updateAccount(operation.From, func(a *Account) { a.Code = details.AccountCode })
	case block.KindSetLimits:
		m.setLimits(operation.From, details)
	case block.KindCloseAccount:
		m.updateAccount(operation.From, func(a *Account) { a.Closed = true })
	case block.KindCreateAccount:
		id := m.getAccountID(details.Shard, details.Asset, m.countAccounts(details.Shard, details.Asset))
		m.accounts[id] = Account{Asset: details.Asset, Account: state.Account{Treasury: details.Treasury, Code: details.AccountCode}}
	default:
	}
}

func (m *model) changeHold(operation *block.Operation) {
	key := operation.Details.Target
	hold := m.holds[key]
	var captured, remainder uint64
	if operation.Kind == block.KindCapture {
		captured = cmp.Or(operation.Amount, hold.Amount)
		m.movePayments(operation, &hold, hold.To, captured)
	}
	if operation.Kind == block.KindAdjustHold {
		remainder = operation.Amount
	} else if operation.Details.KeepOpen {
		remainder = hold.Amount - captured
	}
	m.updateAccount(key.From, func(a *Account) { a.Held += remainder - hold.Amount })
	if remainder <= hold.Amount-captured {
		m.releaseDebit(key, hold.Amount-captured, remainder)
	}
	hold.Amount = remainder
	m.holds[key] = hold
	if remainder == 0 {
		delete(m.holds, key)
	}
}

// movePayments pays the operation's legs or, if it has none, amount to payee. hold is zero unless that is a capture.
func (m *model) movePayments(operation, hold *block.Operation, payee block.AccountID, amount uint64) {
	details := operation.GetDetails()
	legs, reference := details.Legs, cmp.Or(operation.Reference, hold.Reference)
	if len(legs) == 0 {
		legs = []block.Leg{{To: payee, Amount: amount}}
	}
	for _, leg := range legs {
		credit := block.Credit{ID: operation.ID, From: operation.From, To: leg.To, Amount: leg.Amount, Reference: reference, Kind: operation.Kind}
		added := block.CreditDetails{Fields: m.buildCreditFields(operation, hold), TargetID: details.Target.ID, HasRefunder: details.Refunder != 0}
		if leg.To == details.Refunder {
			added.RefundableAmount = amount
		}
		added.Fields.IsForced = details.Force && m.format >= block.Format5 && operation.Kind != block.KindCapture
		credit.SetDetails(added)
		m.payments = append(m.payments, Payment{Credit: credit, Height: m.height})
		m.updateAccount(operation.From, func(a *Account) { a.addNet(-int64(leg.Amount)) })
		m.updateAccount(leg.To, func(a *Account) { a.Incoming += leg.Amount })
		if leg.To.Shard(m.shardCount) == operation.From.Shard(m.shardCount) {
			m.consumeCredit(credit)
		}
	}
}

func (m *model) consumeCredit(credit block.Credit) {
	if payment, details := (block.Payment{Key: credit.Key(), Payee: credit.To}), credit.GetDetails(); details.HasRefunder {
		m.paid[payment] += details.RefundableAmount
	} else if credit.Kind <= block.KindCapture {
		m.paid[payment] += credit.Amount
	}
	excess := m.keepCredit(credit)
	m.updateAccount(credit.To, func(a *Account) { a.Incoming -= credit.Amount })
	m.divertExcess(credit, excess)
}

func (m *model) updateAccount(id block.AccountID, update func(*Account)) {
	account := m.accounts[id]
	update(&account)
	m.accounts[id] = account
}
