package block

import (
	"crypto/aes"
	"crypto/sha256"
	"encoding/binary"

	"github.com/pollard-pay/pollard/internal/codec"
)

// saltedFormatVersion is the first byte of the header and the body of a block with a Salt. Blocks of
// FormatVersion have none. They are read, but no longer written.
const saltedFormatVersion = 2

// Salt is a secret in the preimage of a hash, which therefore confirms no guess of the rest.
type Salt [aes.BlockSize]byte

// DeriveSalt sets b.Salt from the chain's secret key and from Shard, Epoch, Number and Timestamp.
func (b *Body) DeriveSalt(key [16]byte) {
	preimage := append([]byte{domainSalt}, key[:]...)
	hash := sha256.Sum256(appendUvarints(preimage, uint64(b.Shard), uint64(b.Epoch), uint64(b.Number), uint64(b.Timestamp)))
	b.Salt = Salt(hash[:])
}

// deriveOperationSalts writes the salt of each operation to the start of its element of leaves, which
// has len(Hash{}) zero bytes for each. It returns the size of one salt, which is 0 if the body has none.
func (b *Body) deriveOperationSalts(leaves []byte) int {
	if b.Salt == (Salt{}) {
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

func appendBlockVersion(buffer []byte, isSalted bool) []byte {
	if isSalted {
		return append(buffer, saltedFormatVersion)
	}
	return append(buffer, FormatVersion)
}

func readBlockVersion(reader *codec.Reader) (isSalted bool) {
	version := reader.ReadUint8()
	if version != FormatVersion && version != saltedFormatVersion {
		reader.Failf("format version is %d, expected %d or %d", version, FormatVersion, saltedFormatVersion)
	}
	return version == saltedFormatVersion
}
