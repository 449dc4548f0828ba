package operations

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/tools/sink/sinktest"
	"github.com/pollard-pay/pollard/test/harness"
)

var commandTimeout = "--timeout=" + harness.Timeout.String()

// startExpiringLedger returns a ledger under load whose history has begun to expire, and two final payments that have: one with a
// time-ordered ID and one with a random ID. Nothing more expires.
func startExpiringLedger(t *testing.T, directory string) (l *loadedLedger, expired []harness.Payment) {
	t.Helper()
	l = startLoadedLedger(t, harness.Options{Provers: 1, Arguments: []string{"--history-location", directory, "--local-retention", "1s"}})
	for _, id := range []uuid.UUID{client.NewID(), {0xff, 1}} {
		// The load may have emptied an account.
		for from := uint64(1); ; from++ {
			transfer := client.Transfer{ID: id, From: from, To: from + 1, Amount: 1}
			receipts, err := l.NewClient(t).CreateTransfers(t.Context(), []client.Transfer{transfer}, client.SubmitOptions{})
			harness.RequireNoError(t, err)
			l.ordered = append(l.ordered, harness.Payment{Transfer: transfer, Receipt: receipts[0]})
			if receipts[0].Status == client.StatusFinal {
				expired = append(expired, l.ordered[len(l.ordered)-1])
				break
			}
		}
	}
	// A replica keeps a block until its own snapshot is past it, and the deletion of a later one shows that.
	waitForStatus(t, l.Cluster, func(status *pollardv1.GetStatusResponse) bool {
		return status.GetHistory().GetColdHeight() > expired[1].Receipt.Height+40
	})
	l.RunCommand(t, "cluster", "set-history", "--local-retention=1h").RequireSuccess(t)
	// An open payment whose ID is older than so short a retention could never be decided after the loss.
	l.finishLoad(t)
	l.load = harness.StartLoad(t, l.NewClient(t), l.accounts)
	return l, expired
}

// requireDecidedOutcomes requires each payment's receipt from a lookup and a resend. One that was ordered up to archivedHeight may be
// unknown and refused instead. It returns the number of those. No resend may pay, so the balances must be those of the receipts.
func (l *loadedLedger) requireDecidedOutcomes(t *testing.T, archivedHeight uint64) (unknownCount int) {
	t.Helper()
	// The SDK would repeat each refusal, so these are single attempts.
	call := func(method string, request, response proto.Message) {
		t.Helper()
		status, answer := harness.PostJSON(t, l.ClientConfig.Endpoints[0], l.ClientConfig.Token, method, protojson.Format(request))
		if status != http.StatusOK || protojson.Unmarshal([]byte(answer), response) != nil {
			t.Fatalf("%s gives the status %d and %s", method, status, answer)
		}
	}
	// A node repeats its forward to a leader that is slow to read the location. It must then withhold a temporary refusal, and the
	// receipt is unknown. Each such transfer is sent again in a small batch, which must get an answer.
	resendUnknown := func(transfers []*pollardv1.Transfer, receipts []*pollardv1.Receipt) {
		t.Helper()
		const batchSize = 32
		isUnknown := func(receipt *pollardv1.Receipt) bool { return receipt.GetStatus() == pollardv1.Status_STATUS_UNKNOWN }
		for start := 0; start < len(transfers); start += batchSize {
			end := min(start+batchSize, len(transfers))
			harness.WaitUntil(t, func() error {
				if !slices.ContainsFunc(receipts[start:end], isUnknown) {
					return nil
				}
				response := new(pollardv1.CreateTransfersResponse)
				call("CreateTransfers", &pollardv1.CreateTransfersRequest{Transfers: transfers[start:end]}, response)
				for index, receipt := range response.GetReceipts() {
					if isUnknown(receipts[start+index]) {
						receipts[start+index] = receipt
					}
				}
				return fmt.Errorf("the resends %d to %d give %v, expected no unknown status", start, end-1, receipts[start:end])
			})
		}
	}
	var decided []harness.Payment
	for payments := range slices.Chunk(l.ordered, block.MaxWeight) {
		lookup, resend := new(pollardv1.GetTransfersRequest), new(pollardv1.CreateTransfersRequest)
		for _, payment := range payments {
			id, transfer := payment.Receipt.ID.String(), payment.Transfer
			lookup.Keys = append(lookup.Keys, &pollardv1.TransferKey{From: transfer.From, Id: id})
			resend.Transfers = append(resend.Transfers, &pollardv1.Transfer{Id: id, From: transfer.From, To: transfer.To, Amount: transfer.Amount})
		}
		lookups, resends := new(pollardv1.GetTransfersResponse), new(pollardv1.CreateTransfersResponse)
		call("GetTransfers", lookup, lookups)
		call("CreateTransfers", resend, resends)
		resendUnknown(resend.GetTransfers(), resends.GetReceipts())
		for index, payment := range payments {
			found, resent := lookups.GetReceipts()[index], resends.GetReceipts()[index]
			mayBeLost := payment.Receipt.Height <= archivedHeight
			switch {
			case resent.GetStatus() != pollardv1.Status_STATUS_REFUSED && resent.GetHeight() != payment.Receipt.Height:
				t.Fatalf("the resend of %s gives %v, expected its receipt or a refusal", payment.Receipt, resent)
			case mayBeLost && found.GetStatus() == pollardv1.Status_STATUS_UNKNOWN:
				unknownCount++
			case mayBeLost && found.GetHeight() != payment.Receipt.Height:
				t.Fatalf("the lookup of %s gives %v, expected its receipt or an unknown status", payment.Receipt, found)
			case !mayBeLost:
				decided = append(decided, payment)
			}
		}
	}
	requireReceipts(t, l.NewClient(t), decided)
	harness.RequireBalances(t, l.NewClient(t), harness.ComputeBalances(l.accounts, l.ordered))
	return unknownCount
}

