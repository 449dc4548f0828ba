package state

import (
	"fmt"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/merkle"
	"github.com/pollard-pay/pollard/internal/platform/codec"
)

// ProveAccount returns the Merkle path from an account to the state root. It hashes the whole state.
// The path has the account, its salt and the shard's dimensions. All else in it is a hash that depends
// on the SaltKey. In a state with extensions, it ends with the path of the account's extension, or else
// with the root of them all. A long record follows its marker and salt.
func (s *State) ProveAccount(id block.AccountID) ([]byte, error) {
	index, err := s.findAccount(id)
	if err != nil {
		return nil, err
	}
	privateHash := s.hashPrivateFields(merkle.ComputeRoot(&s.holds))
	path := appendLeafPath(append(s.dimensions.appendEncoding([]byte{formatVersion}), privateHash[:]...), &s.accounts, index)
	if words := readShortWords(s.accounts.getRecordAt(int(index))); words.IsMarker() && !words.IsLongMarker() {
		return appendLeafPath(path, &s.extensions, words[0]), nil
	}
	if s.extensionCount > 0 {
		root := merkle.ComputeRoot(&s.extensions)
		path = append(path, root[:]...)
	}
	return path, nil
}

func appendLeafPath(path []byte, array *recordArray, index uint64) []byte {
	indexes, leaf := []uint32{uint32(index)}, make([]byte, merkle.LeafBytes)
	array.ReadLeaves(leaf, indexes)
	path = append(path, leaf[:array.recordBytes+saltBytes]...)
	if long := array.getLongRecord(array.getRecordAt(int(index))); long != nil {
		path = appendSizedRecord(path, long)
	}
	return codec.AppendString(path, merkle.NewTree(array, buildWorkerCount).Update(array, indexes, nil))
}

// readLeafPath returns the leaf of a result of appendLeafPath, its long record or nil, and the root that it leads to.
func readLeafPath(reader *codec.Reader, recordBytes int, index, leafCount uint64) (leaf [merkle.LeafBytes]byte, long []byte, root merkle.Hash) {
	reader.ReadFixed(leaf[:recordBytes+saltBytes])
	if readShortWords(leaf[:]) == NewLongMarker() {
		long = readSizedRecord(reader, new([maxLongRecordBytes]byte))
		new(leafFormat).writeLongLeaf(leaf[:], hashLongRecord(long))
	}
	proof := merkle.Multiproof{LeafCount: int(leafCount), Indexes: []uint32{uint32(index)}, Siblings: reader.ReadBytes("sibling bytes", MaxWitnessBytes)}
	root, err := proof.ComputeRoot(func(output []byte) { copy(output, leaf[:]) })
	if err != nil {
		reader.Failf("%w", err)
	}
	return leaf, long, root
}

// VerifyAccount returns the account that a result of ProveAccount shows under root.
func VerifyAccount(root block.Hash, id block.AccountID, path []byte) (Account, error) {
	var (
		shard          dimensions
		privateHash    block.Hash
		extensionsRoot merkle.Hash
	)
	reader := codec.NewReader(path)
	reader.ReadVersion(formatVersion)
	shard.decode(reader)
	reader.ReadFixed(privateHash[:])
	if err := reader.Err(); err != nil {
		return Account{}, fmt.Errorf("decode the path of account %d: %w", id, err)
	}
	index, err := shard.findAccount(id)
	if err != nil {
		return Account{}, err
	}
	leaf, long, accountsRoot := readLeafPath(reader, accountBytes, index, shard.accountCount)
	words := readShortWords(leaf[:])
	account := words.Decode()
	if words.IsMarker() && long == nil {
		leaf, _, extensionsRoot = readLeafPath(reader, extensionBytes, words[0], shard.extensionCount)
		account = decodeExtension(leaf[:])
	} else if shard.extensionCount > 0 {
		reader.ReadFixed(extensionsRoot[:])
	}
	if err := reader.Finish(); err != nil {
		return Account{}, fmt.Errorf("decode the path of account %d: %w", id, err)
	}
	if actual := shard.hashRoot(accountsRoot, extensionsRoot, privateHash); actual != root {
		return Account{}, fmt.Errorf("the path of account %d leads to state root %s, expected %s", id, actual, root)
	}
	if long != nil {
		return DecodeLongRecord(long)
	}
	return account, nil
}
