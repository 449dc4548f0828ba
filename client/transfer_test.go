package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/fakeledger"
)

type answers = []*pollardv1.Receipt

var (
	payment    = client.Transfer{From: 1, To: 2, Amount: 250}
	accepted   = &pollardv1.Receipt{Status: client.StatusAccepted, Epoch: 7}
	final      = &pollardv1.Receipt{Status: client.StatusFinal, Epoch: 8, Height: 9}
	dropped    = &pollardv1.Receipt{Status: client.StatusDropped, Epoch: 7}
	unknown    = &pollardv1.Receipt{Status: client.StatusUnknown}
	overloaded = &pollardv1.Receipt{Status: client.StatusRefused, Reason: "overloaded", RetryAfterMs: 20}
	conflict   = &pollardv1.Receipt{Status: client.StatusRefused, Reason: "conflict"}
)

func openClient(t testing.TB, config client.Config, options client.Options) *client.Client {
	t.Helper()
	ledger, err := client.New(config, options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(ledger.Close)
	return ledger
}

// startScript answers the n-th attempt with the n-th element of script, and later ones with the last.
func startScript(t *testing.T, script ...answers) *fakeledger.Cluster {
	var ids []string
	return fakeledger.StartSingleNode(t, fakeledger.Hooks{Submit: func(_ *fakeledger.Cluster, _ int, transfer *pollardv1.Transfer) answers {
		ids = append(ids, transfer.Id)
		if transfer.Id != ids[0] {
			t.Errorf("attempt %d has ID %s, expected %s", len(ids), transfer.Id, ids[0])
		}
		return script[min(len(ids), len(script))-1]
	}})
}

func runWithEachProtocol(t *testing.T, test func(*testing.T, client.Options)) {
	t.Parallel()
	for _, protocol := range []client.Protocol{client.ProtocolStream, client.ProtocolGRPC, client.ProtocolJSON} {
		t.Run(fmt.Sprint("protocol ", protocol), func(t *testing.T) {
			t.Parallel()
			test(t, client.Options{Protocol: protocol})
		})
	}
}

func TestConcurrentCallsGetTheirOwnReceipts(t *testing.T) {
	runWithEachProtocol(t, func(t *testing.T, options client.Options) {
		ledger := openClient(t, fakeledger.Start(t, fakeledger.Hooks{}).Config, options)
		var callers sync.WaitGroup
		for payer := uint64(2); payer < 202; payer++ {
			callers.Go(func() {
				// Each odd payer overdraws.
				receipt, err := ledger.Transfer(t.Context(), client.Transfer{From: payer, To: 1, Amount: fakeledger.InitialBalance + payer%2})
				expected := []client.Status{client.StatusFinal, client.StatusRejected}[payer%2]
				if receipt.Status != expected || (err == nil) != (expected == client.StatusFinal) ||
					receipt.From != payer || uint64(receipt.Shard) != payer%fakeledger.NodeCount || receipt.ID.Version() != 7 {
					t.Errorf("payer %d: got %s, %v, expected %s", payer, receipt, err, expected)
				}
			})
		}
		callers.Wait()
		if account, err := ledger.GetAccount(t.Context(), 1); err != nil || account.Balance != 101*fakeledger.InitialBalance {
			t.Errorf("got %+v, %v, expected the sum of 101 initial balances", account, err)
		}
	})
}

func TestResendRules(t *testing.T) {
	const statusAccepted, statusFinal, statusRefused = client.StatusAccepted, client.StatusFinal, client.StatusRefused
	returnRefusals := client.SubmitOptions{ReturnRefusals: true}
	for name, test := range map[string]struct {
		script   []answers
		options  client.SubmitOptions
		expected []client.Status
	}{
		"wait for acceptance": {[]answers{{accepted, nil}}, client.SubmitOptions{WaitAccepted: true}, []client.Status{statusAccepted}},
		"drop is resent": {
			[]answers{{accepted, dropped}, {accepted, final}}, client.SubmitOptions{},
			[]client.Status{statusAccepted, client.StatusDropped, statusAccepted, statusFinal},
		},
		"temporary refusal is resent":      {[]answers{{overloaded}, {final}}, client.SubmitOptions{}, []client.Status{statusRefused, statusFinal}},
		"temporary refusal is returned":    {[]answers{{overloaded}, {final}}, returnRefusals, []client.Status{statusRefused}},
		"permanent refusal is returned":    {[]answers{{conflict}, {final}}, client.SubmitOptions{}, []client.Status{statusRefused}},
		"no refusal after unknown":         {[]answers{{unknown}, {overloaded}, {final}}, returnRefusals, []client.Status{statusFinal}},
		"no refusal after acceptance":      {[]answers{{accepted}, {overloaded}, {final}}, returnRefusals, []client.Status{statusAccepted, statusFinal}},
		"no permanent refusal after doubt": {[]answers{{unknown}, {conflict}}, client.SubmitOptions{}, []client.Status{client.StatusUnknown}},
	} {
		t.Run(name, func(t *testing.T) {
			var statuses []client.Status
			test.options.OnUpdates = func(updates []client.Update) {
				for _, update := range updates {
					statuses = append(statuses, update.Status)
					if update.Last != (len(statuses) == len(test.expected)) {
						t.Errorf("update %d has Last %t", len(statuses), update.Last)
					}
				}
			}
			ledger := openClient(t, startScript(t, test.script...).Config, client.Options{})
			receipts, err := ledger.CreateTransfers(t.Context(), []client.Transfer{payment}, test.options)
			if err != nil || !slices.Equal(statuses, test.expected) || receipts[0].Status != statuses[len(statuses)-1] {
				t.Errorf("got updates %v, receipt %s, error %v, expected %v", statuses, receipts[0], err, test.expected)
			}
		})
	}
}

func TestRetryHintIsHonored(t *testing.T) {
	ledger := openClient(t, startScript(t, answers{{Status: client.StatusRefused, RetryAfterMs: 300}}, answers{final}).Config, client.Options{})
	startedAt := time.Now()
	if _, err := ledger.Transfer(t.Context(), payment); err != nil || time.Since(startedAt) < 300*time.Millisecond {
		t.Errorf("got %v after %s, expected success after at least 300ms", err, time.Since(startedAt))
	}
}

// The first node executes the transfer and fails before it answers. The others refuse the first resend.
func TestFailoverPaysOnceAndReportsNoRefusal(t *testing.T) {
	for name, fail := range map[string]func(*fakeledger.Node){
		"kill":  func(node *fakeledger.Node) { go node.Kill() },
		"pause": func(node *fakeledger.Node) { node.Paused.Store(true) },
		"stale": func(node *fakeledger.Node) { node.Stale.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithEachProtocol(t, func(t *testing.T, options client.Options) {
				attemptCount := 0
				cluster := fakeledger.Start(t, fakeledger.Hooks{Submit: func(c *fakeledger.Cluster, node int, transfer *pollardv1.Transfer) answers {
					outcome := c.Execute(transfer)
					attemptCount++
					switch attemptCount {
					case 1:
						fail(c.Nodes[node])
						return answers{nil}
					case 2:
						return answers{overloaded}
					}
					return answers{outcome}
				}})
				ledger := openClient(t, cluster.Config, options)
				startedAt := time.Now()
				receipts, err := ledger.CreateTransfers(t.Context(), []client.Transfer{payment}, client.SubmitOptions{ReturnRefusals: true})
				if err != nil || receipts[0].Status != client.StatusFinal {
					t.Fatalf("got %s, %v, expected a final receipt", receipts[0], err)
				}
				t.Logf("final after %s", time.Since(startedAt))
				if account, err := ledger.GetAccount(t.Context(), 1); err != nil || account.Balance != fakeledger.InitialBalance-250 {
					t.Errorf("got %+v, %v, expected one debit of 250", account, err)
				}
			})
		})
	}
}

