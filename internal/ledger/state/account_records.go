package state

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// Most accounts have a balance, a held amount, a code and flags, which fit a short record of two words. It has two forms:
//
//	plain   freeze cause 0 (1), balance (63)           | treasury (1), held (63)
//	coded   freeze cause 0 (1), 0 (1), balance (62)    | treasury (1), 1, 0, code (16), freeze causes 1 to 15 (15), held (30)
//
// Any other account has a marker there. No plain record equals a coded one or a marker, since more would be held than its
// balance. The marker leads to:
//
//   - a long record, if a block of Format5 or later has written the account: see long_records.go;
//   - or else an extension: six words in an array of their own. A genesis has those too, for each account that fits one.
//
// An account leaves its extension with its first write in Format5, and its long record whenever it fits a short one again.
const (
	accountBytes   = 16
	extensionBytes = 8 * len(AccountWords{})
	flagBit        = 1 << 63
	codedBit       = 1 << 62
	// causesShift and codeShift locate the fields of a coded record's second word.
	causesShift = 30
	codeShift   = causesShift + block.MaxFreezeCause
	// extensionMarker is the second word of a short record whose first word is an extension's index.
	extensionMarker = math.MaxUint64
)

// The words of an account's long record. They are part of the state root: add new ones at the end.
const (
	balanceWord = iota
	heldWord
	flagsWord
	codeWord
	// firstCounterWord starts the sum and the period of each counter.
	firstCounterWord
	firstLimitWord     = firstCounterWord + 2*int(block.MaxBalanceLimit)
	firstSerialWord    = firstLimitWord + int(block.LimitKindCount)
	overdraftLimitWord = firstSerialWord + len(CounterSerials{})
	overdrawnWord      = overdraftLimitWord + 1
	freezeCausesWord   = overdrawnWord + 1
	accountWordCount   = freezeCausesWord + 1
)

// The bits of flagsWord.
const (
	treasuryFlag = 1 << iota
	closedFlag
)

// periodOffsetBits hold a period's offset, in two's complement, below its last day.
const periodOffsetBits = 11

// AppendLongRecord appends all of the account, in at most 255 bytes.
func (a *Account) AppendLongRecord(buffer []byte) []byte {
	words := [accountWordCount]uint64{
		balanceWord: a.Balance, heldWord: a.Held, overdrawnWord: a.Overdrawn, overdraftLimitWord: a.OverdraftLimit,
		codeWord: uint64(a.Code), freezeCausesWord: uint64(a.FreezeCauses), flagsWord: selectBit(a.Treasury, treasuryFlag) | selectBit(a.Closed, closedFlag),
	}
	for kind := range a.Counters {
		counter := &a.Counters[kind]
		words[firstCounterWord+2*kind] = counter.Sum
		words[firstCounterWord+2*kind+1] = uint64(counter.Period.LastDay)<<periodOffsetBits | uint64(counter.Period.Offset)&(1<<periodOffsetBits-1)
	}
	for kind, limit := range &a.Limits {
		words[firstLimitWord+kind] = uint64(limit)
	}
	words[firstSerialWord], words[firstSerialWord+1] = a.Serials[0], a.Serials[1]
	return appendSparseWords(buffer, words[:])
}

func selectBit(isSet bool, bit uint64) uint64 {
	if isSet {
		return bit
	}
	return 0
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
	a.Code, a.FreezeCauses = uint16(words[codeWord]), block.FreezeCauses(words[freezeCausesWord])
	a.Treasury, a.Closed = words[flagsWord]&treasuryFlag != 0, words[flagsWord]&closedFlag != 0
	for kind := range a.Counters {
		counter, period := &a.Counters[kind], words[firstCounterWord+2*kind+1]
		counter.Sum, counter.Period.LastDay = words[firstCounterWord+2*kind], uint32(period>>periodOffsetBits)
		counter.Period.Offset = block.UTCOffset(int64(period) << (64 - periodOffsetBits) >> (64 - periodOffsetBits))
	}
	for kind := range a.Limits {
		a.Limits[kind] = block.Limit(words[firstLimitWord+kind])
	}
	a.Serials = CounterSerials(words[firstSerialWord:])
}

