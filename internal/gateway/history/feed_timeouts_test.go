package history

import (
	"slices"
	"testing"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ledger/block"
)

func TestTimeoutsBecomeTheirMembersWithinTheWeightOfAResponse(t *testing.T) {
	const timeoutCount, shardCount = 1000, 2
	split := block.Operation{Kind: block.KindSplit, From: 3, Amount: block.MaxLegs}
	split.Details = &block.Details{Legs: slices.Repeat([]block.Leg{{To: 4, Amount: 1}}, block.MaxLegs)}
	funding := split.WithStage(block.StageEscrow, 0, block.GroupHash{1}, shardCount)
	timeout := block.NewEscrowCancellation(split.Key(), funding.Details.EscrowAccount)
	timeout.Result = block.ResultExpired
	body, members := &block.Body{Format: block.Format5, Operations: slices.Repeat([]block.Operation{timeout}, timeoutCount)}, new(expiredMembers)
	members.replaceTimeouts(body)
	if members.needsRead() {
		t.Fatal("a block of format 5 needs its members, expected its recorded events")
	}
	body.Format = block.Format6
	members.replaceTimeouts(body)
	members.fundings = slices.Repeat([]*block.Operation{&funding}, len(members.keys))
	list := buildEvents(new(block.Entry), members.replaceTimeouts(body), &eventFilter{includesAll: true, includesRejected: true}, nil)
	first := list.events[0]
	if first.GetTransfer().GetKind() != pollardv1.Kind_KIND_SPLIT || len(first.GetTransfer().GetCredits()) != block.MaxLegs ||
		first.GetReason() != "expired" || first.GetEscrowAccount() != uint64(funding.Details.EscrowAccount) {
		t.Errorf("the first event is {%v}, expected the expired split with its escrow account", first)
	}
	if len(list.events) != timeoutCount || list.weight > block.MaxWeight || list.weight <= block.MaxWeight-block.MaxLegs {
		t.Errorf("%d events have the weight %d, expected %d that fill %d", len(list.events), list.weight, timeoutCount, block.MaxWeight)
	}
}
