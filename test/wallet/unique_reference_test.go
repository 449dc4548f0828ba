package wallet

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/harness"
)

// newTokenCaller returns a function that makes JSON calls with a new token.
func newTokenCaller(t *testing.T, cluster *harness.Cluster, flags string) func(method, body string) (int, string) {
	creation := cluster.RunCommand(t, append([]string{"token", "create", client.NewID().String()}, strings.Fields(flags)...)...)
	creation.RequireSuccess(t)
	return func(method, body string) (int, string) {
		return harness.PostJSON(t, cluster.ClientConfig.Endpoints[0], strings.TrimSpace(creation.Stdout), method, body)
	}
}

func TestUniqueCreationNeverTakesTheAccountOfAPlainOne(t *testing.T) {
	t.Parallel()
	ledger := harness.GetShared(t).NewClient(t)
	for _, isTreasury := range []bool{true, false} {
		reference := client.NewID().String()
		plain, err := ledger.CreateAccount(t.Context(), client.NewAccount{Reference: reference, Treasury: isTreasury})
		harness.RequireNoError(t, err)
		unique, creationError := ledger.CreateAccount(t.Context(), client.NewAccount{Reference: reference, Unique: true})
		found, err := ledger.FindAccounts(t.Context(), reference)
		harness.RequireNoError(t, err)
		if creationError != nil || unique.Account == plain.Account || found[0] != unique.Account {
			t.Errorf("after %s, the unique creation got %s and the reference names account %d, expected a new account", plain, unique, found[0])
		}
	}
}

func TestRateLimitCountsAUniqueCreationOnce(t *testing.T) {
	t.Parallel()
	cluster := harness.GetShared(t)
	call, admitted, refused := newTokenCaller(t, cluster, "--scopes transfer --rate-limit 1"), client.NewID().String(), client.NewID().String()
	_, answer := call("CreateAccounts", fmt.Sprintf(`{"accounts": [{"reference": %q, "unique": true}, {"reference": %q, "unique": true}]}`, admitted, refused))
	var response pollardv1.CreateAccountsResponse
	harness.RequireNoError(t, protojson.Unmarshal([]byte(answer), &response))
	if !strings.Contains(answer, "rate_limited") {
		t.Fatalf("got %s, expected a refusal as rate_limited", answer)
	}
	account := cluster.AllocateAccounts(1)[0]
	for index, reference := range []string{admitted, refused} {
		if response.Receipts[index].Status != client.StatusRefused {
			continue
		}
		request := new(pollardv1.LoadReferencesRequest)
		harness.RequireNoError(t, protojson.Unmarshal(fmt.Appendf(nil, `{"references": [{"reference": %q, "account": %d}]}`, reference, account), request))
		if ids, err := cluster.NewClient(t).LoadReferences(t.Context(), request); err != nil || ids[0] != account {
			t.Errorf("after {%v} the reference names %v with error %v, expected it to be free for account %d", response.Receipts[index], ids, err, account)
		}
	}
}

func TestLoadReferencesNeedsThePayer(t *testing.T) {
	t.Parallel()
	call := newTokenCaller(t, harness.GetShared(t), "--scopes admin --payers 5")
	if status, answer := call("LoadReferences", fmt.Sprintf(`{"references": [{"reference": "%s", "account": 7}]}`, client.NewID())); status != http.StatusForbidden {
		t.Errorf("got status %d with %s, expected 403", status, answer)
	}
}
