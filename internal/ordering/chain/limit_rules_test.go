package chain

import (
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

var (
	firstRules  = new(block.LimitRules).WithOffset(60)
	secondRules = firstRules.WithOffset(120)
	// forkedRules have the version of secondRules.
	forkedRules = firstRules.WithOffset(180)
	thirdRules  = secondRules.WithOffset(0)
)

func newRulesConfig(rules *block.LimitRules) *wire.Config {
	return &wire.Config{ActiveVersion: version.V5, LimitRules: rules.GetEncoding()}
}

func TestEachChangeOfLimitRulesHasTheNextVersion(t *testing.T) {
	for rules, expected := range map[*block.LimitRules]bool{nil: false, firstRules: false, secondRules: true, forkedRules: false, thirdRules: true, thirdRules.WithOffset(1): false} {
		if err := checkLimitRulesChange(newRulesConfig(secondRules), newRulesConfig(rules)); (err == nil) != expected {
			t.Errorf("the change to %+v gives %v, expected acceptance: %t", rules.GetID(), err, expected)
		}
	}
	for _, config := range []*wire.Config{{ActiveVersion: version.V4, LimitRules: firstRules.GetEncoding()}, {ActiveVersion: version.V5, LimitRules: []byte{1}}} {
		if validateLimitRules(config) == nil {
			t.Errorf("%v is accepted", config)
		}
	}
}

func TestBlockAdoptsOnlyRulesOfTheChain(t *testing.T) {
	for rules, expected := range map[*block.LimitRules]bool{nil: true, firstRules: true, secondRules: true, forkedRules: false, thirdRules: false} {
		if err := CheckLimitRules(newRulesConfig(secondRules), &block.Header{Rules: rules.GetID()}); (err == nil) != expected {
			t.Errorf("a block with %+v gives %v, expected acceptance: %t", rules.GetID(), err, expected)
		}
	}
	chain := newTestChain(t)
	adopting := chain.buildBlock(0, nil)
	adopting.Header.Format, adopting.Header.Rules = block.Format5, firstRules.GetID()
	chain.expectRefusal("unknown rules", newRun(adopting), ErrInvalid)
}
