package location

import (
	"encoding/hex"
	"fmt"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// chainTip is the end of a sequence of blocks that is checked by its hash chain alone.
type chainTip struct {
	height    block.Height
	timestamp block.Timestamp
	// hash is zero if the block at height is lost. Any block of the next height then extends the tip.
	hash block.Hash
}

func parseHash(text string) (hash block.Hash, _ error) {
	digest, err := hex.DecodeString(text)
	if err != nil || len(digest) != len(hash) {
		return hash, fmt.Errorf("%q is not a hash", text)
	}
	return block.Hash(digest), nil
}

// extend makes entry the tip, or returns an error if that does not follow it.
func (t *chainTip) extend(entry *block.Entry) error {
	if entry.Height != t.height+1 {
		return fmt.Errorf("the block has height %d, expected %d", entry.Height, t.height+1)
	}
	if t.hash != (block.Hash{}) && entry.ChainHash != block.ExtendChainHash(t.hash, entry.Height, entry.Timestamp, entry.Header.Hash()) {
		return fmt.Errorf("the block at height %d does not extend chain hash %s", entry.Height, t.hash)
	}
	*t = chainTip{height: entry.Height, timestamp: entry.Timestamp, hash: entry.ChainHash}
	return nil
}
