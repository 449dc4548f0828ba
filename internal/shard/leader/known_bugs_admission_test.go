package leader

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/proof"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/test/knownbug"
)

// Every orderer keeps the inboxes of all 64 shards, and may use 1 GB. The test updates the view as the chain does.
func TestKnownBugInboxOfAStalledShardIsBoundedInBytes(t *testing.T) {
	const maxInboxBytes, batchSize = 1_000_000_000 / 64, 4096
	f, reference, inboxBytes := newFixture(t), strings.Repeat("r", block.MaxReferenceBytes), 0
	for inboxBytes <= 4*maxInboxBytes && f.refusalCounts[CausePayeeInbox] == 0 {
		payments := f.newTransfers(batchSize, 2, 3)
		for index := range payments {
			payments[index].Reference = reference
		}
		answers := f.submit("", payments...)
		f.orderBacklog()
		for _, answer := range answers {
			if answer.Status == receipt.StatusAccepted {
				f.env.View.Shards[1].InboxEnd++
				inboxBytes += len(reference)
			} else if answer.Refusal != receipt.RefusalInboxFull {
				t.Fatalf("an answer is %+v, expected acceptance or a refusal for the full inbox", answer)
			}
		}
	}
	var err error
	if inboxBytes > maxInboxBytes {
		err = fmt.Errorf("the stalled shard's inbox got %d bytes of references, expected at most %d", inboxBytes, maxInboxBytes)
	}
	knownbug.ExpectFailure(t, "the stalled shard's inbox got", err)
}

// The whole backlog consists of the credits that another caller has sent from another shard.
func TestKnownBugFloodOfCreditsRefusesNoQuietCaller(t *testing.T) {
	f := newFixture(t)
	f.env.AreProversCongested, f.env.View.Height = true, 3
	credits := slices.Repeat([]block.Credit{{From: 3, To: 2, Amount: 1}}, block.MaxSegmentCredits)
	for height := range f.env.View.Height {
		f.env.Inbox = append(f.env.Inbox, block.InboxSegment{Height: height + 1, Credits: credits})
	}
	f.advance(f.admission.limits.age + time.Second)
	var err error
	if answer := f.submit("quiet", f.newTransfers(1, 4, 6)...)[0]; answer.Status != receipt.StatusAccepted {
		err = fmt.Errorf("the quiet caller's payment is %s, with %d refusals for %s, expected acceptance", answer.Status, f.refusalCounts[CauseBacklogAge], CauseBacklogAge)
	}
	knownbug.ExpectFailure(t, "with 1 refusals for backlog_age", err)
}

func TestKnownBugOverspendingBatchIsDecidedWithinTheDefaultDeadline(t *testing.T) {
	const pairCount, deadline = 20, 30 * time.Second
	f := newFixture(t)
	answers := f.submitConfirmed(f.newOverspendingBatch(pairCount)...)
	for range deadline / proof.MaxProofTime {
		f.advance(proof.MaxProofTime)
		f.commitBlocks()
		f.confirmIfRequested()
	}
	var err error
	if index := slices.IndexFunc(answers, func(answer receipt.Receipt) bool { return !answer.Status.IsPending() }); index >= 0 {
		err = fmt.Errorf("after %s, only the first %d of %d payments are decided", deadline, index, len(answers))
	}
	knownbug.ExpectFailure(t, "only the first 21 of 40 payments", err)
}
