package ledgertest

import (
	"cmp"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/ledger"
)

// Account is the model's state of one account. Balance leaves out Incoming.
type Account struct {
	ledger.Account
	Incoming uint64
}

// Payment is one movement of money.
type Payment struct {
	block.Credit
	Height block.Height
}

type receivedPayment struct {
	key   block.Key
	payee block.AccountID
}

// model is a second implementation of the ledger's rules, on maps, for all shards at once.
type model struct {
	shardCount     int
	accounts       map[block.AccountID]Account
	holds          map[block.Key]block.Operation
	paid, refunded map[receivedPayment]uint64
	payments       []Payment
	// height and now belong to the block that is being built.
	height block.Height
	now    block.Timestamp
}

func (m *model) isExpired(operation *block.Operation) bool {
	expiresAt := operation.GetDetails().ExpiresAt
	return expiresAt != 0 && expiresAt <= m.now
}

func (m *model) decideResult(operation *block.Operation) block.Result {
	payer, target := m.accounts[operation.From], operation.GetDetails().Target
	hold, isOpen := m.holds[target]
	payment := receivedPayment{target, operation.From}
	switch kind := operation.Kind; {
	case kind == block.KindCancel:
		return block.ResultCancelled
	case kind == block.KindFreeze, kind == block.KindUnfreeze, kind == block.KindCreateAccount:
		return block.ResultOK
	case m.isExpired(operation):
		return block.ResultExpired
	case kind == block.KindExpireHold && isOpen && m.isExpired(&hold), kind == block.KindVoid && isOpen && !m.isExpired(&hold):
		return block.ResultOK
	case kind == block.KindExpireHold, kind == block.KindVoid, kind == block.KindCapture && (!isOpen || m.isExpired(&hold)):
		return block.ResultHoldNotOpen
	case kind == block.KindRefund && m.paid[payment] == 0:
		return block.ResultPaymentNotFound
	case kind == block.KindRefund && m.refunded[payment]+operation.Amount > m.paid[payment]:
		return block.ResultExceedsPayment
	case payer.Frozen:
		return block.ResultFrozen
	case kind == block.KindCapture && operation.Amount > hold.Amount:
		return block.ResultExceedsHold
	case kind != block.KindCapture && payer.Held+operation.Amount > payer.Balance:
		return block.ResultInsufficientFunds
	}
	return block.ResultOK
}

// applyOperation records an operation whose result is ResultOK.
func (m *model) applyOperation(operation *block.Operation) {
	details := operation.GetDetails()
	switch operation.Kind {
	case block.KindRefund:
		m.refunded[receivedPayment{details.Target, operation.From}] += operation.Amount
		m.movePayment(operation, operation.To, operation.Amount)
	case block.KindTransfer:
		m.movePayment(operation, operation.To, operation.Amount)
	case block.KindSplit:
		for _, leg := range details.Legs {
			m.movePayment(operation, leg.To, leg.Amount)
		}
	case block.KindHold:
		m.holds[operation.Key()] = *operation
		m.updateAccount(operation.From, func(a *Account) { a.Held += operation.Amount })
	case block.KindCapture, block.KindVoid, block.KindExpireHold:
		hold := m.holds[details.Target]
		delete(m.holds, details.Target)
		m.updateAccount(operation.From, func(a *Account) { a.Held -= hold.Amount })
		if operation.Kind == block.KindCapture {
			m.movePayment(operation, hold.To, cmp.Or(operation.Amount, hold.Amount))
		}
	case block.KindFreeze, block.KindUnfreeze:
		m.updateAccount(operation.From, func(a *Account) { a.Frozen = operation.Kind == block.KindFreeze })
	case block.KindCreateAccount:
		id := block.NewAccountID(details.Shard, uint64(m.countAccounts(details.Shard)), m.shardCount)
		m.accounts[id] = Account{Account: ledger.Account{Treasury: details.Treasury}}
	default:
	}
}

func (m *model) movePayment(operation *block.Operation, to block.AccountID, amount uint64) {
	credit := operation.NewCredit(to, amount)
	m.payments = append(m.payments, Payment{Credit: credit, Height: m.height})
	m.updateAccount(operation.From, func(a *Account) { a.Balance -= amount })
	m.updateAccount(to, func(a *Account) { a.Incoming += amount })
	if to.Shard(m.shardCount) == operation.From.Shard(m.shardCount) {
		m.consumeCredit(credit)
	}
}

func (m *model) consumeCredit(credit block.Credit) {
	m.paid[receivedPayment{credit.Key(), credit.To}] += credit.Amount
	m.updateAccount(credit.To, func(a *Account) { a.Balance, a.Incoming = a.Balance+credit.Amount, a.Incoming-credit.Amount })
}

func (m *model) updateAccount(id block.AccountID, update func(*Account)) {
	account := m.accounts[id]
	update(&account)
	m.accounts[id] = account
}

func (m *model) countAccounts(shard block.ShardID) (count int) {
	for id := range m.accounts {
		if id.Shard(m.shardCount) == shard {
			count++
		}
	}
	return count
}
