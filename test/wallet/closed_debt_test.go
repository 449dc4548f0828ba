package wallet

import (
	"testing"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
)

func TestDebtOfAClosedAccountCanBeRepaid(t *testing.T) {
	w := startWalletTest(t, "sdk")
	const closed = "account_closed"
	debtor := w.createNeighbor(w.merchant)
	w.requireStatus(w.closeAccount(debtor), client.StatusFinal, "")
	w.requireFinal(addForce(newTransfer(debtor, w.shopper, 50)))
	w.requireOutcomes(w.submitBatch(newTransfer(w.shopper, debtor, 50), addForce(newTransfer(w.shopper, debtor, 51))), client.StatusRefused, closed, closed)
	repayment := addForce(newTransfer(w.shopper, debtor, 50))
	w.requireFinal(repayment)
	// The resend gets its outcome, although no debt remains.
	w.requireFinal(repayment)
	w.requireOutcomes(w.submitBatch(addForce(newTransfer(w.shopper, debtor, 1))), client.StatusRefused, closed)
	w.requireAccount(debtor, &pollardv1.Account{Closed: true})
}
