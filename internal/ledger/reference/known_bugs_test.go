package reference

import (
	"errors"
	"fmt"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/test/knownbug"
)

func TestKnownBugImportedAccountWithAChangedCodeNeedsNoLostHistory(t *testing.T) {
	request := block.Operation{Details: &block.Details{RequestFields: block.RequestFields{AccountCode: 1}}}
	creation := &Creation{Operation: request, ledger: &Ledger{ShardCount: 1, ImportedCounts: []uint64{10}}, state: creationReadingAccount, lookup: &Lookup{Account: 3}}
	creation.HandleResult(Result{Height: 9, Code: 2})
	if creation.GetStep().Kind == StepReadOpeningAccount {
		creation.HandleResult(Result{Err: errors.New("height 0 is lost")})
	}
	var err error
	if answer := creation.Answer; answer.Status != receipt.StatusFinal {
		err = fmt.Errorf("the repeated creation is %v as %v, expected final", answer.Status, answer.Refusal)
	}
	knownbug.ExpectFailure(t, "refused as unavailable", err)
}
