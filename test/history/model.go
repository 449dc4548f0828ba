package history

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"google.golang.org/protobuf/proto"

	api "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// accountVersion is an account's state after an event at height. Amounts are signed, so an overdraft shows.
type accountVersion struct {
	height                  uint64
	balance, held           int64
	overdraftLimit          uint64
	dailyLimit, dailyDebits uint64
	debitDay                string
	isClosed, hasDailyLimit bool
	code                    uint32
	freezeCauses            block.FreezeCauses
	// restartCount counts how often dailyDebits has started again.
	restartCount int
	// lateDebits is what has counted against the daily limit on a day before lateDay, and was ordered on lateDay.
	lateDebits uint64
	lateDay    string
}

// addDailyDebit counts request against the daily limit of v, if it has to.
func (m *model) addDailyDebit(v *accountVersion, request *api.Transfer, event *api.TransferEvent, executedAt time.Time) {
	if !v.hasDailyLimit || !needsFunds(request) || request.Amount == 0 {
		return
	}
	day, orderingDay := executedAt.UTC().Format(time.DateOnly), event.Time.AsTime().Format(time.DateOnly)
	if day != v.debitDay {
		previous := v.dailyDebits
		v.debitDay, v.dailyDebits, v.restartCount = day, 0, v.restartCount+1
		if v.lateDay == day {
			v.dailyDebits = min(v.lateDebits, previous)
		}
	}
	v.dailyDebits += request.Amount
	if orderingDay > day {
		if v.lateDay != orderingDay {
			v.lateDay, v.lateDebits = orderingDay, 0
		}
		v.lateDebits += request.Amount
	}
}

func (v *accountVersion) setLimits(change *api.LimitChange) {
	if change.OverdraftLimit != nil {
		v.overdraftLimit = *change.OverdraftLimit
	}
	if change.DailyDebitLimit != nil || change.RemoveDailyDebitLimit {
		if !v.hasDailyLimit || change.RemoveDailyDebitLimit {
			v.dailyDebits, v.debitDay, v.lateDebits, v.restartCount = 0, "", 0, v.restartCount+1
		}
		v.dailyLimit, v.hasDailyLimit = change.GetDailyDebitLimit(), !change.RemoveDailyDebitLimit
	}
}

func (v *accountVersion) applyControl(change *submission) {
	switch change.request.Kind {
	case api.Kind_KIND_FREEZE:
		v.freezeCauses |= 1 << change.freezeCause
	case api.Kind_KIND_UNFREEZE:
		v.freezeCauses &^= 1 << change.freezeCause
	default:
		v.code = change.accountCode
	}
}

// newAccount returns what a read shows of v.
func (v accountVersion) newAccount(id, incoming uint64) *api.Account {
	account := &api.Account{
		Id: id, Balance: uint64(max(v.balance, 0)), Overdrawn: uint64(max(-v.balance, 0)), Held: uint64(v.held),
		Available: uint64(max(v.balance-v.held, 0)), Incoming: incoming, Frozen: v.freezeCauses != 0, Closed: v.isClosed,
		OverdraftLimit: v.overdraftLimit, DailyDebits: v.dailyDebits, Code: v.code, FreezeCauses: v.freezeCauses.ListCauses(),
	}
	if v.dailyDebits > 0 {
		account.DailyDebitsDay = v.debitDay
	}
	if v.hasDailyLimit {
		account.DailyDebitLimit = &v.dailyLimit
	}
	return account
}

// paymentKey identifies what one payment paid to one account.
type paymentKey struct {
	payment operationKey
	payee   uint64
}

// model implements the rules of docs/api.md for the workload's accounts.
type model struct {
	shardCount  uint64
	getAsset    func(account uint64) string
	versions    map[uint64][]accountVersion
	entries     map[uint64][]*api.Entry
	holds       map[operationKey]*modelHold
	holdEndings map[operationKey]*api.TransferEvent
	refundable  map[paymentKey]int64
	// diverted has what remains diverted of each payment to cappedAccount.
	diverted      map[paymentKey]int64
	cappedAccount uint64
	// paymentHeights has the height of each key of refundable.
	paymentHeights map[paymentKey]uint64
	// refunds has each payment's final refunds.
	refunds map[operationKey][]*api.TransferEvent
	escrows map[operationKey]*escrow
}

