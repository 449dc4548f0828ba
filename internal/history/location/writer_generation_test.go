package location

import (
	"maps"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestUploadAcrossARestoreRecordsItsHeight(t *testing.T) {
	writer := &Writer{Generation: 5, state: new(chain.State)}
	restored := &wire.Config{Generations: []*wire.Generation{{Number: 5, ParentHeight: 1000}}}
	for _, commit := range []struct {
		config                 *wire.Config
		height, expectedHeight block.Height
	}{{new(wire.Config), 900, 900}, {restored, 1100, 1000}, {restored, 1200, 1000}} {
		writer.state.Config, writer.Next.Height = commit.config, commit.height
		writer.recordGeneration()
		expected := map[block.Generation]block.Height{5: commit.expectedHeight}
		if !maps.Equal(writer.Next.Restores, expected) {
			t.Errorf("at height %d the restores are %v, expected %v", commit.height, writer.Next.Restores, expected)
		}
	}
}