func TestEndedCallReturnsNewestReceipt(t *testing.T) {
	for expectedError, end := range map[error]func(*client.Client, context.CancelFunc){
		context.Canceled:         func(_ *client.Client, cancel context.CancelFunc) { cancel() },
		client.ErrClosed:         func(ledger *client.Client, _ context.CancelFunc) { ledger.Close() },
		context.DeadlineExceeded: func(*client.Client, context.CancelFunc) {},
	} {
		t.Run(expectedError.Error(), func(t *testing.T) {
			t.Parallel()
			ledger := openClient(t, startScript(t, answers{accepted}, answers{overloaded}).Config, client.Options{Timeout: 3 * time.Second})
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			receipts, err := ledger.CreateTransfers(ctx, []client.Transfer{payment},
				client.SubmitOptions{OnUpdates: func([]client.Update) { end(ledger, cancel) }})
			if !errors.Is(err, expectedError) || receipts[0].Status != client.StatusAccepted || receipts[0].Key().Epoch != 7 {
				t.Errorf("got %s, %v, expected the accepted receipt", receipts[0], err)
			}
		})
	}
}

func TestRefusalIsNotReportedOnceResent(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	attemptCount := 0
	cluster := fakeledger.Start(t, fakeledger.Hooks{Submit: func(*fakeledger.Cluster, int, *pollardv1.Transfer) answers {
		attemptCount++
		if attemptCount == 1 {
			return answers{overloaded}
		}
		cancel()
		return answers{nil}
	}})
	receipt, err := openClient(t, cluster.Config, client.Options{}).Transfer(ctx, payment)
	if receipt.Status != client.StatusUnknown || !errors.Is(err, context.Canceled) || !strings.Contains(err.Error(), receipt.ID.String()) {
		t.Errorf("got %s, %v, expected an unknown outcome and an error with the ID", receipt, err)
	}
}