func newModel(record *Record) *model {
	m := &model{
		shardCount: record.ShardCount, getAsset: record.getAsset, versions: map[uint64][]accountVersion{}, entries: map[uint64][]*api.Entry{},
		holds: map[operationKey]*modelHold{}, holdEndings: map[operationKey]*api.TransferEvent{}, refundable: map[paymentKey]int64{},
		refunds: map[operationKey][]*api.TransferEvent{}, paymentHeights: map[paymentKey]uint64{},
		diverted: map[paymentKey]int64{}, cappedAccount: record.CappedAccount, escrows: map[operationKey]*escrow{},
	}
	for _, account := range record.Accounts {
		m.addVersion(account, record.OpeningHeight).balance = openingBalance
	}
	if m.cappedAccount != 0 {
		m.addVersion(m.cappedAccount, record.OpeningHeight).code = cappedCode
	}
	return m
}

// getVersion returns an account's state at height. An account without events is empty.
func (m *model) getVersion(account, height uint64) accountVersion {
	versions := m.versions[account]
	if count := sort.Search(len(versions), func(index int) bool { return versions[index].height > height }); count > 0 {
		return versions[count-1]
	}
	return accountVersion{}
}

func (m *model) addVersion(account, height uint64) *accountVersion {
	version := m.getVersion(account, height)
	version.height = height
	m.versions[account] = append(m.versions[account], version)
	return &m.versions[account][len(m.versions[account])-1]
}

// listEntries returns an account's entries from fromHeight to toHeight, inclusive.
func (m *model) listEntries(account, fromHeight, toHeight uint64) []*api.Entry {
	entries := m.entries[account]
	entries = entries[:sort.Search(len(entries), func(index int) bool { return entries[index].Height > toHeight })]
	return entries[sort.Search(len(entries), func(index int) bool { return entries[index].Height >= fromHeight }):]
}

// getIncomingAmount returns the amount of an entry that another shard sent, and 0 for any other entry.
func (m *model) getIncomingAmount(account uint64, entry *api.Entry) int64 {
	if entry.Kind == api.Kind_KIND_ESCROW || m.getDecidingShard(getKey(entry)) == account%m.shardCount {
		return 0
	}
	return entry.Amount
}

// isValidIncoming reports whether incoming is the sum of the account's newest cross-shard credits at height.
func (m *model) isValidIncoming(account, height uint64, incoming int64) bool {
	for _, entry := range slices.Backward(m.listEntries(account, 0, height)) {
		if incoming <= 0 {
			break
		}
		incoming -= m.getIncomingAmount(account, entry)
	}
	return incoming == 0
}

func listCredits(transfer *api.Transfer) []*api.Credit {
	if len(transfer.Credits) > 0 {
		return transfer.Credits
	}
	return []*api.Credit{{To: transfer.To, Amount: transfer.Amount}}
}

func isExpired(transfer *api.Transfer, executedAt time.Time) bool {
	return transfer.ExpiresAt != nil && !executedAt.Before(transfer.ExpiresAt.AsTime())
}

// needsFunds reports whether request is subject to the payer's balance and limits.
func needsFunds(request *api.Transfer) bool {
	return !request.Force && slices.Contains([]api.Kind{api.Kind_KIND_TRANSFER, api.Kind_KIND_SPLIT, api.Kind_KIND_HOLD, api.Kind_KIND_REFUND}, request.Kind)
}

