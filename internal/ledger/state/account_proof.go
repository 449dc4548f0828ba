package state

import (
	"bytes"
	"fmt"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/merkle"
	"github.com/pollard-pay/pollard/internal/platform/codec"
)

// ProveAccount returns the Merkle path from an account to the state root. It hashes the whole state.
// The path has the account, its salt and the dimensions of the shard and of its range. All else in it is a hash that depends
// on the SaltKey, or that of an empty range. A long record follows its marker and salt. After the dimensions, the path has:
//
//  1. the path of the account in the genesis asset's tree, or else that tree's root;
//  2. in a state with extensions, the path of the account's extension, or else the root of them all;
//  3. with longFormatVersion, the upper ranges: see appendUpperPath.
func (s *State) ProveAccount(id block.AccountID) ([]byte, error) {
	index, err := s.findAccount(id)
	if err != nil {
		return nil, err
	}
	privateHash := s.hashPrivateFields(merkle.ComputeRoot(&s.holds))
	path := append(s.dimensions.appendEncoding([]byte{formatVersion}), privateHash[:]...)
	var words ShortWords
	if index < block.FirstSystemIndex {
		path, words = appendLeafPath(path, &s.accounts, index), readShortWords(s.accounts.getRecordAt(int(index)))
	} else {
		path = appendRoot(path, &s.accounts)
	}
	if words.IsMarker() && !words.IsLongMarker() {
		path = appendLeafPath(path, &s.extensions, words[0])
	} else if s.extensionCount > 0 {
		path = appendRoot(path, &s.extensions)
	}
	if len(s.upperRanges) > 0 {
		path[0] = longFormatVersion
		path = s.appendUpperPath(path, index)
	}
	return path, nil
}

func appendRoot(path []byte, array *recordArray) []byte {
	root := merkle.ComputeRoot(array)
	return append(path, root[:]...)
}

// appendUpperPath appends the hash of all upper ranges for an account outside them. For any other, it appends the hash of each
// range, the dimensions of its own, and its path there. A system account without a record has that range's root instead.
func (s *State) appendUpperPath(path []byte, index uint64) []byte {
	hashes := s.listRangeHashes(computeRoots(s.upperArrays))
	if index < block.FirstSystemIndex {
		return append(path, hashUpperRanges(hashes)...)
	}
	number, position := locateUpperIndex(index)
	path = s.upperRanges[number].appendDimensions(codec.AppendString(path, hashes))
	if position >= s.upperRanges[number].accountCount {
		return appendRoot(path, s.upperArrays[number])
	}
	return appendLeafPath(path, s.upperArrays[number], position)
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
		new(leafFormat).writeLongLeaf(leaf[:], new(hashLongRecord(long)))
	}
	proof := merkle.Multiproof{LeafCount: int(leafCount), Indexes: []uint32{uint32(index)}, Siblings: reader.ReadBytes("sibling bytes", MaxWitnessBytes)}
	root, err := proof.ComputeRoot(func(output []byte) { copy(output, leaf[:]) })
	if err != nil {
		reader.Failf("%w", err)
	}
	return leaf, long, root
}

// accountPath is a decoded result of ProveAccount. Of the upper ranges, its summary has only that of the account.
type accountPath struct {
	summary
	root block.Hash
	// account is complete unless long is set.
	account Account
	long    []byte
}

// VerifyAccount returns the account that a result of ProveAccount shows under root.
func VerifyAccount(root block.Hash, id block.AccountID, encoded []byte) (Account, error) {
	path, reader := accountPath{account: initialSystemAccount}, codec.NewReader(encoded)
	path.decode(reader, id)
	if err := reader.Finish(); err != nil {
		return Account{}, fmt.Errorf("decode the path of account %d: %w", id, err)
	}
	if _, err := path.findAccount(id); err != nil {
		return Account{}, err
	}
	if path.root != root {
		return Account{}, fmt.Errorf("the path of account %d leads to state root %s, expected %s", id, path.root, root)
	}
	if path.long != nil {
		return DecodeLongRecord(path.long)
	}
	return path.account, nil
}

func (p *accountPath) decode(reader *codec.Reader, id block.AccountID) {
	var (
		privateHash                  block.Hash
		accountsRoot, extensionsRoot merkle.Hash
		words                        ShortWords
		upperHash                    []byte
	)
	hasUpperRanges := readFormatVersion(reader)
	p.dimensions.decode(reader)
	reader.ReadFixed(privateHash[:])
	if reader.Err() != nil {
		return
	}
	index := id.Index(p.shardCount)
	if index < block.FirstSystemIndex {
		words, accountsRoot = p.readAccount(reader, index, p.accountCount)
	} else {
		reader.ReadFixed(accountsRoot[:])
	}
	if words.IsMarker() && p.long == nil {
		var leaf [merkle.LeafBytes]byte
		leaf, _, extensionsRoot = readLeafPath(reader, extensionBytes, words[0], p.extensionCount)
		p.account = decodeExtension(leaf[:])
	} else if p.extensionCount > 0 {
		reader.ReadFixed(extensionsRoot[:])
	}
	if hasUpperRanges {
		upperHash = p.readUpperPath(reader, index)
	}
	p.root = p.hashRoot(accountsRoot, extensionsRoot, privateHash, upperHash)
}

// readAccount reads the path of a position in an array of accounts. It returns the fixed record and the array's root.
func (p *accountPath) readAccount(reader *codec.Reader, position, accountCount uint64) (ShortWords, merkle.Hash) {
	leaf, long, root := readLeafPath(reader, accountBytes, position, accountCount)
	words := readShortWords(leaf[:])
	p.account, p.long = words.Decode(), long
	return words, root
}

// readUpperPath is the inverse of appendUpperPath. It returns the hash of all upper ranges.
func (p *accountPath) readUpperPath(reader *codec.Reader, index uint64) []byte {
	var hash block.Hash
	if index < block.FirstSystemIndex {
		reader.ReadFixed(hash[:])
		return hash[:]
	}
	number, position := locateUpperIndex(index)
	hashes := reader.ReadBytes("range hash bytes", block.MaxAssetCount*len(hash))
	p.upperRanges = make([]upperRange, number+1)
	described := &p.upperRanges[number]
	described.decodeDimensions(reader)
	var root merkle.Hash
	if position < described.accountCount {
		_, root = p.readAccount(reader, position, described.accountCount)
	} else {
		reader.ReadFixed(root[:])
	}
	hash = described.hashDimensions(root)
	if !bytes.HasPrefix(hashes[min(number*len(hash), len(hashes)):], hash[:]) {
		reader.Failf("range %d has the hash %s, which the path does not list", number, hash)
	}
	return hashUpperRanges(hashes)
}
