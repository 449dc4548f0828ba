package query

import (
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
	timestamp, err := source.GetTimestampAt(r.number)
	if err != nil {
		return nil, err
	}
	projection := state.NewProjection(rules, timestamp)
	for _, position := range limited {
		index := getIndex(position)
		projection.AddPayee(source.GetAccountID(index), block.GetIndexAsset(index), &accounts[position])
	}
	err = r.visitIncoming(projection.AddSegment)
	excess := make(map[uint64]uint64, len(limited))
	for _, position := range limited {
		index := getIndex(position)
		excess[index] = projection.GetExcess(source.GetAccountID(index))
	}
	return excess, err
}

func (r *reader) getRulesVersion() (uint64, error) {
	rules, err := r.view.Store.GetLimitRulesAt(r.number)
	return rules.GetID().Version, err
}
