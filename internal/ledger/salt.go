package ledger

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/merkle"
)

// saltBytes is the size of the salt that follows the account in its leaf.
const saltBytes = aes.BlockSize

// SaltKey is the chain's secret from which each account's salt is derived. Without it, a hash of the
// state cannot confirm a guessed balance. See journal/evidence-privacy.md.
type SaltKey [16]byte

// ParseSaltKey converts the salt_key of a genesis.
func ParseSaltKey(encoded []byte) (SaltKey, error) {
	if len(encoded) != len(SaltKey{}) {
		return SaltKey{}, fmt.Errorf("genesis salt_key has %d bytes, expected %d", len(encoded), len(SaltKey{}))
	}
	return SaltKey(encoded), nil
}

// saltGenerator derives the salts of one shard. It is safe for concurrent use.
type saltGenerator struct {
	cipher cipher.Block
	shard  block.ShardID
}

func newSaltGenerator(key SaltKey, shard block.ShardID) *saltGenerator {
	blockCipher, err := aes.NewCipher(key[:])
	if err != nil {
		panic(fmt.Sprintf("salt key of %d bytes: %v", len(key), err))
	}
	return &saltGenerator{cipher: blockCipher, shard: shard}
}

// writeSalts puts AES(key, shard ‖ index) into the leaf of each of indexes.
func (g *saltGenerator) writeSalts(leaves []byte, indexes []uint32) {
	getSalt := func(position int) []byte { return leaves[position*merkle.LeafBytes+accountBytes:][:saltBytes] }
	for position, index := range indexes {
		binary.LittleEndian.PutUint64(getSalt(position), uint64(g.shard))
		binary.LittleEndian.PutUint64(getSalt(position)[8:], uint64(index))
	}
	// In a single loop, each 16-byte load would stall on the two 8-byte stores before it.
	for position := range indexes {
		g.cipher.Encrypt(getSalt(position), getSalt(position))
	}
}
