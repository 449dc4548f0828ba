package wallet

import (
	"context"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/google/uuid"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/harness"
)

// The profile that the recipe of docs/limits.md gives code 1.
const tierCode, tierMaxBalance, tierDailyLimit = 1, 10_000, 5000

// limitTest has a cluster on which that recipe has run.
type limitTest struct{ assetTest }

var textBlockPattern = regexp.MustCompile("(?s)```text\n(.*?)```")

func TestLimits(t *testing.T) {
	t.Parallel()
	l := &limitTest{assetTest{T: t, cluster: harness.Start(t, harness.Options{Accounts: 8, Shards: 4})}}
	l.ledger = l.cluster.NewClient(t)
	output, page := l.cluster.RunRecipes(t, "limits.md")
	for _, expected := range textBlockPattern.FindAllStringSubmatch(page, -1) {
		if !strings.Contains(output, expected[1]) {
			t.Fatalf("the recipes print %s, expected %s", output, expected[1])
		}
	}
	l.checkBadRequests()
	l.checkResends()
	wallet := l.checkConcurrentCredits()
	l.checkConcurrentDebits(wallet)
	l.checkSanctionedPayee()
	l.checkClosedPayer()
	l.checkFreezeCauses()
	l.checkRestore(wallet)
}

func (l *limitTest) getAccount(id uint64) client.Account {
	l.Helper()
	account, err := l.ledger.GetAccount(l.Context(), id)
	harness.RequireNoError(l, err)
	return account
}

func (l *limitTest) requireOutput(command string, expected ...string) {
	l.Helper()
	output := strings.Join(strings.Fields(l.cluster.RunCommand(l, strings.Fields(command)...).RequireSuccess(l)), " ")
	if slices.ContainsFunc(expected, func(part string) bool { return !strings.Contains(output, part) }) {
		l.Errorf("%q prints %s, expected %q", command, output, expected)
	}
}

// submitConcurrently sends each transfer in a call of its own, and returns the number of final ones.
func (l *limitTest) submitConcurrently(count int, newTransfer func(index int) client.Transfer) (finalCount int) {
	receipts := make([]client.Receipt, count)
	var calls sync.WaitGroup
	for index := range receipts {
		calls.Go(func() { receipts[index], _ = l.ledger.Transfer(l.Context(), newTransfer(index)) })
	}
	calls.Wait()
	return len(slices.DeleteFunc(receipts, func(receipt client.Receipt) bool { return receipt.Status != client.StatusFinal }))
}

func (l *limitTest) checkBadRequests() {
	for command, expected := range map[string]string{
		"cluster set-utc-offset 8":                               `UTC offset "8"`,
		"cluster set-utc-offset +14:01":                          "to +14:00",
		"profile set --code 1":                                   "max-balance",
		"profile set --code 65536 --max-balance 1":               "code",
		"profile set --code 1 --asset USD --max-balance 1":       `asset "USD" does not exist`,
		"profile set --code 1 --max-balance 9223372036854775808": "--max-balance",
		"account freeze 2 --cause 16":                            "cause 16",
		"release-overflow 1 2 5 " + client.NewID().String():      "from 1 is not an overflow account",
	} {
		l.cluster.RunCommand(l, strings.Fields(command)...).RequireFailure(l, expected)
	}
	overflow, endpoint := l.getAccount(2).OverflowAccount, l.cluster.ClientConfig.Endpoints[0]
	release := fmt.Sprintf(`{"transfers": [{"id": "%s", "kind": "KIND_RELEASE_OVERFLOW", "from": %d, "to": 2, "amount": 1, "paymentId": "%s"}]}`,
		client.NewID(), overflow, client.NewID())
	profile := fmt.Sprintf(`{"id": "%s", "code": 1}`, client.NewID())
	for index, test := range [][4]string{
		{"--scopes=transfer", "CreateTransfers", release, "permission_denied"},
		{"--scopes=account_control", "CreateTransfers", release, "exceeds_payment"},
		{"--scopes=account_control --payers=2", "SetLimitProfile", profile, "permission_denied"},
		{"--scopes=transfer", "CreateTransfers", strings.Replace(release, "RELEASE_", "", 1), "cannot be submitted"},
	} {
		secret := l.cluster.RunCommand(l, strings.Fields(fmt.Sprintf("token create limits-%d %s", index, test[0]))...).RequireSuccess(l)
		if _, answer := harness.PostJSON(l, endpoint, strings.TrimSpace(secret), test[1], test[2]); !strings.Contains(answer, test[3]) {
			l.Errorf("%s with a token of %s answers %s, expected %s", test[1], test[0], answer, test[3])
		}
	}
}

