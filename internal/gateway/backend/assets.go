package backend

import (
	"context"
	"sync"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
)

// ListAssets includes the asset of every account up to the node's height.
func (l *Ledger) ListAssets() chain.Assets { return chain.ListAssets(l.GetConfig()) }

// NewAssetFinder returns a function that resolves the asset fields of one call. It calls an asset unknown, with
// connect.CodeInvalidArgument, only after it has brought the node's view up to date, which it does at most once.
func (l *Ledger) NewAssetFinder(ctx context.Context) func(code string) (block.AssetID, error) {
	catchUp := sync.OnceValues(func() (block.Height, error) { return l.ReadCurrentHeight(ctx) })
	return func(code string) (block.AssetID, error) {
		if asset, exists := l.ListAssets().Find(code); exists {
			return asset, nil
		}
		if _, err := catchUp(); err != nil {
			return 0, err
		}
		if err := version.RequireActive(chain.GetActiveVersion(l.GetConfig()), version.V5, "asset"); err != nil {
			return 0, err
		}
		asset, exists := l.ListAssets().Find(code)
		if !exists {
			return 0, connect.Errorf(connect.CodeInvalidArgument, "asset %.40q does not exist: 'pollard asset create' adds one", code)
		}
		return asset, nil
	}
}
