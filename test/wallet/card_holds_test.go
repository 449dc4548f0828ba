package wallet

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/uuid"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/evidence"
	"github.com/pollard-pay/pollard/test/harness"
)

// cardTest has a cluster on which the recipes of docs/card-holds.md have run.
type cardTest struct {
	assetTest
	openingBalance uint64
}

// getRecipeKey returns the key of the recipes' operation with the last digit number.
func getRecipeKey(from uint64, number int) client.Key {
	return client.Key{From: from, ID: uuid.MustParse(fmt.Sprint("0194f0a2-7c1e-7d3a-9b55-3f2a1c9e8c0", number))}
}

func TestCardHoldsAndSweeps(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Accounts: 12, Shards: assetShardCount, Arguments: []string{"--asset=PHP", "--scale=2"}})
	c := &cardTest{assetTest: assetTest{T: t, cluster: cluster, ledger: cluster.NewClient(t)}, openingBalance: cluster.Genesis.GetUniformBalance()}
	// The second run only repeats the first one's receipts.
	for range 2 {
		if output, _ := cluster.RunRecipes(t, "card-holds.md"); !strings.Contains(output, fmt.Sprintf(" amount=%d ", c.openingBalance)) {
			t.Errorf("the recipes print %s, expected a sweep of %d", output, c.openingBalance)
		}
	}
	c.requireBalance(1, "PHP", c.openingBalance-1300)
	c.requireBalance(4, "PHP", 2*c.openingBalance)
	c.checkRecipeHistory()
	c.checkBadRequests()
	c.checkScopes()
	c.checkLimits()
	c.checkClosures()
	c.checkConcurrentSweeps()
	c.checkRestore()
}

func (c *cardTest) requireHold(hold client.Key, amount uint64) {
	c.Helper()
	var listed uint64
	for open, err := range c.ledger.IterateHolds(c.Context(), hold.From) {
		harness.RequireNoError(c, err)
		if open.Id == hold.ID.String() {
			listed = open.Amount
		}
	}
	if lookup, err := c.ledger.GetTransfer(c.Context(), hold); err != nil || listed != amount || (lookup.HoldEnding == 0) != (amount > 0) {
		c.Errorf("the hold is listed with %d and has the lookup %v, %v, expected it to reserve %d", listed, lookup, err, amount)
	}
}

func (c *cardTest) requireSweep(receipt client.Receipt, amount uint64) {
	c.Helper()
	if receipt.Status != client.StatusFinal || !receipt.HasAmount || receipt.Amount != amount {
		c.Errorf("the receipt is %v, expected the final amount %d", receipt, amount)
	}
}

func newOpenCapture(hold client.Key, amount uint64) client.Transfer {
	capture := client.NewPartialCapture(hold, amount)
	capture.KeepOpen = true
	return capture
}

func (c *cardTest) checkRecipeHistory() {
	hold, sweep := getRecipeKey(1, 1), getRecipeKey(3, 6)
	c.requireHold(hold, 0)
	for account, expected := range map[uint64][]int64{1: {-400, -900}, 2: {400, 900}} {
		var amounts []int64
		for entry, err := range c.ledger.IterateEntries(c.Context(), &pollardv1.ListEntriesRequest{Account: account, Id: new(hold.ID.String())}) {
			harness.RequireNoError(c, err)
			if entry.ExternalId == "stay-17" {
				amounts = append(amounts, entry.Amount)
			}
		}
		if !slices.Equal(amounts, expected) {
			c.Errorf("account %d has the captures %v, expected %v", account, amounts, expected)
		}
	}
	receipts := c.submit(client.NewRefund(getRecipeKey(1, 3), 2, 401), client.NewRefund(getRecipeKey(1, 3), 2, 400), client.NewRefund(sweep, 4, c.openingBalance+1))
	for index, reason := range []string{"exceeds_payment", "", "exceeds_payment"} {
		if receipts[index].Reason != reason {
			c.Errorf("refund %d has the receipt %v, expected the reason %q", index, receipts[index], reason)
		}
	}
	records, err := c.ledger.DescribeTransfers(c.Context(), sweep)
	harness.RequireNoError(c, err)
	c.requireSweep(records[0].Receipt, c.openingBalance)
	if !records[0].HasAsOfHeight || !records[0].Transfer.UpTo || records[0].Transfer.Amount != block.MaxAmount {
		c.Errorf("the lookup gives %v and %+v, expected asOfHeight and the request", records[0].Receipt, records[0].Transfer)
	}
	c.checkFeed(records[0].Height, "KIND_HOLD 2 1000", "KIND_ADJUST_HOLD 2 1500", "KIND_CAPTURE 2 400 keepOpen", "KIND_FREEZE 0 0", "KIND_CAPTURE 2 900",
		fmt.Sprint("KIND_TRANSFER 4 ", c.openingBalance, " upTo"))
	c.checkEvidence(sweep, 4, c.openingBalance)
	c.checkEvidence(getRecipeKey(1, 2), 2, 1500)
}