// IsShort reports whether EncodeShort keeps all of the account.
func (a *Account) IsShort() bool {
	daily := &a.Counters[block.DailyDebitLimit]
	return a.Overdrawn|a.OverdraftLimit|uint64(a.Limits[block.DailyDebitLimit])|daily.Sum|uint64(daily.Period.LastDay) == 0 &&
		a.Held <= a.Balance && !a.Closed && !a.hasFormat5Limits() && (!a.isCoded() || a.Balance < codedBit && a.Held < 1<<causesShift)
}

// FitsFormat4 reports whether a plain short record or an extension keeps all of the account.
func (a *Account) FitsFormat4() bool { return !a.isCoded() && !a.hasFormat5Limits() }

func (a *Account) isCoded() bool { return a.Code|uint16(a.FreezeCauses>>1) != 0 }

// hasFormat5Limits reports whether the account has a limit or a counter other than that of the debits of a UTC day.
func (a *Account) hasFormat5Limits() bool {
	bits := a.Serials[0] | a.Serials[1] | uint64(a.Limits[block.MaxBalanceLimit]) | uint64(a.Counters[block.DailyDebitLimit].Period.Offset)
	for kind := block.MonthlyDebitLimit; kind < block.MaxBalanceLimit; kind++ {
		bits |= uint64(a.Limits[kind]) | a.Counters[kind].Sum | uint64(a.Counters[kind].Period.LastDay)
	}
	return bits != 0
}

// ShortWords is a short record or a marker.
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
	first, second = a.Balance|uint64(a.FreezeCauses)<<63, a.Held|selectBit(a.Treasury, flagBit)
	if a.isCoded() {
		second |= codedBit | uint64(a.Code)<<codeShift | uint64(a.FreezeCauses>>1)<<causesShift
	}
	return first, second
}

// Decode is the inverse of Account.EncodeShort.
func (w ShortWords) Decode() (account Account) {
	account.setShort(w[0], w[1])
	return account
}

func (a *Account) setShort(first, second uint64) {
	a.Balance, a.Held, a.FreezeCauses, a.Treasury = first&^flagBit, second&^flagBit, block.FreezeCauses(first>>63), second >= flagBit
	if second&^first&codedBit != 0 {
		a.Held, a.Code = second&(1<<causesShift-1), uint16(second>>codeShift)
		a.FreezeCauses |= block.FreezeCauses(second>>causesShift) << 1
	}
}

func readShortWords(record []byte) ShortWords {
	return ShortWords{binary.LittleEndian.Uint64(record), binary.LittleEndian.Uint64(record[8:])}
}

func (w ShortWords) write(record []byte) {
	binary.LittleEndian.PutUint64(record, w[0])
	binary.LittleEndian.PutUint64(record[8:], w[1])
}

// AccountWords is an extension's record. It can hold any account that FitsFormat4.
type AccountWords [6]uint64

// The bits below the day in an extension's last word.
const (
	extensionFrozenFlag = 1 << iota
	extensionTreasuryFlag
	extensionClosedFlag
	extensionLimitFlag
	extensionDayShift = 8
)

// Encode returns the account's extension.
func (a *Account) Encode() AccountWords {
	limit, counter := a.Limits[block.DailyDebitLimit], &a.Counters[block.DailyDebitLimit]
	dayAndFlags := uint64(counter.Period.LastDay)<<extensionDayShift | selectBit(a.IsFrozen(), extensionFrozenFlag) |
		selectBit(a.Treasury, extensionTreasuryFlag) | selectBit(a.Closed, extensionClosedFlag) | selectBit(limit != 0, extensionLimitFlag)
	return AccountWords{uint64(a.GetNetBalance()), a.Held, a.OverdraftLimit, max(limit, 1).GetAmount(), counter.Sum, dayAndFlags}
}

// Decode is the inverse of Account.Encode.
func (w *AccountWords) Decode() Account {
	net := int64(w[0])
	account := Account{
		Balance: uint64(max(net, 0)), Overdrawn: uint64(max(-net, 0)), Held: w[1], OverdraftLimit: w[2],
		FreezeCauses: block.FreezeCauses(w[5] & extensionFrozenFlag), Treasury: w[5]&extensionTreasuryFlag != 0, Closed: w[5]&extensionClosedFlag != 0,
	}
	account.Counters[block.DailyDebitLimit] = Counter{Sum: w[4], Period: block.Period{LastDay: uint32(w[5] >> extensionDayShift)}}
	if w[5]&extensionLimitFlag != 0 {
		account.Limits[block.DailyDebitLimit] = block.NewLimit(w[3])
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
