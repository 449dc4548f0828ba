package state_test

import (
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
)

// A stored block of format 5 has no such mark, and must replay as it ran.
func TestDebitWithoutALimitIsMarkedOnlyFromFormat6(t *testing.T) {
	limited, err := new(block.LimitRules).WithProfile(block.Profile{Limits: block.Limits{block.DailyDebitLimit: block.NewLimit(100)}})
	requireNoError(t, err)
	unlimited, err := limited.WithProfile(block.Profile{})
	requireNoError(t, err)
	for format, expectsMark := range map[block.Format]bool{block.Format5: false, block.Format6: true} {
		builder, isMarked := newRichBuilder(40), false
		for _, rules := range []*block.LimitRules{limited, unlimited} {
			builder.Configure(state.Settings{Format: format, Rules: rules})
			builder.OpenBlock(1)
			isMarked = executeTransfer(builder, 1, 2, 5).GetDetails().Resolved.UncountedLimits != 0
			sealAndReload(t, builder)
		}
		if isMarked != expectsMark {
			t.Errorf("in format %s, isMarked is %t, expected %t", format, isMarked, expectsMark)
		}
	}
}
