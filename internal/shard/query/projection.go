package query

import (
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
)

// projectExcess returns, by index, what incoming limits will divert of the accounts' unconsumed credits, whose sums are incoming.
// getIndex returns the index of the element of accounts at a position.
func (r *reader) projectExcess(accounts []state.Account, getIndex func(position int) uint64, incoming map[uint64]uint64) (map[uint64]uint64, error) {
	if len(incoming) == 0 {
		return nil, nil
	}
	source := r.view.Store
	rules, err := source.GetLimitRulesAt(r.number)
	if err != nil {
		return nil, err
	}
	var limited []int
	for position := range accounts {
		if index := getIndex(position); incoming[index] > 0 {
			if limits := accounts[position].GetLimits(block.GetIndexAsset(index), rules); limits.HasIncomingLimit() {
				limited = append(limited, position)
			}
		}
	}
	if len(limited) == 0 {
		return nil, nil
	}
	timestamp, err := r.getTimestamp()
	if err != nil {
		return nil, err
	}
	projection := state.NewProjection(rules, timestamp)
	indexes := make([]uint64, 0, len(limited))
	for _, position := range limited {
		index := getIndex(position)
		indexes = append(indexes, index)
		projection.AddPayee(source.GetAccountID(index), block.GetIndexAsset(index), &accounts[position])
	}
	err = r.visitIncomingOf(indexes, projection.AddSegment)
	excess := make(map[uint64]uint64, len(limited))
	for _, index := range indexes {
		excess[index] = projection.GetExcess(source.GetAccountID(index))
	}
	return excess, err
}

// getTimestamp returns that of the state at the reader's height.
func (r *reader) getTimestamp() (block.Timestamp, error) {
	if newest, _, _ := r.view.Window.findBlock(r.height); newest.timestamp != 0 {
		return newest.timestamp, nil
	}
	return r.view.Store.GetTimestampAt(r.number)
}

// visitIncomingOf is visitIncoming for a state.Projection of the accounts at indexes. It may omit all that the projection ignores.
func (r *reader) visitIncomingOf(indexes []uint64, visit func(block.InboxSegment)) error {
	found, isCovered := r.view.Window.listIncoming(r.height, indexes)
	if !isCovered {
		return r.visitIncoming(visit)
	}
	segment := block.InboxSegment{Credits: make([]block.Credit, 1)}
	var payee block.AccountID
	for position, credit := range slices.Backward(found) {
		if position == len(found)-1 || credit.accountIndex != found[position+1].accountIndex {
			payee = r.view.Store.GetAccountID(uint64(credit.accountIndex))
		}
		segment.Credits[0] = block.Credit{To: payee, Amount: credit.amount, Kind: credit.kind}
		if credit.isForced {
			segment.Credits[0].SetDetails(block.CreditDetails{Fields: block.Fields{ResolvedFields: block.ResolvedFields{IsForced: true}}})
		}
		visit(segment)
	}
	return nil
}

func (r *reader) getRulesVersion() (uint64, error) {
	rules, err := r.view.Store.GetLimitRulesAt(r.number)
	return rules.GetID().Version, err
}
