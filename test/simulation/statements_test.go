package simulation

import (
	"fmt"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

// maxStatementLines ends the paging through a long statement.
const maxStatementLines = 100

// statementLine is one change of an account's balance.
type statementLine struct {
	height       block.Height
	id           block.OperationID
	counterparty block.AccountID
	amount       int64
	balance      int64
	labels       block.Labels
}

// readStatement reads an account's statement, each page through another node.
func (s *simulation) readStatement() {
	account, height, isDescending := s.generator.drawAccount(), s.observeNodes(), s.DrawBool(0.5)
	var lines []statementLine
	checkLines := func(reference *model) error {
		expected := slices.DeleteFunc(slices.Clone(reference.statements[account]), func(line statementLine) bool { return line.height > height })
		if isDescending {
			slices.Reverse(expected)
		}
		if len(lines) >= maxStatementLines {
			expected = expected[:min(len(lines), len(expected))]
		}
		if !slices.Equal(lines, expected) {
			return fmt.Errorf("P2: the statement of account %d at height %d is %v, expected %v", account, height, lines, expected)
		}
		return nil
	}
	var readPage func(*wire.StatementCursor)
	readPage = func(cursor *wire.StatementCursor) {
		target := s.drawRunningNode()
		if target == nil {
			return
		}
		request := &wire.ShardQuery{Query: &wire.ShardQuery_Statement{Statement: &wire.StatementQuery{
			Account: uint64(account), Descending: isDescending, Limit: drawElement[uint32](s.Scheduler, 3, 50), Cursor: cursor,
		}}}
		target.node.Query(account.Shard(s.shardCount), height, request, query.Options{Timeout: s.drawTimeout()}, func(answer *wire.ShardAnswer, err error) {
			for _, entry := range answer.GetStatement().GetEntries() {
				lines = append(lines, statementLine{
					block.Height(entry.GetHeight()), block.OperationID(entry.GetId()), block.AccountID(entry.GetCounterparty()),
					entry.GetAmount(), int64(entry.GetBalance()) - int64(entry.GetOverdrawn()),
					block.Labels{Code: uint16(entry.GetCode()), ExternalID: entry.GetExternalId()},
				})
			}
			switch next := answer.GetStatement().GetNext(); {
			case next != nil && len(lines) < maxStatementLines:
				readPage(next)
			case err == nil:
				s.coverage["read: statement"]++
				s.deferCheckAt(height, checkLines)
			}
		})
	}
	readPage(nil)
}
