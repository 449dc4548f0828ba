package ledger

import (
	"fmt"
	"slices"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/codec"
	"github.com/pollard-pay/pollard/internal/merkle"
)

// ProveAccount returns the Merkle path from an account to the state root. It hashes the whole state.
// The path has the account, its salt and the shard's dimensions. All else in it is a hash that depends
// on the SaltKey.
func (s *State) ProveAccount(id block.AccountID) ([]byte, error) {
	index, err := s.findAccount(id)
	if err != nil {
		return nil, err
	}
	indexes, leaf := []uint32{uint32(index)}, make([]byte, merkle.LeafBytes)
	s.accounts.ReadLeaves(leaf, indexes)
	privateHash := s.hashPrivateFields(merkle.ComputeRoot(&s.holds))
	path := slices.Concat(s.dimensions.appendEncoding([]byte{formatVersion}), privateHash[:], leaf[:accountBytes+saltBytes])
	return codec.AppendString(path, merkle.NewTree(&s.accounts, buildWorkerCount).Update(&s.accounts, indexes, nil)), nil
}

// VerifyAccount returns the account that a result of ProveAccount shows under root.
func VerifyAccount(root block.Hash, id block.AccountID, path []byte) (Account, error) {
	var (
		shard       dimensions
		privateHash block.Hash
		leaf        [merkle.LeafBytes]byte
	)
	reader := codec.NewReader(path)
	reader.ReadVersion(formatVersion)
	shard.decode(reader)
	reader.ReadFixed(privateHash[:])
	reader.ReadFixed(leaf[:accountBytes+saltBytes])
	siblings := reader.ReadBytes("sibling bytes", MaxWitnessBytes)
	if err := reader.Finish(); err != nil {
		return Account{}, fmt.Errorf("decode the path of account %d: %w", id, err)
	}
	index, err := shard.findAccount(id)
	if err != nil {
		return Account{}, err
	}
	proof := merkle.Multiproof{LeafCount: int(shard.accountCount), Indexes: []uint32{uint32(index)}, Siblings: siblings}
	accountsRoot, err := proof.ComputeRoot(func(output []byte) { copy(output, leaf[:]) })
	if err != nil {
		return Account{}, fmt.Errorf("path of account %d: %w", id, err)
	}
	if actual := shard.hashRoot(accountsRoot, privateHash); actual != root {
		return Account{}, fmt.Errorf("the path of account %d leads to state root %s, expected %s", id, actual, root)
	}
	return decodeAccount((*[accountBytes]byte)(leaf[:])), nil
}
