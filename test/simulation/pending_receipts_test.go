package simulation

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// collectLastReceipts sends operations to target with each kind of wait.
func (s *simulation) collectLastReceipts(target *machine, operations []*block.Operation) (receipts []receipt.Receipt) {
	var attempts []*attempt
	for _, wait := range []receipt.Wait{receipt.WaitAccepted, receipt.WaitOutcome, receipt.WaitFinal} {
		attempts = append(attempts, s.submitBatch(target, operations, receipt.Options{Wait: wait, Timeout: 500 * time.Millisecond})[0])
	}
	for _, current := range attempts {
		s.runUntil(time.Minute, func() bool { return current.isFinished })
		receipts = append(receipts, current.receipts[len(current.receipts)-1].Receipt)
	}
	return receipts
}

func TestStaleLeaderDoesNotReportAnEndedIDAsPending(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(s *simulation, leader *machine, transfer []*block.Operation) (heal func()){
		"deposed before the transfer": func(s *simulation, leader *machine, _ []*block.Operation) func() { return s.isolate(leader) },
		"deposed after the transfer": func(s *simulation, leader *machine, transfer []*block.Operation) func() {
			s.submitBatch(leader, transfer, receipt.Options{Wait: receipt.WaitAccepted, Timeout: time.Second})
			s.runFor(10 * time.Millisecond)
			return s.isolate(leader)
		},
		"misses the order of its block": func(s *simulation, leader *machine, transfer []*block.Operation) func() {
			s.submitBatch(leader, transfer, receipt.Options{Wait: receipt.WaitAccepted, Timeout: time.Second})
			isProposed := false
			s.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
				_, isProposal := message.(*wire.Proposal)
				isProposed = isProposed || isProposal && from.Name == leader.name
				isLost := isProposed && from.Role == wire.RoleOrderer && to == leader.name
				return s.observeMessage(from, to, message) && !isLost
			}
			s.runUntil(time.Minute, func() bool { return isProposed })
			s.runFor(50 * time.Millisecond)
			return func() { s.network.Filter = s.observeMessage }
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *simulation, leader, other *machine) {
				transfer := s.newTransfer(1, 5)
				heal := injectFault(s, leader, transfer)
				if _, first := s.waitForReceipt(other, transfer); first.Status != receipt.StatusFinal {
					s.failf("the first receipt is %+v, expected a final one", first)
				}
				for _, resent := range s.collectLastReceipts(leader, transfer) {
					if resent.Status.IsPending() {
						s.failf("a resend after the final receipt has %+v", resent)
					}
				}
				heal()
			})
		})
	}
}

func TestNewTransferIsAcceptedWithoutAnOrderingMajority(t *testing.T) {
	t.Parallel()
	for _, wait := range []receipt.Wait{receipt.WaitAccepted, receipt.WaitOutcome, receipt.WaitFinal} {
		runScenario(t, func(s *simulation, _, other *machine) {
			defer s.isolate(s.orderers...)()
			current := s.submitBatch(other, s.newTransfer(1, 5), receipt.Options{Wait: wait, Timeout: 2 * time.Second})[0]
			s.runUntil(time.Minute, func() bool { return current.isFinished })
			if answer := current.receipts[0]; answer.Status != receipt.StatusAccepted {
				s.failf("wait %d: the receipt is %+v, expected an accepted one", wait, answer)
			}
		})
	}
}