func TestRefusedResendOfAFinalTransferWarnsOfTheEarlierSubmission(t *testing.T) {
	cluster := fakeledger.StartSingleNode(t, fakeledger.Hooks{Submit: func(c *fakeledger.Cluster, _ int, transfer *pollardv1.Transfer) answers {
		if len(c.Changes) > 0 {
			return answers{overloaded}
		}
		return answers{c.Execute(transfer)}
	}})
	ledger, transfers := openClient(t, cluster.Config, client.Options{}), []client.Transfer{payment}
	for _, expected := range []string{"final", "an earlier submission of this id may have taken effect"} {
		receipts, err := ledger.CreateTransfers(t.Context(), transfers, client.SubmitOptions{ReturnRefusals: true})
		if text := (&client.ReceiptError{Receipt: receipts[0]}).Error(); err != nil || !strings.Contains(text, expected) {
			t.Errorf("got %q, %v, expected %q", text, err, expected)
		}
	}
}

func TestTransfersReachDiscoveredLeaders(t *testing.T) {
	var forwardedCount atomic.Int64
	config := fakeledger.Start(t, fakeledger.Hooks{Submit: func(c *fakeledger.Cluster, node int, transfer *pollardv1.Transfer) answers {
		if uint64(node) != transfer.From%fakeledger.NodeCount {
			forwardedCount.Add(1)
		}
		return answers{c.Execute(transfer)}
	}}).Config
	config.Endpoints = config.Endpoints[:1]
	ledger := openClient(t, config, client.Options{})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for {
		transfers := []client.Transfer{{From: 1, To: 9, Amount: 1}, {From: 2, To: 9, Amount: 1}, {From: 3, To: 9, Amount: 1}}
		if _, err := ledger.CreateTransfers(ctx, transfers, client.SubmitOptions{}); err != nil {
			t.Fatal(err)
		}
		if forwardedCount.Swap(0) == 0 {
			return
		}
	}
}

func TestUnencodableTransferIsRefusedAlone(t *testing.T) {
	ledger := openClient(t, fakeledger.Start(t, fakeledger.Hooks{}).Config, client.Options{})
	transfers := []client.Transfer{{From: 1, To: 2, Amount: 1, Reference: "\xff"}, payment}
	receipts, err := ledger.CreateTransfers(t.Context(), transfers, client.SubmitOptions{})
	if err != nil || receipts[0].Status != client.StatusRefused || !strings.Contains(receipts[0].Message, "reference") ||
		receipts[1].Status != client.StatusFinal || receipts[1].ID != transfers[1].ID {
		t.Errorf("got %v, %v, expected a refusal and a final receipt", receipts, err)
	}
}

