package history

import (
	"context"
	"fmt"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/internal/gateway/convert"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
)

const (
	// cursorFormat has a version, the last reported height and a prefix of its chain hash.
	cursorFormat    = "v1-%d-%x"
	cursorHashBytes = 8
	// generationFormat follows it unless the generation is 0.
	generationFormat = "-g%d"
)

// feedCursor is a position in the feed. Its hash alone decides whether it belongs to a chain. Its generation only explains a refusal.
type feedCursor struct {
	height     block.Height
	hashPrefix [cursorHashBytes]byte
	// generation is that of the cluster that issued the cursor, or 0 before cluster version 5.
	generation block.Generation
}

func newFeedCursor(view *chain.View, height block.Height, chainHash block.Hash) feedCursor {
	cursor := feedCursor{height: height, hashPrefix: [cursorHashBytes]byte(chainHash[:])}
	if chain.GetActiveVersion(view.Config) >= version.V5 {
		cursor.generation = view.Generation()
	}
	return cursor
}

func (c feedCursor) String() string {
	if c.generation == 0 {
		return fmt.Sprintf(cursorFormat, c.height, c.hashPrefix)
	}
	return fmt.Sprintf(cursorFormat+generationFormat, c.height, c.hashPrefix, c.generation)
}

func parseFeedCursor(text string) (cursor feedCursor, _ error) {
	var hashPrefix []byte
	// The scan fails at the end of a cursor without a generation, so the comparison is the check.
	_, _ = fmt.Sscanf(text, cursorFormat+generationFormat, &cursor.height, &hashPrefix, &cursor.generation)
	copy(cursor.hashPrefix[:], hashPrefix)
	if cursor.String() != text {
		return cursor, connect.Errorf(connect.CodeInvalidArgument, "cursor %.*q is malformed", convert.MaxQuotedBytes, text)
	}
	return cursor, nil
}

// ParseCursorHeight returns the last height that a cursor covers.
func ParseCursorHeight(text string) (uint64, error) {
	cursor, err := parseFeedCursor(text)
	return uint64(cursor.height), err
}

// resolveCursor returns the height of a cursor of this chain, and its chain hash.
func (s *Service) resolveCursor(ctx context.Context, text string) (_ block.Height, chainHash block.Hash, _ error) {
	cursor, err := parseFeedCursor(text)
	if err != nil {
		return 0, chainHash, err
	}
	// The node's view may still be that of the cursor's parent generation, with another block at the cursor's height.
	if !s.ledger.KnowsGeneration(new(uint32(cursor.generation))) {
		if _, err := s.ledger.NewViewChecker(ctx).ConfirmView(); err != nil {
			return 0, chainHash, err
		}
	}
	_, mismatch := s.ledger.ReachHeight(ctx, "the cursor's height", uint64(cursor.height))
	if mismatch == nil {
		if chainHash, err = s.readChainHash(ctx, cursor.height); err != nil || [cursorHashBytes]byte(chainHash[:]) == cursor.hashPrefix {
			return cursor.height, chainHash, err
		}
		mismatch = connect.Errorf(connect.CodeInvalidArgument, "cursor %q does not belong to this chain, whose height %d has chain hash %s", text, cursor.height, chainHash)
	} else if connect.CodeOf(mismatch) != connect.CodeOutOfRange {
		return 0, chainHash, mismatch
	}
	if restoredHeight, isKnown := s.ledger.Chain.View().GetConfirmedHeight(cursor.generation); isKnown && cursor.height > restoredHeight {
		mismatch = connect.Errorf(connect.CodeFailedPrecondition, "the cursor's height %d was lost in a restore: the ledger was restored at height %d, "+
			"so undo the events above that height and resume with fromHeight %d", cursor.height, restoredHeight, restoredHeight+1)
	}
	return 0, chainHash, mismatch
}