// listRejections returns every reason that applies to request. The API defines no precedence among them.
func (m *model) listRejections(request *api.Transfer, payer accountVersion, event *api.TransferEvent, executedAt time.Time) (reasons []string) {
	addReason := func(reason string, applies bool) {
		if applies {
			reasons = append(reasons, reason)
		}
	}
	debit := m.resolveDebit(request, event)
	isDebit := needsFunds(debit)
	m.addDailyDebit(&payer, debit, event, executedAt)
	addReason("cancelled", request.Kind == api.Kind_KIND_CANCEL)
	addReason("unknown_account", request.To == unknownPayee)
	addReason("asset_mismatch", request.To != 0 && m.getAsset(request.To) != m.getAsset(request.From))
	addReason("expired", isExpired(request, executedAt))
	addReason("account_frozen", payer.freezeCauses != 0 && (isDebit || request.Kind == api.Kind_KIND_CAPTURE && !request.Force))
	addReason("account_closed", payer.isClosed && (isDebit || request.Kind == api.Kind_KIND_SET_LIMITS || request.Kind == api.Kind_KIND_SET_CODE || request.Kind == api.Kind_KIND_CLOSE_ACCOUNT))
	addReason("insufficient_funds", isDebit && !request.GetUpTo() && int64(debit.Amount) > m.limitBalance(request.From, payer.balance)+int64(payer.overdraftLimit)-payer.held)
	addReason("exceeds_debit_limit", isDebit && debit.Amount > 0 && payer.hasDailyLimit && payer.dailyDebits > payer.dailyLimit)
	if request.HoldId != "" {
		hold := m.holds[getHoldKey(request)]
		reserved := hold.getReservedBefore(event)
		addReason("hold_not_open", reserved == 0 || isExpired(hold.request, executedAt))
		addReason("exceeds_hold", reserved != 0 && request.Kind == api.Kind_KIND_CAPTURE && request.Amount > reserved)
	}
	addReason("exceeds_payment", resolvesDiversion(request) && int64(request.Amount) > m.diverted[getDivertedPayment(request)])
	if request.Kind == api.Kind_KIND_REFUND {
		refundable, exists := m.refundable[getRefundedPayment(request)]
		addReason("payment_not_found", !exists)
		addReason("exceeds_payment", exists && int64(request.Amount) > refundable)
	}
	return reasons
}

func getRefundedPayment(refund *api.Transfer) paymentKey {
	return paymentKey{operationKey{refund.To, refund.PaymentId}, refund.From}
}

// applyEvent verifies the outcome of request and applies it even if it is wrong, so that one fault is one
// violation. knownHeight was known to be ordered before the request was sent: a rejection must count every
// credit up to that height, and may miss later ones from other shards.
func (m *model) applyEvent(event *api.TransferEvent, cause *submission, executed *api.Block, knownHeight uint64) (err error) {
	executedAt := executed.ExecutedAt.AsTime()
	if event.Status != api.Status_STATUS_FINAL {
		return m.checkRejection(event, cause, executedAt, knownHeight)
	}
	request := cause.request
	payer := m.getVersion(request.From, event.Height)
	if reasons := m.listRejections(request, payer, event, executedAt); len(reasons) > 0 {
		err = fmt.Errorf("expected a rejection with one of %v; the payer is %+v", reasons, payer)
	}
	debit := m.resolveDebit(request, event)
	m.addDailyDebit(m.addVersion(request.From, event.Height), debit, event, executedAt)
	switch request.Kind {
	case api.Kind_KIND_FREEZE, api.Kind_KIND_UNFREEZE, api.Kind_KIND_SET_CODE:
		if event.GetCause() != cause.freezeCause || event.GetAccountCode() != cause.accountCode {
			err = cmp.Or(err, fmt.Errorf("expected the cause %d and the account code %d", cause.freezeCause, cause.accountCode))
		}
		m.addVersion(request.From, event.Height).applyControl(cause)
	case api.Kind_KIND_SET_LIMITS:
		if !proto.Equal(event.Limits, cause.limits) {
			err = cmp.Or(err, fmt.Errorf("expected the limits {%v}", cause.limits))
		}
		m.addVersion(request.From, event.Height).setLimits(cause.limits)
	case api.Kind_KIND_CLOSE_ACCOUNT:
		if payer.held != 0 || !m.isValidIncoming(request.From, event.Height, payer.balance) {
			err = cmp.Or(err, fmt.Errorf("the account has more than incoming money: %+v", payer))
		}
		m.addVersion(request.From, event.Height).isClosed = true
	case api.Kind_KIND_HOLD:
		m.holds[getKey(request)] = &modelHold{request: request}
		m.increaseHold(m.holds[getKey(request)], event, request.Amount, executed.Format >= firstAsOfVersion)
	case api.Kind_KIND_VOID, api.Kind_KIND_CAPTURE, api.Kind_KIND_ADJUST_HOLD:
		return cmp.Or(err, m.changeHold(event, request.Amount))
	default:
		if available := max(m.limitBalance(request.From, payer.balance)-payer.held, 0); request.GetUpTo() && int64(debit.Amount) > available {
			err = cmp.Or(err, fmt.Errorf("only %d is available", available))
		}
		if event.Transfer.Amount > 0 {
			m.moveMoney(event)
		}
	}
	return err
}

