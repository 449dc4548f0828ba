package state

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// Most accounts have a balance, a held amount and two flags, which fit a record of two words. An account that gets
// a limit, a debt or a closure moves to a record of six words in a second array, the extensions, and stays there. Its
// short record then holds the extension's index, in a form that no short record has: more is held than its
// balance. So other accounts cost neither memory nor a branch on another cache line, and a state without extensions
// keeps the root that earlier formats gave it. See journal/wallet-rules.md.
const (
	accountBytes   = 16
	extensionBytes = 8 * len(AccountWords{})
	flagBit        = 1 << 63
	// extensionMarker is the second word of a short record whose first word is an extension's index.
	extensionMarker = math.MaxUint64

	microsecondsPerDay = 24 * 60 * 60 * 1_000_000
)

// Account is the state of one account. No amount in it exceeds block.MaxAmount.
type Account struct {
	// Balance and Overdrawn are the positive and the negative part of one figure, so one of them is 0.
	Balance, Overdrawn uint64
	// Held is the sum of the open holds. It exceeds Balance only with an overdraft or after a forced debit.
	Held           uint64
	OverdraftLimit uint64
	// If HasDailyLimit is set, DailyDebits is the sum of the debits of the UTC day DebitDay since it was, with that
	// day's late debits.
	DailyDebitLimit, DailyDebits            uint64
	DebitDay                                uint32
	Frozen, Treasury, Closed, HasDailyLimit bool
}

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

// getDailyDebits returns what counts against DailyDebitLimit at the ledger time now. lateDebits is the account's sum in
// block.LateDebits. Those are its last debits, so any excess over DailyDebits is from before the limit was set.
func (a *Account) getDailyDebits(now block.Timestamp, lateDebits uint64) uint64 {
	if a.DebitDay != ComputeDay(now) {
		return min(lateDebits, a.DailyDebits)
	}
	return a.DailyDebits
}

// FormatDebitDay returns DebitDay as a date, or "" if no debit has counted against a daily limit.
func (a *Account) FormatDebitDay() string {
	if a.DailyDebits == 0 {
		return ""
	}
	return (block.Timestamp(a.DebitDay) * microsecondsPerDay).Time().Format(time.DateOnly)
}

// ComputeDay returns the number of UTC days from 1970 to now.
func ComputeDay(now block.Timestamp) uint32 { return uint32(now / microsecondsPerDay) }

// IsShort reports whether EncodeShort keeps all of the account.
func (a *Account) IsShort() bool {
	return a.Overdrawn|a.OverdraftLimit|a.DailyDebitLimit|a.DailyDebits|uint64(a.DebitDay) == 0 && a.Held <= a.Balance && !a.Closed && !a.HasDailyLimit
}

// ShortWords is a short record: Balance with Frozen in the top bit, and Held with Treasury.
type ShortWords [2]uint64

// NewExtensionMarker returns the short record of the account whose extension has index.
func NewExtensionMarker(index uint32) ShortWords { return ShortWords{uint64(index), extensionMarker} }

// IsExtensionMarker reports whether w is a result of NewExtensionMarker.
func (w ShortWords) IsExtensionMarker() bool { return isExtensionMarker(w[0], w[1]) }

func isExtensionMarker(first, second uint64) bool {
	return second == extensionMarker && first <= math.MaxUint32
}

// EncodeShort requires IsShort.
func (a *Account) EncodeShort() ShortWords {
	first, second := a.getShort()
	return ShortWords{first, second}
}

func (a *Account) getShort() (first, second uint64) {
	first, second = a.Balance, a.Held
	if a.Frozen {
		first |= flagBit
	}
	if a.Treasury {
		second |= flagBit
	}
	return first, second
}

// Decode is the inverse of Account.EncodeShort.
func (w ShortWords) Decode() (account Account) {
	account.setShort(w[0], w[1])
	return account
}

func (a *Account) setShort(first, second uint64) {
	a.Balance, a.Held, a.Frozen, a.Treasury = first&^flagBit, second&^flagBit, first >= flagBit, second >= flagBit
}

func readShortWords(record []byte) ShortWords {
	return ShortWords{binary.LittleEndian.Uint64(record), binary.LittleEndian.Uint64(record[8:])}
}

func (w ShortWords) write(record []byte) {
	binary.LittleEndian.PutUint64(record, w[0])
	binary.LittleEndian.PutUint64(record[8:], w[1])
}