func (c *cardTest) checkFeed(lastHeight uint64, expected ...string) {
	var actual []string
	errComplete := errors.New("the feed has reached lastHeight")
	err := c.ledger.WatchTransfers(c.Context(), &pollardv1.WatchTransfersRequest{FromHeight: new(uint64(1))}, func(response *pollardv1.WatchTransfersResponse) error {
		for _, event := range response.Events {
			text := fmt.Sprint(event.Transfer.Kind, " ", event.Transfer.To, " ", event.Transfer.Amount)
			if event.Transfer.GetKeepOpen() {
				text += " keepOpen"
			} else if event.Transfer.GetUpTo() {
				text += " upTo"
			}
			actual = append(actual, text)
			if event.Height >= lastHeight {
				return errComplete
			}
		}
		return nil
	})
	if !errors.Is(err, errComplete) || !slices.Equal(actual, expected) {
		c.Errorf("the feed has %q and ends with %v, expected %q", actual, err, expected)
	}
}

func (c *cardTest) checkEvidence(key client.Key, payee, amount uint64) {
	message, err := c.ledger.GetPayeeEvidence(c.Context(), key, payee, nil)
	harness.RequireNoError(c, err)
	anchor, err := c.ledger.GetChain(c.Context(), &message.AnchorHeight)
	harness.RequireNoError(c, err)
	chainHash, err := hex.DecodeString(anchor.GetChainHash())
	harness.RequireNoError(c, err)
	fact, err := evidence.Verify(message.Data, block.Hash(chainHash))
	harness.RequireNoError(c, err)
	if to, shown := fact.Operation.GetResolvedPayment(); uint64(to) != payee || shown != amount {
		c.Errorf("the evidence shows %d for account %d, expected %d for account %d", shown, to, amount, payee)
	}
}

func (c *cardTest) checkBadRequests() {
	const hold = `"holdId": "0194f0a2-7c1e-7d3a-9b55-3f2a1c9e8c01"`
	for fields, expected := range map[string]string{
		`"kind": "KIND_ADJUST_HOLD", ` + hold:                                                   "amount 0 is not positive",
		`"kind": "KIND_ADJUST_HOLD", "amount": 1`:                                               "holdId",
		`"kind": "KIND_ADJUST_HOLD", "amount": 1, "to": 2, ` + hold:                             "to 2 does not apply",
		`"kind": "KIND_ADJUST_HOLD", "amount": 1, "force": true, ` + hold:                       "force does not apply",
		`"kind": "KIND_ADJUST_HOLD", "amount": 1, "expiresAt": "2100-01-01T00:00:00Z", ` + hold: "expiresAt does not apply",
		`"kind": "KIND_CAPTURE", "keepOpen": true, ` + hold:                                     "amount_missing",
		`"kind": "KIND_CAPTURE", "keepOpen": true, "wholeHold": true, ` + hold:                  "keepOpen needs amount or credits",
		`"to": 2, "amount": 1, "keepOpen": true`:                                                "keepOpen needs kind KIND_CAPTURE",
		`"to": 2, "upTo": true`:                                                                 "amount 0 is not positive",
		`"credits": [{"to": 2, "amount": 1}], "upTo": true`:                                     "upTo needs kind KIND_TRANSFER without credits",
		`"kind": "KIND_HOLD", "to": 2, "amount": 1, "upTo": true`:                               "upTo needs kind KIND_TRANSFER",
	} {
		if answer := c.postTransfer(c.cluster.ClientConfig.Token, fields); !strings.Contains(answer, "STATUS_REFUSED") || !strings.Contains(answer, expected) {
			c.Errorf("{%s} has the answer %s, expected a refusal with %q", fields, answer, expected)
		}
	}
	for _, receipt := range c.submit(client.Transfer{From: 5, To: 7, Amount: 1, Linked: true}, client.NewSweep(6, 7)) {
		c.requireReceipt(receipt, client.StatusRefused, "invalid", "upTo is not allowed for a linked transfer from 6")
	}
	for _, changed := range []client.Transfer{
		{ID: getRecipeKey(3, 6).ID, From: 3, To: 4, Amount: block.MaxAmount},
		{ID: getRecipeKey(1, 3).ID, Kind: client.KindCapture, From: 1, HoldID: getRecipeKey(1, 1).ID, Amount: 400},
		{ID: getRecipeKey(1, 5).ID, Kind: client.KindCapture, From: 1, HoldID: getRecipeKey(1, 1).ID, Amount: 900},
	} {
		c.requireReceipt(c.submit(changed)[0], client.StatusRefused, "conflict", "")
	}
}

