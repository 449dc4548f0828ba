package location

import "github.com/pollard-pay/pollard/internal/platform/wire"

// AssetSettings is a wire.AssetConfig in a manifest.
type AssetSettings struct {
	Code  string
	Scale uint32
}

// ListAssetSettings returns the value of Settings.Assets. It is nil for only a genesis asset without a code.
func ListAssetSettings[Asset interface {
	GetCode() string
	GetScale() uint32
}](assets []Asset) (settings []AssetSettings) {
	if len(assets) == 1 && assets[0].GetCode() == "" {
		return nil
	}
	for _, asset := range assets {
		settings = append(settings, AssetSettings{Code: asset.GetCode(), Scale: asset.GetScale()})
	}
	return settings
}

// ListAssets returns the value of wire.Config.Assets.
func (s *Settings) ListAssets() (assets []*wire.AssetConfig) {
	for _, asset := range s.Assets {
		assets = append(assets, &wire.AssetConfig{Code: asset.Code, Scale: asset.Scale})
	}
	return assets
}
