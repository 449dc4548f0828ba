package history

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connectproto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/platform/parallel"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// maxColdBodyReads limits the concurrent reads of the location for one call.
const maxColdBodyReads = 32

// limitToSurviving returns the last height up to last that no lost block separates from first. It fails with data_loss, which no
// client retries, if first itself is lost. A repair may have found a range that the node's view shows as lost.
func (s *Service) limitToSurviving(ctx context.Context, first, last block.Height) (block.Height, error) {
	var lost *location.LostRange
	err := s.ledger.NewViewChecker(ctx).Require(
		func(view *chain.View) bool {
			lost = findLostRange(view.Config, first)
			return lost == nil || lost.First > first
		},
		func(backend.ConfirmedView) error { return newLostRangeError(*lost) })
	switch {
	case err != nil:
		return 0, err
	case lost != nil:
		return min(last, lost.First-1), nil
	}
	return last, nil
}

// findLostRange returns the first lost range that ends at or above height, or nil. The nodes still have what the location has
// lost above the archived height.
func findLostRange(config *wire.Config, height block.Height) *location.LostRange {
	for _, lost := range config.GetHistory().GetLostRanges() {
		first, last := block.Height(lost.GetFirstHeight()), block.Height(min(lost.GetLastHeight(), config.GetArchivedHeight()))
		if last >= max(height, first) {
			return &location.LostRange{First: first, Last: last}
		}
	}
	return nil
}

// newLostRangeError has the height after lostRange in its message, and as a detail of type google.protobuf.UInt64Value.
func newLostRangeError(lostRange location.LostRange) error {
	detail, err := connectproto.NewErrorDetail(wrapperspb.UInt64(uint64(lostRange.Last + 1)))
	if err != nil {
		return err
	}
	return connect.Errorf(connect.CodeDataLoss, "%v: start at height %d", lostRange, lostRange.Last+1).WithDetail(detail)
}

// GetHeightAfterLoss returns the first height after the lost range that a node's err reports, or 0 for any other error.
func GetHeightAfterLoss(err error) uint64 {
	refusal, isRefusal := errors.AsType[*connect.Error](err)
	if !isRefusal || refusal.Code() != connect.CodeDataLoss {
		return 0
	}
	for _, detail := range refusal.Details() {
		message, _ := connectproto.UnmarshalErrorDetail(detail) // A detail of an unknown type is not the height.
		if height, isHeight := message.(*wrapperspb.UInt64Value); isHeight {
			return height.GetValue()
		}
	}
	return 0
}

// mayLackIndex reports whether the replicas may be unable to find the block at height, although the location has it. A repair
// loses the index of the blocks around a lost range if their tables are damaged too.
func (s *Service) mayLackIndex(height block.Height) bool {
	config := s.ledger.Chain.View().Config
	return len(config.GetHistory().GetLostRanges()) > 0 && height <= chain.GetColdHeight(config)
}

// readColdBodies sets the first elements of bodies to those of records, from the location.
func (s *Service) readColdBodies(ctx context.Context, records []client.ChainRecord, bodies [][]byte) error {
	return parallel.ForEach(len(records), maxColdBodyReads, func(index int) error {
		expected := &records[index].Entry
		entry, body, err := s.ledger.ReadColdBlock(ctx, expected.Height)
		if err == nil && entry.Header.BodyHash != expected.Header.BodyHash {
			err = fmt.Errorf("the body has hash %s, expected %s", entry.Header.BodyHash, expected.Header.BodyHash)
		}
		if err != nil {
			return connect.Errorf(connect.CodeUnavailable, "the history location is unavailable: read height %d: %v", expected.Height, err)
		}
		bodies[index] = body
		return nil
	})
}
