package sink

import (
	"context"
	"fmt"
	"testing"
	"time"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
)

func TestEmptyResponsesBelowTheLedgersHeightAreNoProgress(t *testing.T) {
	chain := new(pollardv1.GetChainResponse)
	probe := heightProbe{getChain: func(context.Context, *uint64) (*pollardv1.GetChainResponse, error) { return chain, nil }}
	findTime := func(cursorHeight, ledgerHeight uint64) time.Time {
		chain.Height = ledgerHeight
		return probe.findCompleteTime(t.Context(), fmt.Sprintf("v1-%d-0011223344556677", cursorHeight))
	}
	for range 2 {
		if completeAt := findTime(5, 9); !completeAt.IsZero() {
			t.Fatalf("a cursor below the ledger's height is complete at %v", completeAt)
		}
	}
	start := time.Now()
	if completeAt := findTime(9, 12); completeAt.IsZero() || completeAt.After(start) {
		t.Errorf("a cursor at the earlier height is complete at %v, expected a time before %v", completeAt, start)
	}
	if completeAt := findTime(12, 12); completeAt.Before(start) {
		t.Errorf("a cursor at the ledger's height is complete at %v, expected a time after %v", completeAt, start)
	}
}
