package query

import (
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/evidence"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/store"
)

// visitOwnRecords visits the operation with the query's key and its credits, up to the reader's height.
func (r *reader) visitOwnRecords(query *wire.OperationQuery, visit func(store.Record)) error {
	key, err := DecodeKey(query)
	if err != nil {
		return err
	}
	return r.view.Store.FindRecords([]block.Key{key}, func(_ int, record store.Record) {
		if (record.Credit != nil || record.Operation.Key() == key) && record.Number <= r.number {
			visit(record)
		}
	})
}

// proveOperation answers without a path if no operation with the query's key is ordered at the reader's height.
func (r *reader) proveOperation(query *wire.OperationQuery) (*wire.ShardAnswer, error) {
	var found *store.Record
	err := r.visitOwnRecords(query, func(record store.Record) {
		if record.Operation != nil {
			found = &record
		}
	})
	if err != nil || found == nil {
		return new(wire.ShardAnswer), err
	}
	_, body, err := r.view.decodeBlock(found.Number)
	if err != nil {
		return nil, err
	}
	if body.Substitute != nil {
		return &wire.ShardAnswer{EvidenceRefusal: wire.EvidenceRefusal_EVIDENCE_REFUSAL_LOST_BLOCK}, nil
	}
	path, refusal := evidence.ProveOperation(body, found.Position, evidence.Recipient{Payee: block.AccountID(query.GetPayee()), IsPayer: query.GetIsPayer()})
	if path == nil {
		return &wire.ShardAnswer{EvidenceRefusal: refusal}, nil
	}
	return &wire.ShardAnswer{Path: &wire.MerklePath{Height: uint64(found.Height), Path: path}}, nil
}

// hasUnconsumedCredit reports whether the view's inbox still has a credit to account that is ordered at
// or below the reader's height.
func (r *reader) hasUnconsumedCredit(account block.AccountID) bool {
	return slices.ContainsFunc(r.view.Inbox, func(segment block.InboxSegment) bool {
		return segment.Height <= r.height && slices.ContainsFunc(segment.Credits, func(credit block.Credit) bool { return credit.To == account })
	})
}

// proveAccount uses the store's newest state, the only one whose holds are kept. It returns nil if the
// account does not exist there.
func (r *reader) proveAccount(id block.AccountID) (*wire.MerklePath, error) {
	state, tip := r.view.Store.CloneState()
	if !state.HasAccount(id) && !id.IsSystem(r.view.ShardCount) {
		return nil, nil
	}
	path, err := state.ProveAccount(id)
	return &wire.MerklePath{Height: uint64(tip.Height), Path: path}, err
}