// checkResends requires that a late resend does not undo a later change.
func (l *limitTest) checkResends() {
	id, first := client.NewID(), client.LimitProfile{Code: 9, Limits: client.Limits{MaxBalance: new(uint64(1))}}
	second := client.LimitProfile{Code: 9, Limits: client.Limits{MonthlyCreditLimit: new(uint64(2))}}
	harness.RequireNoError(l, l.ledger.SetLimitProfile(l.Context(), id, first))
	harness.RequireNoError(l, l.ledger.SetLimitProfile(l.Context(), uuid.Nil, second))
	harness.RequireNoError(l, l.ledger.SetLimitProfile(l.Context(), id, first))
	if err := l.ledger.SetLimitProfile(l.Context(), id, second); connect.CodeOf(err) != connect.CodeAlreadyExists {
		l.Errorf("other fields under a used ID give %v, expected already_exists", err)
	}
	l.requireOutput("profile list", " 1 10000 5000 none none none ", " 9 none none none none 2 ", "+08:00")
	l.requireOutput("cluster set-utc-offset -12:00 --timeout 1m", "-12:00")
	l.requireOutput("cluster set-utc-offset +14:00", "+14:00")
	offsetID := client.NewID()
	for _, request := range []*pollardv1.SetUtcOffsetRequest{
		{Id: offsetID.String(), UtcOffset: "+13:00"}, {Id: client.NewID().String(), UtcOffset: "+14:00"}, {Id: offsetID.String(), UtcOffset: "+13:00"},
	} {
		harness.RequireNoError(l, l.ledger.Call(l.Context(), func(ctx context.Context, connection *connect.Client) error {
			_, err := pollardv1connect.NewLedgerServiceClient(connection).SetUtcOffset(ctx, request)
			return err
		}))
	}
	l.requireOutput("profile list", "+14:00")
}

func (l *limitTest) checkConcurrentCredits() (wallet uint64) {
	const count, amount = 20, 4000
	wallet = l.createAccount(client.NewAccount{Code: tierCode, Neighbor: 2}).Account
	if finalCount := l.submitConcurrently(count, func(index int) client.Transfer {
		return client.Transfer{From: uint64(1 + index%8), To: wallet, Amount: amount}
	}); finalCount != count {
		l.Errorf("%d of %d payments are final", finalCount, count)
	}
	harness.WaitUntil(l, func() error {
		account := l.getAccount(wallet)
		if account.Available != tierMaxBalance {
			l.Fatalf("the wallet is %+v, expected %d available", account, tierMaxBalance)
		}
		if diverted := l.getAccount(account.OverflowAccount).Balance; diverted != count*amount-tierMaxBalance {
			return fmt.Errorf("%d is diverted, expected %d", diverted, count*amount-tierMaxBalance)
		}
		return nil
	})
	return wallet
}

func (l *limitTest) checkConcurrentDebits(wallet uint64) {
	hold := client.NewHold(wallet, 1, tierDailyLimit, time.Time{})
	receipts := l.submit(hold, client.Transfer{From: wallet, To: 1, Amount: 1}, client.NewPartialCapture(client.Key{ID: hold.ID, From: wallet}, 2000))
	finalCount := l.submitConcurrently(8, func(index int) client.Transfer {
		return client.Transfer{From: wallet, To: uint64(1 + index), Amount: 1000}
	})
	account := l.getAccount(wallet)
	today := time.Now().In(time.FixedZone("", 14*60*60))
	if today.Add(-time.Minute).Day() != today.Day() {
		return // A day may have begun between these calls.
	}
	l.requireReceipt(receipts[1], client.StatusRejected, "exceeds_debit_limit", "")
	if finalCount != 3 || account.DailyDebits != tierDailyLimit || account.DailyDebitsDay != today.Format(time.DateOnly) {
		l.Errorf("%d payments are final and the wallet is %+v, expected the 3 that the hold has left room for, on %s", finalCount, account, today)
	}
	l.requireOutput(fmt.Sprintf("statement %d --summary --since %s", wallet, account.DailyDebitsDay), "closing balance 5000")
}

func (l *limitTest) checkSanctionedPayee() {
	const payer, payee = 3, 4
	l.requireOutput("account set-limits 4 --daily-credit-limit 0 --max-balance none")
	payment := client.Key{ID: client.NewID(), From: payer}
	before := l.getAccount(payee)
	l.submit(client.Transfer{ID: payment.ID, From: payer, To: payee, Amount: 70}, client.Transfer{From: payer, To: payee, Amount: 5, Force: true})
	newRelease := func() client.Transfer { return client.NewOverflowRelease(before.OverflowAccount, payment, payee, 30) }
	l.requireReceipt(l.submit(newRelease())[0], client.StatusRejected, "exceeds_credit_limit", "")
	l.requireReceipt(l.submit(client.NewRefund(payment, payee, 1))[0], client.StatusRejected, "exceeds_payment", "")
	l.requireOutput(fmt.Sprintf("holds --account %d --json", before.OverflowAccount), payment.ID.String(), `"to": 4`, `"amount": 70`, `"payer": 3`)
	l.requireOutput("account set-limits 4 --daily-credit-limit none")
	cancelled := newRelease()
	_, err := l.ledger.CancelTransfers(l.Context(), client.Key{ID: cancelled.ID, From: cancelled.From})
	harness.RequireNoError(l, err)
	receipts := slices.Concat(
		l.submit(cancelled, newRelease(), client.NewOverflowReturn(before.OverflowAccount, payment, payee, 41), client.NewOverflowReturn(before.OverflowAccount, payment, payee, 40)),
		l.submit(client.NewRefund(payment, payee, 31), client.NewRefund(payment, payee, 30)),
	)
	for index, reason := range []string{"cancelled", "", "exceeds_payment", "", "exceeds_payment", ""} {
		if receipts[index].Reason != reason || !receipts[index].IsOrdered() {
			l.Errorf("receipt %d is %+v, expected an outcome with the reason %q", index, receipts[index], reason)
		}
	}
	l.requireBalance(payee, "", before.Balance+5)
	l.requireOutput(fmt.Sprintf("statement 4 --id %s", payment.ID), ",transfer,3,70,", ",,4,overflow,", ",release_overflow,")
	l.requireOutput("watch --from-height 1 --account 4 --count 9", fmt.Sprintf("KIND_OVERFLOW id= from=4 to=%d amount=70 counterparty=3", before.OverflowAccount),
		"daily_credit_limit=0 max_balance=none")
}

