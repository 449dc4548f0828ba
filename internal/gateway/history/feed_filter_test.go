package history

import (
	"math/rand/v2"
	"slices"
	"testing"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/ledgertest"
)

func TestFilterMatchesExactlyTheAccountsThatAnEventNames(t *testing.T) {
	chain := ledgertest.NewChain(t, rand.New(rand.NewPCG(1, 1)).IntN)
	chain.ChangesRules = true
	chain.AppendRandomBlocks(300)
	member := &block.Details{}
	member.RemoteMember = block.RemoteMember{Stage: block.StageEscrow, EscrowAccount: 3}
	operations := []block.Operation{
		{Kind: block.KindTransfer, From: 1, To: 2, Amount: 1, Result: block.ResultInsufficientFunds, Details: member},
		{Kind: block.KindReleaseOverflow, From: 1, To: 2, Amount: 1, Result: block.ResultExceedsCreditLimit, Details: &block.Details{RequestFields: block.RequestFields{Counterparty: 3}}},
	}
	for _, ordered := range chain.Blocks {
		operations = append(operations, ordered.Body.Operations...)
	}
	for _, operation := range operations {
		event := ListAllEvents(new(block.Entry), &block.Body{Operations: []block.Operation{operation}}, nil)[0]
		transfer, details := event.GetTransfer(), operation.GetDetails()
		named := []uint64{transfer.GetFrom(), transfer.GetTo(), transfer.GetCounterparty(), event.GetAccount(), event.GetEscrowAccount()}
		for _, credit := range transfer.GetCredits() {
			named = append(named, credit.GetTo())
		}
		for _, account := range append([]uint64{uint64(operation.To), uint64(details.Resolved.Account), uint64(details.EscrowAccount)}, named...) {
			if account == 0 {
				continue
			}
			filter, err := newEventFilter(&pollardv1.WatchTransfersRequest{Accounts: []uint64{account}, IncludeRejected: true}, ledgertest.ShardCount)
			if expected := slices.Contains(named, account); err != nil || filter.matchesOperation(&operation) != expected {
				t.Fatalf("the filter for account %d, with error %v, does not give %t for {%v}", account, err, expected, event)
			}
		}
	}
}
