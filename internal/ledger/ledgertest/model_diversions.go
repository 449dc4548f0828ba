package ledgertest

import (
	"maps"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
)

// diversion is what remains diverted of one payment.
type diversion struct {
	amount       uint64
	isReturnable bool
}

func (m *model) getIncomingRoom(id block.AccountID) uint64 {
	room, account := m.getRoom(id, creditLimits), m.accounts[id]
	if limit := m.getLimits(id)[block.MaxBalanceLimit].GetOptionalAmount(); limit != nil {
		room = min(room, uint64(max(int64(*limit)-account.GetNetBalance(), 0)))
	}
	return room
}

// keepCredit adds the part of credit that its payee may keep, and returns the rest.
func (m *model) keepCredit(credit block.Credit) (excess uint64) {
	kept := credit.Amount
	if !credit.GetDetails().Fields.IsForced {
		kept = min(kept, m.getIncomingRoom(credit.To))
		m.countAmount(credit.To, creditLimits, kept)
	}
	m.updateAccount(credit.To, func(a *Account) { a.addNet(int64(kept)) })
	return credit.Amount - kept
}

func (m *model) getOverflowAccount(id block.AccountID) block.AccountID {
	return block.NewOverflowAccountID(id.Shard(m.shardCount), m.accounts[id].Asset, m.shardCount)
}

func (m *model) divertExcess(credit block.Credit, excess uint64) {
	if excess == 0 {
		return
	}
	overflow, payment, details := m.getOverflowAccount(credit.To), block.Payment{Key: credit.Key(), Payee: credit.To}, credit.GetDetails()
	m.accounts[overflow] = Account{Asset: m.accounts[credit.To].Asset, Account: state.Account{Balance: m.accounts[overflow].Balance + excess, Treasury: true}}
	m.diverted[payment] = diversion{
		amount:       m.diverted[payment].amount + excess,
		isReturnable: credit.Kind != block.KindReturnOverflow && details.HasRefunder == (details.RefundableAmount > 0),
	}
	m.unreleased[payment] += excess
	m.unrecorded = append(m.unrecorded, block.Operation{
		Kind: block.KindOverflow, From: credit.To, To: overflow, Amount: excess,
		Details: &block.Details{Target: block.Key{From: overflow, ID: credit.ID}, Resolved: block.Resolved{Account: credit.From, SendsTarget: true}},
	})
	if m.format >= block.Format6 {
		resolved := &m.unrecorded[len(m.unrecorded)-1].Details.Resolved
		resolved.InheritedCode, resolved.InheritedExternalID = credit.GetLabels().Code, credit.GetLabels().ExternalID
	}
}

// findDiversion returns the only payment that a release or a return may name, or the zero value.
func (m *model) findDiversion(request *block.Operation) block.Payment {
	var found []block.Payment
	for payment := range m.diverted {
		parties := [2]block.AccountID{payment.Payee, payment.Key.From}
		if request.Kind == block.KindReturnOverflow {
			parties = [2]block.AccountID{payment.Key.From, payment.Payee}
		}
		if payment.Key.ID == request.Details.Target.ID && m.getOverflowAccount(payment.Payee) == request.From &&
			parties[0] == request.To && (request.Details.Counterparty == 0 || request.Details.Counterparty == parties[1]) {
			found = append(found, payment)
		}
	}
	if len(found) != 1 {
		return block.Payment{}
	}
	return found[0]
}

func (m *model) decideResolution(request *block.Operation) block.Result {
	switch open := m.diverted[m.findDiversion(request)]; {
	case request.Amount > open.amount, request.Kind == block.KindReturnOverflow && !open.isReturnable:
		return block.ResultExceedsPayment
	case request.Kind == block.KindReleaseOverflow && request.Amount > m.getIncomingRoom(request.To):
		return block.ResultExceedsCreditLimit
	}
	return block.ResultOK
}

