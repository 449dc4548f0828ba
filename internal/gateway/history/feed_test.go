package history

import (
	"math"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/convert"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
)

type eventText struct {
	referenceBytes, externalIDBytes int
	hasLabels                       bool
}

func listEventTexts() (texts []eventText) {
	for size := range block.MaxReferenceBytes + 1 {
		texts = append(texts, eventText{size, 0, false}, eventText{size, 1, true}, eventText{size, block.MaxExternalIDBytes, true})
	}
	return texts
}

// measureLargestEvent returns an upper bound on the bytes that an operation of kind adds to a response, and its weight there.
func measureLargestEvent(kind block.Kind, legCount int, text eventText) (byteCount, weight int) {
	const largest = math.MaxInt64
	details := &block.Details{ExpiresAt: largest, Target: block.Key{From: largest}}
	details.Refunder, details.Force, details.Link = largest, true, block.Link{Count: 2}
	details.Resolved = block.Resolved{Account: largest, HoldAmount: largest}
	details.Limits = block.LimitChange{Overdraft: largest, DailyDebit: largest, SetsOverdraft: true, SetsDailyDebit: true}
	details.SetLimitChanges(block.Limits(slices.Repeat([]block.Limit{block.NewLimit(largest)}, int(block.LimitKindCount))))
	details.AccountCode, details.FreezeCause = math.MaxUint16, block.MaxFreezeCause
	if kind.ResolvesDiversion() {
		details.Counterparty = largest
	}
	if kind == block.KindTransfer || kind == block.KindSplit || kind == block.KindCancel {
		details.Stage, details.EscrowAccount = block.StagePayout, largest
	}
	details.KeepOpen, details.UpTo = kind == block.KindCapture, kind == block.KindTransfer
	for range legCount {
		details.Legs = append(details.Legs, block.Leg{To: largest, Amount: largest})
	}
	operation := block.Operation{
		Kind: kind, From: largest, To: largest, Amount: largest, Reference: strings.Repeat("r", text.referenceBytes), Caller: 1, Details: details,
	}
	if text.hasLabels && (kind <= block.KindRefund || kind == block.KindAdjustHold || kind.ResolvesDiversion()) {
		details.Code, details.ExternalID = math.MaxUint16, strings.Repeat("x", text.externalIDBytes)
	}
	if text.hasLabels && (kind == block.KindOverflow || kind == block.KindReturnEscrow) {
		operation.InheritLabels(block.Labels{Code: math.MaxUint16, ExternalID: strings.Repeat("x", text.externalIDBytes)})
	}
	if !kind.HasID() {
		operation.Caller = 0
	}
	if !kind.HasID() && kind != block.KindReturnEscrow {
		operation.Reference = ""
	}
	for result := range block.ResultCount {
		if len(result.String()) > len(operation.Result.String()) {
			operation.Result = result
		}
	}
	list := buildEvents(&block.Entry{Height: largest, Timestamp: largest}, &block.Body{Operations: []block.Operation{operation}},
		&eventFilter{includesAll: true, includesRejected: true}, convert.CallerNames{strings.Repeat("n", chain.MaxNameBytes)})
	list.events[0].Position = block.MaxWeight - 1
	return proto.Size(&pollardv1.WatchTransfersResponse{Events: list.events}), list.weight
}

func TestFeedResponseFitsTheDefaultLimitOfGRPC(t *testing.T) {
	const maxEventsBytes = 4<<20 - 100 // The rest is for the cursor and the generation.
	expiryBytes, _ := measureLargestEvent(block.KindExpireHold, 0, eventText{})
	// A leader may also fill a block with credits, each of which weighs 2 with its diversion.
	if byteCount, _ := measureLargestEvent(block.KindOverflow, 0, eventText{hasLabels: true, externalIDBytes: block.MaxExternalIDBytes}); byteCount > 2*expiryBytes {
		t.Errorf("a diversion's event has %d bytes, expected at most twice the %d of an expiry", byteCount, expiryBytes)
	}
	for kind := range block.KindCount {
		for _, legCount := range []int{0, 1, block.MaxLegs} {
			if legCount > 0 && kind != block.KindSplit && kind != block.KindCapture {
				continue
			}
			for _, text := range listEventTexts() {
				byteCount, weight := measureLargestEvent(kind, legCount, text)
				// A leader may fill the weight that the events leave in their block with expiries.
				eventCount := block.MaxWeight / weight
				if total := eventCount*byteCount + (block.MaxWeight-eventCount*max(1, legCount))*expiryBytes; total > maxEventsBytes {
					t.Fatalf("a block of %d %s operations with %d legs and %+v has events of %d bytes, expected at most %d", eventCount, kind, legCount, text, total, maxEventsBytes)
				}
			}
		}
	}
}
