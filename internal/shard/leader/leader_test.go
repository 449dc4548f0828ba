package leader

import (
	"slices"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/platform/detector"
)

func TestLargeForwardsDoNotDelayAnotherCaller(t *testing.T) {
	f := newFixture(t)
	f.isBusy = true
	large := f.submit("noisy", f.newTransfers(block.MaxWeight, 2, 4)...)
	small := f.submit("quiet", f.newTransfers(1, 6, 4)...)
	f.step(f.Continue)
	f.requireStatus(small, receipt.StatusAccepted)
	f.requireStatus(large[3*taskWork:], receipt.StatusUnknown)
}

func TestOnlyThePayerOfAReadWaitsForIt(t *testing.T) {
	f := newFixture(t)
	operations := append(f.newTransfers(2, 2, 4), f.newTransfers(1, 6, 4)...)
	f.submit("", f.newTransfers(1, 8, 4)...)
	f.advance(BlockInterval)
	f.commitBlocks()
	f.committed[operations[0].Key()] = 1 // A collision of fingerprints.
	answers := f.submit("", operations...)
	f.requireStatus(answers[:2], receipt.StatusUnknown)
	f.requireStatus(answers[2:], receipt.StatusAccepted)
	f.completeReads(Input{})
	f.requireStatus(answers, receipt.StatusAccepted)
	if executed := f.sealer.builder.Operations(); executed[1].ID != operations[0].ID || executed[2].ID != operations[1].ID {
		t.Errorf("the block has %v, expected the payer's operations in order", executed)
	}
}

func TestReadIsRepeatedIfItsKeyWasCommittedMeanwhile(t *testing.T) {
	f := newFixture(t)
	transfer := f.newTransfers(1, 2, 4)
	f.submit("first", transfer...)
	f.isRandom = true
	resent := f.submit("second", transfer...)
	f.advance(BlockInterval)
	f.commitBlocks()
	f.completeReads(Input{})
	f.requireStatus(resent, receipt.StatusUnknown)
	f.completeReads(Input{Recorded: &transfer[0], Outcome: receipt.Receipt{Status: receipt.StatusFinal}})
	f.requireStatus(resent, receipt.StatusFinal)
}

func TestRefundCountsWhatWasCommittedDuringItsRead(t *testing.T) {
	f := newFixture(t)
	payment := f.newTransfers(1, 2, 4)[0]
	newRefund := func() block.Operation {
		return block.Operation{Kind: block.KindRefund, ID: f.newTransfers(1, 4, 2)[0].ID, From: 4, To: 2, Amount: 1, Details: &block.Details{Target: payment.Key()}}
	}
	f.submit("", payment)
	first := f.submit("first", newRefund())
	f.completeReads(Input{})
	f.requireStatus(first, receipt.StatusAccepted)
	second := f.submit("second", newRefund())
	f.advance(BlockInterval)
	f.commitBlocks()
	f.completeReads(Input{})
	if second[0].Result != block.ResultExceedsPayment || len(f.backlog.refunds.watches) != 0 {
		t.Errorf("the second refund got %+v, expected it to exceed the payment", second[0])
	}
}

func TestRejectionWaitsForTheCreditsBeforeIt(t *testing.T) {
	f := newFixture(t)
	transfers := f.newTransfers(2, 2, 4)
	transfers[0].Amount = richBalance + 1
	answers := f.submit("", transfers...)
	f.requireStatus(answers, receipt.StatusUnknown)
	f.env.View.Height, f.env.Inbox = 1, []block.InboxSegment{{Height: 1, Credits: []block.Credit{{From: 3, To: 2, Amount: 2}}}}
	f.confirm()
	f.requireStatus(answers, receipt.StatusAccepted)
}

