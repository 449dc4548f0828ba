package history

import (
	"fmt"
	"slices"
	"testing"

	"github.com/pollard-pay/pollard/internal/gateway/convert"
	"github.com/pollard-pay/pollard/internal/ledger/block"
)

func TestRecoveredSplitIsOneEvent(t *testing.T) {
	split := block.Operation{Kind: block.KindSplit, ID: block.OperationID{1}, From: 4, Amount: 600, Details: new(block.Details)}
	split.Details.Refunder = 2
	transfer := block.Operation{ID: block.OperationID{2}, From: 4}
	body := &block.Body{Substitute: &block.Substitute{Loss: block.Loss{FirstHeight: 1}}}
	for _, credit := range []block.Credit{split.NewCredit(1, 100), transfer.NewCredit(1, 5), split.NewCredit(2, 200)} {
		body.Operations = block.AppendRecovered(body.Operations, &credit)
	}
	const splitEvent = "300 to [1:100 2:200], refunder 2"
	for account, expected := range map[block.AccountID][]string{4: {splitEvent, "5 to [], refunder 0"}, 2: {splitEvent}} {
		filter := &eventFilter{accounts: map[block.AccountID]bool{account: true}, shards: make([]bool, 4)}
		var actual []string
		for _, event := range buildEvents(new(block.Entry), body, filter, convert.CallerNames{}).events[1:] {
			var credits []string
			for _, credit := range event.GetTransfer().GetCredits() {
				credits = append(credits, fmt.Sprint(credit.GetTo(), ":", credit.GetAmount()))
			}
			actual = append(actual, fmt.Sprintf("%d to %v, refunder %d", event.GetTransfer().GetAmount(), credits, event.GetTransfer().GetRefunder()))
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("the feed of account %d has %q, expected %q", account, actual, expected)
		}
	}
}