// postTransfer sends a new transfer from account 5 in JSON.
func (c *cardTest) postTransfer(token, fields string) string {
	_, answer := harness.PostJSON(c, c.cluster.ClientConfig.Endpoints[0], token, "CreateTransfers", fmt.Sprintf(`{"transfers": [{"id": "%s", "from": 5, %s}]}`, client.NewID(), fields))
	return answer
}

func (c *cardTest) checkScopes() {
	hold := c.submit(client.NewHold(5, 6, 100, time.Time{}))[0].Key()
	adjustment := fmt.Sprintf(`"kind": "KIND_ADJUST_HOLD", "amount": 90, "holdId": "%s"`, hold.ID)
	capture := fmt.Sprintf(`"kind": "KIND_CAPTURE", "amount": 90, "force": true, "keepOpen": true, "holdId": "%s"`, hold.ID)
	for index, test := range [][3]string{
		{"account_control", adjustment, "permission_denied"},
		{"treasury", adjustment, "permission_denied"},
		{"transfer", adjustment, "STATUS_FINAL"},
		{"transfer", capture, "permission_denied"},
		{"account_control", capture, "STATUS_FINAL"},
	} {
		token := c.cluster.RunCommand(c, "token", "create", fmt.Sprint("cards-", index), "--scopes="+test[0]).RequireSuccess(c)
		if answer := c.postTransfer(strings.TrimSpace(token), test[1]); !strings.Contains(answer, test[2]) {
			c.Errorf("{%s} with the scope %s has the answer %s, expected %s", test[1], test[0], answer, test[2])
		}
	}
	c.requireHold(hold, 0)
}

// checkLimits exceeds the limit only with single amounts, so that it also passes at the end of a month.
func (c *cardTest) checkLimits() {
	c.cluster.RunCommand(c, "account", "set-limits", "7", "--monthly-debit-limit=1000", "--overdraft-limit=50").RequireSuccess(c)
	c.cluster.RunCommand(c, "account", "set-limits", "11", "--daily-credit-limit=0").RequireSuccess(c)
	hold := c.submit(client.NewHold(7, 11, 600, time.Time{}))[0].Key()
	tip, forced := client.NewHoldAdjustment(hold, 700), newOpenCapture(hold, 650)
	tip.Linked, forced.Force = true, true
	receipts := c.submit(client.NewHoldAdjustment(hold, 1601), client.NewSweep(7, 4), tip, newOpenCapture(hold, 701))
	for index, reason := range []string{"exceeds_debit_limit", "exceeds_debit_limit", "linked_operation_failed", "exceeds_hold"} {
		c.requireReceipt(receipts[index], client.StatusRejected, reason, "")
	}
	c.requireHold(hold, 600)
	tip.ID = client.NewID()
	c.requireReceipt(c.submit(tip, forced)[1], client.StatusFinal, "", "")
	c.requireHold(hold, 50)
	c.requireBalance(11, "PHP", c.openingBalance)

	c.cluster.RunCommand(c, "account", "freeze", "7").RequireSuccess(c)
	sweep := client.NewSweep(7, 4)
	sweep.Force = true
	receipts = c.submit(client.NewHoldAdjustment(hold, 51), client.NewHoldAdjustment(hold, 20), sweep)
	c.requireReceipt(receipts[0], client.StatusRejected, "account_frozen", "")
	c.requireHold(hold, 20)
	c.requireSweep(receipts[2], c.openingBalance-670)
}