// AccountWords is an extension's record, which can hold any account.
type AccountWords [6]uint64

func (a *Account) listFlags() [4]*bool {
	return [...]*bool{&a.Frozen, &a.Treasury, &a.Closed, &a.HasDailyLimit}
}

// Encode returns all of the account.
func (a *Account) Encode() AccountWords {
	dayAndFlags := uint64(a.DebitDay) << 8
	for bit, isSet := range a.listFlags() {
		if *isSet {
			dayAndFlags |= 1 << bit
		}
	}
	return AccountWords{uint64(a.GetNetBalance()), a.Held, a.OverdraftLimit, a.DailyDebitLimit, a.DailyDebits, dayAndFlags}
}

// Decode is the inverse of Account.Encode.
func (w *AccountWords) Decode() Account {
	net := int64(w[0])
	account := Account{
		Balance: uint64(max(net, 0)), Overdrawn: uint64(max(-net, 0)), Held: w[1],
		OverdraftLimit: w[2], DailyDebitLimit: w[3], DailyDebits: w[4], DebitDay: uint32(w[5] >> 8),
	}
	for bit, isSet := range account.listFlags() {
		*isSet = w[5]&(1<<bit) != 0
	}
	return account
}

func decodeExtension(record []byte) Account {
	var words AccountWords
	for position := range words {
		words[position] = binary.LittleEndian.Uint64(record[8*position:])
	}
	return words.Decode()
}

func (a *Account) writeExtension(record []byte) {
	for position, word := range a.Encode() {
		binary.LittleEndian.PutUint64(record[8*position:], word)
	}
}

// GetAccount returns the account at index, or the zero Account if index is not below AccountCount.
func (s *State) GetAccount(index uint64) Account {
	if index >= s.accountCount {
		return Account{}
	}
	words := readShortWords(s.accounts.getRecordAt(int(index)))
	if words.IsExtensionMarker() {
		return decodeExtension(s.extensions.getRecordAt(int(words[0])))
	}
	return words.Decode()
}

// accountUpdate is an account that the transition function has read and may write. It is valid until the
// next loadAccount.
type accountUpdate struct {
	Account
	index uint64
	// extension is nil while the account has none.
	record, extension []byte
	// storedBalance and storedOverdrawn are the account's part of the shard's totals.
	storedBalance, storedOverdrawn uint64
}

// loadAccount requires a zero update. It and storeAccount handle a short record word by word: copies of Account and
// ShortWords go through the stack, which nearly doubles the time to apply a transfer.
func (s *State) loadAccount(index uint64, update *accountUpdate) {
	update.index, update.record = index, s.accounts.accessRecord(uint32(index))
	first, second := binary.LittleEndian.Uint64(update.record), binary.LittleEndian.Uint64(update.record[8:])
	if isExtensionMarker(first, second) {
		update.extension = s.extensions.accessRecord(uint32(first))
		update.Account = decodeExtension(update.extension)
	} else {
		update.setShort(first, second)
	}
	update.storedBalance, update.storedOverdrawn = update.Balance, update.Overdrawn
}

func (u *accountUpdate) decodeStored() (account Account) {
	if u.extension != nil {
		return decodeExtension(u.extension)
	}
	account.setShort(binary.LittleEndian.Uint64(u.record), binary.LittleEndian.Uint64(u.record[8:]))
	return account
}

// storeAccount writes the account, and keeps the shard's totals in step with it.
func (s *State) storeAccount(update *accountUpdate) {
	if s.visitAccount != nil && s.visitedAccounts.add(uint32(update.index)) {
		s.visitAccount(update.index, update.decodeStored())
	}
	if s.isLinking {
		s.addAccountUndo(update.index, update.decodeStored())
	}
	s.totalMoney += update.Balance - update.storedBalance
	s.totalDebt += update.Overdrawn - update.storedOverdrawn
	update.storedBalance, update.storedOverdrawn = update.Balance, update.Overdrawn
	if update.extension == nil {
		if update.IsShort() {
			first, second := update.getShort()
			binary.LittleEndian.PutUint64(update.record, first)
			binary.LittleEndian.PutUint64(update.record[8:], second)
			return
		}
		index := uint32(s.extensionCount)
		s.extensionCount++
		update.extension = s.extensions.accessRecord(index)
		NewExtensionMarker(index).write(update.record)
	}
	update.writeExtension(update.extension)
}
