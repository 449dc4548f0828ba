package chain

import (
	"encoding/binary"
	"reflect"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/codec"
)

func encodeClosures(indexes ...uint64) block.Closures {
	var encoded []byte
	for _, index := range indexes {
		encoded = binary.AppendUvarint(encoded, index)
	}
	return block.Closures(encoded)
}

func TestClosuresLeaveEarlierViewsUnchanged(t *testing.T) {
	const accountCount = 4 * pageAccounts
	first := closedAccounts(nil).addClosures(encodeClosures(3*pageAccounts, 0))
	second := first.addClosures(encodeClosures(63, 64, accountCount-1))
	decoded := closedAccounts{readAccountSet(codec.NewReader(second[0].appendEncoding(nil)), accountCount)}
	for _, test := range []struct {
		set      closedAccounts
		expected []uint64
	}{{first, []uint64{0, 3 * pageAccounts}}, {decoded, []uint64{0, 63, 64, 3 * pageAccounts, accountCount - 1}}} {
		view := View{Shards: []ShardStatus{{}, {closed: test.set}}}
		var actual []uint64
		for id := block.AccountID(1); id <= 2*accountCount+2; id++ {
			if view.IsClosed(id) {
				actual = append(actual, id.Index(2))
			}
		}
		if !reflect.DeepEqual(actual, test.expected) {
			t.Errorf("the closed indexes are %v, expected %v", actual, test.expected)
		}
	}
}
