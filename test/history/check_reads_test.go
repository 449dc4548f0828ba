package history

import (
	"testing"

	api "github.com/pollard-pay/pollard/api/pollard/v1"
)

func TestOnlyAReadBeforeVersion5MayLackItsFields(t *testing.T) {
	const account, firstFormat5Height = 1, 5
	overflowAccount := (&Record{ShardCount: 2}).getOverflowAccount(account)
	for _, test := range []struct {
		height, overflowAccount uint64
		freezeCauses            []uint32
		isValid                 bool
	}{
		{firstFormat5Height - 1, 0, nil, true},
		{firstFormat5Height - 1, 0, []uint32{0}, true},
		{firstFormat5Height - 1, overflowAccount, nil, false},
		{firstFormat5Height, 0, nil, false},
		{firstFormat5Height, 0, []uint32{0}, false},
		{firstFormat5Height, overflowAccount, []uint32{0}, true},
	} {
		actual := &api.Account{Id: account, Frozen: true, FreezeCauses: test.freezeCauses, OverflowAccount: test.overflowAccount}
		record := &Record{ShardCount: 2, OpeningVersion: 4, ClosingHeight: firstFormat5Height, Calls: []*Call{{
			Request:  Message{&api.GetAccountsRequest{Ids: []uint64{account}, Height: &test.height}},
			Response: Message{&api.GetAccountsResponse{Height: test.height, Accounts: []*api.Account{actual}}},
		}}}
		c := &checker{Verdict: &Verdict{Violations: map[Rule][]string{}}, record: record, model: newModel(record), firstFormat5Height: firstFormat5Height}
		c.model.addVersion(account, 1).freezeCauses = 1
		c.checkBalances()
		if isValid := len(c.Violations) == 0; isValid != test.isValid {
			t.Errorf("%+v gives the violations %v", test, c.Violations)
		}
	}
}
