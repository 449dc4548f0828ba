package audit

import (
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/evidence"
	"github.com/pollard-pay/pollard/internal/ledger/proof"
)

func TestProofMayCoverALaterBlockThatWasNeverOrdered(t *testing.T) {
	source := newFakeSource(t, 4)
	hash := source.Blocks[2].Header.Hash()
	source.raw[2].Proof = proof.Prove(proverKey, []block.Hash{hash, {1}}, testIterations)
	if _, err := Run(t.Context(), source, Options{}); err != nil {
		t.Error(err)
	}
	if run, err := evidence.VerifyProof(source.raw[2].GetProof()); err != nil || run.CheckCoverage(hash) != nil {
		t.Errorf("the proof covers %v and has error %v, expected %s", run.HeaderHashes, err, hash)
	}
}
