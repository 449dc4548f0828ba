package admin

import (
	"context"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// CreateAsset implements pollard.v1.AdminService. An asset is permanent, so no late call can undo another.
func (s *Service) CreateAsset(ctx context.Context, request *pollardv1.CreateAssetRequest) (*pollardv1.ChangeResponse, error) {
	asset := &wire.AssetConfig{Code: request.GetCode(), Scale: request.GetScale()}
	if err := chain.ValidateAsset(asset); err != nil {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "%v", err)
	}
	return s.changeConfig(ctx, "create the asset "+asset.GetCode(), func(config *wire.Config) error {
		if err := version.RequireActive(chain.GetActiveVersion(config), version.V5, "an asset"); err != nil {
			return err
		}
		return addAsset(config, asset, request.GetGenesis())
	})
}

// addAsset leaves config as it is if that has the asset.
func addAsset(config *wire.Config, asset *wire.AssetConfig, isGenesis bool) error {
	assets := chain.ListAssets(config)
	id, exists := assets.Find(asset.GetCode())
	switch existing, genesisCode := assets.Get(id), assets.Get(block.GenesisAsset).GetCode(); {
	case exists && existing.GetScale() != asset.GetScale():
		return connect.Errorf(connect.CodeAlreadyExists, "the asset %s exists with scale %d, which is permanent", existing.GetCode(), existing.GetScale())
	case exists && isGenesis && id != block.GenesisAsset:
		return connect.Errorf(connect.CodeAlreadyExists, "the asset %s exists, and is not the genesis asset", existing.GetCode())
	case exists:
		return nil
	case isGenesis && genesisCode != "":
		return connect.Errorf(connect.CodeAlreadyExists, "the genesis asset has the code %s, which is permanent", genesisCode)
	case !isGenesis && assets.Count() == block.MaxAssetCount:
		return connect.Errorf(connect.CodeFailedPrecondition, "the ledger has %d assets, which is the limit", block.MaxAssetCount)
	}
	if len(config.GetAssets()) == 0 {
		config.Assets = []*wire.AssetConfig{{}}
	}
	if isGenesis {
		config.Assets[block.GenesisAsset] = asset
	} else {
		config.Assets = append(config.Assets, asset)
	}
	return nil
}
