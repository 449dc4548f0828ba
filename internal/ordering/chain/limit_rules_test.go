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

func TestChangeOfTheOffsetRecordsTheEndedOne(t *testing.T) {
	for activeVersion, expectedCount := range map[uint32]int{version.V5: 0, version.V6: 2} {
		chain := newTestChain(t)
		chain.state.Config.ActiveVersion, chain.follower.Config.ActiveVersion = activeVersion, activeVersion
		for _, rules := range []*block.LimitRules{firstRules, secondRules} {
			change := chain.buildConfigChange(func(c *wire.Config) { c.LimitRules = rules.GetEncoding() })
			chain.expectEvents(change, 1)
			chain.expectEvents(change, 0)
		}
		chain.expectEvents(chain.buildConfigChange(func(c *wire.Config) { c.EndedUtcOffsets = nil }), 1)
		ended := chain.follower.Config.GetEndedUtcOffsets()
		if len(ended) != expectedCount {
			t.Fatalf("in version %d, the ended offsets are %v, expected %d", activeVersion, ended, expectedCount)
		}
		for index, offset := range ended {
			if offset.GetMinutes() != int32(60*index) || offset.GetEndedAt() != uint64(chain.state.GetNewestTime()) {
				t.Errorf("ended offset %d is %v, expected %d minutes until %d", index, offset, 60*index, chain.state.GetNewestTime())
			}
		}
	}
}
