package block

import (
	"crypto/aes"
	"crypto/sha256"
	"encoding/binary"
)

// Salt is a secret in the preimage of a hash, which therefore confirms no guess of the rest.
type Salt [aes.BlockSize]byte

// DeriveSalt sets b.Salt from the chain's secret key and from Shard, Epoch, Number and Timestamp.
func (b *Body) DeriveSalt(key [16]byte) {
	if !b.Format.IsSalted() {
		return
	}
	preimage := append([]byte{domainSalt}, key[:]...)
	hash := sha256.Sum256(appendUvarints(preimage, uint64(b.Shard), uint64(b.Epoch), uint64(b.Number), uint64(b.Timestamp)))
	b.Salt = Salt(hash[:])
}

// deriveOperationSalts writes the salt of each operation to the start of its element of leaves, which
// has len(Hash{}) zero bytes for each. It returns the size of one salt, which is 0 if the body has none.
func (b *Body) deriveOperationSalts(leaves []byte) int {
	if !b.Format.IsSalted() {
		return 0
	}
	cipher, _ := aes.NewCipher(b.Salt[:]) // The key size is valid.
	for position := range b.Operations {
		salt := leaves[position*len(Hash{}):]
		binary.LittleEndian.PutUint64(salt, uint64(position))
		cipher.Encrypt(salt, salt)
	}
	return len(Salt{})
}
