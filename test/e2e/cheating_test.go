package e2e

import (
	"crypto/ed25519"
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/proof"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/test/harness"
)

// Odd accounts are on shard 1 and even ones on shard 0.
var honestPayment = block.Operation{From: 1, To: 2, Amount: 250}

func TestCheatingExecutorGetsNothingOrdered(t *testing.T) {
	t.Parallel()
	running := harness.Start(t, harness.Options{Accounts: 20, Shards: 2})
	for _, node := range running.ListProcesses(wire.RoleNode) {
		node.Kill(t)
	}
	directory := running.LoadDirectory(t)
	e := startExecutor(t, directory.FindProcess("node-1"))
	registeredKey, err := directory.FindProcess("prover-1").LoadProverKey()
	harness.RequireNoError(t, err)

	var inbox []block.InboxSegment
	for range 3 {
		sealed := e.buildBlock(e.states[1], nil, honestPayment)
		inbox = append(inbox, block.InboxSegment{Height: e.finalizeBlock(sealed), Credits: sealed.Outbox[0].Credits})
	}
	e.finalizeBlock(e.buildBlock(e.states[0], inbox[:1]))

	for name, sealed := range buildIncorrectBlocks(e, inbox) {
		if result := e.requestProof(sealed); result.Refusal == nil || len(result.Proof) > 0 {
			t.Errorf("%s: got %+v, expected a refusal", name, result)
		}
	}
	// A prover does not know the inbox, so a consistent execution of another inbox is the orderers' to refuse.
	for name, segment := range map[string]block.InboxSegment{"skipped": inbox[2], "repeated": {Height: inbox[1].Height, Credits: inbox[0].Credits}} {
		sealed := e.buildBlock(e.states[0], []block.InboxSegment{segment})
		if err := e.proposeBlock(sealed, e.requestProof(sealed).Proof); !errors.Is(err, chain.ErrInvalid) {
			t.Errorf("%s segment: got %v, expected %v", name, err, chain.ErrInvalid)
		}
	}
	checkForgedHeadersAndProofs(e, registeredKey)

	if height := e.finalizeBlock(e.buildBlock(e.states[1], nil, honestPayment)); height != 5 {
		t.Errorf("the next honest block has height %d, expected 5", height)
	}
	e.finalizeBlock(e.buildBlock(e.states[0], inbox[1:]))
}

// buildIncorrectBlocks returns blocks whose headers do not follow from their bodies. Shard 0 has consumed inbox[0].
func buildIncorrectBlocks(e *executor, inbox []block.InboxSegment) map[string]*state.SealedBlock {
	// executeWithExtraMoney claims the true old root for an execution in which account 1 has 1 more.
	executeWithExtraMoney := func(operation block.Operation) *state.SealedBlock {
		honest := e.buildBlock(e.states[1], nil, honestPayment)
		sealed := e.buildBlock(state.NewState(e.states[1].SaltKey(), 1, 2, e.states[1].AccountCount(), func(index uint64) state.Account {
			account := e.states[1].GetAccount(index)
			if index == 0 {
				account.Balance++
			}
			return account
		}), nil, operation)
		sealed.Header.OldRoot, sealed.Witness = honest.Header.OldRoot, honest.Witness
		sealed.Header.TotalMoney--
		return sealed
	}
	// replaceSegments keeps the header of a block that consumes the rest of the inbox.
	replaceSegments := func(segments ...block.InboxSegment) *state.SealedBlock {
		sealed := e.buildBlock(e.states[0], inbox[1:])
		sealed.Body.Segments = nil
		for _, segment := range segments {
			sealed.Body.Segments = append(sealed.Body.Segments, block.ConsumedSegment{InboxSegment: segment})
		}
		sealed.EncodedBody = sealed.Body.Encode()
		sealed.Header.BodyHash, sealed.Header.Weight = block.HashBody(sealed.EncodedBody), sealed.Body.Weight()
		return sealed
	}
	redirected := e.buildBlock(e.states[1], nil, honestPayment)
	credits := slices.Clone(redirected.Outbox[0].Credits)
	credits[0].To = 4
	redirected.Outbox = block.Outbox{block.NewSegment(0, credits)}
	redirected.Header.OutboxRoot = redirected.Outbox.ComputeRoot()

	return map[string]*state.SealedBlock{
		"mint":           executeWithExtraMoney(honestPayment),
		"overdraw":       executeWithExtraMoney(block.Operation{From: 1, To: 2, Amount: e.states[1].GetAccount(0).Balance + 1}),
		"skip credit":    replaceSegments(inbox[2]),
		"repeat credit":  replaceSegments(inbox[1], inbox[1], inbox[2]),
		"altered outbox": redirected,
	}
}

func checkForgedHeadersAndProofs(e *executor, registeredKey ed25519.PrivateKey) {
	honest := e.buildBlock(e.states[1], nil, honestPayment)
	honestProof := e.requestProof(honest).Proof
	for field := range reflect.TypeFor[block.Header]().Fields() {
		changed := *honest
		switch value := reflect.ValueOf(&changed.Header).Elem().FieldByIndex(field.Index); {
		case field.Name == "Assets":
			changed.Header.Assets = changed.Header.Assets.Append(1, block.AssetTotals{AccountCount: 1})
		case field.Name == "Rules":
			changed.Header.Rules = block.RulesID{Version: 1, Hash: block.Hash{1}}
		case value.CanUint():
			value.SetUint(value.Uint() ^ 1)
		case value.CanInt():
			value.SetInt(value.Int() + 1)
		case value.Kind() == reflect.String:
			value.SetString("\x01")
		default:
			value.Bytes()[0] ^= 1
		}
		if e.proposeBlock(&changed, honestProof) == nil {
			e.t.Errorf("a header with a changed %s was accepted", field.Name)
		}
	}
	hashes, iterations := []block.Hash{honest.Header.Hash()}, e.chain.View().Config.GetProofIterations()
	for name, forged := range map[string][]byte{
		"empty":        nil,
		"foreign":      e.requestProof(e.buildBlock(e.states[1], nil, honestPayment)).Proof,
		"too cheap":    proof.Prove(registeredKey, hashes, iterations-1),
		"unregistered": proof.Prove(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), hashes, iterations),
	} {
		if err := e.proposeBlock(honest, forged); !errors.Is(err, chain.ErrInvalidProof) {
			e.t.Errorf("%s proof: got %v, expected %v", name, err, chain.ErrInvalidProof)
		}
	}
}
