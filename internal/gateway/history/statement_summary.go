package history

import (
	"context"
	"math"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

// unknownTotal is a total that has overflowed, or that lacks earlier pages.
const unknownTotal = math.MaxUint64

// statementTotals travel in the page token, so the last page has the whole statement's without another scan.
type statementTotals struct{ debits, credits uint64 }

func (t *statementTotals) addEntries(entries []*wire.StatementEntry) {
	for _, entry := range entries {
		if amount := entry.GetAmount(); amount < 0 {
			t.debits += min(uint64(-amount), unknownTotal-t.debits)
		} else {
			t.credits += min(uint64(amount), unknownTotal-t.credits)
		}
	}
}

// summarizeStatement returns nil if a total is unknown.
func (s *Service) summarizeStatement(ctx context.Context, account block.AccountID, height block.Height, totals statementTotals) (*pollardv1.StatementSummary, error) {
	if max(totals.debits, totals.credits) == unknownTotal {
		return nil, nil
	}
	request := &wire.AccountsQuery{Indexes: []uint64{account.Index(s.ledger.ShardCount)}}
	answer, err := s.ledger.QueryShard(ctx, account.Shard(s.ledger.ShardCount), height, &wire.ShardQuery{Query: &wire.ShardQuery_Accounts{Accounts: request}})
	if err != nil {
		return nil, err
	}
	decoder := query.NewAccountDecoder(answer)
	result := decoder.DecodeAccount(account)
	closing := result.GetNetBalance()
	return &pollardv1.StatementSummary{
		OpeningBalance: closing + int64(totals.debits-totals.credits), ClosingBalance: closing, DebitTotal: totals.debits, CreditTotal: totals.credits,
	}, decoder.Finish()
}
