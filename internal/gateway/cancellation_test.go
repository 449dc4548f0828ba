package gateway

import (
	"testing"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
)

func TestAccountControlCancelsForAnyAccountAlsoWithTheTreasuryScope(t *testing.T) {
	f := newFixture(t)
	f.chain.commit(func(view *chain.View) {
		view.Config.Tokens = append(view.Config.Tokens, newTestToken("both", 0, "account_control", "treasury"))
	})
	for token, expected := range map[string]bool{"both": false, "treasury": true} {
		f.postJSON(t, token, "CancelTransfers", `{"keys": [{"id": "`+testID+`", "from": 1}]}`)
		if operations, options := f.node.takeOperations(); len(operations) != 1 || options.TreasuryOnly != expected {
			t.Errorf("token %s submitted %v with TreasuryOnly %t, expected one cancellation with %t", token, operations, options.TreasuryOnly, expected)
		}
	}
}
