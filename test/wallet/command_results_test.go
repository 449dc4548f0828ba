package wallet

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/harness"
)

func TestLookupOfALimitChangeHasItsLimits(t *testing.T) {
	t.Parallel()
	cluster := harness.GetShared(t)
	receipt, err := cluster.NewClient(t).SetAccountLimit(t.Context(), client.LimitChange{Account: cluster.AllocateAccounts(1)[0], OverdraftLimit: new(uint64(54321))})
	harness.RequireNoError(t, err)
	// A busy node leaves out the details.
	for deadline := time.Now().Add(harness.Timeout); ; {
		output := cluster.RunCommand(t, "receipt", fmt.Sprint(receipt.From), receipt.ID.String()).Stdout
		if strings.Contains(output, "overdraft_limit=54321") {
			return
		}
		if strings.Contains(output, "caller=") || time.Now().After(deadline) {
			t.Fatalf("the lookup printed %q, expected the overdraft limit", output)
		}
	}
}

func TestCommandWithoutAResultFails(t *testing.T) {
	t.Parallel()
	cluster, emptyRequest := harness.GetShared(t), filepath.Join(t.TempDir(), "empty.json")
	harness.RequireNoError(t, os.WriteFile(emptyRequest, []byte("{}"), 0o600))
	cluster.RunCommand(t, "submit", emptyRequest).RequireFailure(t, "has no transfers")
	cluster.RunCommand(t, "statement", "1", "--from-height=9", "--height=0", "--summary").RequireFailure(t, "--from-height 9 is after")
	cluster.RunCommand(t, "receipt", "0", client.NewID().String()).RequireFailure(t, "the lookup was refused")
	cluster.RunCommand(t, "receipt", "1", client.NewID().String(), "--wait").RequireFailure(t, "STATUS_NOT_FOUND, not final or rejected")
}

func TestStatementWithoutASettledOpeningBalanceFails(t *testing.T) {
	t.Parallel()
	cluster := harness.GetShared(t)
	accounts := cluster.AllocateAccounts(2)
	height := harness.RequireFinal(t, cluster.NewClient(t), client.Transfer{From: accounts[0], To: accounts[1], Amount: 7}).Height
	for fields, expected := range map[string]string{
		fmt.Sprintf(`"height": %d, "fromHeight": %d`, height-1, height+1): `"invalid_argument"`,
		fmt.Sprintf(`"fromHeight": %d`, height+1_000_000):                 `"out_of_range"`,
		fmt.Sprintf(`"height": %d, "fromHeight": %d`, height, height+1):   fmt.Sprintf(`"openingBalance":"%d"`, harness.InitialBalance-7),
	} {
		_, answer := harness.PostJSON(t, cluster.ClientConfig.Endpoints[0], cluster.ClientConfig.Token, "ListEntries", fmt.Sprintf(`{"account": %d, %s}`, accounts[0], fields))
		if !strings.Contains(strings.ReplaceAll(answer, " ", ""), expected) {
			t.Errorf("ListEntries with %s got %s, expected %s", fields, answer, expected)
		}
	}
	futureDay := time.Now().UTC().AddDate(0, 0, 2).Format(time.DateOnly)
	cluster.RunCommand(t, "statement", fmt.Sprint(accounts[0]), "--summary", "--since", futureDay).RequireFailure(t, "has not passed", "opening balance is not settled")
	result := cluster.RunCommand(t, "statement", fmt.Sprint(accounts[0]), "--since", futureDay)
	if rows := result.RequireSuccess(t); strings.Count(rows, "\n") != 1 || strings.Contains(result.Stderr, "Opening balance") {
		t.Errorf("a statement from %s printed %q and %q, expected no entry and no balance", futureDay, rows, result.Stderr)
	}
}

func TestSubmitPaysEveryBatchThatTheAPIPays(t *testing.T) {
	t.Parallel()
	const splitCount, creditCount = 257, 64
	cluster, requestFile := harness.GetShared(t), filepath.Join(t.TempDir(), "request.json")
	accounts, request := cluster.AllocateAccounts(2), new(pollardv1.CreateTransfersRequest)
	for range splitCount {
		credits := slices.Repeat([]*pollardv1.Credit{{To: accounts[1], Amount: 1}}, creditCount)
		request.Transfers = append(request.Transfers, &pollardv1.Transfer{Id: client.NewID().String(), From: accounts[0], Credits: credits})
	}
	harness.RequireNoError(t, os.WriteFile(requestFile, []byte(protojson.Format(request)), 0o600))
	cluster.RunCommand(t, "submit", requestFile, "--timeout", harness.Timeout.String()).RequireSuccess(t)
	harness.RequireBalances(t, cluster.NewClient(t), map[uint64]uint64{accounts[1]: harness.InitialBalance + splitCount*creditCount})
}

func TestInterruptedWatchFailsBeforeItsCount(t *testing.T) {
	t.Parallel()
	cluster := harness.GetShared(t)
	accounts := cluster.AllocateAccounts(2)
	height := harness.RequireFinal(t, cluster.NewClient(t), client.Transfer{From: accounts[0], To: accounts[1], Amount: 1}).Height
	for countFlag, expectedCode := range map[string]int{"--count=2": 1, "--rejected": 0} {
		ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
		defer cancel()
		command := exec.CommandContext(ctx, harness.GetBinary(t), "watch", "--client-config", cluster.GetClientConfigPath(),
			fmt.Sprint("--account=", accounts[0]), fmt.Sprint("--from-height=", height), countFlag)
		output, err := command.StdoutPipe()
		harness.RequireNoError(t, errors.Join(err, command.Start()))
		_, err = bufio.NewReader(output).ReadString('\n')
		harness.RequireNoError(t, errors.Join(err, command.Process.Signal(os.Interrupt)))
		err = command.Wait()
		if command.ProcessState.ExitCode() != expectedCode {
			t.Errorf("watch %s ended with %v after one event, expected exit code %d", countFlag, err, expectedCode)
		}
	}
}
