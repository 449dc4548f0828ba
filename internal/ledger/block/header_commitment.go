package block

import (
	"crypto/sha256"

	"github.com/pollard-pay/pollard/internal/platform/codec"
)

// HeaderCommitment is what evidence shows of a header.
type HeaderCommitment struct {
	// Hash is the result of Header.Hash.
	Hash, NewRoot, OperationsRoot Hash
	Format                        Format
}

// Hash returns the block's hash.
func (h *Header) Hash() Hash {
	var scratch [1 + HeaderBytes]byte
	return sha256.Sum256(h.AppendCommitment(append(scratch[:0], domainHeader)))
}

// AppendCommitment appends the preimage of Hash: the two roots that Merkle paths lead to, and one hash of
// all fields. That hides the other fields, because BodyHash depends on the body's Salt. For a block
// without a salt, the preimage is the whole header.
func (h *Header) AppendCommitment(buffer []byte) []byte {
	if !h.Format.IsSalted() {
		return h.AppendEncoding(buffer)
	}
	var scratch [1 + HeaderBytes]byte
	return h.appendSaltedCommitment(buffer, sha256.Sum256(h.AppendEncoding(append(scratch[:0], domainHeaderFields))))
}

func (h *Header) appendSaltedCommitment(buffer []byte, fieldsHash Hash) []byte {
	buffer = append(append(buffer, h.Format.getVersion()), h.NewRoot[:]...)
	return append(append(buffer, h.OperationsRoot[:]...), fieldsHash[:]...)
}

// ReadHeaderCommitment reads a result of Header.AppendCommitment.
func ReadHeaderCommitment(reader *codec.Reader) HeaderCommitment {
	h := Header{Format: readFormat(reader)}
	if !h.Format.IsSalted() {
		h.decodeFields(reader)
		return HeaderCommitment{Hash: h.Hash(), NewRoot: h.NewRoot, OperationsRoot: h.OperationsRoot}
	}
	var fieldsHash Hash
	for _, hash := range []*Hash{&h.NewRoot, &h.OperationsRoot, &fieldsHash} {
		reader.ReadFixed(hash[:])
	}
	hash := sha256.Sum256(h.appendSaltedCommitment([]byte{domainHeader}, fieldsHash))
	return HeaderCommitment{Hash: hash, NewRoot: h.NewRoot, OperationsRoot: h.OperationsRoot, Format: h.Format}
}
