package wallet

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/harness"
)

func (w *walletTest) listCheckoutCredits() []client.Credit {
	return []client.Credit{{To: w.merchant, Amount: 97}, {To: w.feeCollector, Amount: 3}}
}

func TestPayeeEvidenceShowsNoOtherCredit(t *testing.T) {
	w := startWalletTest(t, "sdk")
	credits := w.listCheckoutCredits()
	payments := []client.Transfer{client.NewSplit(w.shopper, credits...), client.NewSplitCapture(w.requireFinal(w.newHold(120)), credits...)}
	w.requireOutcomes(w.submitBatch(payments...), client.StatusFinal, "", "")
	for _, payment := range payments {
		from, id := fmt.Sprint(w.shopper), payment.ID.String()
		for _, credit := range credits {
			fact := w.verifyEvidence("transfer", from, id, "--to", fmt.Sprint(credit.To))
			if fact["to"] != float64(credit.To) || fact["amount"] != float64(credit.Amount) || len(fact["payments"].([]any)) != 1 || fact["payee_only"] != true {
				t.Errorf("the payee's evidence shows %v, expected only %+v", fact, credit)
			}
		}
		if fact := w.verifyEvidence("transfer", from, id, "--all-credits"); fact["amount"] != 100.0 || len(fact["payments"].([]any)) != 2 || fact["payee_only"] != nil {
			t.Errorf("the payer's evidence shows %v, expected %+v", fact, credits)
		}
		for fields, expected := range map[string]string{
			``: "has several payees", `, "to": 0`: "to 0 is not allowed", `, "to": ` + from: "is not a payee", `, "to": 1, "allCredits": true`: "both set",
		} {
			request := fmt.Sprintf(`{"from": %s, "id": %q%s}`, from, id, fields)
			status, answer := harness.PostJSON(t, w.cluster.ClientConfig.Endpoints[0], w.cluster.ClientConfig.Token, "GetTransferEvidence", request)
			if status == http.StatusOK || !strings.Contains(answer, expected) {
				t.Errorf("%s got %d %s, expected the error %q", request, status, answer, expected)
			}
		}
	}
}

func TestEvidenceOfAHoldEndingShowsOnlyVerifiedAndCompleteFacts(t *testing.T) {
	w := startWalletTest(t, "sdk")
	for expectedAmount, ending := range map[float64]client.Transfer{
		120: client.NewFullCapture(w.requireFinal(w.newHold(120))),
		50:  client.NewPartialCapture(w.requireFinal(w.newHold(70)), 50),
		30:  client.NewVoid(w.requireFinal(w.newHold(30))),
	} {
		fact := w.verifyEvidence("transfer", fmt.Sprint(w.shopper), w.requireFinal(ending).ID.String(), "--to", fmt.Sprint(w.merchant))
		if fact["to"] != float64(w.merchant) || fact["amount"] != expectedAmount {
			t.Errorf("the evidence shows %v, expected %v to account %d", fact, expectedAmount, w.merchant)
		}
		if key, exists := fact["prover_key"]; exists {
			t.Errorf("verify prints the prover key %v, which the chain hash does not cover", key)
		}
	}
}

func TestLookupShowsAnOperationOnlyToItsPayerOrAReader(t *testing.T) {
	w := startWalletTest(t, "sdk")
	split := w.requireFinal(client.NewSplit(w.shopper, w.listCheckoutCredits()...))
	for _, test := range []struct {
		scopes     string
		payer      uint64
		hasDetails bool
	}{{"transfer", w.merchant, false}, {"transfer", w.shopper, true}, {"transfer,read", w.merchant, true}} {
		caller := jsonWallet{t, w.cluster.ClientConfig}
		name := "lookup-" + client.NewID().String()
		caller.config.Token = strings.TrimSpace(w.cluster.RunCommand(t, "token", "create", name, "--scopes", test.scopes, "--payers", fmt.Sprint(test.payer)).RequireSuccess(t))
		var response pollardv1.GetTransfersResponse
		caller.callMethod("GetTransfers", "keys", map[string]any{"id": split.ID, "from": split.From}, &response)
		found := response.GetReceipts()[0]
		if test.hasDetails {
			w.requireStatus(found, client.StatusFinal, "")
		} else {
			w.requireStatus(found, client.StatusRefused, "permission_denied")
		}
		if hasDetails := found.Transfer != nil || found.RefundedAmount != nil || found.Caller != nil; hasDetails != test.hasDetails {
			t.Errorf("the token %+v got %v", test, found)
		}
	}
}
