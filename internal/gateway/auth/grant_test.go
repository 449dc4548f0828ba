package auth

import (
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// newRangeGrant takes the first and the last account of each range.
func newRangeGrant(bounds ...uint64) Grant {
	var ranges []*wire.AccountRange
	for index := 0; index < len(bounds); index += 2 {
		ranges = append(ranges, &wire.AccountRange{First: bounds[index], Last: bounds[index+1]})
	}
	return NewGrant(&wire.TokenConfig{Scopes: []string{"transfer"}, Payers: MergeRanges(ranges)})
}

func TestGrantHasExactlyItsPayers(t *testing.T) {
	grant := newRangeGrant(20, 20, 5, 9, 3, 6, 10, 11, 7, 8)
	for account := range block.AccountID(25) {
		if expected := account >= 3 && account <= 11 || account == 20; grant.HasPayer(account) != expected {
			t.Errorf("HasPayer(%d) is %t, expected %t", account, !expected, expected)
		}
	}
	for index, test := range []struct {
		other      Grant
		isIncluded bool
	}{
		{newRangeGrant(3, 11, 20, 20), true}, {newRangeGrant(9, 10), true},
		{newRangeGrant(11, 20), false}, {newRangeGrant(2, 3), false}, {newRangeGrant(20, 21), false}, {newRangeGrant(), false},
	} {
		if err := grant.CheckIncludes(test.other); (err == nil) != test.isIncluded {
			t.Errorf("case %d has the error %v, expected inclusion to be %t", index, err, test.isIncluded)
		}
	}
}
