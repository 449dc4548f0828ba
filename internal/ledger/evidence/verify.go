package evidence

import (
	"fmt"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
)

// Fact is what verified evidence shows.
type Fact struct {
	// Height and Timestamp are those at which the block was ordered. Both are 0 for the genesis.
	Height    block.Height
	Timestamp block.Timestamp
	// AnchorHeight is the height of the trusted chain hash.
	AnchorHeight block.Height
	// Operation is nil if the evidence is about AccountID.
	Operation *block.Operation
	// IsPayeeView means that Operation has only the credits to Operation.To, and their sum as its Amount.
	IsPayeeView bool
	AccountID   block.AccountID
	Account     state.Account
}

// Verify checks encoded evidence against the chain hash of its anchor height.
func Verify(data []byte, trustedChainHash block.Hash) (*Fact, error) {
	e, err := decodeEvidence(data)
	if err != nil {
		return nil, err
	}
	fact := &Fact{Height: e.Entry.Height, Timestamp: e.Entry.Timestamp, AnchorHeight: e.Entry.Height, AccountID: e.Account}
	chainHash, stateRoot := e.Entry.ChainHash, e.header.NewRoot
	if len(e.Genesis) == 0 {
		err = e.verifyEntry()
	} else {
		chainHash, stateRoot, err = e.readGenesis()
	}
	if err != nil {
		return nil, err
	}
	for _, link := range e.Links {
		fact.AnchorHeight++
		chainHash = block.ExtendChainHash(chainHash, fact.AnchorHeight, link.Timestamp, link.HeaderHash)
	}
	if chainHash != trustedChainHash {
		return nil, fmt.Errorf("the evidence leads to chain hash %s at height %d, expected %s", chainHash, fact.AnchorHeight, trustedChainHash)
	}
	if e.Account == 0 {
		fact.Operation, fact.IsPayeeView, err = verifyOperation(e.header, e.Path)
	} else {
		fact.Account, err = state.VerifyAccount(stateRoot, e.Account, e.Path)
	}
	if err != nil {
		return nil, err
	}
	return fact, nil
}

// verifyEntry accepts a proof by any key, since the chain hash does not cover it. So a Fact has nothing of the proof, and
// holds equally for a block whose proof was lost before a restore.
func (e *Evidence) verifyEntry() error {
	entry, hash := &e.Entry, e.header.Hash
	if expected := block.ExtendChainHash(e.PreviousChainHash, entry.Height, entry.Timestamp, hash); entry.ChainHash != expected {
		return fmt.Errorf("the block has chain hash %s, expected %s", entry.ChainHash, expected)
	}
	if len(e.Proof) == 0 {
		return nil
	}
	run, err := VerifyProof(e.Proof)
	if err != nil {
		return err
	}
	return run.CheckCoverage(hash)
}

func (e *Evidence) readGenesis() (chainID, stateRoot block.Hash, err error) {
	const hashBytes = len(block.Hash{})
	shardCount := len(e.Genesis)/hashBytes - 1
	if shardCount < 1 || shardCount > block.MaxShardCount {
		return block.Hash{}, block.Hash{}, fmt.Errorf("genesis commitment has %d state roots, expected 1 to %d", shardCount, block.MaxShardCount)
	}
	return chain.HashGenesisCommitment(e.Genesis), block.Hash(e.Genesis[int(e.Account.Shard(shardCount))*hashBytes:]), nil
}
