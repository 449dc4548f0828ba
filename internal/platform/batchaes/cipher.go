// Package batchaes encrypts many independent blocks with AES-128. crypto/aes takes one for each call, which costs several
// times as much as the encryption. See journal/cost-inside-a-shard.md.
package batchaes

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"
)

// roundKeys is an expanded key.
type roundKeys [11][aes.BlockSize]byte

// Cipher is safe for concurrent use.
type Cipher struct {
	// keys is set only with hasKernel.
	keys     roundKeys
	portable cipher.Block
}

// NewCipher expands key.
func NewCipher(key [16]byte) *Cipher {
	portable, err := aes.NewCipher(key[:])
	if err != nil {
		panic(fmt.Sprintf("AES key of %d bytes: %v", len(key), err))
	}
	c := &Cipher{portable: portable}
	if hasKernel {
		expandKey(&c.keys, &key)
	}
	return c
}

// EncryptIndexes writes the encryption of prefix ‖ indexes[i], as two little-endian words of 64 bits, to output[i*stride:].
func (c *Cipher) EncryptIndexes(output []byte, stride int, prefix uint64, indexes []uint32) {
	if len(indexes) == 0 {
		return
	}
	if stride < aes.BlockSize || len(output) < (len(indexes)-1)*stride+aes.BlockSize {
		panic(fmt.Sprintf("an output of %d bytes cannot hold %d blocks with a stride of %d", len(output), len(indexes), stride))
	}
	if hasKernel {
		runKernel(&c.keys, &output[0], stride, prefix, indexes)
	} else {
		c.encryptPortably(output, stride, prefix, indexes)
	}
}

func (c *Cipher) encryptPortably(output []byte, stride int, prefix uint64, indexes []uint32) {
	for position, index := range indexes {
		binary.LittleEndian.PutUint64(output[position*stride:], prefix)
		binary.LittleEndian.PutUint64(output[position*stride+8:], uint64(index))
	}
	// In a single loop, each 16-byte load would stall on the two 8-byte stores before it.
	for position := range indexes {
		c.portable.Encrypt(output[position*stride:], output[position*stride:])
	}
}
