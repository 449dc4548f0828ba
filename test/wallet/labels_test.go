package wallet

import (
	"encoding/csv"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/harness"
)

// orderScript captures and partly refunds an order whose fee is 0, and prints its statement.
const orderScript = `
hold=0194f0a2-7c1e-7d3a-9b55-3f2a1c9e8f01 capture=0194f0a2-7c1e-7d3a-9b55-3f2a1c9e8f02
pollard hold 1 2 1000 --id $hold --code 10 --external-id order-17
pollard capture --from 1 --hold $hold --id $capture --credit 2=1000 --credit 3=0
pollard transfer 1 2 50 --external-id order-18
pollard refund --from 2 --to 1 --amount 300 --payment $capture --code 11
pollard statement 2 --external-id order-17
`

// labelTest has a cluster on which orderScript has run.
type labelTest struct{ assetTest }

func TestTransferLabels(t *testing.T) {
	t.Parallel()
	l := &labelTest{assetTest{T: t, cluster: harness.Start(t, harness.Options{Accounts: 8, Shards: 4})}}
	l.ledger = l.cluster.NewClient(t)
	output := l.cluster.RunScript(t, orderScript)
	rows, err := csv.NewReader(strings.NewReader(output[strings.Index(output, "height,"):])).ReadAll()
	harness.RequireNoError(t, err)
	var actual []string
	for _, row := range rows {
		actual = append(actual, strings.Join(slices.Concat(row[4:5], row[6:7], row[12:14]), " "))
	}
	if expected := []string{"kind amount code external_id", "capture 1000 10 order-17", "refund -300 11 order-17"}; !slices.Equal(actual, expected) {
		t.Fatalf("the script finds %q, expected %q", actual, expected)
	}
	if feed := l.cluster.RunCommand(t, "watch", "--from-height=1", "--count=4", "--json").RequireSuccess(t); strings.Count(feed, `"external_id":"order-17"`) != 3 {
		t.Errorf("the feed is %s, expected three events of the order", feed)
	}
	l.checkBadText()
	l.checkLongTexts()
}

func (l *labelTest) checkBadText() {
	coded := client.Transfer{ID: client.NewID(), From: 4, To: 5, Amount: 1, Code: 3}
	l.requireReceipt(l.submit(coded)[0], client.StatusFinal, "", "")
	coded.Code++
	hold := client.Transfer{ID: client.NewID(), Kind: client.KindHold, From: 4, To: 5, Amount: 9, Code: 5, ExternalID: "order-18"}
	receipts := l.submit(
		coded, hold,
		client.Transfer{From: 4, To: 5, Amount: 1, Reference: "a\x00b"},
		client.Transfer{From: 4, To: 5, Amount: 1, ExternalID: "a\x00b"},
		client.NewSplitCapture(client.Key{ID: hold.ID, From: 4}, client.Credit{To: 5}),
		client.NewSplit(4, client.Credit{To: 6}, client.Credit{To: 4, Amount: 1}),
	)
	l.requireReceipt(receipts[0], client.StatusRefused, "conflict", "")
	l.requireReceipt(receipts[2], client.StatusRefused, "invalid", "reference has the character NUL")
	l.requireReceipt(receipts[3], client.StatusRefused, "invalid", "externalId")
	l.requireReceipt(receipts[4], client.StatusRefused, "invalid", "amount 0")
	l.requireReceipt(receipts[5], client.StatusRefused, "invalid", "without the credits of amount 0")
	l.requireReceipt(l.createAccount(client.NewAccount{Reference: "a\x00", Unique: true}), client.StatusRefused, "invalid", "NUL")
	l.requireReceipt(l.createAccount(client.NewAccount{Reference: strings.Repeat("a", 129)}), client.StatusRefused, "invalid", "128 bytes")
	for open, err := range l.ledger.IterateHolds(l.Context(), 4) {
		if err != nil || open.GetCode() != uint32(hold.Code) || open.GetExternalId() != hold.ExternalID {
			l.Errorf("the open hold is {%v}, %v, expected the labels of %+v", open, err, hold)
		}
	}
	l.requireBalance(4, "", l.cluster.Genesis.GetUniformBalance()-1)
}

// checkLongTexts fills blocks, inbox segments and pages with the longest texts.
func (l *labelTest) checkLongTexts() {
	const payer, payee, splitCount, creditCount = 7, 8, 140, 64
	template := client.Transfer{From: payer, Reference: strings.Repeat("ก", 170) + "ab", ExternalID: strings.Repeat("x", 128), Code: 65535}
	splits, transfers := slices.Repeat([]client.Transfer{template}, splitCount), slices.Repeat([]client.Transfer{template}, client.MaxBatchSize)
	for index := range splits {
		splits[index].Credits = slices.Repeat([]client.Credit{{To: payee, Amount: 1}}, creditCount)
	}
	for index := range transfers {
		transfers[index].To, transfers[index].Amount = payee, 1
	}
	if receipts, err := l.ledger.CreateTransfers(l.Context(), transfers, client.SubmitOptions{}); receipts[0].Reason != "batch_too_large" {
		l.Errorf("a batch above 4 MiB gives %+v, %v", receipts[0], err)
	}
	// The SDK must not merge these into one message.
	half := len(transfers) / 2
	for _, submission := range []*client.Submission{
		l.ledger.Submit(l.Context(), splits, client.SubmitOptions{}),
		l.ledger.Submit(l.Context(), transfers[:half], client.SubmitOptions{}), l.ledger.Submit(l.Context(), transfers[half:], client.SubmitOptions{}),
	} {
		receipts, err := submission.Wait()
		harness.RequireNoError(l, err)
		for _, receipt := range receipts {
			l.requireReceipt(receipt, client.StatusFinal, "", "")
		}
	}
	entryCount := 0
	for page, err := range l.ledger.IteratePages(l.Context(), &pollardv1.ListEntriesRequest{Account: payee, Limit: client.MaxBatchSize, ExternalId: &template.ExternalID}) {
		harness.RequireNoError(l, err)
		entryCount += len(page.GetEntries())
		if proto.Size(page) > 4<<20 {
			l.Errorf("a page has %d bytes, above gRPC's default limit", proto.Size(page))
		}
	}
	if expected := splitCount*creditCount + len(transfers); entryCount != expected {
		l.Errorf("the search finds %d entries, expected %d", entryCount, expected)
	}
	location := filepath.Join(l.TempDir(), "backup")
	l.cluster.RunCommand(l, "backup", "--to", location).RequireSuccess(l)
	l.cluster.RunCommand(l, "audit").RequireSuccess(l)
}
