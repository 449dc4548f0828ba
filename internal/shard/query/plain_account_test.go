package query

import (
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestOnlyAnAccountWithABalanceAndACodeIsPlain(t *testing.T) {
	for name, test := range map[string]struct {
		account  state.Account
		incoming uint64
		isPlain  bool
	}{
		"empty":     {isPlain: true},
		"balance":   {account: state.Account{Balance: 300}, isPlain: true},
		"code":      {account: state.Account{Balance: 300, Code: 7}, isPlain: true},
		"incoming":  {account: state.Account{Balance: 300}, incoming: 1},
		"held":      {account: state.Account{Balance: 300, Held: 1, Code: 7}},
		"frozen":    {account: state.Account{FreezeCauses: 1}},
		"treasury":  {account: state.Account{Treasury: true}},
		"overdraft": {account: state.Account{OverdraftLimit: 1}},
	} {
		decoder := NewAccountDecoder(&wire.ShardAnswer{Accounts: appendAccount(nil, &test.account, test.incoming, 0, block.NewestFormat)})
		balance, code, isPlain := decoder.DecodePlainAccount()
		decoded := state.Account{Balance: balance, Code: code}
		if !isPlain {
			decoded = decoder.DecodeAccount(1).Account
		}
		if err := decoder.Finish(); err != nil || isPlain != test.isPlain || decoded != test.account {
			t.Errorf("%s: the account is %+v with isPlain %t and the error %v, expected %+v", name, decoded, isPlain, err, test.account)
		}
	}
}
