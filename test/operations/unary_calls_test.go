package operations

import (
	"testing"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/harness"
)

func TestUnaryCallsOverTLSSurviveARestartOfEveryNode(t *testing.T) {
	t.Parallel()
	const callCount = 400
	deployment, _ := initializeDeployment(t, "--accounts=4", "--initial-balance=10000")
	running := harness.Deploy(t, deployment.Directory)
	var ledgers []*client.Client
	for _, protocol := range []client.Protocol{client.ProtocolGRPC, client.ProtocolJSON} {
		ledger, err := client.New(running.ClientConfig, client.Options{Protocol: protocol})
		harness.RequireNoError(t, err)
		defer ledger.Close()
		ledgers = append(ledgers, ledger)
	}
	var paid uint64
	for _, name := range []string{"node-1", "node-2", "node-3", "node-1"} {
		var submissions []*client.Submission
		for index := range callCount {
			transfers := []client.Transfer{{From: 1, To: 2, Amount: 1}}
			submissions = append(submissions, ledgers[index%len(ledgers)].Submit(t.Context(), transfers, client.SubmitOptions{}))
		}
		running.GetProcess(name).Terminate(t)
		running.GetProcess(name).Start(t)
		running.WaitUntilReady(t)
		for _, submission := range submissions {
			if receipts, err := submission.Wait(); err != nil || receipts[0].Status != client.StatusFinal {
				t.Fatalf("the receipt is %v with error %v, expected a final one", receipts[0], err)
			}
		}
		paid += callCount
	}
	harness.RequireBalances(t, ledgers[0], map[uint64]uint64{1: 10000 - paid, 2: 10000 + paid})
}
