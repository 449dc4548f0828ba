package state_test

import (
	"fmt"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/test/knownbug"
)

const escrowAmount, escrowDeadline = 500, 10

// newEscrowMember returns a member of a linked group whose payer is on another shard than newRichBuilder's.
func newEscrowMember(stage block.Stage, payee block.AccountID) block.Operation {
	member := block.Operation{ID: block.OperationID{1}, From: 2, To: payee, Amount: escrowAmount, Details: new(block.Details)}
	member = member.WithStage(stage, 1, block.GroupHash{1}, 64)
	member.Details.Resolved.Deadline = escrowDeadline
	return member
}

func fundEscrow(builder *state.Builder, height block.Height, payee block.AccountID) {
	member := newEscrowMember(block.StageEscrow, payee)
	builder.ConsumeSegment(block.InboxSegment{Height: height, Credits: []block.Credit{member.NewCredit(member.Details.EscrowAccount, escrowAmount)}})
}

// The refusal prevents a loss, but the operator has no other way than a restore.
func TestKnownBugLostBlocksWithAnEscrowsFundingAndPayoutCanBeDiscarded(t *testing.T) {
	const remotePayee = 3
	discardPayout := func(isFundingLost bool) error {
		builder := newRichBuilder(4)
		builder.Configure(state.Settings{Format: block.NewestFormat})
		builder.OpenBlock(1)
		if !isFundingLost {
			fundEscrow(builder, 1, remotePayee)
		}
		header, payout := builder.Seal().Header, newEscrowMember(block.StagePayout, remotePayee)
		header.Number++
		assets := builder.State().ListAssets()
		_, err := builder.BuildSubstitute(state.LostBlock{
			Header: &header, Loss: block.Loss{FirstNumber: header.Number, FirstHeight: 3, FirstAssets: assets}, Assets: assets,
			Operations: block.AppendRecovered(nil, new(payout.NewCredit(remotePayee, escrowAmount))),
		})
		return err
	}
	requireNoError(t, discardPayout(false))
	knownbug.ExpectFailure(t, "only lost blocks had its funding", discardPayout(true))
}

// Only another bug lets a key pass the duplicate check twice. That should not end the node with all its shards.
func TestKnownBugRepeatedEscrowIDCausesNoPanic(t *testing.T) {
	expireEscrows := func(fundingCount block.Height) (err error) {
		defer func() {
			if value := recover(); value != nil {
				err = fmt.Errorf("panic: %v", value)
			}
		}()
		builder := newRichBuilder(4)
		builder.Configure(state.Settings{Format: block.NewestFormat})
		builder.OpenBlock(1)
		for height := range fundingCount {
			fundEscrow(builder, height+1, 65)
		}
		builder.Seal()
		builder.OpenBlock(2 * escrowDeadline)
		for range fundingCount {
			builder.ExpireNextHold()
		}
		builder.Seal()
		return nil
	}
	requireNoError(t, expireEscrows(1))
	knownbug.ExpectFailure(t, "panic: execute cancel .* has no escrow", expireEscrows(2))
}
