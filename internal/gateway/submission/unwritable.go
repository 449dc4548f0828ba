package submission

import (
	"context"
	"slices"

	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/gateway/auth"
	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/gateway/convert"
	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// mayHaveRun reports whether an earlier copy of a call may have run before the cluster stopped accepting operations. A seal ends
// the chain, so its records decide that.
func mayHaveRun[T convert.Element](ctx context.Context, s *Service, elements []T, parse func(T, *block.Operation) error) bool {
	var keys []backend.ShardKey
	caller := auth.GetCaller(ctx)
	for _, element := range elements {
		// An element with an error may still have its key, as a capture does whose lookup has failed.
		var operation block.Operation
		_ = parse(element, &operation)
		if operation.ID != (block.OperationID{}) && (operation.From == 0 || caller.HasPayer(operation.From)) {
			keys = append(keys, backend.ShardKey{Key: operation.Key(), Shard: operation.Shard(s.ledger.ShardCount)})
		}
	}
	if len(keys) == 0 {
		return false
	}
	admission.ChargeRead(ctx, len(keys))
	recorded, err := s.ledger.ReadOperations(ctx, s.ledger.Chain.View().Height, keys)
	return err != nil || slices.ContainsFunc(recorded, func(operation *block.Operation) bool { return operation != nil })
}
