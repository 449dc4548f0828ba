package block

import (
	"maps"
	"slices"

	"github.com/pollard-pay/pollard/internal/platform/codec"
)

// LateDebits has, for some payers, the sum of the debits that were ordered in one day or month and executed in an earlier one.
// Each sum is from 1 to MaxAmount.
type LateDebits map[AccountID]uint64

// LateDebitsByKind has an element for DailyDebitLimit and one for MonthlyDebitLimit.
type LateDebitsByKind [DebitLimitKindCount]LateDebits

// SetSum sets the sum of payer for the limit of kind, unless sum is 0.
func (l *LateDebitsByKind) SetSum(kind LimitKind, payer AccountID, sum uint64) {
	if sum == 0 {
		return
	}
	if l[kind] == nil {
		l[kind] = make(LateDebits)
	}
	l[kind][payer] = sum
}

// appendEncoding requires that l is not empty.
func (l LateDebits) appendEncoding(buffer []byte) []byte {
	buffer = appendUvarints(buffer, uint64(len(l)))
	for _, payer := range slices.Sorted(maps.Keys(l)) {
		buffer = appendUvarints(buffer, uint64(payer), l[payer])
	}
	return buffer
}

func readLateDebits(reader *codec.Reader) LateDebits {
	count := reader.ReadCount("late debit count", MaxWeight)
	if count == 0 {
		reader.Failf("late debit count is 0")
	}
	debits, previous := make(LateDebits, count), AccountID(0)
	for range count {
		payer, sum := AccountID(reader.ReadUvarint()), reader.ReadUvarint()
		if payer <= previous || sum == 0 || sum > MaxAmount {
			reader.Failf("late debits of account %d are out of order, or their sum %d is out of range", payer, sum)
		}
		debits[payer], previous = sum, payer
	}
	return debits
}
