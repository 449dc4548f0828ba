package backend

import (
	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
)

// ListAssets includes the asset of every account up to the node's height.
func (l *Ledger) ListAssets() chain.Assets { return chain.ListAssets(l.GetConfig()) }

// FindAsset resolves an asset field. The error for an unknown code has connect.CodeInvalidArgument.
func (c *ViewChecker) FindAsset(code string) (asset block.AssetID, _ error) {
	err := c.Require(
		func(view *chain.View) (exists bool) {
			asset, exists = chain.ListAssets(view.Config).Find(code)
			return exists
		},
		func(confirmed ConfirmedView) error {
			if err := version.RequireActive(chain.GetActiveVersion(confirmed.Config), version.V5, "asset"); err != nil {
				return err
			}
			return connect.Errorf(connect.CodeInvalidArgument, "asset %.40q does not exist: 'pollard asset create' adds one", code)
		})
	return asset, err
}
