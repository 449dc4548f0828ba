package history

import (
	"context"
	"slices"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// expiredMembers has the linked transfers whose escrows one block times out. The block records only their keys.
type expiredMembers struct {
	keys []block.Key
	// fundings is nil until it is read. It then has the record on the payer's shard for each of keys, or nil if that is lost.
	fundings []*block.Operation
}

func (m *expiredMembers) needsRead() bool { return len(m.keys) > 0 && m.fundings == nil }

func (m *expiredMembers) readFundings(ctx context.Context, ledger *backend.Ledger) (err error) {
	keys := make([]backend.ShardKey, len(m.keys))
	for index, key := range m.keys {
		keys[index] = backend.ShardKey{Key: key, Shard: key.From.Shard(ledger.ShardCount)}
	}
	m.fundings, err = ledger.ReadOperations(ctx, ledger.Chain.View().Height, keys)
	if connect.CodeOf(err) == connect.CodeFailedPrecondition { // No retry would find the rest.
		return nil
	}
	return err
}

// replaceTimeouts sets keys or, once fundings is read, returns a copy of body with the members, as far as their events fit a response.
// A block before block.Format6 keeps the events that a node of its release has sent.
func (m *expiredMembers) replaceTimeouts(body *block.Body) *block.Body {
	var positions []int
	for position := 0; position < len(body.Operations) && body.Format >= block.Format6; position++ {
		if body.Operations[position].IsEscrowTimeout() {
			positions = append(positions, position)
		}
	}
	if m.fundings == nil {
		for _, position := range positions {
			m.keys = append(m.keys, body.Operations[position].Key())
		}
		return body
	}
	replaced, spareWeight := *body, block.MaxWeight
	replaced.Operations = slices.Clone(body.Operations)
	for position := range body.Operations {
		spareWeight -= body.Operations[position].GetEventWeight()
	}
	for index, position := range positions {
		if m.fundings[index] == nil {
			continue
		}
		member := block.NewExpiredMember(m.fundings[index])
		if added := member.GetEventWeight() - body.Operations[position].GetEventWeight(); added <= max(spareWeight, 0) {
			replaced.Operations[position], spareWeight = *member, spareWeight-added
		}
	}
	return &replaced
}
