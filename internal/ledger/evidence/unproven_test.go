package evidence

import "testing"

func TestEvidenceOfABlockWithoutAProofRestsOnTheChainHash(t *testing.T) {
	chain, e := newBlockEvidence(t)
	e.Path, e.Proof = proveForPayer(chain.Blocks[testHeight-1].Body, 0), nil
	_, err := Verify(e.Encode(), chain.GetChainHash(anchorHeight))
	requireNoError(t, err)
	e.Entry.Header.TotalMoney++
	if _, err := Verify(e.Encode(), chain.GetChainHash(anchorHeight)); err == nil {
		t.Error("the evidence of an altered header verifies")
	}
}
