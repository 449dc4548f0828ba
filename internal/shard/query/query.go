// Package query reads a shard's final state at a global height: balances, statements, block bodies
// and Merkle paths. Answer runs on a replica.
//
// A cross-shard credit belongs to the height of its debit. Until the payee's shard consumes it, a
// read adds it from the inbox. See journal/reads-at-a-height.md.
package query

import (
	"fmt"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/store"
)

const (
	// maxCheapWork limits the accounts that a query visits on the shard's loop. One below the store's tip takes
	// earlierBlockWork times as long.
	maxCheapWork     = 8192
	earlierBlockWork = 8
	// maxCheapCredits limits the credits that such a query may have to visit, if its accounts have all of them. A shard whose
	// blocks are full of credits has up to three blocks of them in its inbox.
	maxCheapCredits = (windowBlocks + 4) * block.MaxWeight
)

// View is an immutable description of a replica that has applied the chain up to Height. The store
// may have advanced since.
type View struct {
	Store      *store.Store
	Shard      block.ShardID
	ShardCount int
	Height     block.Height
	// Number is the shard's newest block at Height.
	Number block.Number
	// Inbox has the segments ordered up to Height that the blocks up to Number have not consumed.
	Inbox []block.InboxSegment
	// Window is optional. It has applied the chain at least up to Height.
	Window *InboxWindow
	// Losses are those of the configuration at Height.
	Losses []*wire.BlockLoss
}

// reader reads a view at one height.
type reader struct {
	view   View
	height block.Height
	// number is the shard's newest block at height.
	number block.Number
}

// Answer runs request at height. An error means that another replica may be able to answer; that an
// account or operation does not exist is part of the answer.
func Answer(view View, height block.Height, request *wire.ShardQuery) (*wire.ShardAnswer, error) {
	answer, err := dispatchQuery(view, height, request)
	if err != nil {
		return nil, fmt.Errorf("query shard %d at height %d: %w", view.Shard, height, err)
	}
	return answer, nil
}

func dispatchQuery(view View, height block.Height, request *wire.ShardQuery) (*wire.ShardAnswer, error) {
	if height > view.Height {
		return nil, fmt.Errorf("the replica has applied only height %d", view.Height)
	}
	number, err := view.findNumber(height)
	if err != nil {
		return nil, err
	}
	r, answer := reader{view: view, height: height, number: number}, new(wire.ShardAnswer)
	if refusal, err := r.checkLosses(request); refusal != nil || err != nil {
		return refusal, err
	}
	switch query := request.GetQuery().(type) {
	case *wire.ShardQuery_Accounts:
		answer.Accounts, err = r.encodeAccounts(query.Accounts.GetIndexes())
	case *wire.ShardQuery_AccountRange:
		answer.Accounts, err = r.encodeAccountRange(query.AccountRange)
	case *wire.ShardQuery_Totals:
		answer.Totals, err = r.sumTotals(query.Totals)
	case *wire.ShardQuery_Bodies:
		answer.Bodies, err = r.readBodies(query.Bodies)
	case *wire.ShardQuery_Statement:
		answer.Statement, err = r.readStatement(query.Statement)
	case *wire.ShardQuery_OperationPath:
		answer, err = r.proveOperation(query.OperationPath)
	case *wire.ShardQuery_AccountPath:
		account := block.AccountID(query.AccountPath.GetAccount())
		answer.HasIncoming = r.hasUnconsumedCredit(account)
		if !answer.HasIncoming {
			answer.Path, err = r.proveAccount(account)
		}
	case *wire.ShardQuery_Payments:
		answer.Payments, err = r.listPayments(query.Payments)
	case *wire.ShardQuery_Operations:
		answer.Operations, err = r.encodeOperations(query.Operations.GetKeys())
	case *wire.ShardQuery_Refunds:
		answer.RefundedAmounts, err = r.sumRefunds(query.Refunds)
	case *wire.ShardQuery_Holds:
		answer.Holds, err = r.listHolds(query.Holds)
	case *wire.ShardQuery_RulesVersion:
		answer.RulesVersion, err = r.getRulesVersion()
	case *wire.ShardQuery_Escrows:
		answer.EscrowPayers, err = r.listEscrowPayers(query.Escrows.GetPayers())
	default:
		err = fmt.Errorf("query type %T is unknown", query)
	}
	return answer, err
}

// IsCheap reports whether Answer would read a little memory and no disk. It must be called on the store's loop.
func IsCheap(view View, height block.Height, request *wire.ShardQuery) bool {
	newest, creditCount, isCovered := view.Window.findBlock(height)
	if request.GetAccounts() == nil || !isCovered || creditCount > maxCheapCredits {
		return false
	}
	accountCount := len(request.GetAccounts().GetIndexes())
	if newest.number == view.Store.Tip().Header.Number {
		return accountCount <= maxCheapWork
	}
	return accountCount*earlierBlockWork <= maxCheapWork && newest.timestamp != 0 && view.Store.HasChangesInMemory(newest.number)
}

func (v *View) isAtStoreTip(height block.Height) bool {
	tip := v.Store.Tip()
	return tip.Header.Number == v.Number && tip.Height <= height
}

func (v *View) findNumber(height block.Height) (block.Number, error) {
	if height == v.Height || v.isAtStoreTip(height) {
		return v.Number, nil
	}
	if newest, _, isCovered := v.Window.findBlock(height); isCovered {
		return newest.number, nil
	}
	return v.Store.FindNumber(height)
}
