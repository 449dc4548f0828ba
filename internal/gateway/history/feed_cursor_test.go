package history

import (
	"strings"
	"testing"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// restoredChain has the chain hash {1} at every height.
type restoredChain struct {
	backend.Chain
	view *chain.View
}

func (c restoredChain) View() *chain.View                        { return c.view }
func (c restoredChain) ReadIndex(done func(block.Height, error)) { done(c.view.Height, nil) }

func (c restoredChain) ListEntries(first block.Height, _ int, _ bool, done func([]client.ChainRecord, error)) {
	done([]client.ChainRecord{{Entry: block.Entry{Height: first, ChainHash: block.Hash{1}}}}, nil)
}

func TestCursorAboveARestoreIsRefusedWithTheRestoredHeight(t *testing.T) {
	view := &chain.View{Height: 72, ChainHash: block.Hash{1}, Config: &wire.Config{ActiveVersion: version.Max, Generations: []*wire.Generation{
		{Number: 4, ParentHeight: 20}, {Number: 9, ParentHeight: 68, Siblings: []*wire.Generation{{Number: 7, ParentHeight: 50}}},
	}}}
	ctx, _ := startCallOnSmallNode(t)
	service := NewService(&backend.Ledger{Chain: restoredChain{view: view}})
	for _, test := range []struct {
		cursor       string
		expectedCode connect.Code
		expectedText string
	}{
		{newFeedCursor(view, 70, block.Hash{1}).String(), 0, ""},
		{"v1-68-0100000000000000-g4", 0, ""},
		{"v1-70-0100000000000000", 0, ""}, // Generation 9 may have issued it before cluster version 5.
		{"v1-70-0200000000000000-g4", connect.CodeFailedPrecondition, "restored at height 68"},
		{"v1-90-0200000000000000-g4", connect.CodeFailedPrecondition, "restored at height 68"},
		{"v1-90-0200000000000000", connect.CodeFailedPrecondition, "restored at height 20"},
		{"v1-60-0200000000000000-g7", connect.CodeFailedPrecondition, "restored at height 50"},
		{"v1-60-0200000000000000-g4", connect.CodeInvalidArgument, "does not belong to this chain"},
		{newFeedCursor(view, 70, block.Hash{2}).String(), connect.CodeInvalidArgument, "does not belong to this chain"},
		{newFeedCursor(view, 90, block.Hash{1}).String(), connect.CodeOutOfRange, "in the future"},
		{"v1-70-01", connect.CodeInvalidArgument, "malformed"},
		{"v1-70-0100000000000000-g", connect.CodeInvalidArgument, "malformed"},
	} {
		_, _, err := service.resolveCursor(ctx, test.cursor)
		if (err == nil) != (test.expectedCode == 0) || err != nil && (connect.CodeOf(err) != test.expectedCode || !strings.Contains(err.Error(), test.expectedText)) {
			t.Errorf("cursor %s gives error %v, expected %v with %q", test.cursor, err, test.expectedCode, test.expectedText)
		}
	}
	view.Config.ActiveVersion = version.V4
	if cursor := newFeedCursor(view, 70, block.Hash{1}).String(); cursor != "v1-70-0100000000000000" {
		t.Errorf("the cursor in cluster version 4 is %s, expected one without a generation", cursor)
	}
}
