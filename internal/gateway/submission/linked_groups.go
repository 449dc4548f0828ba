package submission

import (
	"context"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// requireLocalGroups returns parse, followed by the rule of cluster version 4 that the payers of a linked group are on one shard.
// The result must be called with the elements of one batch, in order.
func requireLocalGroups[T any](ctx context.Context, s *Service, parse func(T, *block.Operation) error) func(T, *block.Operation) error {
	// linkedPayer is that of the previous element if it is linked to the next, and otherwise 0.
	var linkedPayer block.AccountID
	views := s.newViewChecker(ctx)
	return func(element T, operation *block.Operation) error {
		err, previous := parse(element, operation), linkedPayer
		linkedPayer = 0
		if isLinked(element) {
			linkedPayer = operation.From
		}
		if err == nil && previous != 0 && previous.Shard(s.ledger.ShardCount) != operation.From.Shard(s.ledger.ShardCount) {
			return requireVersion5(views, "linked with payers on different shards")
		}
		return err
	}
}
