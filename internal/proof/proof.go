// Package proof creates and verifies the proof of a run of blocks: a verifiable delay function of their
// header hashes, signed by a prover. The delay function shows effort. Only the signature says that the
// blocks are correct, so a caller signs nothing that it has not re-executed.
package proof

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/codec"
)

const (
	formatVersion = 1
	seedDomain    = "pollard proof seed"
	// MaxIterations is several hundred times the count of the longest proof time.
	MaxIterations = 1 << 30
)

// Claim is what a valid proof establishes. The caller decides whether the key and the count are acceptable.
type Claim struct {
	PublicKey  ed25519.PublicKey
	Iterations uint64
}

// Description is the content of a proof.
type Description struct {
	Claim
	// HeaderHashes are the blocks that the proof covers, in order.
	HeaderHashes []block.Hash
	// Duration is the time that the prover measured, in whole microseconds.
	Duration time.Duration
}

// signedProof is encoded as the statement, the duration, the delay result, and a signature of all these.
type signedProof struct {
	Description
	delayResult
	signature [ed25519.SignatureSize]byte
}

// Describe decodes a proof without verifying it.
func Describe(encoded []byte) (Description, error) {
	decoded, err := decodeProof(encoded)
	if err != nil {
		return Description{}, err
	}
	return decoded.Description, nil
}

func (d *Description) appendStatement(buffer []byte) []byte {
	buffer = append(append(buffer, formatVersion), d.PublicKey...)
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, d.Iterations), uint64(len(d.HeaderHashes)))
	for _, hash := range d.HeaderHashes {
		buffer = append(buffer, hash[:]...)
	}
	return buffer
}

// computeSeed covers the key too, so that one prover cannot sign the work of another.
func (d *Description) computeSeed() delaySeed {
	return sha256.Sum256(d.appendStatement([]byte(seedDomain)))
}

func encodeProof(key ed25519.PrivateKey, description *Description, result *delayResult) []byte {
	microseconds := min(max(description.Duration.Microseconds(), 0), math.MaxInt32)
	buffer := binary.AppendUvarint(description.appendStatement(nil), uint64(microseconds))
	buffer = append(append(buffer, result.output[:]...), result.certificate[:]...)
	buffer = binary.AppendUvarint(buffer, result.challengeNonce)
	return append(buffer, ed25519.Sign(key, buffer)...)
}

func decodeProof(encoded []byte) (*signedProof, error) {
	reader, decoded := codec.NewReader(encoded), new(signedProof)
	reader.ReadVersion(formatVersion)
	decoded.PublicKey = make(ed25519.PublicKey, ed25519.PublicKeySize)
	reader.ReadFixed(decoded.PublicKey)
	decoded.Iterations = uint64(reader.ReadBounded("iteration count", MaxIterations))
	decoded.HeaderHashes = make([]block.Hash, reader.ReadCount("block count", block.MaxRunBlocks))
	if decoded.Iterations == 0 || len(decoded.HeaderHashes) == 0 {
		reader.Failf("iteration count is %d and block count is %d, expected both positive", decoded.Iterations, len(decoded.HeaderHashes))
	}
	for index := range decoded.HeaderHashes {
		reader.ReadFixed(decoded.HeaderHashes[index][:])
	}
	decoded.Duration = time.Duration(reader.ReadBounded("duration in microseconds", math.MaxInt32)) * time.Microsecond
	reader.ReadFixed(decoded.output[:])
	reader.ReadFixed(decoded.certificate[:])
	decoded.challengeNonce = reader.ReadUvarint()
	reader.ReadFixed(decoded.signature[:])
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode proof: %w", err)
	}
	return decoded, nil
}
