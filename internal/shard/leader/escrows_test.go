package leader

import (
	"slices"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// stageGroup links operations, and gives stage to those on another shard than the first.
func stageGroup(operations []block.Operation, stage block.Stage) []block.Operation {
	group := slices.Clone(operations)
	for index := range group {
		group[index].Details = new(*group[index].GetDetails())
		group[index].Details.Link = block.Link{Index: uint8(index), Count: uint8(len(group))}
	}
	hash, coordinator := block.HashGroup(group), group[0].From.Shard(2)
	for index := range group {
		if group[index].From.Shard(2) != coordinator {
			group[index] = group[index].WithStage(stage, coordinator, hash, 2)
		}
	}
	return group
}

// orderEscrows orders a block of shard 1 with the escrows of groups, which the leader coordinates.
func (f *fixture) orderEscrows(lifetime time.Duration, groups ...[]block.Operation) {
	var credits []block.Credit
	for _, group := range groups {
		for _, member := range stageGroup(group, block.StageEscrow) {
			if member.GetStage() == block.StageEscrow {
				member.Details.Resolved.Deadline = f.env.LedgerTime + block.Timestamp(lifetime.Microseconds())
				credits = append(credits, member.NewCredit(member.Details.EscrowAccount, member.Amount))
			}
		}
	}
	f.env.View.Height++
	f.env.Inbox = append(f.env.Inbox, block.InboxSegment{Height: f.env.View.Height, Credits: credits})
}

func (f *fixture) newRemoteGroup() []block.Operation {
	return slices.Concat(f.newTransfers(1, 2, 4), f.newTransfers(1, 3, 4))
}

// countReturns verifies the sealed blocks.
func (f *fixture) countReturns() (count int) {
	for _, sealed := range f.sealed {
		if err := state.VerifyBlock(&sealed.Header, sealed.EncodedBody, sealed.Witness); err != nil {
			f.t.Fatal(err)
		}
		for _, operation := range sealed.Body.Operations {
			if operation.Kind == block.KindReturnEscrow {
				count++
			}
		}
	}
	return count
}

func requireResults(t *testing.T, answers []receipt.Receipt, expected ...block.Result) {
	t.Helper()
	for index, answer := range answers {
		if !answer.Status.IsPending() || answer.Result != expected[min(index, len(expected)-1)] {
			t.Fatalf("answer %d is %+v, expected the pending results %v", index, answer, expected)
		}
	}
}

func TestGroupWaitsForAnEscrowThatTheLeaderHasNotSeen(t *testing.T) {
	f := newFixture(t)
	group := f.newRemoteGroup()
	answers := f.submit("a", stageGroup(group, block.StagePayout)...)
	f.orderEscrows(time.Minute, group)
	f.confirm()
	requireResults(t, answers, block.ResultOK)
}

func TestDeadlineThatPassesWhileTheBlockOpensRejectsTheGroup(t *testing.T) {
	f := newFixture(t)
	groups := [][]block.Operation{f.newRemoteGroup(), f.newRemoteGroup()}
	for index, group := range groups {
		f.orderEscrows(time.Duration(index+1)*time.Minute, group)
	}
	f.advance(time.Second)
	f.commitBlocks()
	// No tick sees these times.
	f.env.LedgerTime += block.Timestamp(time.Minute.Microseconds())
	requireResults(t, f.submit("a", stageGroup(groups[0], block.StagePayout)...), block.ResultLinkedOperationFailed, block.ResultExpired)
	f.advance(time.Second)
	f.env.LedgerTime += block.Timestamp(time.Minute.Microseconds())
	requireResults(t, f.submit("a", block.NewEscrowCancellation(groups[1][1].Key(), block.NewEscrowAccountID(0, block.GenesisAsset, 2))), block.ResultExpired)
	f.advance(time.Second)
	if count := f.countReturns(); count != len(groups) {
		t.Errorf("the blocks have %d returns, expected %d", count, len(groups))
	}
}

func TestLargestGroupFitsBesideFullSegments(t *testing.T) {
	for _, isRejected := range []bool{false, true} {
		f := newFixture(t)
		group := slices.Concat(f.newTransfers(1, 2, 0), f.newTransfers(block.MaxLinkedOperations-1, 3, 0))
		for index := range group {
			group[index].Kind, group[index].Amount = block.KindSplit, block.MaxLegs
			group[index].Details = &block.Details{Legs: slices.Repeat([]block.Leg{{To: 5, Amount: 1}}, block.MaxLegs)}
		}
		expected := []block.Result{block.ResultOK}
		if isRejected {
			group[0].Details.ExpiresAt, expected = 1, []block.Result{block.ResultExpired, block.ResultLinkedOperationFailed}
		}
		f.orderEscrows(time.Minute, group)
		f.submit("b", f.newTransfers(block.MaxSegmentCredits-1, 4, 5)...)
		requireResults(t, f.submit("a", stageGroup(group, block.StagePayout)...), expected...)
		f.advance(time.Second)
		if count := f.countReturns(); count != (len(group)-1)*(len(expected)-1) {
			t.Errorf("the blocks have %d returns after the results %v", count, expected)
		}
	}
}

func TestReturnsOfARejectedGroupDoNotOverfillASegment(t *testing.T) {
	f := newFixture(t)
	group := slices.Concat(f.newRemoteGroup(), f.newTransfers(1, 3, 4))
	group[0].Details = &block.Details{ExpiresAt: 1}
	f.orderEscrows(time.Minute, group)
	f.submit("b", f.newTransfers(block.MaxSegmentCredits-1, 4, 5)...)
	requireResults(t, f.submit("a", stageGroup(group, block.StagePayout)...), block.ResultExpired, block.ResultLinkedOperationFailed)
	f.advance(time.Second)
	if count := f.countReturns(); count != 2 {
		t.Errorf("the blocks have %d returns, expected 2", count)
	}
}

func TestManyOverdueEscrowsAreReturnedWithinTheLimitsOfBlocks(t *testing.T) {
	const segmentCount = 3
	f := newFixture(t)
	for range segmentCount {
		groups := make([][]block.Operation, block.MaxSegmentCredits)
		for index := range groups {
			groups[index] = f.newRemoteGroup()
		}
		f.orderEscrows(2*time.Second, groups...)
	}
	for range 40 {
		f.advance(BlockInterval)
		f.commitBlocks()
		f.submit("b", f.newTransfers(block.MaxSegmentCredits-1, 4, 5)...)
	}
	if count := f.countReturns(); count != segmentCount*block.MaxSegmentCredits {
		t.Errorf("the blocks have %d returns, expected %d", count, segmentCount*block.MaxSegmentCredits)
	}
}

func TestBlockOfVersion4ConsumesNoEscrow(t *testing.T) {
	f := newFixture(t)
	f.env.View.Config = &wire.Config{ProofTimeMicros: 200_000, ActiveVersion: version.V4}
	f.submit("a", f.newTransfers(1, 2, 4)...)
	f.env.View.Config = &wire.Config{ProofTimeMicros: 200_000, ActiveVersion: version.V5}
	f.orderEscrows(time.Second, f.newRemoteGroup())
	f.advance(2 * time.Second)
	if count := f.countReturns(); count != 1 || len(f.sealed[0].Body.Segments) != 0 {
		t.Errorf("the blocks have %d returns and the first has %d segments, expected 1 and 0", count, len(f.sealed[0].Body.Segments))
	}
}

func TestRejectionForADebitLimitCountsAnOrderedReturn(t *testing.T) {
	f := newFixture(t)
	limit := f.newTransfers(1, 2, 0)[0]
	limit.Kind, limit.Amount, limit.Details = block.KindSetLimits, 0, &block.Details{Extension: block.Extension{Limits: block.LimitChange{SetsDailyDebit: true, DailyDebit: 1}}}
	member := stageGroup(slices.Concat(f.newTransfers(1, 3, 4), f.newTransfers(1, 2, 4)), block.StageEscrow)[1]
	requireResults(t, f.submit("a", limit, member), block.ResultOK)
	f.advance(time.Second)
	f.commitBlocks()

	returned := block.Operation{Kind: block.KindReturnEscrow, From: member.Details.EscrowAccount, To: 2, Amount: 1, Details: &block.Details{Target: member.Key()}}
	returned.Details.Resolved.EscrowTerms = f.sealed[0].Body.Operations[1].Details.Resolved.EscrowTerms
	answers := f.submit("a", f.newTransfers(1, 2, 4)...)
	f.env.View.Height++
	f.env.Inbox = append(f.env.Inbox, block.InboxSegment{Height: f.env.View.Height, Credits: []block.Credit{returned.NewCredit(2, 1)}})
	f.confirmIfRequested()
	requireResults(t, answers, block.ResultOK)
}

func TestCancellationOrResendOfAnEscrowNeedsTheScopeOfItsPayer(t *testing.T) {
	f := newFixture(t)
	member := stageGroup(slices.Concat(f.newTransfers(1, 3, 4), f.newTransfers(1, 2, 4)), block.StageEscrow)[1]
	f.submit("a", member)
	for _, request := range []block.Operation{{Kind: block.KindCancel, ID: member.ID, From: member.From}, member} {
		answers := f.submitForward(&Forward{Caller: "b", TreasuryOnly: true, Operations: []block.Operation{request}})
		if answers[0].Refusal != receipt.RefusalPermissionDenied {
			t.Errorf("a %s by a token that may not debit the payer gets %+v, expected a refusal", request.Kind, answers[0])
		}
		if answer := f.submit("a", request)[0]; !answer.IsEscrow {
			t.Errorf("a %s by a token that may debit the payer gets %+v, expected the escrow", request.Kind, answer)
		}
	}
}

func TestPayeeThatIsClosedBetweenTheStepsIsNamed(t *testing.T) {
	f := newDebtorFixture(t, version.V5)
	group := slices.Concat(f.newTransfers(1, 4, 6), f.newTransfers(1, 3, 6), f.newTransfers(1, 5, 7))
	f.orderEscrows(time.Minute, group)
	f.advance(time.Second)
	if f.Summarize().EscrowCount != 2 {
		t.Errorf("the summary is %+v, expected 2 escrows", f.Summarize())
	}
	answers := f.submitConfirmed(stageGroup(group, block.StagePayout)...)
	requireResults(t, answers[1:], block.ResultLinkedOperationFailed)
	if answers[0].Refusal != receipt.RefusalLinked || answers[1].Account != 0 || answers[2].Account != 7 {
		t.Errorf("the answers are %+v, expected only the last to name account 7", answers)
	}
	f.advance(time.Second)
	if f.countReturns() != 2 || f.Summarize().EscrowCount != 0 {
		t.Errorf("the blocks have %d returns and the summary is %+v, expected 2 and no escrow", f.countReturns(), f.Summarize())
	}
}

func TestGroupThatIsDeniedToItsCallerKeepsItsEscrows(t *testing.T) {
	f := newFixture(t)
	group := f.newRemoteGroup()
	f.orderEscrows(time.Minute, group)
	answers := f.submitForward(&Forward{Caller: "b", TreasuryOnly: true, Operations: stageGroup(group, block.StagePayout)})
	f.confirmIfRequested()
	f.requireStatus(answers, receipt.StatusRefused)
	requireResults(t, f.submitConfirmed(stageGroup(group, block.StagePayout)...), block.ResultOK)
}
