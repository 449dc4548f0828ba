package evidence

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/ledgertest"
	"github.com/pollard-pay/pollard/internal/ledger/proof"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
)

const testHeight, anchorHeight = 30, 33

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func proveForPayer(body *block.Body, position int) []byte {
	path, _ := ProveOperation(body, position, Recipient{IsPayer: true})
	return path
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
		e.Path = proveForPayer(chain.Blocks[testHeight-1].Body, position)
		fact, err := Verify(e.Encode(), trusted)
		requireNoError(t, err)
		expected := operations[position].Redact(e.Entry.Header.Format)
		if !bytes.Equal(fact.Operation.AppendEncoding(nil), expected.AppendEncoding(nil)) || fact.Height != testHeight || fact.AnchorHeight != anchorHeight {
			t.Fatalf("the evidence shows %+v, expected %+v", fact, expected)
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

// Whoever guesses a whole block correctly can compute all that does not depend on the chain's salt key.
func TestEvidenceConfirmsNoGuessOfAnotherPayment(t *testing.T) {
	const balance = 0x123456789a
	sealBlock := func(key state.SaltKey) *state.SealedBlock {
		shardState := state.NewState(key, 1, 2, 4, func(uint64) state.Account { return state.Account{Balance: balance} })
		builder := state.NewBuilder(shardState, block.Hash{1}, 1, 0, block.Hash{})
		builder.OpenBlock(100)
		builder.ConsumeSegment(block.InboxSegment{Height: 1, Credits: []block.Credit{{ID: block.OperationID{9}, From: 2, To: 3, Amount: 5}}})
		for index := range byte(4) {
			builder.Execute(&block.Operation{ID: block.OperationID{15: index + 1}, From: 1, To: 2, Amount: 250})
		}
		return builder.Seal()
	}
	actual, guessed := sealBlock(state.SaltKey{1}), sealBlock(state.SaltKey{2})
	encoded := (&Evidence{Entry: block.Entry{Header: actual.Header}, Path: proveForPayer(actual.Body, 0)}).Encode()

	_, neighborSalt, _ := block.ProveOperation(actual.Body, 1)
	_, _, siblings := block.ProveOperation(guessed.Body, 0)
	for name, value := range map[string][]byte{
		"the block's salt": actual.Body.Salt[:], "the salt of another operation": neighborSalt, "the body's hash": actual.Header.BodyHash[:],
		"a guessed leaf": siblings[0][:], "a guessed subtree": siblings[1][:], "a guessed operations root": guessed.Header.OperationsRoot[:],
		"a guessed outbox root": guessed.Header.OutboxRoot[:], "a guessed inbox hash": guessed.Header.InboxHash[:],
		"the shard's total money": binary.LittleEndian.AppendUint64(nil, actual.Header.TotalMoney),
	} {
		if bytes.Contains(encoded, value) {
			t.Errorf("the evidence contains %s", name)
		}
	}
}

// The file is a chain hash and a transfer's evidence from the first release, whose blocks had no salt.
func TestEvidenceOfUnsaltedBlockVerifies(t *testing.T) {
	content, err := os.ReadFile(filepath.Join("testdata", "format-1.bin"))
	requireNoError(t, err)
	chainHash, encoded := block.Hash(content), content[len(block.Hash{}):]
	fact, err := Verify(encoded, chainHash)
	requireNoError(t, err)
	if fact.Operation == nil || fact.Height != testHeight {
		t.Errorf("the evidence shows %+v, expected an operation at height %d", fact, testHeight)
	}
}

func TestAccountEvidence(t *testing.T) {
	testChain, blockEvidence := newBlockEvidence(t)
	genesis := chain.EncodeGenesisCommitment(testChain.Genesis)
	shard := blockEvidence.Entry.Header.Shard
	for trusted, e := range map[block.Hash]Evidence{testChain.GetChainHash(anchorHeight): blockEvidence, testChain.ChainID: {Genesis: genesis}} {
		state := ledgertest.NewGenesisState(shard)
		for _, ordered := range testChain.Blocks[:e.Entry.Height] {
			if ordered.Header.Shard == shard {
				requireNoError(t, state.ApplyBody(ordered.Body, nil))
			}
		}
		for index := range state.AccountCount() {
			e.Account = block.NewAccountID(shard, index, ledgertest.ShardCount)
			var err error
			e.Path, err = state.ProveAccount(e.Account)
			requireNoError(t, err)
			if bytes.Contains(e.Encode(), testChain.Genesis.GetSaltKey()) {
				t.Fatalf("the evidence of account %d at height %d contains the salt key", e.Account, e.Entry.Height)
			}
			fact, err := Verify(e.Encode(), trusted)
			requireNoError(t, err)
			if expected := testChain.Snapshots[e.Entry.Height].Accounts[e.Account]; fact.Account != expected.Account || fact.AccountID != e.Account {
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
	testChain, e := newBlockEvidence(f)
	e.Path = proveForPayer(testChain.Blocks[testHeight-1].Body, 0)
	expected, err := Verify(e.Encode(), testChain.GetChainHash(anchorHeight))
	requireNoError(f, err)
	f.Add(e.Encode())
	e.Genesis = chain.EncodeGenesisCommitment(testChain.Genesis)
	f.Add(e.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if fact, err := Verify(data, testChain.GetChainHash(anchorHeight)); err == nil && !reflect.DeepEqual(fact, expected) {
			t.Fatalf("altered evidence shows %+v", fact)
		}
	})
}
