// Package genesistest forges a table of imported references.
package genesistest

import (
	"encoding/binary"
	"slices"

	"github.com/pollard-pay/pollard/internal/platform/disk"
)

// SwapAccounts returns table with the accounts of its first two records exchanged, and with valid checksums. Those need only
// saltKey, which a history location has too.
func SwapAccounts(table, saltKey []byte) []byte {
	const accountOffset, checksumOffset, recordBytes = 12, 20, 24
	forged := slices.Clone(table)
	for position := range 2 {
		record, other := forged[position*recordBytes:], table[(1-position)*recordBytes:]
		copy(record[accountOffset:], other[accountOffset:checksumOffset])
		checksum := disk.ComputeChecksum(binary.LittleEndian.Uint64(saltKey)+uint64(position), record[:checksumOffset])
		binary.LittleEndian.PutUint32(record[checksumOffset:], checksum)
	}
	return forged
}
