package client

import (
	"context"
	"errors"
	"fmt"
)

// FeeAccounts has one account on each shard, in shard order. A single fee account would get a credit of every payment, which is
// more than its shard can take.
type FeeAccounts []uint64

// SelectAccount returns the fee account on the shard of payer, so that the fee crosses no shard.
func (f FeeAccounts) SelectAccount(payer uint64) uint64 { return f[payer%uint64(len(f))] }

// CreateFeeAccounts creates or finds one account like template on each shard, with the unique references "REFERENCE/SHARD".
// Call it once, at startup.
func (c *Client) CreateFeeAccounts(ctx context.Context, template NewAccount) (FeeAccounts, error) {
	if template.Reference == "" {
		return nil, errors.New("the template of the fee accounts has no Reference")
	}
	routing, err := c.GetRouting(ctx)
	if err != nil {
		return nil, err
	}
	accounts := make([]NewAccount, routing.GetShardCount())
	for shard := range routing.GetShardCount() {
		accounts[shard] = template
		accounts[shard].Reference, accounts[shard].Shard, accounts[shard].Unique = fmt.Sprintf("%s/%d", template.Reference, shard), &shard, true
	}
	receipts, err := c.CreateAccounts(ctx, accounts)
	fees := make(FeeAccounts, len(receipts))
	for shard, receipt := range receipts {
		if receipt.Status != StatusFinal {
			return nil, &ReceiptError{Receipt: receipt, Cause: err}
		}
		if receipt.Account%uint64(len(fees)) != uint64(shard) {
			return nil, fmt.Errorf("the reference %q already names account %d, which is not on shard %d", accounts[shard].Reference, receipt.Account, shard)
		}
		fees[shard] = receipt.Account
	}
	return fees, nil
}