// checkRejection leaves linked_operation_failed to checkGroups.
func (m *model) checkRejection(event *api.TransferEvent, cause *submission, executedAt time.Time, knownHeight uint64) error {
	request := cause.request
	payer := m.getVersion(request.From, event.Height)
	isEmpty := payer.balance == 0 && payer.held == 0
	for _, entry := range m.listEntries(request.From, knownHeight+1, event.Height) {
		payer.balance -= m.getIncomingAmount(request.From, entry)
	}
	payer.balance += cause.sumEarlierMembers(m.shardCount)
	for _, member := range cause.listEarlierMembers(m.shardCount) {
		if member.request.From == request.From {
			m.addDailyDebit(&payer, member.request, event, executedAt)
		}
	}
	reasons := m.listRejections(request, payer, event, executedAt)
	if request.Kind == api.Kind_KIND_CLOSE_ACCOUNT && (!isEmpty || payer.balance != 0) {
		reasons = append(reasons, "account_not_empty")
	}
	if request.Kind == api.Kind_KIND_RELEASE_OVERFLOW && int64(request.Amount)+m.getVersion(request.To, event.Height).balance > cappedBalance {
		reasons = append(reasons, "exceeds_credit_limit")
	}
	if request.Kind == api.Kind_KIND_REFUND && request.From%m.shardCount != m.getDecidingShard(getRefundedPayment(request).payment) &&
		m.paymentHeights[getRefundedPayment(request)] > knownHeight {
		reasons = append(reasons, "payment_not_found")
	}
	if cause.group != nil && !cause.isRemote(m.shardCount) {
		reasons = append(reasons, linkedFailure)
	}
	if !slices.Contains(reasons, event.Reason) {
		return fmt.Errorf("the valid rejections are %v; with the credits up to height %d the payer is %+v", reasons, knownHeight, payer)
	}
	return nil
}

func (m *model) moveMoney(event *api.TransferEvent) {
	transfer := event.Transfer
	addEntry := func(account, counterparty uint64, amount int64) {
		version := m.addVersion(account, event.Height)
		version.balance += amount
		m.entries[account] = append(m.entries[account], &api.Entry{
			Height: event.Height, Time: event.Time, Id: transfer.Id, From: transfer.From, Kind: transfer.Kind,
			Counterparty: counterparty, Amount: amount, Balance: uint64(max(version.balance, 0)), Overdrawn: uint64(max(-version.balance, 0)),
			Reference: transfer.Reference, HoldId: transfer.HoldId, PaymentId: transfer.PaymentId, Code: transfer.Code, ExternalId: transfer.ExternalId,
		})
	}
	for _, credit := range listCredits(transfer) {
		addEntry(getDebitedAccount(event), credit.To, -int64(credit.Amount))
		addEntry(credit.To, transfer.From, int64(credit.Amount))
		switch {
		case transfer.Kind == api.Kind_KIND_ESCROW || transfer.Kind == api.Kind_KIND_RETURN_ESCROW:
		case transfer.Counterparty != nil:
			m.moveDiverted(transfer)
		case transfer.Kind == api.Kind_KIND_REFUND:
			refunded := getRefundedPayment(transfer)
			m.refundable[refunded] -= int64(credit.Amount)
			m.refunds[refunded.payment] = append(m.refunds[refunded.payment], event)
		default:
			paid := paymentKey{getKey(transfer), cmp.Or(transfer.Refunder, credit.To)}
			m.refundable[paid] += int64(credit.Amount)
			m.paymentHeights[paid] = event.Height
		}
	}
}

// sumRefunds returns what was refunded of a payment up to height.
func (m *model) sumRefunds(payment operationKey, height uint64) (sum uint64) {
	for _, refund := range m.refunds[payment] {
		if refund.Height <= height {
			sum += refund.Transfer.Amount
		}
	}
	return sum
}