func TestOversizedBatchIsRefusedUnsent(t *testing.T) {
	runWithEachProtocol(t, func(t *testing.T, options client.Options) {
		cluster := fakeledger.Start(t, fakeledger.Hooks{Submit: func(*fakeledger.Cluster, int, *pollardv1.Transfer) answers {
			t.Error("a transfer of an oversized batch was sent")
			return answers{final}
		}})
		ledger := openClient(t, cluster.Config, options)
		largeSplit := client.NewSplit(1, slices.Repeat([]client.Credit{{To: 1 << 60, Amount: 1 << 50}}, 64)...)
		batches := map[string][]client.Transfer{
			"8193 elements":                     slices.Repeat([]client.Transfer{payment}, client.MaxBatchSize+1),
			"bytes, above the limit of 4194304": slices.Repeat([]client.Transfer{largeSplit}, 3200),
		}
		if options.Protocol == client.ProtocolJSON {
			escapedPayment := client.Transfer{From: 1, To: 2, Amount: 1, Reference: strings.Repeat("\x01", 128)}
			batches["needs a request of"] = slices.Repeat([]client.Transfer{escapedPayment}, client.MaxBatchSize)
		}
		for expected, transfers := range batches {
			receipts, err := ledger.CreateTransfers(t.Context(), transfers, client.SubmitOptions{})
			if err == nil || !strings.Contains(err.Error(), expected) || len(receipts) != len(transfers) {
				t.Fatalf("got %d receipts and error %v, expected %d and %q", len(receipts), err, len(transfers), expected)
			}
			for _, receipt := range receipts {
				if receipt.Status != client.StatusRefused || receipt.Reason != "batch_too_large" {
					t.Fatalf("got %s, expected a refusal as batch_too_large", receipt)
				}
			}
		}
	})
}

func TestParseTransferReadsFieldsAsANodeDoes(t *testing.T) {
	id := client.NewID().String()
	if transfer, err := client.ParseTransfer(&pollardv1.Transfer{Id: "p" + id + "1"}); err == nil {
		t.Errorf("an enclosed UUID is read as %s, expected an error", transfer.ID)
	}
	transfer, err := client.ParseTransfer(&pollardv1.Transfer{Id: id, ExpiresAt: timestamppb.New(time.Time{})})
	if err != nil || transfer.ExpiresAt.IsZero() || transfer.ExpiresAt.Unix() > 0 {
		t.Errorf("an expiry in the year 1 is read as %s with error %v, expected a time that has passed", transfer.ExpiresAt, err)
	}
}

func TestExpiryOutOfRangeIsRefusedAlone(t *testing.T) {
	ledger := openClient(t, fakeledger.Start(t, fakeledger.Hooks{}).Config, client.Options{Protocol: client.ProtocolJSON})
	transfers := []client.Transfer{{From: 1, To: 2, Amount: 1, ExpiresAt: time.Unix(1<<40, 0)}, payment}
	receipts, err := ledger.CreateTransfers(t.Context(), transfers, client.SubmitOptions{})
	if err != nil || receipts[0].Reason != "invalid" || receipts[1].Status != client.StatusFinal {
		t.Errorf("got %v, %v, expected a refusal and a final receipt", receipts, err)
	}
}

func TestWholeCaptureSendsWholeHold(t *testing.T) {
	runWithEachProtocol(t, func(t *testing.T, options client.Options) {
		cluster := fakeledger.Start(t, fakeledger.Hooks{Submit: func(_ *fakeledger.Cluster, _ int, transfer *pollardv1.Transfer) answers {
			if !transfer.GetWholeHold() {
				t.Errorf("the request is {%v}, expected wholeHold", transfer)
			}
			return answers{final}
		}})
		if _, err := openClient(t, cluster.Config, options).Transfer(t.Context(), client.NewFullCapture(client.Key{ID: client.NewID(), From: 1})); err != nil {
			t.Fatal(err)
		}
	})
}

func TestWholeHoldWithAnAmountIsRefusedUnsent(t *testing.T) {
	cluster := fakeledger.StartSingleNode(t, fakeledger.Hooks{Submit: func(_ *fakeledger.Cluster, _ int, transfer *pollardv1.Transfer) answers {
		t.Errorf("the node received %v, expected nothing", transfer)
		return answers{final}
	}})
	capture := client.NewFullCapture(client.Key{ID: client.NewID(), From: 1})
	capture.Amount = 5
	if receipt, _ := openClient(t, cluster.Config, client.Options{}).Transfer(t.Context(), capture); receipt.Reason != "invalid" {
		t.Errorf("got %+v, expected a refusal as invalid", receipt)
	}
}
