package state

import (
	"encoding/binary"
	"fmt"
	"math"
)

// Most accounts have a balance, a held amount and two flags, which fit a short record of two words. Any other account has a
// marker there, which no short record equals, since more would be held than its balance. The marker leads to:
//
//   - a long record, if a block of Format5 or later has written the account: see long_records.go;
//   - or else an extension: six words in an array of their own. A genesis has those too.
//
// An account leaves its extension with its first write in Format5, and its long record whenever it fits a short one again.
const (
	accountBytes   = 16
	extensionBytes = 8 * len(AccountWords{})
	flagBit        = 1 << 63
	// extensionMarker is the second word of a short record whose first word is an extension's index.
	extensionMarker = math.MaxUint64
)

// The words of an account's long record. They are part of the state root: add new ones at the end.
const (
	balanceWord = iota
	heldWord
	flagsWord
	dailyDebitSumWord
	// dailyDebitEndWord is the minute, from 1970, in which the sum stops counting.
	dailyDebitEndWord
	dailyDebitLimitWord
	overdraftLimitWord
	overdrawnWord
	// freezeCausesWord has one bit for each cause. A freeze has cause 0.
	freezeCausesWord
	accountWordCount
)

const minutesPerDay = 24 * 60

// listLongFlags gives the bits of flagsWord.
func (a *Account) listLongFlags() [3]*bool {
	return [...]*bool{&a.Treasury, &a.Closed, &a.HasDailyLimit}
}

// AppendLongRecord appends all of the account, in at most 255 bytes.
func (a *Account) AppendLongRecord(buffer []byte) []byte {
	words := [accountWordCount]uint64{
		balanceWord: a.Balance, heldWord: a.Held, overdrawnWord: a.Overdrawn, overdraftLimitWord: a.OverdraftLimit,
		dailyDebitSumWord: a.DailyDebits, dailyDebitLimitWord: a.DailyDebitLimit,
	}
	if a.DailyDebits != 0 || a.DebitDay != 0 {
		words[dailyDebitEndWord] = (uint64(a.DebitDay) + 1) * minutesPerDay
	}
	if a.Frozen {
		words[freezeCausesWord] = 1
	}
	for bit, isSet := range a.listLongFlags() {
		if *isSet {
			words[flagsWord] |= 1 << bit
		}
	}
	return appendSparseWords(buffer, words[:])
}

// DecodeLongRecord is the inverse of Account.AppendLongRecord.
func DecodeLongRecord(long []byte) (account Account, _ error) {
	var words [accountWordCount]uint64
	if err := decodeSparseWords(long, words[:]); err != nil {
		return Account{}, fmt.Errorf("decode an account: %w", err)
	}
	account.setLongWords(&words)
	return account, nil
}

// setLong is DecodeLongRecord for a record of a state.
func (a *Account) setLong(long []byte) {
	var words [accountWordCount]uint64
	mustDecodeSparseWords(long, words[:])
	a.setLongWords(&words)
}

func (a *Account) setLongWords(words *[accountWordCount]uint64) {
	a.Balance, a.Held, a.Overdrawn, a.OverdraftLimit = words[balanceWord], words[heldWord], words[overdrawnWord], words[overdraftLimitWord]
	a.DailyDebits, a.DailyDebitLimit = words[dailyDebitSumWord], words[dailyDebitLimitWord]
	a.DebitDay, a.Frozen = uint32(max(words[dailyDebitEndWord]/minutesPerDay, 1)-1), words[freezeCausesWord] != 0
	for bit, isSet := range a.listLongFlags() {
		*isSet = words[flagsWord]&(1<<bit) != 0
	}
}

// IsShort reports whether EncodeShort keeps all of the account.
func (a *Account) IsShort() bool {
	return a.Overdrawn|a.OverdraftLimit|a.DailyDebitLimit|a.DailyDebits|uint64(a.DebitDay) == 0 && a.Held <= a.Balance && !a.Closed && !a.HasDailyLimit
}

// ShortWords is a short record: Balance with Frozen in the top bit, and Held with Treasury.
type ShortWords [2]uint64

// NewExtensionMarker returns the short record of the account whose extension has index.
func NewExtensionMarker(index uint32) ShortWords { return ShortWords{uint64(index), extensionMarker} }

// NewLongMarker returns the short record of an account that has a long record.
func NewLongMarker() ShortWords { return ShortWords{0, longMarker} }

// IsMarker reports whether the account has an extension or a long record.
func (w ShortWords) IsMarker() bool { return isMarker(w[0], w[1]) }

// IsLongMarker reports whether the account has a long record.
func (w ShortWords) IsLongMarker() bool { return isLongMarker(w[0], w[1]) }

func isMarker(first, second uint64) bool { return second >= longMarker && first <= maxLongHandle }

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

// AccountWords is an extension's record. It can hold any account of Format4.
type AccountWords [6]uint64

func (a *Account) listFlags() [4]*bool {
	return [...]*bool{&a.Frozen, &a.Treasury, &a.Closed, &a.HasDailyLimit}
}

// Encode returns the account's extension.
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
