package submission

import (
	"context"
	"fmt"
	"sync"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/gateway/convert"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/reference"
)

// newCreationIDChecker returns a function that refuses a parsed element of accounts if it could take the ID of a unique reference.
// A resend of a creation that an earlier release has accepted passes.
func (s *Service) newCreationIDChecker(ctx context.Context, accounts []*pollardv1.NewAccount) accountParser {
	findRecorded := sync.OnceValues(func() (map[backend.ShardKey]bool, error) { return s.findRecordedCreations(ctx, accounts) })
	return func(account *pollardv1.NewAccount, operation *block.Operation) error {
		if account.GetUnique() || !reference.MayHaveForeignID(operation) {
			return nil
		}
		isRecorded, err := findRecorded()
		if err != nil || isRecorded[getCreationKey(operation)] {
			return convert.NewElementError(err)
		}
		return fmt.Errorf("id %s is a UUID of version 8, which is reserved for IDs that derive from references: use another version, such as 7", operation.ID)
	}
}

// findRecordedCreations reads the elements of accounts that may have a foreign ID, at the current height.
func (s *Service) findRecordedCreations(ctx context.Context, accounts []*pollardv1.NewAccount) (map[backend.ShardKey]bool, error) {
	var keys []backend.ShardKey
	for _, account := range accounts {
		var operation block.Operation
		if convert.ParseNewAccount(account, s.ledger.ShardCount, &operation) == nil && !account.GetUnique() && reference.MayHaveForeignID(&operation) {
			keys = append(keys, getCreationKey(&operation))
		}
	}
	height, err := s.ledger.ReadCurrentHeight(ctx)
	if err != nil {
		return nil, err
	}
	recorded, err := s.ledger.ReadOperations(ctx, height, keys)
	if err != nil {
		return nil, err
	}
	isRecorded := make(map[backend.ShardKey]bool, len(keys))
	for index, key := range keys {
		isRecorded[key] = recorded[index] != nil
	}
	return isRecorded, nil
}

func getCreationKey(creation *block.Operation) backend.ShardKey {
	return backend.ShardKey{Key: creation.Key(), Shard: creation.Details.Shard}
}
