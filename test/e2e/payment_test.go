package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/test/harness"
)

func openNodeClients(t *testing.T, cluster *harness.Cluster) (clients []*client.Client) {
	for _, node := range cluster.ListProcesses(wire.RoleNode) {
		clients = append(clients, cluster.NewNodeClient(t, node.Name))
	}
	return clients
}

func TestDemo(t *testing.T) {
	t.Parallel()
	output := harness.RunCommand(t, "demo").RequireSuccess(t)
	for _, expected := range []string{"64 shards", "accepted", "final", "insufficient_funds", "account 3 has balance 2000250"} {
		if !strings.Contains(strings.ToLower(output), expected) {
			t.Errorf("the output lacks %q:\n%s", expected, output)
		}
	}
}

func TestCrossShardPaymentWithCurl(t *testing.T) {
	t.Parallel()
	cluster := harness.GetShared(t)
	ids, endpoints, token := cluster.AllocateAccounts(2), cluster.ClientConfig.Endpoints, cluster.ClientConfig.Token
	requireStatus := func(endpoint string, transfer client.Transfer, wait string, expected client.Status) {
		t.Helper()
		var response pollardv1.CreateTransfersResponse
		harness.CallWithCurl(t, endpoint, token, "CreateTransfers", fmt.Sprintf(`{"transfers": [{"id": %q, "from": %d, "to": %d, "amount": %d}]%s}`,
			transfer.ID, transfer.From, transfer.To, transfer.Amount, wait), &response)
		if receipt := response.GetReceipts()[0]; receipt.GetStatus() != expected {
			t.Fatalf("the receipt is %v, expected %s", receipt, expected)
		}
	}
	payment := client.Transfer{ID: client.NewID(), From: ids[0], To: ids[1], Amount: 250}
	requireStatus(endpoints[0], payment, `, "wait": "WAIT_ACCEPTED"`, client.StatusAccepted)
	requireStatus(endpoints[0], payment, "", client.StatusFinal)
	for _, endpoint := range endpoints[1:] {
		var response pollardv1.GetAccountsResponse
		harness.CallWithCurl(t, endpoint, token, "GetAccounts", fmt.Sprintf(`{"ids": [%d, %d]}`, ids[0], ids[1]), &response)
		if accounts := response.GetAccounts(); accounts[0].GetBalance() != harness.InitialBalance-250 || accounts[1].GetBalance() != harness.InitialBalance+250 {
			t.Fatalf("%s shows %v after a final payment of 250", endpoint, accounts)
		}
	}
	requireStatus(endpoints[2], client.Transfer{ID: client.NewID(), From: ids[1], To: ids[0], Amount: harness.InitialBalance + 250}, "", client.StatusFinal)
}

func TestCrossShardPaymentWithSDK(t *testing.T) {
	t.Parallel()
	cluster := harness.GetShared(t)
	ids, nodes := cluster.AllocateAccounts(5), openNodeClients(t, cluster)
	// Each payee at once passes on all that it has, through another node.
	for hop := range len(ids) - 1 {
		payment := client.Transfer{From: ids[hop], To: ids[hop+1], Amount: uint64(hop+1) * harness.InitialBalance}
		var statuses []client.Status
		_, err := nodes[hop%len(nodes)].CreateTransfers(t.Context(), []client.Transfer{payment}, client.SubmitOptions{OnUpdates: func(updates []client.Update) {
			for _, update := range updates {
				statuses = append(statuses, update.Status)
			}
		}})
		if expected := []client.Status{client.StatusAccepted, client.StatusFinal}; err != nil || !slices.Equal(statuses[max(len(statuses)-2, 0):], expected) {
			t.Fatalf("hop %d has statuses %v and error %v, expected them to end with %v", hop, statuses, err, expected)
		}
		harness.RequireBalances(t, nodes[(hop+2)%len(nodes)], map[uint64]uint64{payment.From: 0, payment.To: payment.Amount + harness.InitialBalance})
	}
}

func TestRacingDebitsNeverOverdraw(t *testing.T) {
	t.Parallel()
	cluster := harness.GetShared(t)
	ids, nodes := cluster.AllocateAccounts(31), openNodeClients(t, cluster)
	const amount = harness.InitialBalance / 7
	// Every node gets every debit, so duplicates race too.
	var submissions []*client.Submission
	var payments []harness.Payment
	for _, payee := range ids[1:] {
		transfer := client.Transfer{ID: client.NewID(), From: ids[0], To: payee, Amount: amount}
		payments = append(payments, harness.Payment{Transfer: transfer})
		for _, node := range nodes {
			submissions = append(submissions, node.Submit(t.Context(), []client.Transfer{transfer}, client.SubmitOptions{}))
		}
	}
	for index, submission := range submissions {
		receipts, err := submission.Wait()
		payment := &payments[index/len(nodes)]
		if err != nil || !receipts[0].IsOrdered() || (index%len(nodes) > 0 && receipts[0] != payment.Receipt) {
			t.Fatalf("got %s with error %v, and %s from another node", receipts[0], err, payment.Receipt)
		}
		payment.Receipt = receipts[0]
	}
	harness.RequireBalances(t, nodes[0], map[uint64]uint64{ids[0]: harness.InitialBalance % amount})
	harness.RequireBalances(t, nodes[1], harness.ComputeBalances(ids, payments))
}

func TestIdleClusterOrdersOnlyThePendingCredit(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Shards: 64})
	ledger := cluster.NewClient(t)
	// The duplicate of a slow job may finish after its block is ordered, so the test counts the jobs that start.
	countJobs := func() float64 { return cluster.SumMetric(t, wire.RoleNode, "pollard_dispatcher_attempts_total") }
	requireIdle := func(expectedHeight uint64) {
		t.Helper()
		expectedJobs := 0.0
		if expectedHeight > 0 {
			expectedJobs = countJobs()
		}
		time.Sleep(2 * time.Second)
		maxProofs := min(expectedJobs, float64(expectedHeight)*float64(len(cluster.ListProcesses(wire.RoleProver))))
		if jobs, proofs := countJobs(), cluster.SumMetric(t, wire.RoleProver, "pollard_prover_proofs_total"); jobs != expectedJobs || proofs > maxProofs {
			t.Fatalf("the idle cluster has %v jobs and %v proofs, expected %v and at most %v", jobs, proofs, expectedJobs, maxProofs)
		}
		status, err := ledger.GetStatus(t.Context())
		harness.RequireNoError(t, err)
		hasBlocks := slices.ContainsFunc(status.GetShards(), func(shard *pollardv1.ShardStatus) bool { return shard.GetUnorderedBlocks() > 0 })
		if status.GetHeight() != expectedHeight || hasBlocks {
			t.Fatalf("expected height %d and no unordered block: %v", expectedHeight, status)
		}
	}
	requireIdle(0)
	harness.RequireFinal(t, ledger, client.Transfer{From: 1, To: 2, Amount: 250})
	harness.WaitUntil(t, func() error {
		if status, err := ledger.GetStatus(t.Context()); err != nil || status.GetHeight() < 2 || status.GetInTransit() != 0 {
			return fmt.Errorf("height is %d with %d in transit and error %v", status.GetHeight(), status.GetInTransit(), err)
		}
		return nil
	})
	requireIdle(2)
	if payee, err := ledger.GetAccount(t.Context(), 2); err != nil || payee.Balance != harness.InitialBalance+250 || payee.Incoming != 0 {
		t.Fatalf("the payee is %+v with error %v, expected the credit to be consumed", payee, err)
	}
}
