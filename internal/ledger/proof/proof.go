package proof

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/codec"
)

const (
	formatVersion = 3
	// keyedFormatVersion is the format whose delay function also has the prover's key as input. It is only verified.
	keyedFormatVersion = 1
	seedDomain         = "pollard proof seed"
	// MaxIterations is several hundred times the count of the longest proof time.
	MaxIterations = 1 << 30
)

// Claim is what a valid proof establishes. The caller decides whether the key and the count are acceptable.
type Claim struct {
	PublicKey  ed25519.PublicKey
	Iterations uint64
	// BlockCount is the number of blocks that the proof covers.
	BlockCount int
}

// Description is the content of a proof.
type Description struct {
	Claim
	// HeaderHashes are the blocks that the proof covers, in order.
	HeaderHashes []block.Hash
	// Duration is the time that the provers of this evaluation measured, in whole microseconds.
	Duration time.Duration
	version  uint8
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

func (d *Description) appendStatement(buffer []byte, publicKey ed25519.PublicKey) []byte {
	buffer = append(append(buffer, d.version), publicKey...)
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, d.Iterations), uint64(len(d.HeaderHashes)))
	for _, hash := range d.HeaderHashes {
		buffer = append(buffer, hash[:]...)
	}
	return buffer
}

// computeSeed omits the prover's key, so that one prover can continue the evaluation of another.
func (d *Description) computeSeed() delaySeed {
	var publicKey ed25519.PublicKey
	if d.version == keyedFormatVersion {
		publicKey = d.PublicKey
	}
	return sha256.Sum256(d.appendStatement([]byte(seedDomain), publicKey))
}

func encodeProof(key ed25519.PrivateKey, description *Description, result *delayResult) []byte {
	microseconds := min(max(description.Duration.Microseconds(), 0), math.MaxInt32)
	buffer := binary.AppendUvarint(description.appendStatement(nil, description.PublicKey), uint64(microseconds))
	buffer = append(append(buffer, result.output[:]...), result.certificate[:]...)
	buffer = binary.AppendUvarint(buffer, result.challengeNonce)
	return append(buffer, ed25519.Sign(key, buffer)...)
}

func decodeProof(encoded []byte) (*signedProof, error) {
	reader, decoded := codec.NewReader(encoded), new(signedProof)
	decoded.version = reader.ReadUint8()
	if decoded.version != formatVersion && decoded.version != keyedFormatVersion {
		reader.Failf("format version is %d, expected %d or %d", decoded.version, keyedFormatVersion, formatVersion)
	}
	decoded.PublicKey = make(ed25519.PublicKey, ed25519.PublicKeySize)
	reader.ReadFixed(decoded.PublicKey)
	decoded.Iterations = uint64(reader.ReadBounded("iteration count", MaxIterations))
	decoded.BlockCount = reader.ReadCount("block count", block.MaxRunBlocks)
	decoded.HeaderHashes = make([]block.Hash, decoded.BlockCount)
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
