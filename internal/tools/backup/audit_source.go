package backup

import (
	"context"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/tools/audit"
)

type archivedSource struct {
	audit.Source
	height block.Height
	reader *location.Reader
}

// WrapSource returns a source that reads blocks from head as far as it reaches, and all else from cluster.
func WrapSource(head *location.Head, cluster audit.Source) audit.Source {
	return archivedSource{Source: cluster, height: head.Height, reader: head.NewReader()}
}

func (s archivedSource) ListRawBlocks(ctx context.Context, fromHeight uint64, limit uint32) ([]*pollardv1.RawBlock, error) {
	if first := block.Height(fromHeight); first <= s.height {
		return s.reader.ListBlocks(ctx, first, first+block.Height(limit)-1)
	}
	return s.Source.ListRawBlocks(ctx, fromHeight, limit)
}
