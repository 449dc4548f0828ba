package client_test

import (
	"testing"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/fakeledger"
)

func TestPayeeEvidenceNeedsAClusterThatKnowsThePayee(t *testing.T) {
	ledger, key := openClient(t, fakeledger.Start(t, fakeledger.Hooks{}).Config, client.Options{}), client.Key{ID: client.NewID(), From: 1}
	if evidence, err := ledger.GetPayerEvidence(t.Context(), key, nil); evidence == nil {
		t.Fatal("the payer got no evidence:", err)
	}
	if evidence, err := ledger.GetPayeeEvidence(t.Context(), key, 2, nil); evidence != nil || err == nil {
		t.Errorf("a payee got evidence {%v} and error %v, expected only an error", evidence, err)
	}
}