// requireHistoryAbove requires that a statement, the feed and the audit work above the lost height, and name the loss below it.
func (l *loadedLedger) requireHistoryAbove(t *testing.T, directory string, lost *pollardv1.LostRange) {
	t.Helper()
	first, text := lost.GetLastHeight()+1, fmt.Sprintf("the blocks of heights %d to %d are lost", lost.GetFirstHeight(), lost.GetLastHeight())
	statement := l.RunCommand(t, "statement", "1", fmt.Sprint("--from-height=", first)).RequireSuccess(t)
	for _, payment := range l.ordered {
		isExpected := payment.Receipt.Status == client.StatusFinal && payment.Receipt.Height >= first && (payment.Transfer.From == 1 || payment.Transfer.To == 1)
		if isExpected && !strings.Contains(statement, payment.Receipt.ID.String()) {
			t.Fatalf("the statement of account 1 lacks %s", payment.Receipt)
		}
	}
	l.RunCommand(t, "watch", fmt.Sprint("--from-height=", first), "--count=5").RequireSuccess(t)
	l.RunCommand(t, "watch", fmt.Sprint("--from-height=", lost.GetFirstHeight()), "--count=5").RequireFailure(t, text)
	l.RunCommand(t, "audit").RequireFailure(t, text, "--archive")
	if report := l.RunCommand(t, "audit", "--archive", directory).RequireSuccess(t); !strings.Contains(report, "not audited") {
		t.Errorf("the audit reports %q, expected the heights that it has not checked", report)
	}
}

func (l *loadedLedger) getArchivedHeight(t *testing.T) uint64 {
	t.Helper()
	// A node that reports the long retention has seen the last expiry.
	return waitForStatus(t, l.Cluster, func(status *pollardv1.GetStatusResponse) bool {
		return status.GetHistory().GetLocalRetention().AsDuration() == time.Hour
	}).GetArchivedHeight()
}

func (l *loadedLedger) finishLoad(t *testing.T) {
	t.Helper()
	l.ordered = append(l.ordered, l.load.Finish(t)...)
}

func (l *loadedLedger) waitForLostRanges(t *testing.T) []*pollardv1.LostRange {
	t.Helper()
	return waitForStatus(t, l.Cluster, func(status *pollardv1.GetStatusResponse) bool {
		return isSettled(status) && len(status.GetProblems()) == 0 && len(status.GetHistory().GetLostRanges()) > 0
	}).GetHistory().GetLostRanges()
}

