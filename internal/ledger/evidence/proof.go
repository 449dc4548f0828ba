package evidence

import (
	"fmt"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/proof"
)

// ProvenRun describes a valid proof.
type ProvenRun struct {
	proof.Claim
	HeaderHashes []block.Hash
}

// VerifyProof verifies a proof for the headers that it names itself.
func VerifyProof(encoded []byte) (ProvenRun, error) {
	description, err := proof.Describe(encoded)
	if err != nil {
		return ProvenRun{}, err
	}
	claim, err := proof.NewVerifier().Verify(description.HeaderHashes, encoded)
	return ProvenRun{Claim: claim, HeaderHashes: description.HeaderHashes}, err
}

// CheckCoverage returns an error unless the proof covers the header with headerHash.
func (r *ProvenRun) CheckCoverage(headerHash block.Hash) error {
	if !slices.Contains(r.HeaderHashes, headerHash) {
		return fmt.Errorf("the proof does not cover the header with hash %s", headerHash)
	}
	return nil
}