func (m *model) resolveDiversion(request *block.Operation) {
	payment := m.findDiversion(request)
	open := m.diverted[payment]
	open.amount -= request.Amount
	m.diverted[payment] = open
	if open.amount == 0 {
		delete(m.diverted, payment)
	}
	if request.Kind == block.KindReleaseOverflow {
		m.unreleased[payment] -= request.Amount
	}
	m.movePayments(request, new(block.Operation), request.To, request.Amount)
}

// checkDiversions compares the records that follow an operation, a group or a segment with the model's.
func (c *Chain) checkDiversions(recorded []block.Operation) {
	expected := c.model.unrecorded
	c.model.unrecorded = nil
	if len(recorded) != len(expected) {
		c.failer.Fatalf("the diversions are %+v, expected %+v", recorded, expected)
	}
	for index := range expected {
		actual, credit := &recorded[index], expected[index].NewCredit(expected[index].To, expected[index].Amount)
		if actual.NewCredit(actual.To, actual.Amount) != credit || actual.GetDivertedPayment() != expected[index].GetDivertedPayment() || actual.Validate() != nil {
			c.failer.Fatalf("diversion %d is %+v, expected %+v", index, actual, expected[index])
		}
		shard := actual.From.Shard(ShardCount)
		c.requests.divertedPayments[shard] = append(c.requests.divertedPayments[shard], actual.GetDivertedPayment())
		c.model.payments = append(c.model.payments, Payment{Credit: credit, Height: c.model.height, Diverted: expected[index].GetDivertedPayment().Key})
	}
}

// projectAccounts returns the accounts with the Excess of inboxes.
func (m *model) projectAccounts(inboxes [ShardCount][]block.InboxSegment) map[block.AccountID]Account {
	accounts, projected := maps.Clone(m.accounts), *m
	projected.accounts = maps.Clone(m.accounts)
	for shard, inbox := range inboxes {
		projected.now = m.times[shard]
		for _, segment := range inbox {
			for _, credit := range segment.Credits {
				payee := accounts[credit.To]
				payee.Excess += projected.keepCredit(credit)
				accounts[credit.To] = payee
			}
		}
	}
	return accounts
}

// changeRules returns the next version of rules.
func (g *requestGenerator) changeRules(rules *block.LimitRules) *block.LimitRules {
	if g.draw(4) == 1 {
		return rules.WithOffset([]block.UTCOffset{0, -1, 1, block.MaxUTCOffset}[g.draw(4)])
	}
	profile := block.Profile{ProfileKey: block.ProfileKey{Asset: g.drawAsset(4), Code: accountCodes[g.draw(len(accountCodes))]}}
	for kind := range profile.Limits {
		if g.draw(4) == 1 {
			profile.Limits[kind] = block.NewLimit(6 * (g.drawAmount() - 1))
		}
	}
	next, _ := rules.WithProfile(profile) // There are few profiles.
	return next
}

// completeResolution names a recent diversion of shard, if there is one.
func (g *requestGenerator) completeResolution(request *block.Operation, shard block.ShardID) {
	payment, amount := block.Payment{Key: block.Key{From: g.drawPayee(request.From), ID: g.generateID()}, Payee: request.From}, g.drawAmount()
	if index := len(g.divertedPayments[shard]) - 1 - g.draw(6); index >= 0 {
		payment = g.divertedPayments[shard][index]
		amount = max(g.model.diverted[payment].amount/uint64(1+g.draw(3))+uint64(g.draw(8)/7), 1)
	}
	request.From, request.Amount = g.model.getOverflowAccount(payment.Payee), amount
	request.To, request.Details.Counterparty = payment.Payee, payment.Key.From
	if request.Kind == block.KindReturnOverflow && !payment.Key.From.IsSystem(ShardCount) {
		request.To, request.Details.Counterparty = payment.Key.From, payment.Payee
	}
	if g.draw(2) == 0 {
		request.Details.Counterparty = 0
	}
	request.Details.Target = block.Key{From: request.From, ID: payment.Key.ID}
}
