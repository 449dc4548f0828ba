package leader

import (
	"slices"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
)

// newGroup returns linked transfers to account 1, one from each of payers.
func (f *fixture) newGroup(payers ...block.AccountID) (members []block.Operation) {
	for index, payer := range payers {
		member := f.newTransfers(1, payer, 1)[0]
		member.Details = &block.Details{Extension: block.Extension{Link: block.Link{Index: uint8(index), Count: uint8(len(payers))}}}
		members = append(members, member)
	}
	return members
}

func TestGroupAcrossASliceBoundaryRunsWhole(t *testing.T) {
	f := newFixture(t)
	group := f.newGroup(2, 6, 2)
	f.requireStatus(f.submit("", slices.Concat(f.newTransfers(sliceOperations-1, 2, 4), group, f.newTransfers(1, 2, 4))...), receipt.StatusAccepted)
	executed := f.sealer.builder.Operations()
	if members := executed[len(executed)-4:]; block.CountLinked(members) != len(group) {
		t.Errorf("the block ends with %v, expected the group and then its payer's next transfer", members)
	}
}

func TestGroupAndItsPayersWaitForOneMembersRead(t *testing.T) {
	f := newFixture(t)
	f.submit("", f.newTransfers(1, 8, 4)...)
	f.advance(BlockInterval)
	f.commitBlocks()
	operations := slices.Concat(f.newGroup(2, 6), f.newTransfers(1, 2, 4), f.newTransfers(1, 8, 4))
	f.committed[operations[1].Key()] = 1 // A collision of fingerprints.
	answers := f.submit("", operations...)
	f.requireStatus(answers[:3], receipt.StatusUnknown)
	f.requireStatus(answers[3:], receipt.StatusAccepted)
	f.completeReads(Input{})
	f.requireStatus(answers, receipt.StatusAccepted)
}

func TestCancelledMemberRejectsItsGroup(t *testing.T) {
	f := newFixture(t)
	group := f.newGroup(2, 6, 8)
	f.submit("", block.Operation{Kind: block.KindCancel, ID: group[1].ID, From: group[1].From})
	answers := f.submit("", group...)
	for index, expected := range []block.Result{block.ResultLinkedOperationFailed, block.ResultCancelled, block.ResultLinkedOperationFailed} {
		if answers[index].Result != expected {
			t.Errorf("member %d has the answer %+v, expected %s", index, answers[index], expected)
		}
	}
}

func TestRefusedMemberRefusesItsGroup(t *testing.T) {
	for expected, edit := range map[[2]receipt.Refusal]func([]block.Operation){
		{receipt.RefusalLinked, receipt.RefusalUnknownAccount}: func(group []block.Operation) { group[1].From = unknownAccount },
		{receipt.RefusalInvalid, receipt.RefusalInvalid}:       func(group []block.Operation) { group[1].ID = group[0].ID },
	} {
		f := newFixture(t)
		group := f.newGroup(2, 2)
		edit(group)
		answers := f.submit("", group...)
		if len(f.confirmations) > 0 {
			f.confirm()
		}
		if actual := [2]receipt.Refusal{answers[0].Refusal, answers[1].Refusal}; actual != expected || len(f.sealer.builder.Operations()) > 0 {
			t.Errorf("the refusals are %v and the block has %v, expected %v and no operation", actual, f.sealer.builder.Operations(), expected)
		}
	}
}

func TestOnlyAConfirmedLeaderRefusesAMemberAsLinked(t *testing.T) {
	f := newFixture(t)
	group := f.newGroup(2, 6)
	group[1].Details.Force = true // The token may send this member, and not the first.
	answers := f.submitForward(&Forward{TreasuryOnly: true, Admin: true, Operations: group})
	f.requireStatus(answers, receipt.StatusUnknown)
	f.confirm()
	f.requireStatus(answers, receipt.StatusRefused)
	if expected := [CauseCount]int{CauseTreasuryOnly: 1}; f.refusalCounts != expected {
		t.Errorf("the refusal counts are %v, expected %v", f.refusalCounts, expected)
	}
}

func TestTemporaryRefusalOfAGroupRefusesItsPayersLaterTransfers(t *testing.T) {
	f := newFixture(t)
	operations := slices.Concat(f.newGroup(2, 6), f.newTransfers(1, 2, 4))
	operations[0].To = unknownAccount
	f.committed[operations[1].Key()] = 1
	answers := f.submit("", operations...)
	f.completeReads(Input{Outcome: receipt.NewRefused(0, receipt.RefusalUnavailable)})
	f.confirm()
	for index, answer := range answers {
		if !answer.Refusal.IsTemporary() {
			t.Errorf("operation %d has the answer %+v, expected a temporary refusal", index, answer)
		}
	}
}
