package simulation

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

// secondAsset leaves asset 1 without accounts.
const secondAsset block.AssetID = 2

// drawAssetAccount returns an account of secondAsset other than excluded, or 0.
func (g *generator) drawAssetAccount(excluded block.AccountID) block.AccountID {
	if len(g.assetAccounts) == 0 {
		return 0
	}
	if account := drawRecent(g.Scheduler, g.assetAccounts); account != excluded {
		return account
	}
	return 0
}

// addTransferFields gives a transfer the fields of cluster version 5. It turns some into an issue of secondAsset.
func (g *generator) addTransferFields(operation *block.Operation) {
	details := *operation.GetDetails()
	if g.DrawBool(0.3) {
		details.Code, details.ExternalID = g.drawCode(), drawElement(g.Scheduler, "", "invoice 1", "invoice 2")
	}
	if g.DrawBool(0.02) {
		operation.Reference = strings.Repeat("r", block.MaxReferenceBytes)
	}
	if operation.Kind == block.KindTransfer && operation.From.Asset(g.shardCount) == secondAsset && g.DrawBool(0.5) {
		details.Force = true
	}
	switch operation.Kind {
	case block.KindTransfer:
		details.UpTo = g.DrawBool(0.12)
		if details.UpTo {
			operation.Amount = drawElement(g.Scheduler, operation.Amount, initialBalance, 2*initialBalance)
		}
	case block.KindCapture:
		details.KeepOpen, details.Force = operation.Amount > 0 && g.DrawBool(0.5), g.DrawBool(0.2)
	default:
	}
	if operation.Details != nil || details.Force || details.HasFields() {
		operation.Details = &details
	}
}

// hasForeignPayee reports whether the operation names an existing account of another asset than its payer's.
func (m *model) hasForeignPayee(operation *block.Operation) bool {
	isForeign := func(leg block.Leg) bool {
		return m.accounts[leg.To].exists && m.accounts[leg.To].asset != m.accounts[operation.From].asset
	}
	return isForeign(block.Leg{To: operation.To}) || slices.ContainsFunc(operation.GetDetails().Legs, isForeign)
}

// getNextIndex returns the index that the next creation of asset gets on the shard.
func (m *model) getNextIndex(shard block.ShardID, asset block.AssetID) uint64 {
	index := asset.GetFirstIndex()
	for id, account := range m.accounts {
		if id.Shard(m.shardCount) == shard && account.asset == asset && !id.IsSystem(m.shardCount) {
			index++
		}
	}
	return index
}

// inheritLabels returns the tagged fields of a successful operation's credits.
func (m *model) inheritLabels(operation *block.Operation) (fields block.Fields) {
	request := operation.GetDetails()
	fields.Code, fields.ExternalID = request.Code, request.ExternalID
	if operation.Kind != block.KindCapture && operation.Kind != block.KindRefund {
		return fields
	}
	target := m.records[request.Target].creditFields
	if fields.Code == 0 && operation.Kind == block.KindCapture {
		fields.InheritedCode = target.Code
	}
	if fields.ExternalID == "" {
		fields.InheritedExternalID = target.ExternalID + target.InheritedExternalID
	}
	return fields
}

// readTotals reads one shard's totals at a recent or an old height.
func (s *simulation) readTotals(target *machine) {
	shard, height := s.drawShard(), s.observeNodes()
	height -= block.Height(s.Random.Uint64N(1 + min(uint64(height), drawElement[uint64](s.Scheduler, 0, 4, 1000))))
	request := &wire.ShardQuery{Query: &wire.ShardQuery_Totals{Totals: new(wire.TotalsQuery)}}
	target.node.Query(shard, height, request, query.Options{Timeout: s.drawTimeout()}, func(answer *wire.ShardAnswer, err error) {
		if err != nil {
			return
		}
		s.coverage["read: totals"]++
		s.deferCheckAt(height, func(reference *model) error {
			expected := make(query.Totals)
			for id, account := range reference.states[height] {
				if id.Shard(s.shardCount) == shard {
					total := &wire.Total{
						Asset: uint32(account.asset), Code: uint32(account.code), AccountCount: 1,
						Balance: uint64(max(account.balance, 0)), Overdrawn: uint64(max(-account.balance, 0)), Held: account.held,
					}
					if id.IsSystem(s.shardCount) {
						total.AccountCount, total.SystemBalance = 0, total.Balance
					}
					if total.AccountCount+total.Balance > 0 {
						expected.AddAll([]*wire.Total{total})
					}
				}
			}
			if !slices.EqualFunc(answer.GetTotals(), expected.List(), func(a, b *wire.Total) bool { return proto.Equal(a, b) }) {
				return fmt.Errorf("P2: shard %d has the totals %v at height %d, expected %v", shard, answer.GetTotals(), height, expected.List())
			}
			return nil
		})
	})
}
