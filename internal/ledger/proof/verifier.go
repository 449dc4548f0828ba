package proof

import (
	"crypto/ed25519"
	"fmt"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// Verifier checks proofs. It is stateless, deterministic and safe for concurrent use.
type Verifier interface {
	// Verify succeeds only if the headers that proof covers start with headerHashes, which must not be empty. A
	// proof of a run also proves each prefix, which a leader needs when it has adopted only a part of the run.
	Verify(headerHashes []block.Hash, proof []byte) (Claim, error)
}

// NewVerifier returns the Verifier for the proofs of NewProver.
func NewVerifier() Verifier { return delayVerifier{} }

type delayVerifier struct{}

func (delayVerifier) Verify(headerHashes []block.Hash, encoded []byte) (Claim, error) {
	decoded, err := decodeProof(encoded)
	if err != nil {
		return Claim{}, err
	}
	if count := len(headerHashes); count == 0 || count > decoded.BlockCount || !slices.Equal(decoded.HeaderHashes[:count], headerHashes) {
		return Claim{}, fmt.Errorf("proof covers other headers: %d, starting with %s", len(decoded.HeaderHashes), decoded.HeaderHashes[0])
	}
	if !ed25519.Verify(decoded.PublicKey, encoded[:len(encoded)-ed25519.SignatureSize], decoded.signature[:]) {
		return Claim{}, fmt.Errorf("proof signature does not match key %x", []byte(decoded.PublicKey))
	}
	if err := verifyDelay(decoded.computeSeed(), decoded.Iterations, &decoded.delayResult); err != nil {
		return Claim{}, fmt.Errorf("verify delay function: %w", err)
	}
	return decoded.Claim, nil
}