func (c *cardTest) checkClosures() {
	payee := c.createAccount(client.NewAccount{Neighbor: 2}).Account
	hold := c.submit(client.NewHold(5, payee, 100, time.Time{}))[0].Key()
	_, err := c.ledger.CloseAccount(c.Context(), client.FreezeChange{Account: payee})
	harness.RequireNoError(c, err)
	receipts := c.submit(client.NewHoldAdjustment(hold, 101), client.NewHoldAdjustment(hold, 80), newOpenCapture(hold, 30))
	c.requireReceipt(receipts[0], client.StatusRefused, "account_closed", fmt.Sprint("payee ", payee))
	linked := newOpenCapture(hold, 40)
	linked.Linked = true
	c.requireReceipt(c.submit(linked, client.NewHoldAdjustment(hold, 50))[1], client.StatusRefused, "account_closed", "")
	c.requireHold(hold, 50)
	sweep := client.NewSweep(payee, 4)
	sweep.Force = true
	c.requireSweep(c.submit(sweep)[0], 30)
	sweep.ID = client.NewID()
	c.requireSweep(c.submit(sweep)[0], 0)
}

// checkConcurrentSweeps sweeps an account that is paid and pays all the time.
func (c *cardTest) checkConcurrentSweeps() {
	const merchant, shopper, bank = 8, 9, 10
	ctx, cancel := context.WithCancel(c.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer cancel()
	for _, transfer := range []client.Transfer{{From: shopper, To: merchant, Amount: 7}, {From: merchant, To: shopper, Amount: 3}} {
		clients.Go(func() {
			for ctx.Err() == nil {
				// A payment may find the account empty.
				_, _ = c.ledger.CreateTransfers(ctx, []client.Transfer{transfer}, client.SubmitOptions{WaitAccepted: true})
				time.Sleep(20 * time.Millisecond)
			}
		})
	}
	swept := c.openingBalance
	for range 4 {
		receipt := c.submit(client.NewSweep(merchant, bank))[0]
		c.requireReceipt(receipt, client.StatusFinal, "", "")
		accounts, err := c.ledger.GetAccountsAt(c.Context(), receipt.AsOfHeight, merchant)
		harness.RequireNoError(c, err)
		swept += receipt.Amount
		if accounts[0].Available > receipt.Amount {
			c.Errorf("the sweep has the receipt %v, but %d was available", receipt, accounts[0].Available)
		}
	}
	c.requireBalance(bank, "PHP", swept)
}

func (c *cardTest) checkRestore() {
	hold := c.submit(client.NewHold(12, 2, 100, time.Time{}))[0].Key()
	c.submit(client.NewHoldAdjustment(hold, 300), newOpenCapture(hold, 120))
	location, directory := filepath.Join(c.TempDir(), "backup"), filepath.Join(c.TempDir(), "restored")
	c.cluster.RunCommand(c, "backup", "--to", location).RequireSuccess(c)
	c.cluster.Stop(c)
	harness.RunCommand(c, "restore", "--from", location, "--data-dir", directory, "--base-port=0", "--replaces-generation=0").RequireSuccess(c)
	c.cluster = harness.Open(c, directory)
	c.ledger = c.cluster.NewClient(c)

	c.requireHold(hold, 180)
	c.submit(client.NewFullCapture(hold))
	c.requireBalance(12, "PHP", c.openingBalance-300)
	lookup, err := c.ledger.GetTransfer(c.Context(), getRecipeKey(3, 6))
	harness.RequireNoError(c, err)
	c.requireSweep(lookup, c.openingBalance)
	c.cluster.RunCommand(c, "audit").RequireSuccess(c)
}
