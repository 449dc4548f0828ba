package history

import (
	"slices"

	"google.golang.org/protobuf/proto"

	api "github.com/pollard-pay/pollard/api/pollard/v1"
)

// checkTotals requires that each asset sums to its supply, and that all answers for one height agree.
func (c *checker) checkTotals() {
	firstTotals := map[uint64][]*api.Total{}
	for call, response := range selectResponses[*api.GetTotalsResponse](c.record) {
		if first, isKnown := firstTotals[response.Height]; !isKnown {
			firstTotals[response.Height] = response.Totals
		} else if !slices.EqualFunc(first, response.Totals, func(a, b *api.Total) bool { return proto.Equal(a, b) }) {
			c.reportViolation(RuleBalance, "%v: the totals at height %d are %v, but were %v", call, response.Height, response.Totals, first)
		}
		excesses := map[string]uint64{c.record.GenesisAsset: -c.record.Supply}
		for _, total := range response.Totals {
			excesses[total.Asset] += total.Balance - total.Overdrawn
		}
		for asset, excess := range excesses {
			if excess != 0 {
				c.reportViolation(RuleSupply, "%v: the totals of asset %q at height %d exceed its supply by %d", call, asset, response.Height, int64(excess))
			}
		}
	}
}

// getAsset returns the code of an account's asset.
func (r *Record) getAsset(account uint64) string {
	if slices.Contains(r.AssetAccounts, account) {
		return secondAsset
	}
	return r.GenesisAsset
}
