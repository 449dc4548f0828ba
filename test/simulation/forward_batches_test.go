package simulation

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestSingleCallsShareMessagesButNotOutcomes(t *testing.T) {
	t.Parallel()
	const callCount = 30
	// The batches double in size while their calls are open: 1, 1, 2, 4, 8 and the remaining 14.
	for activeVersion, maxCount := range map[uint32]int{version.V4: callCount, version.V5: 6} {
		t.Run(fmt.Sprint("version ", activeVersion), func(t *testing.T) {
			t.Parallel()
			s := startScenario(t, func(p *parameters) { p.activeVersion = activeVersion })
			requestCount, replyCount := 0, 0
			s.network.Filter = func(_ wire.Peer, _ string, message proto.Message) bool {
				switch message.(type) {
				case *wire.ForwardRequest:
					requestCount++
				case *wire.ForwardReply:
					replyCount++
				}
				return true
			}
			calls := make([][]receipt.Update, callCount)
			for index := range calls {
				transfer := s.newTransfer(2, 4)
				if index%3 == 1 {
					transfer.Amount = 0
				}
				calls[index] = s.startSubmission(receipt.WaitFinal, transfer)
				s.runFor(time.Microsecond)
			}
			for index, updates := range calls {
				if index%3 == 1 {
					s.requireLastReceipts(updates, receipt.StatusRefused, receipt.RefusalInvalid)
				} else {
					s.requireLastReceipts(updates, receipt.StatusFinal, receipt.RefusalNone)
				}
			}
			if replyCount != requestCount || requestCount > maxCount || activeVersion == version.V4 && requestCount != callCount {
				t.Errorf("got %d requests and %d replies, expected up to %d of each, and one for each call in version 4", requestCount, replyCount, maxCount)
			}
		})
	}
}

func TestLostBatchOfCallsIsResentInOrder(t *testing.T) {
	t.Parallel()
	s := startScenario(t)
	var resent []block.Operation
	isLosing := true
	s.network.Filter = func(_ wire.Peer, _ string, message proto.Message) bool {
		request, isForward := message.(*wire.ForwardRequest)
		if isForward && !isLosing {
			operations, _ := block.DecodeOperations(request.GetOperations())
			resent = append(resent, operations...)
		}
		return !isForward || !isLosing
	}
	transfers, calls := make([]block.Operation, 600), make([][]receipt.Update, 600)
	for index := range calls {
		transfers[index] = s.newTransfer(2, 4)
		calls[index] = s.startSubmission(receipt.WaitAccepted, transfers[index])
	}
	s.runFor(100 * time.Millisecond)
	isLosing = false
	for _, updates := range calls {
		s.requireLastReceipts(updates, receipt.StatusAccepted, receipt.RefusalNone)
	}
	if len(resent) != len(transfers) {
		t.Fatalf("%d operations were resent, expected %d", len(resent), len(transfers))
	}
	for index := range resent {
		if resent[index].ID != transfers[index].ID {
			t.Fatalf("resent operation %d has the ID %s, expected %s", index, resent[index].ID, transfers[index].ID)
		}
	}
}