func TestNewLocationStartsAboveLostHistoryUnderLoad(t *testing.T) {
	t.Parallel()
	old, next := filepath.Join(t.TempDir(), "old"), t.TempDir()
	l, expired := startExpiringLedger(t, old)
	archivedHeight := l.getArchivedHeight(t)
	l.RunCommand(t, "cluster", "set-history", "--location", next, "--discard-lost-history").RequireFailure(t, "its history is not lost")
	harness.RequireNoError(t, os.Rename(old, old+".lost"))
	harness.RequireNoError(t, os.WriteFile(old, nil, 0o600))
	// A restart empties a node's cache of the old location.
	restartProcesses(t, l.ListProcesses(wire.RoleNode))
	l.load.WaitForProgress(t)
	l.RunCommand(t, "cluster", "set-history", "--location", next).RequireFailure(t, "--discard-lost-history")
	output := l.RunCommand(t, "cluster", "set-history", "--location", next, "--discard-lost-history").RequireSuccess(t)
	l.RunCommand(t, "backup", "--to", next, "--verify", commandTimeout).RequireSuccess(t)
	l.load.WaitForProgress(t)
	l.finishLoad(t)
	lost := l.waitForLostRanges(t)
	if expected := fmt.Sprintf("heights 1 to %d are lost", lost[0].GetLastHeight()); len(lost) != 1 || !strings.Contains(output, expected) {
		t.Fatalf("the lost ranges are %v and the output is %q, expected one range and %q", lost, output, expected)
	}
	l.RunCommand(t, "backup", "--to", t.TempDir()).RequireFailure(t, "are lost", "copy the objects")

	check := func() {
		t.Helper()
		if count := l.requireDecidedOutcomes(t, archivedHeight); count < len(expired) {
			t.Fatalf("%d lookups are unknown, expected at least %d", count, len(expired))
		}
		l.requireHistoryAbove(t, next, lost[0])
	}
	check()
	topic := sinktest.StartKafka(t)
	lossName := requireLoss(t, l.Cluster, topic, fmt.Sprintf("heights 1 to %d cannot be delivered", lost[0].GetLastHeight()))
	copyEvents(t, l.Cluster, topic, readFeedEvents(t, l.Cluster, lost[0].GetLastHeight()+1), "--accept-loss", lossName)
	l.RunCommand(t, "cluster", "seal", commandTimeout).RequireSuccess(t)
	l.Stop(t)
	l.Cluster = restoreCluster(t, next)
	check()
	// The restored replicas know each random ID of the lost range, and so that another one is new.
	for _, id := range []uuid.UUID{client.NewID(), {0xff, 2}} {
		receipts, err := l.NewClient(t).CreateTransfers(t.Context(), []client.Transfer{{ID: id, From: 1, To: 2, Amount: 1}}, client.SubmitOptions{})
		if err != nil || !receipts[0].IsOrdered() {
			t.Fatalf("a new payment has the receipts %v and the error %v, expected an outcome", receipts, err)
		}
	}

	// If the old location's chunks return, a repair brings every answer back.
	chunks, err := filepath.Glob(filepath.Join(old+".lost", "blocks", "000000", "[0-9]*"))
	harness.RequireNoError(t, err)
	for _, path := range chunks {
		harness.RequireNoError(t, os.Rename(path, filepath.Join(next, "blocks", "000000", filepath.Base(path))))
	}
	l.RunCommand(t, "backup", "--to", next, "--repair", "--verify", commandTimeout).RequireSuccess(t)
	l.requireEveryOutcome(t)
	l.RunCommand(t, "audit").RequireSuccess(t)
}

func TestRepairPassesALostChunkUnderLoad(t *testing.T) {
	t.Parallel()
	directory, saved := t.TempDir(), filepath.Join(t.TempDir(), "chunk")
	l, expired := startExpiringLedger(t, directory)
	archivedHeight := l.getArchivedHeight(t)
	objects, err := objectstore.Open(directory, 0)
	harness.RequireNoError(t, err)
	head, err := location.Open(t.Context(), objects)
	harness.RequireNoError(t, err)
	var lostChunk location.Span
	for chunk, err := range head.ListChunks(t.Context(), block.Height(expired[1].Receipt.Height), block.Height(expired[1].Receipt.Height)) {
		harness.RequireNoError(t, err)
		lostChunk = chunk
	}
	// The upload can continue from no chain state either.
	nodes := l.ListProcesses(wire.RoleNode)
	for _, node := range nodes {
		node.Kill(t)
	}
	harness.RequireNoError(t, os.Rename(filepath.Join(directory, lostChunk.Name), saved))
	for _, group := range []string{"pages", "chain", "snapshots", "shards"} {
		harness.RequireNoError(t, os.RemoveAll(filepath.Join(directory, group)))
	}
	for _, node := range nodes {
		node.Start(t)
	}
	l.load.WaitForProgress(t)
	l.RunCommand(t, "backup", "--to", directory, "--repair", "--verify", commandTimeout).
		RequireFailure(t, fmt.Sprintf("the repair is complete, but the blocks of heights %d to %d are lost", lostChunk.First, lostChunk.Last))
	l.RunCommand(t, "backup", "--to", directory, "--repair", "--verify", commandTimeout).RequireSuccess(t)
	l.load.WaitForProgress(t)
	l.finishLoad(t)
	lost := l.waitForLostRanges(t)
	// With every table gone, the index is lost from that chunk up to the blocks that the replicas hold.
	l.requireDecidedOutcomes(t, archivedHeight)
	l.RunCommand(t, "watch", fmt.Sprint("--from-height=", lostChunk.Last+1), "--count=5").RequireSuccess(t)
	l.RunCommand(t, "audit", "--archive", directory).RequireSuccess(t)
	if len(lost) != 1 || lost[0].GetFirstHeight() != uint64(lostChunk.First) || lost[0].GetLastHeight() != uint64(lostChunk.Last) {
		t.Fatalf("the lost ranges are %v, expected that of %v", lost, lostChunk)
	}

	// Once the chunk is back, another repair restores all answers.
	harness.RequireNoError(t, os.Rename(saved, filepath.Join(directory, lostChunk.Name)))
	l.RunCommand(t, "backup", "--to", directory, "--repair", "--verify", commandTimeout).RequireSuccess(t)
	l.requireEveryOutcome(t)
	l.RunCommand(t, "audit").RequireSuccess(t)
	l.RunCommand(t, "cluster", "seal", commandTimeout).RequireSuccess(t)
	l.Stop(t)
	harness.RequireNoError(t, os.RemoveAll(filepath.Join(directory, "shards")))
	harness.RunCommand(t, "backup", "--to", directory, "--without-cluster", "--verify").RequireFailure(t, "is missing")
	harness.RunCommand(t, "backup", "--to", directory, "--without-cluster", "--repair", "--verify").RequireSuccess(t)
	l.Cluster = restoreCluster(t, directory)
	l.requireEveryOutcome(t)
}

