package chain

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// MaxAssetScale is the greatest number of decimal places with which one whole unit is still an amount.
const MaxAssetScale = 18

// assetCodePattern admits only text that needs no quoting in CSV or JSON, and that no spreadsheet takes for a formula.
var assetCodePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,15}$`)

// Assets is a configuration's list of assets, by block.AssetID. An empty one has the genesis asset without a code.
type Assets []*wire.AssetConfig

// ListAssets returns the assets of config.
func ListAssets(config *wire.Config) Assets { return config.GetAssets() }

// Count includes the genesis asset.
func (a Assets) Count() int { return max(len(a), 1) }

// Get returns nil for an asset that the list lacks.
func (a Assets) Get(asset block.AssetID) *wire.AssetConfig {
	if int(asset) >= len(a) {
		return nil
	}
	return a[asset]
}

// Find returns the asset with code in any letter case. The empty code names the genesis asset.
func (a Assets) Find(code string) (_ block.AssetID, exists bool) {
	if code == "" {
		return block.GenesisAsset, true
	}
	// The lengths differ if code has a character outside ASCII that folds to one inside.
	index := slices.IndexFunc(a, func(asset *wire.AssetConfig) bool {
		return len(asset.GetCode()) == len(code) && strings.EqualFold(asset.GetCode(), code)
	})
	return block.AssetID(max(index, 0)), index >= 0
}

// ValidateAsset checks the code and the scale of a new asset.
func ValidateAsset(asset *wire.AssetConfig) error {
	switch {
	case !assetCodePattern.MatchString(asset.GetCode()):
		return fmt.Errorf(`the asset's code is %.40q, expected 1 to 16 letters, digits, "_", "-" or ".", starting with a letter or a digit`, asset.GetCode())
	case asset.GetScale() > MaxAssetScale:
		return fmt.Errorf("scale is %d, expected 0 to %d", asset.GetScale(), MaxAssetScale)
	}
	return nil
}

func validateAssets(assets Assets) error {
	if err := checkCount("assets", assets.Count(), 1, block.MaxAssetCount); err != nil {
		return err
	}
	for index, asset := range assets {
		if index == int(block.GenesisAsset) && proto.Size(asset) == 0 {
			continue
		}
		if err := ValidateAsset(asset); err != nil {
			return err
		}
		if first, _ := assets.Find(asset.GetCode()); int(first) != index {
			return fmt.Errorf("the asset code %q is used twice", asset.GetCode())
		}
	}
	return nil
}

// checkAssetsKept lets a change only add assets, and give a code to a genesis asset without one.
func checkAssetsKept(before, after *wire.Config) error {
	for index, asset := range before.GetAssets() {
		if next := ListAssets(after).Get(block.AssetID(index)); asset.GetCode() != "" && !proto.Equal(asset, next) {
			return fmt.Errorf("asset %d changes from {%v} to {%v}, but an asset is permanent", index, asset, next)
		}
	}
	return nil
}

// NameLostAssets adds to config each asset that has accounts and whose configuration is lost. A new asset would inherit those.
func (v *View) NameLostAssets(config *wire.Config) {
	for shard := range v.Shards {
		for asset := len(config.GetAssets()); asset < len(v.Shards[shard].assets); asset++ {
			named := new(wire.AssetConfig)
			if asset != int(block.GenesisAsset) {
				named.Code = fmt.Sprint("lost-asset-", asset)
			}
			config.Assets = append(config.Assets, named)
		}
	}
}
