package block

import (
	"maps"
	"slices"

	"github.com/pollard-pay/pollard/internal/platform/codec"
)

// LateDebits has, for some payers, the sum of the debits that were ordered on one UTC day and executed on an earlier one.
// Each sum is from 1 to MaxAmount.
type LateDebits map[AccountID]uint64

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
