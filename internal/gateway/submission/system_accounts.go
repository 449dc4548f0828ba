package submission

import (
	"fmt"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// checkSystemAccounts refuses an operation that names an overflow or an escrow account. A shard would call that account unknown.
func checkSystemAccounts(operation *block.Operation, shardCount int) error {
	if operation.HasOnlyGenesisAccounts(shardCount) {
		return nil
	}
	if field, id := operation.FindSystemAccount(shardCount); id != 0 {
		return fmt.Errorf("%s %d is one of the ledger's overflow and escrow accounts, which no %s may name", field, id, operation.Kind)
	}
	return nil
}
