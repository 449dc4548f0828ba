package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/harness"
)

func TestBadRequestNamesFieldAndValueAndChangesNothing(t *testing.T) {
	t.Parallel()
	cluster := harness.GetShared(t)
	ids, id := cluster.AllocateAccounts(2), client.NewID()
	from, to := fmt.Sprintf(`"from": %d`, ids[0]), fmt.Sprintf(`"to": %d`, ids[1])
	valid := fmt.Sprintf(`{"id": %q, %s, %s, "amount": 250}`, id, from, to)
	requireRefusal := func(token, method, body string, expected ...string) {
		t.Helper()
		status, answer := harness.PostJSON(t, cluster.ClientConfig.Endpoints[0], token, method, body)
		isRefused := status/100 == 4 || (status == http.StatusOK && strings.Contains(answer, "STATUS_REFUSED"))
		_, message, _ := strings.Cut(answer, `"message"`)
		if !isRefused || slices.ContainsFunc(expected, func(text string) bool { return !strings.Contains(message, text) }) {
			t.Errorf("%.200s: got %d %s, expected a refusal with %q", body, status, answer, expected)
		}
	}
	token := cluster.ClientConfig.Token
	for _, test := range []struct {
		original, replacement string
		expected              []string
	}{
		{"250}", "0}", []string{"amount", " 0"}},
		{"250}", "-5}", []string{"amount", "-5"}},
		{"250}", "2.5}", []string{"amount", "2.5"}},
		{"250}", "9223372036854775808}", []string{"amount", "9223372036854775808"}},
		{"250}", "18446744073709551616}", []string{"amount", "18446744073709551616"}},
		{from, `"from": 99999999`, []string{"from", "99999999"}},
		{to, fmt.Sprintf(`"to": %d`, ids[0]), []string{"from", "to", fmt.Sprint(ids[0])}},
		{id.String(), "order-17", []string{"id", "order-17"}},
		{"amount", "amout", []string{"amout"}},
		{valid, strings.Repeat(valid+",", client.MaxBatchSize) + valid, []string{"transfers", "8193"}},
	} {
		requireRefusal(token, "CreateTransfers", `{"transfers": [`+strings.Replace(valid, test.original, test.replacement, 1)+`]}`, test.expected...)
	}
	requireRefusal(token, "GetAccounts", `{"ids": [1], "height": 99999999}`, "height", "99999999")
	requireRefusal(token, "GetAccounts", `{"ids": [99999999]}`, "ids", "99999999")
	requireRefusal("", "CreateTransfers", `{"transfers": [`+valid+`]}`, "Authorization")
	requireRefusal("wrong", "CreateTransfers", `{"transfers": [`+valid+`]}`, "token")

	// No refusal has used up the ID.
	ledger := cluster.NewClient(t)
	harness.RequireFinal(t, ledger, client.Transfer{ID: id, From: ids[0], To: ids[1], Amount: 7})
	harness.RequireBalances(t, ledger, map[uint64]uint64{ids[0]: harness.InitialBalance - 7, ids[1]: harness.InitialBalance + 7})
}

func TestBadUpFlagCreatesNothing(t *testing.T) {
	t.Parallel()
	harness.ForbidFaults(t)
	for flag, expected := range map[string]string{
		"--proof-time=199ms": "199ms", "--proof-time=4s": "4s", "--accounts=0": "accounts is 0", "--accounts=1.5": "1.5",
		"--initial-balance=9000000000000000000": "overflows", "--shards=0": "shards is 0", "--nodes=2": "2 nodes",
		"--provers=0": "provers is 0", "--base-port=65530": "65530", "--max-blocks-per-proof=999": "999", "--genesis=missing.csv": "missing.csv",
	} {
		directory := filepath.Join(t.TempDir(), "cluster")
		harness.RunCommand(t, "up", "--data-dir", directory, "--base-port=0", flag).RequireFailure(t, expected)
		if _, err := os.Stat(directory); err == nil {
			t.Errorf("%s created %s", flag, directory)
		}
	}
}
