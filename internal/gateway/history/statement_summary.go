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

// summarizeStatement takes the last page of statement. It returns nil if a total is unknown.
func (s *Service) summarizeStatement(
	ctx context.Context, statement *wire.StatementQuery, page *wire.StatementPage, height block.Height, totals statementTotals,
) (_ *pollardv1.StatementSummary, err error) {
	if max(totals.debits, totals.credits) == unknownTotal {
		return nil, nil
	}
	var closing int64
	change := int64(totals.credits - totals.debits)
	if entries := page.GetEntries(); len(entries) > 0 {
		last := entries[len(entries)-1]
		closing = int64(last.GetBalance()) - int64(last.GetOverdrawn())
		if statement.GetDescending() {
			closing += change - last.GetAmount()
		}
	} else {
		closing, err = s.readNetBalance(ctx, block.AccountID(statement.GetAccount()), height)
	}
	return &pollardv1.StatementSummary{OpeningBalance: closing - change, ClosingBalance: closing, DebitTotal: totals.debits, CreditTotal: totals.credits}, err
}

func (s *Service) readNetBalance(ctx context.Context, account block.AccountID, height block.Height) (int64, error) {
	request := &wire.AccountsQuery{Indexes: []uint64{account.Index(s.ledger.ShardCount)}}
	answer, err := s.ledger.QueryShard(ctx, account.Shard(s.ledger.ShardCount), height, &wire.ShardQuery{Query: &wire.ShardQuery_Accounts{Accounts: request}})
	if err != nil {
		return 0, err
	}
	decoder := query.NewAccountDecoder(answer)
	result := decoder.DecodeAccount(account)
	return result.GetNetBalance(), decoder.Finish()
}
