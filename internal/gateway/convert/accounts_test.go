package convert

import (
	"testing"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

func TestReadShowsThePendingDiversionOfARepayment(t *testing.T) {
	repaid := query.AccountResult{ID: 2, Exists: true, Incoming: 1400, Excess: 900}
	if account := BuildAccount(repaid, chain.ListAssets(new(wire.Config)), 2); account.GetPendingOverflow() != 900 || account.GetAvailable() != 0 {
		t.Errorf("the account is %v, expected pending_overflow 900 and available 0", account)
	}
}
