package evidence

import (
	"bytes"
	"crypto/ed25519"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/ledger/ledgertest"
	"github.com/pollard-pay/pollard/internal/ordering"
	"github.com/pollard-pay/pollard/internal/proof"
)

const testHeight, anchorHeight = 30, 33

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newBlockEvidence returns evidence without a subject, from testHeight to anchorHeight.
func newBlockEvidence(t testing.TB) (*ledgertest.Chain, Evidence) {
	chain := ledgertest.NewChain(t, rand.New(rand.NewPCG(8, 8)).IntN)
	chain.AppendRandomBlocks(anchorHeight)
	entry := chain.Blocks[testHeight-1].Entry
	e := Evidence{
		PreviousChainHash: chain.GetChainHash(testHeight - 1), Entry: entry,
		Proof: proof.Prove(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), []block.Hash{entry.Header.Hash()}, 4),
	}
	for _, later := range chain.Blocks[testHeight:] {
		e.Links = append(e.Links, Link{Timestamp: later.Entry.Timestamp, HeaderHash: later.Header.Hash()})
	}
	return chain, e
}

func TestOperationEvidence(t *testing.T) {
	chain, e := newBlockEvidence(t)
	operations, trusted := chain.Blocks[testHeight-1].Body.Operations, chain.GetChainHash(anchorHeight)
	for position := range operations {
		e.Path = ProveOperation(operations, position)
		fact, err := Verify(e.Encode(), trusted)
		requireNoError(t, err)
		if !bytes.Equal(fact.Operation.AppendEncoding(nil), operations[position].AppendEncoding(nil)) || fact.Height != testHeight || fact.AnchorHeight != anchorHeight {
			t.Fatalf("the evidence shows %+v, expected %+v", fact, operations[position])
		}
	}
	encoded := e.Encode()
	if _, err := Verify(encoded, chain.GetChainHash(anchorHeight-1)); err == nil {
		t.Error("the evidence verifies against another height's chain hash")
	}
	for offset := range encoded {
		encoded[offset] ^= 0x20
		if _, err := Verify(encoded, trusted); err == nil {
			t.Errorf("a change of byte %d of %d is accepted", offset, len(encoded))
		}
		encoded[offset] ^= 0x20
	}
}

func TestAccountEvidence(t *testing.T) {
	chain, blockEvidence := newBlockEvidence(t)
	genesis := ordering.EncodeGenesisCommitment(chain.Genesis)
	shard := blockEvidence.Entry.Header.Shard
	for trusted, e := range map[block.Hash]Evidence{chain.GetChainHash(anchorHeight): blockEvidence, chain.ChainID: {Genesis: genesis}} {
		state := ledgertest.NewGenesisState(shard)
		for _, ordered := range chain.Blocks[:e.Entry.Height] {
			if ordered.Header.Shard == shard {
				requireNoError(t, state.ApplyBody(ordered.Body, nil))
			}
		}
		for index := range state.AccountCount() {
			e.Account = block.NewAccountID(shard, index, ledgertest.ShardCount)
			var err error
			e.Path, err = state.ProveAccount(e.Account)
			requireNoError(t, err)
			if bytes.Contains(e.Encode(), chain.Genesis.GetSaltKey()) {
				t.Fatalf("the evidence of account %d at height %d contains the salt key", e.Account, e.Entry.Height)
			}
			fact, err := Verify(e.Encode(), trusted)
			requireNoError(t, err)
			if expected := chain.Snapshots[e.Entry.Height].Accounts[e.Account]; fact.Account != expected.Account || fact.AccountID != e.Account {
				t.Fatalf("the evidence shows %+v, expected %+v", fact, expected)
			}
		}
		// The path of the last account must not serve for another shard, another leaf or a missing account.
		for _, e.Account = range []block.AccountID{0, e.Account + 1, block.NewAccountID(shard, 0, ledgertest.ShardCount), e.Account + ledgertest.ShardCount} {
			if _, err := Verify(e.Encode(), trusted); err == nil {
				t.Errorf("the last account's path verifies for account %d", e.Account)
			}
		}
	}
}

func FuzzVerify(f *testing.F) {
	chain, e := newBlockEvidence(f)
	operations := chain.Blocks[testHeight-1].Body.Operations
	e.Path = ProveOperation(operations, 0)
	expected, err := Verify(e.Encode(), chain.GetChainHash(anchorHeight))
	requireNoError(f, err)
	f.Add(e.Encode())
	e.Genesis = ordering.EncodeGenesisCommitment(chain.Genesis)
	f.Add(e.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if fact, err := Verify(data, chain.GetChainHash(anchorHeight)); err == nil && !reflect.DeepEqual(fact, expected) {
			t.Fatalf("altered evidence shows %+v", fact)
		}
	})
}