// The ledger is idle, so each shard's newest block is lost, and so is the height of the new snapshot.
func TestIdleLedgerStartsAgainInItsEmptiedLocation(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	cluster := harness.Start(t, harness.Options{
		Shards: 2, Accounts: 10, InitialBalance: 1000, Provers: 1, Arguments: []string{"--history-location", directory, "--local-retention", "1s"},
	})
	payment, hold := client.Transfer{ID: client.NewID(), From: 1, To: 2, Amount: 10}, client.Transfer{ID: client.NewID(), Kind: client.KindHold, From: 3, To: 4, Amount: 10}
	harness.RequireFinal(t, cluster.NewClient(t), payment)
	harness.RequireFinal(t, cluster.NewClient(t), hold)
	cluster.RunCommand(t, "account", "create", "--unique", "--reference=customer-1").RequireSuccess(t)
	height := expireAll(t, cluster)
	cluster.Stop(t)
	harness.RequireNoError(t, errors.Join(os.RemoveAll(directory), os.Mkdir(directory, 0o700)))
	cluster.Reopen(t)
	cluster.RunCommand(t, "cluster", "set-history", "--discard-lost-history").RequireSuccess(t)
	cluster.RunCommand(t, "backup", "--to", directory, "--verify", commandTimeout).RequireSuccess(t)
	cluster.RunCommand(t, "cluster", "seal", commandTimeout).RequireSuccess(t)
	cluster.Stop(t)
	cluster = restoreCluster(t, directory)

	for method, request := range map[string]string{
		"CreateTransfers": fmt.Sprintf(`{"transfers": [{"id": %q, "kind": "KIND_REFUND", "from": 2, "to": 1, "paymentId": %q, "amount": 1}]}`, client.NewID(), payment.ID),
		"CreateAccounts":  fmt.Sprintf(`{"accounts": [{"id": %q, "reference": "customer-1", "unique": true}]}`, client.NewID()),
	} {
		requireAnswer(t, cluster, method, request, "unavailable")
	}
	requireAnswer(t, cluster, "ListEntries", `{"account": 1}`, " lost")
	requireAnswer(t, cluster, "ListBlocks", `{"fromHeight": 1}`, fmt.Sprintf("the blocks of heights 1 to %d are lost", height))
	cluster.RunCommand(t, "account", "create", "--unique", "--reference=customer-2").RequireSuccess(t)
	harness.RequireFinal(t, cluster.NewClient(t), client.Transfer{Kind: client.KindVoid, From: 3, HoldID: hold.ID})
	harness.RequireFinal(t, cluster.NewClient(t), client.Transfer{From: 1, To: 2, Amount: 5})
	harness.RequireBalances(t, cluster.NewClient(t), map[uint64]uint64{1: 985, 2: 1015, 3: 1000})
	if summary := cluster.RunCommand(t, "statement", "1", fmt.Sprint("--from-height=", height+1), "--summary").RequireSuccess(t); !strings.Contains(summary, "990") {
		t.Errorf("the summary is %q, expected the opening balance 990", summary)
	}
	cluster.RunCommand(t, "audit", "--archive", directory).RequireSuccess(t)
}
