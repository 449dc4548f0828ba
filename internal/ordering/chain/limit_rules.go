package chain

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// GetLimitRules decodes the rules of a configuration that the chain has accepted.
func GetLimitRules(config *wire.Config) *block.LimitRules {
	rules, err := block.DecodeLimitRules(config.GetLimitRules())
	if err != nil {
		panic(fmt.Sprintf("config %d: %v", config.GetVersion(), err))
	}
	return rules
}

func validateLimitRules(config *wire.Config) error {
	if len(config.GetLimitRules()) > 0 && GetActiveVersion(config) < version.V5 {
		return fmt.Errorf("limit_rules need cluster version %d", version.V5)
	}
	_, err := block.DecodeLimitRules(config.GetLimitRules())
	return err
}

// checkLimitRulesChange requires valid configurations. It keeps a version from naming two sets of rules.
func checkLimitRulesChange(before, after *wire.Config) error {
	if bytes.Equal(before.GetLimitRules(), after.GetLimitRules()) {
		return nil
	}
	if actual, expected := GetLimitRules(after).GetID().Version, GetLimitRules(before).GetID().Version+1; actual != expected {
		return fmt.Errorf("limit_rules have version %d, expected %d", actual, expected)
	}
	return nil
}

// recordEndedOffset adds the current UTC offset to next if that replaces it at timestamp, so that a day that has ended keeps its bounds.
func (v *View) recordEndedOffset(next *wire.Config, timestamp block.Timestamp) {
	if GetActiveVersion(v.Config) < version.V6 || bytes.Equal(v.Config.GetLimitRules(), next.GetLimitRules()) {
		return
	}
	offset := GetLimitRules(v.Config).GetOffset()
	// Before the first block and the first midnight, no day has ended, and the new offset applies from the genesis on.
	isUnused := v.Height == 0 && offset.GetDay(v.Timestamp) == offset.GetDay(timestamp)
	if offset != GetLimitRules(next).GetOffset() && !isUnused {
		next.EndedUtcOffsets = append(slices.Clip(next.EndedUtcOffsets), &wire.EndedUtcOffset{Minutes: int32(offset), EndedAt: uint64(timestamp)})
	}
}

// CheckLimitRules checks the rules that the block of header adopts, if any. The block may precede later changes of config, which
// keeps no earlier version.
func CheckLimitRules(config *wire.Config, header *block.Header) error {
	if header.Rules == (block.RulesID{}) {
		return nil
	}
	if newest := GetLimitRules(config).GetID(); header.Rules.Version >= newest.Version && header.Rules != newest {
		return fmt.Errorf("%w: the block adopts the limit rules %v, but the chain has %v", ErrInvalid, header.Rules, newest)
	}
	return nil
}
