package audit

import (
	"context"
	"testing"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/ledgertest"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
)

// buildBase returns a base at height whose shards have the blocks up to endHeight.
func (s *fakeSource) buildBase(height, endHeight block.Height) *Base {
	chainState := chain.NewState(s.Genesis)
	for _, raw := range s.raw[:height] {
		decoded, err := location.DecodeBlock(raw, ledgertest.ShardCount, new(block.BodyDecoder))
		if config := decoded.Record.GetConfig(); config != nil {
			config.ActiveVersion, config.Placements = version.Max, s.Genesis.GetConfig().GetPlacements()
		}
		if err == nil {
			err = decoded.Replay(chainState)
		}
		if err != nil {
			s.t.Fatal(err)
		}
	}
	base := &Base{Chain: &chain.Snapshot{View: &chainState.View, Inboxes: map[block.ShardID][]block.InboxSegment{}}, EndHeight: endHeight}
	for shard, inbox := range s.Snapshots[height].Inboxes {
		base.Chain.Inboxes[block.ShardID(shard)] = inbox
	}
	base.ReadShard = func(_ context.Context, shard block.ShardID) (shardState *state.State, entry block.Entry, _ error) {
		builder := state.NewBuilder(ledgertest.NewGenesisState(shard), s.ChainID, 0, 0, block.Hash{})
		for _, ordered := range s.Blocks[:endHeight] {
			if ordered.Header.Shard != shard {
				continue
			}
			if _, err := builder.ReplayBlock(&ordered.Header, ordered.EncodedBody); err != nil {
				return nil, entry, err
			}
			shardState, entry = builder.State(), ordered.Entry
		}
		if shardState != nil {
			shardState = shardState.Clone()
		}
		return shardState, entry, nil
	}
	return base
}

func TestHonestChainPassesFromEveryBase(t *testing.T) {
	source := newFakeSource(t, 200)
	for height := block.Height(1); height+5 <= source.Height(); height += 13 {
		base, served := source.buildBase(height, height+5), *source
		served.raw = append(make([]*pollardv1.RawBlock, height), source.raw[height:]...)
		report, err := Run(t.Context(), &served, Options{Base: base, ReadOpeningState: readTestGenesis})
		if err != nil || report.BaseHeight != uint64(height) || report.ProofCount != uint64(source.Height()-height) {
			t.Fatalf("from height %d, the report is %+v with the error %v, expected a proof for each later height", height, report, err)
		}
	}
}

func readTestGenesis(_ context.Context, shard block.ShardID) (*state.State, error) {
	return ledgertest.NewGenesisState(shard), nil
}

func TestBaseOfAnotherStateFails(t *testing.T) {
	source := newFakeSource(t, 60)
	for name, alter := range map[string]func(*Base){
		"an earlier state": func(base *Base) { base.ReadShard = source.buildBase(20, 20).ReadShard },
		"another root": func(base *Base) {
			readShard := base.ReadShard
			base.ReadShard = func(ctx context.Context, shard block.ShardID) (*state.State, block.Entry, error) {
				_, entry, err := readShard(ctx, shard)
				return ledgertest.NewGenesisState(shard), entry, err
			}
		},
		"more money": func(base *Base) { base.Chain.View.Shards[0].TotalMoney++ },
	} {
		base := source.buildBase(30, 35)
		alter(base)
		if _, err := Run(t.Context(), source, Options{Base: base, ReadOpeningState: readTestGenesis}); err == nil {
			t.Errorf("the audit passes with %s", name)
		}
	}
}