func TestMassExpiryNeedsNoFurtherBlocks(t *testing.T) {
	const holdCount = 4 * block.MaxWeight
	f := newFixture(t)
	holds := f.newTransfers(holdCount, 2, 4)
	for index := range holds {
		holds[index].Kind, holds[index].Details = block.KindHold, &block.Details{ExpiresAt: f.env.LedgerTime + 1e6}
	}
	f.requireStatus(f.submit("", holds...), receipt.StatusAccepted)
	f.advance(3 * BlockInterval)
	f.sealed = nil
	for range 20 {
		f.commitBlocks()
		f.requireStatus(f.submit("", f.newTransfers(1, 6, 4)...), receipt.StatusAccepted)
		f.advance(BlockInterval)
	}
	for _, sealed := range f.sealed {
		if sealed.Header.Weight > block.MaxWeight/2+1 {
			t.Errorf("block %d has weight %d, expected half of it to stay free", sealed.Header.Number, sealed.Header.Weight)
		}
	}
	if held := f.sealer.builder.GetAccount(block.AccountID(2).Index(2)).Held; held != 0 || len(f.sealed) != 20 {
		t.Errorf("%d holds are open after %d blocks, expected none after 20", held, len(f.sealed))
	}
}

func TestAdoptedBlockKeepsItsIDsAndNeedsNewCopies(t *testing.T) {
	previous := newFixture(t)
	transfer := previous.newTransfers(1, 2, 3)
	accepted := previous.submit("", transfer...)
	previous.advance(BlockInterval)
	header := &previous.sealed[0].Header
	f := newFixture(t, previous.sealed...)
	if resent, described := f.submit("", transfer...)[0], f.Describe(receipt.Lookup{Key: transfer[0].Key(), Epoch: 1}); resent != accepted[0] || described != resent {
		t.Errorf("the resend got %+v and the lookup %+v, expected %+v", resent, described, accepted[0])
	}
	f.step(func() { f.HandleProof(1, []block.Hash{header.Hash()}, []byte("proof"), nil) })
	for index, name := range []string{"a", "b"} {
		f.step(func() { f.HandleCopy(name, 1, 1, header.BodyHash) })
		if len(f.runs) != index {
			t.Errorf("%d runs were proposed with %d copies", len(f.runs), index+1)
		}
	}
}

func TestResendDoesNotWaitOutASecondInterval(t *testing.T) {
	for age, expectedCount := range map[time.Duration]int{0: 0, BlockInterval: 1} {
		f := newFixture(t)
		f.submitForward(&Forward{Age: age, Operations: f.newTransfers(1, 2, 3)})
		f.advance(2 * resendGatherTime)
		if len(f.sealed) != expectedCount {
			t.Errorf("%d blocks were sealed after a forward of age %v, expected %d", len(f.sealed), age, expectedCount)
		}
	}
}

func TestBlockEndsWithTheFirstBurstOfResendsAfterAFailover(t *testing.T) {
	previous := newFixture(t)
	adopted := previous.newTransfers(1, 2, 3)
	previous.submit("", adopted...)
	previous.advance(BlockInterval)
	f := newFixture(t, previous.sealed...)
	f.lastID = previous.lastID
	f.submit("", f.newTransfers(1, 2, 3)...)
	f.advance(f.sealer.turnTime.Sub(f.env.Now))
	const resendCount = 4
	for burstIndex := range 2 {
		for range resendCount {
			f.submit("", slices.Concat(f.newTransfers(1, 2, 3), adopted)...)
			f.advance(resendQuietTime / 2)
		}
		f.advance(resendQuietTime)
		if len(f.sealed) != 2 || f.sealed[1].Header.Weight != resendCount {
			t.Fatalf("%d blocks were sealed after burst %d, expected that of the turn and one with the whole first burst", len(f.sealed), burstIndex)
		}
	}
}

func TestDrainStartsAtTheTurn(t *testing.T) {
	f := newFixture(t)
	f.submit("", f.newTransfers(1, 2, 3)...)
	f.step(func() { f.SetDraining(true) })
	f.requireStatus(f.submit("", f.newTransfers(1, 2, 3)...), receipt.StatusAccepted)
	f.advance(BlockInterval)
	f.requireStatus(f.submit("", f.newTransfers(1, 2, 3)...), receipt.StatusUnknown)
	if !f.IsDraining() || len(f.sealed) != 1 || f.sealed[0].Header.Weight != 2 {
		t.Errorf("IsDraining is %t with %d sealed blocks, expected both operations in one", f.IsDraining(), len(f.sealed))
	}
}