// checkClosedPayer has a return diverted again, by an account that was closed under sanctions. The later audit sees its refund.
func (l *limitTest) checkClosedPayer() {
	payer, payee := l.createAccount(client.NewAccount{Neighbor: 6}).Account, l.createAccount(client.NewAccount{Neighbor: 6}).Account
	harness.RequireFinal(l, l.ledger, client.Transfer{From: 6, To: payer, Amount: 10})
	for _, id := range []uint64{payer, payee} {
		l.requireOutput(fmt.Sprintf("account set-limits %d --daily-credit-limit 0", id))
	}
	payment, overflow := harness.RequireFinal(l, l.ledger, client.Transfer{From: payer, To: payee, Amount: 10}), l.getAccount(payee).OverflowAccount
	returned := harness.RequireFinal(l, l.ledger, client.NewOverflowReturn(overflow, payment.Key(), payee, 4))
	l.requireReceipt(l.submit(client.Transfer{Kind: client.KindRefund, From: payer, To: 6, PaymentID: returned.ID, Amount: 1})[0], client.StatusRejected, "payment_not_found", "")
	l.requireOutput(fmt.Sprintf("account close %d", payer))
	l.cluster.RunCommand(l, "account", "set-limits", fmt.Sprint(payer), "--daily-credit-limit=none", "--overdraft-limit=1").RequireFailure(l, "account_closed")
	l.requireOutput(fmt.Sprintf("account set-limits %d --daily-credit-limit none", payer))
	released := harness.RequireFinal(l, l.ledger, client.NewOverflowRelease(overflow, returned.Key(), payer, 4))
	l.requireBalance(payer, "", 4)
	fact := (&walletTest{t: l.T, cluster: l.cluster}).verifyEvidence("transfer", "--from", fmt.Sprint(overflow), "--id", released.ID.String(), "--to", fmt.Sprint(payer))
	if fmt.Sprint(fact["to"], " ", fact["amount"]) != fmt.Sprint(payer, " 4") {
		l.Errorf("the evidence of the release shows %v, expected 4 to account %d", fact, payer)
	}
}

func (l *limitTest) checkFreezeCauses() {
	for _, step := range [][2]string{{"freeze 5 --cause 1", "[1]"}, {"freeze 5 --cause 15", "[1 15]"}, {"unfreeze 5", "[1 15]"}, {"unfreeze 5 --cause 15", "[1]"}} {
		l.requireOutput("account " + step[0])
		l.requireOutput("balance 5", step[1])
	}
	l.requireReceipt(l.submit(client.Transfer{From: 5, To: 1, Amount: 1})[0], client.StatusRejected, "account_frozen", "")
	l.requireOutput("account unfreeze 5 --cause 1")
	harness.RequireFinal(l, l.ledger, client.Transfer{From: 5, To: 1, Amount: 1})
}

func (l *limitTest) checkRestore(wallet uint64) {
	location, directory := filepath.Join(l.TempDir(), "backup"), filepath.Join(l.TempDir(), "restored")
	l.cluster.RunCommand(l, "backup", "--to", location).RequireSuccess(l)
	l.cluster.Stop(l)
	harness.RunCommand(l, "restore", "--from", location, "--data-dir", directory, "--base-port=0", "--replaces-generation=0").RequireSuccess(l)
	l.cluster = harness.Open(l, directory)
	l.ledger = l.cluster.NewClient(l)
	l.requireOutput("profile list", " 1 10000 5000 ", "+14:00")
	payment := harness.RequireFinal(l, l.ledger, client.Transfer{From: 1, To: wallet, Amount: tierMaxBalance + 1})
	l.requireReceipt(l.submit(client.NewOverflowReturn(l.getAccount(wallet).OverflowAccount, payment.Key(), wallet, 1))[0], client.StatusFinal, "", "")
	l.requireOutput("profile set --code 1 --max-balance none")
	l.requireOutput("audit", "Audit passed")
}
