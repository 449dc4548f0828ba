package state

import (
	"encoding/binary"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// Account is the state of one account. No amount in it exceeds block.MaxAmount.
type Account struct {
	// Balance and Overdrawn are the positive and the negative part of one figure, so one of them is 0.
	Balance, Overdrawn uint64
	// Held is the sum of the open holds. It exceeds Balance only with an overdraft or after a forced debit.
	Held           uint64
	OverdraftLimit uint64
	// Limits are the account's own. They override those of its profile, one by one.
	Limits block.Limits
	// Counters has an element for each kind of limit that has a period.
	Counters [block.MaxBalanceLimit]Counter
	Serials  CounterSerials
	// Code is the caller's type of the account.
	Code             uint16
	FreezeCauses     block.FreezeCauses
	Treasury, Closed bool
}

// IsFrozen reports whether any cause freezes the account.
func (a *Account) IsFrozen() bool { return a.FreezeCauses != 0 }

// AddCredit adds amount to the account's net figure.
func (a *Account) AddCredit(amount uint64) {
	repaid := min(amount, a.Overdrawn)
	a.Balance, a.Overdrawn = a.Balance+amount-repaid, a.Overdrawn-repaid
}

func (a *Account) subtractDebit(amount uint64) {
	covered := min(amount, a.Balance)
	a.Balance, a.Overdrawn = a.Balance-covered, a.Overdrawn+amount-covered
}

// GetNetBalance returns Balance less Overdrawn.
func (a *Account) GetNetBalance() int64 { return int64(a.Balance) - int64(a.Overdrawn) }

// GetAvailable returns the part of Balance that no hold reserves.
func (a *Account) GetAvailable() uint64 { return a.Balance - min(a.Held, a.Balance) }

// getSpendable returns the most that a debit or a new hold may take.
func (a *Account) getSpendable() uint64 {
	funds, claims := min(a.Balance+a.OverdraftLimit, block.MaxAmount), a.Overdrawn+a.Held
	return funds - min(claims, funds)
}

// GetAccount returns the account at index, or the zero Account if there is none.
func (s *State) GetAccount(index uint64) Account {
	switch {
	case index < s.accountCount:
		return s.readAccount(&s.accounts, index)
	case index >= block.FirstSystemIndex:
		return s.getUpperAccount(index)
	}
	return Account{}
}

// GetShortWords returns the record of an account of the genesis asset. It returns false for any other index, and for an
// account that is not short.
func (s *State) GetShortWords(index uint64) (ShortWords, bool) {
	if index >= s.accountCount {
		return ShortWords{}, false
	}
	words := readShortWords(s.accounts.getRecordAt(int(index)))
	return words, !words.IsMarker()
}

// ReadAccountRange sets accounts to those from firstIndex. It decodes short ones in place, which spares the copies of GetAccount.
func (s *State) ReadAccountRange(firstIndex uint64, accounts []Account) {
	for position := range accounts {
		index := firstIndex + uint64(position)
		if words, isShort := s.GetShortWords(index); isShort {
			accounts[position] = Account{}
			accounts[position].setShort(words[0], words[1])
		} else {
			accounts[position] = s.GetAccount(index)
		}
	}
}

func (s *State) readAccount(array *recordArray, position uint64) (account Account) {
	switch words := readShortWords(array.getRecordAt(int(position))); {
	case !words.IsMarker():
		account.setShort(words[0], words[1])
	case words.IsLongMarker():
		account.setLong(array.long.getRecord(longHandle(words[0])))
	default:
		account = decodeExtension(s.extensions.getRecordAt(int(words[0])))
	}
	return account
}

// hasOnlyShortAccounts is true only if no account has a limit, a debt or a closure.
func (s *State) hasOnlyShortAccounts() bool {
	return s.extensionCount == 0 && s.accounts.long.count == 0 && len(s.upperRanges) == 0
}

// accountUpdate is an account that the transition function has read and may write. It is valid until the
// next loadAccount.
type accountUpdate struct {
	Account
	index uint64
	asset block.AssetID
	// array has record.
	array *recordArray
	// extension is nil unless record has an extension's marker.
	record, extension []byte
	// storedBalance and storedOverdrawn are the account's part of the shard's totals.
	storedBalance, storedOverdrawn uint64
}

// loadAccount requires a zero update. It and storeAccount handle a short record word by word: copies of Account and
// ShortWords go through the stack, which nearly doubles the time to apply a transfer.
func (s *State) loadAccount(index uint64, update *accountUpdate) {
	update.index = index
	if index < block.FirstSystemIndex {
		update.array, update.record = &s.accounts, s.accounts.accessRecord(uint32(index))
	} else {
		s.accessUpperRecord(update)
	}
	switch first, second := update.readWords(); {
	case !isMarker(first, second):
		update.setShort(first, second)
	case second == longMarker:
		update.setLong(update.array.long.getRecord(longHandle(first)))
	default:
		update.extension = s.extensions.accessRecord(uint32(first))
		update.Account = decodeExtension(update.extension)
	}
	update.storedBalance, update.storedOverdrawn = update.Balance, update.Overdrawn
}

func (u *accountUpdate) readWords() (first, second uint64) {
	return binary.LittleEndian.Uint64(u.record), binary.LittleEndian.Uint64(u.record[8:])
}

func (u *accountUpdate) writeShort() {
	first, second := u.getShort()
	binary.LittleEndian.PutUint64(u.record, first)
	binary.LittleEndian.PutUint64(u.record[8:], second)
}

func (s *State) decodeStored(update *accountUpdate) (account Account) {
	switch first, second := update.readWords(); {
	case !isMarker(first, second):
		account.setShort(first, second)
	case second == longMarker:
		account.setLong(update.array.long.getRecord(longHandle(first)))
	default:
		account = decodeExtension(update.extension)
	}
	return account
}

// storeAccount writes the account, and keeps the shard's totals in step with it.
func (s *State) storeAccount(update *accountUpdate) {
	if s.visitAccount != nil {
		s.visitAccount(update.index, readShortWords(update.record))
	}
	if s.isLinking {
		s.addAccountUndo(update.index, s.decodeStored(update))
	}
	sums := s.getSums(update.asset)
	sums.totalMoney += update.Balance - update.storedBalance
	sums.totalDebt += update.Overdrawn - update.storedOverdrawn
	update.storedBalance, update.storedOverdrawn = update.Balance, update.Overdrawn
	switch first, second := update.readWords(); {
	case !isMarker(first, second) && update.IsShort():
		update.writeShort()
	case s.settings.Format >= block.Format5 || isLongMarker(first, second) || !update.FitsFormat4():
		s.storeLongAccount(update)
	default:
		s.storeExtension(update)
	}
}

// storeLongAccount leaves an earlier extension in its array, where nothing refers to it.
func (s *State) storeLongAccount(update *accountUpdate) {
	update.extension = nil
	if update.IsShort() {
		update.array.clearRecord(update.record)
		update.writeShort()
		return
	}
	var buffer [maxLongRecordBytes]byte
	update.array.setLongRecord(update.record, update.AppendLongRecord(buffer[:0]))
}

func (s *State) storeExtension(update *accountUpdate) {
	if update.extension == nil {
		index := uint32(s.extensionCount)
		s.extensionCount++
		update.extension = s.extensions.accessRecord(index)
		NewExtensionMarker(index).write(update.record)
	}
	update.writeExtension(update.extension)
}
