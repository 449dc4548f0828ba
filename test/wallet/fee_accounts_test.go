package wallet

import (
	"slices"
	"strings"
	"testing"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/harness"
)

func TestEachFeeStaysOnItsPayersShard(t *testing.T) {
	t.Parallel()
	const shardCount, feeCode = 4, 90
	ledger := harness.Start(t, harness.Options{Accounts: 8, Shards: shardCount}).NewClient(t)
	template := client.NewAccount{Reference: "fees", Code: feeCode}
	fees, err := ledger.CreateFeeAccounts(t.Context(), template)
	harness.RequireNoError(t, err)
	if again, err := ledger.CreateFeeAccounts(t.Context(), template); err != nil || !slices.Equal(again, fees) {
		t.Errorf("a second call returned %v, %v, expected %v", again, err, fees)
	}

	expectedBalances := map[uint64]uint64{}
	for payer := uint64(1); payer <= shardCount; payer++ {
		feeAccount := fees.SelectAccount(payer)
		if feeAccount%shardCount != payer%shardCount {
			t.Errorf("fee account %d is not on the shard of account %d", feeAccount, payer)
		}
		harness.RequireFinal(t, ledger, client.NewSplit(payer, client.Credit{To: 8, Amount: 100}, client.Credit{To: feeAccount, Amount: payer}))
		expectedBalances[feeAccount] = payer
	}
	harness.RequireBalances(t, ledger, expectedBalances)

	_, err = ledger.CreateAccount(t.Context(), client.NewAccount{Reference: "taken/1", Unique: true, Shard: new(uint32(2))})
	harness.RequireNoError(t, err)
	if _, err := ledger.CreateFeeAccounts(t.Context(), client.NewAccount{Reference: "taken"}); err == nil || !strings.Contains(err.Error(), "not on shard 1") {
		t.Errorf("a reference on another shard gives the error %v, expected one that names shard 1", err)
	}
}