func TestBusyShardSkipsItsTurnButNotItsInterval(t *testing.T) {
	f := newFixture(t)
	f.submit("", f.newTransfers(1, 2, 3)...)
	f.advance(f.sealer.turnTime.Sub(f.env.Now) + BlockInterval*4/5)
	f.submit("", f.newTransfers(block.MaxWeight+1, 2, 4)...)
	f.advance(BlockInterval / 2)
	if len(f.sealed) != 2 {
		t.Fatalf("%d blocks were sealed after the turn, expected the first one and the full one", len(f.sealed))
	}
	f.advance(BlockInterval / 2)
	if len(f.sealed) != 3 {
		t.Fatalf("%d blocks were sealed one interval after the third had opened, expected 3", len(f.sealed))
	}
}

func TestShardNearTheCapacityOfAProofSealsNoSmallBlocks(t *testing.T) {
	const step, intervalCount = 10 * time.Millisecond, 20
	f := newFixture(t)
	offerLoad := func(weightPerInterval, intervalCount int) (blockCount int) {
		blockCount = -len(f.sealed)
		for range intervalCount * int(BlockInterval/step) {
			f.requireStatus(f.submit("", f.newTransfers(weightPerInterval/int(BlockInterval/step), 2, 4)...), receipt.StatusAccepted)
			f.advance(step)
			f.commitBlocks()
			if age := f.env.Now.Sub(f.sealer.openTime); f.sealer.builder.IsOpen() && age >= BlockInterval {
				t.Fatalf("the open block is %v old, expected less than %v", age, BlockInterval)
			}
		}
		return blockCount + len(f.sealed)
	}
	if blockCount, expected := offerLoad(block.MaxWeight*11/10, intervalCount), intervalCount*11/10; blockCount > expected+1 {
		t.Errorf("%d blocks were sealed, expected at most %d", blockCount, expected+1)
	}
	if blockCount := offerLoad(block.MaxWeight*9/10, int(BlockInterval/resendGatherTime)); blockCount > int(BlockInterval/resendGatherTime)+1 {
		t.Errorf("%d blocks were sealed during the return to the turn", blockCount)
	}
	if !f.sealer.overdueTime.IsZero() {
		t.Errorf("the open block ends %v before the turn, expected at the turn", f.sealer.turnTime.Sub(f.sealer.overdueTime))
	}
}

func TestResendsOfAllRegionsShareOneBlock(t *testing.T) {
	const roundTrip = 4 * resendGatherTime
	f := newFixture(t)
	f.env.Voters[1].IsConnected, f.env.Voters[1].RoundTrip = true, roundTrip
	for _, wait := range []time.Duration{roundTrip, 2 * resendGatherTime} {
		f.submitForward(&Forward{Age: BlockInterval, Operations: f.newTransfers(1, 2, 3)})
		f.advance(wait)
	}
	if len(f.sealed) != 1 || f.sealed[0].Header.Weight != 2 {
		t.Errorf("%d blocks were sealed, expected both resends in one", len(f.sealed))
	}
}

func TestBodyIsResentOnceTheStepDelayHasFallen(t *testing.T) {
	f := newFixture(t)
	f.env.StepDelay = detector.NewStepDelay(5 * time.Second)
	f.submit("", f.newTransfers(1, 2, 4)...)
	for expected := 1; expected <= 2; expected++ {
		f.advance(700 * time.Millisecond)
		if len(f.copies) != expected {
			t.Fatalf("at a step delay of %v, the body has been sent %d times, expected %d", time.Duration(f.env.StepDelay), len(f.copies), expected)
		}
		f.env.StepDelay = detector.NewStepDelay(200 * time.Millisecond)
	}
}
