package state_test

import (
	"bytes"
	"crypto/aes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
)

const proofShard, proofShardCount, proofAccountCount = 1, 2, 11

var proofSaltKey = state.SaltKey([]byte("0123456789abcdef"))

func getDistinctAccount(index uint64) state.Account {
	return state.Account{Balance: 0x1234567 + index}
}

// proveIndex returns the state root, and the ID and path of the account at index.
func proveIndex(t testing.TB, key state.SaltKey, index uint64) (block.Hash, block.AccountID, []byte) {
	state := state.NewState(key, proofShard, proofShardCount, proofAccountCount, getDistinctAccount)
	id := block.NewAccountID(proofShard, index, proofShardCount)
	path, err := state.ProveAccount(id)
	requireNoError(t, err)
	return state.ComputeRoot(), id, path
}

func encodeWordPair(first, second uint64) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, first), second)
}

func TestAccountPathHasNoDataOfOtherAccounts(t *testing.T) {
	saltCipher, err := aes.NewCipher(proofSaltKey[:])
	requireNoError(t, err)
	for index := range uint64(proofAccountCount) {
		root, id, path := proveIndex(t, proofSaltKey, index)
		if bytes.Contains(path, proofSaltKey[:]) {
			t.Errorf("the path of account %d contains the salt key", id)
		}
		for other := range uint64(proofAccountCount) {
			record, salt := encodeWordPair(getDistinctAccount(other).Balance, 0), encodeWordPair(proofShard, other)
			saltCipher.Encrypt(salt, salt)
			account, err := state.VerifyAccount(root, block.NewAccountID(proofShard, other, proofShardCount), path)
			for name, isShown := range map[string]bool{
				"balance": bytes.Contains(path, record[:4]), "salt": bytes.Contains(path, salt),
				"membership": err == nil, "account": account == getDistinctAccount(other),
			} {
				if isShown != (other == index) {
					t.Errorf("the path of index %d shows the %s of index %d: %t", index, name, other, isShown)
				}
			}
			// A guess of the adjacent account's balance can be confirmed only with that account's salt.
			if leafHash := sha256.Sum256(slices.Concat(record, salt, make([]byte, 32))); other == index^1 && !bytes.Contains(path, leafHash[:]) {
				t.Errorf("the first sibling of index %d is not the salted hash of index %d", index, other)
			}
		}
	}
}

// A hash that is the same under two keys could be recomputed from guessed balances or holds.
func TestEveryHashOfAnAccountPathDependsOnTheSaltKey(t *testing.T) {
	const publicPrefixBytes = 1 + 3*8 // the version and the dimensions
	for index := range uint64(proofAccountCount) {
		_, _, path := proveIndex(t, proofSaltKey, index)
		_, _, otherPath := proveIndex(t, state.SaltKey{}, index)
		for offset := publicPrefixBytes; offset+sha256.Size <= len(path); offset++ {
			if bytes.Contains(otherPath, path[offset:][:sha256.Size]) {
				t.Fatalf("the path of index %d has 32 bytes at offset %d that do not depend on the salt key", index, offset)
			}
		}
	}
}

func TestEveryByteOfAnAccountPathIsChecked(t *testing.T) {
	root, id, path := proveIndex(t, proofSaltKey, 5)
	for offset := range path {
		path[offset] ^= 1
		if _, err := state.VerifyAccount(root, id, path); err == nil {
			t.Errorf("a change of byte %d of %d is accepted", offset, len(path))
		}
		path[offset] ^= 1
	}
}

func FuzzVerifyAccount(f *testing.F) {
	root, id, path := proveIndex(f, proofSaltKey, 5)
	f.Add(path)
	f.Fuzz(func(t *testing.T, path []byte) {
		if account, err := state.VerifyAccount(root, id, path); err == nil && account != getDistinctAccount(5) {
			t.Fatalf("an altered path shows %+v", account)
		}
	})
}
