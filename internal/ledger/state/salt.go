package state

import (
	"crypto/aes"
	"fmt"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/merkle"
	"github.com/pollard-pay/pollard/internal/platform/batchaes"
)

// saltBytes is the size of the salt that follows the record in its leaf.
const saltBytes = aes.BlockSize

// The upper half of a domain keeps the salts of the arrays apart. It is 0 for the genesis asset's accounts.
const (
	extensionSaltDomain  = 1
	firstUpperSaltDomain = 2
)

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

// saltGenerator derives the salts of one array. It is safe for concurrent use.
type saltGenerator struct {
	cipher *batchaes.Cipher
	// domain has the array's domain above the shard.
	domain uint64
}

func newSaltGenerator(key SaltKey, arrayDomain int, shard block.ShardID) *saltGenerator {
	return &saltGenerator{cipher: batchaes.NewCipher(key), domain: uint64(arrayDomain)<<32 | uint64(shard)}
}

// writeSalts puts AES(key, domain ‖ index) at offset into the leaf of each of indexes.
func (g *saltGenerator) writeSalts(leaves []byte, offset int, indexes []uint32) {
	g.cipher.EncryptIndexes(leaves[min(offset, len(leaves)):], merkle.LeafBytes, g.domain, indexes)
}
