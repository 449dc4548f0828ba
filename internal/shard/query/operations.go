package query

import (
	"fmt"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/store"
)

const (
	// MaxQueryKeys limits one OperationsQuery or RefundsQuery. An operation takes under 2 KB of the answer.
	MaxQueryKeys = 8192
	// MaxPageHolds limits one page of holds.
	MaxPageHolds = 8192
)

// EncodeKey returns the form of key in a query.
func EncodeKey(key block.Key) *wire.OperationQuery {
	return &wire.OperationQuery{From: uint64(key.From), Id: key.ID[:]}
}

// DecodeKey is the inverse of EncodeKey.
func DecodeKey(query *wire.OperationQuery) (block.Key, error) {
	if len(query.GetId()) != len(block.OperationID{}) {
		return block.Key{}, fmt.Errorf("operation ID has %d bytes", len(query.GetId()))
	}
	return block.Key{From: block.AccountID(query.GetFrom()), ID: block.OperationID(query.GetId())}, nil
}

func decodeKeys(queries []*wire.OperationQuery) (keys []block.Key, err error) {
	if len(queries) > MaxQueryKeys {
		return nil, fmt.Errorf("query has %d keys, above the limit of %d", len(queries), MaxQueryKeys)
	}
	keys = make([]block.Key, len(queries))
	for index := 0; index < len(queries) && err == nil; index++ {
		keys[index], err = DecodeKey(queries[index])
	}
	return keys, err
}

// visitOperations visits the operation with each of keys that is in a block up to number. visit must not keep it.
func (v *View) visitOperations(keys []block.Key, number block.Number, visit func(keyIndex int, operation *block.Operation)) error {
	var olderKeys []block.Key
	var olderIndexes []int
	var recent block.Operation
	for keyIndex, key := range keys {
		switch record, isFound := v.Store.FindRecentOperation(key, &recent); {
		case !isFound:
			olderKeys, olderIndexes = append(olderKeys, key), append(olderIndexes, keyIndex)
		case record.Number <= number:
			visit(keyIndex, &recent)
		}
	}
	return v.Store.FindRecords(olderKeys, func(position int, record store.Record) {
		if record.Operation != nil && record.Operation.Key() == olderKeys[position] && record.Number <= number {
			visit(olderIndexes[position], record.Operation)
		}
	})
}

func (r *reader) encodeOperations(queries []*wire.OperationQuery) ([][]byte, error) {
	keys, err := decodeKeys(queries)
	if err != nil {
		return nil, err
	}
	encoded := make([][]byte, len(keys))
	return encoded, r.view.visitOperations(keys, r.number, func(keyIndex int, operation *block.Operation) {
		encoded[keyIndex] = operation.AppendEncoding(nil)
	})
}

func (r *reader) sumRefunds(query *wire.RefundsQuery) ([]uint64, error) {
	keys, err := decodeKeys(query.GetKeys())
	if err != nil {
		return nil, err
	}
	if len(query.GetPayees()) != len(keys) {
		return nil, fmt.Errorf("refunds query has %d keys and %d payees", len(keys), len(query.GetPayees()))
	}
	payments := make([]block.Payment, len(keys))
	for index, key := range keys {
		payments[index] = block.Payment{Key: key, Payee: block.AccountID(query.GetPayees()[index])}
	}
	return r.view.Store.SumRefunds(payments, r.number)
}

func (r *reader) listHolds(query *wire.HoldsQuery) (*wire.HoldsPage, error) {
	account, limit := block.AccountID(query.GetAccount()), int(query.GetLimit())
	if account == 0 || query.GetFirstSlot() == 0 || limit < 1 || limit > MaxPageHolds {
		return nil, fmt.Errorf("holds query has account %d, first slot %d and limit %d", account, query.GetFirstSlot(), limit)
	}
	holds, err := r.view.Store.ListOpenHolds(account, query.GetFirstSlot(), limit+1)
	if err != nil {
		return nil, err
	}
	page := new(wire.HoldsPage)
	if len(holds) > limit {
		page.NextSlot, holds = holds[limit].Slot, holds[:limit]
	}
	var keys []block.Key
	var referenced []*wire.OpenHold
	for _, open := range holds {
		listed := &wire.OpenHold{Id: open.ID[:], To: uint64(open.To), Amount: open.Amount, ExpiresAt: uint64(open.ExpiresAt), Code: uint32(open.Code)}
		if open.Payer != 0 {
			listed.Payer = new(uint64(open.Payer))
		}
		page.Holds = append(page.Holds, listed)
		if open.MayHaveText {
			keys, referenced = append(keys, block.Key{From: account, ID: open.ID}), append(referenced, listed)
		}
	}
	err = r.view.visitOperations(keys, r.view.Store.Tip().Header.Number, func(keyIndex int, operation *block.Operation) {
		referenced[keyIndex].Reference, referenced[keyIndex].ExternalId = operation.Reference, operation.GetLabels().ExternalID
	})
	if count := countFitting(page.Holds); count < len(holds) {
		page.NextSlot, page.Holds = holds[count].Slot, page.Holds[:count]
	}
	return page, err
}
