package batchaes

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"
)

func TestEncryptIndexesEqualsTheStandardLibrary(t *testing.T) {
	const stride = 24
	source := rand.NewChaCha8([32]byte{})
	for indexes := []uint32{0, math.MaxUint32}; len(indexes) < 40; indexes = append(indexes, uint32(source.Uint64())) {
		var key [16]byte
		_, _ = source.Read(key[:])
		c, prefix := NewCipher(key), source.Uint64()
		actual, expected := make([]byte, len(indexes)*stride), make([]byte, len(indexes)*stride)
		c.EncryptIndexes(actual, stride, prefix, indexes)
		c.encryptPortably(expected, stride, prefix, indexes)
		if !bytes.Equal(actual, expected) {
			t.Fatalf("with key %x, the blocks of %v are %x, expected %x", key, indexes, actual, expected)
		}
	}
}

func TestEncryptIndexesPanicsOutsideItsOutput(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("EncryptIndexes did not panic")
		}
	}()
	NewCipher([16]byte{}).EncryptIndexes(make([]byte, 31, 32), 16, 0, []uint32{1, 2})
}
