package gateway

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
	"github.com/pollard-pay/pollard/test/knownbug"
)

// checkReplayStatus sends a possible replay of a call that has run. It returns an error if the HTTP status denies any effect.
func (f *fixture) checkReplayStatus(t *testing.T, token, method, body string) error {
	request := f.newRequest(t, token, method, "application/json", strings.NewReader(body))
	request.Header.Set(rpc.ReplayHeader, rpc.ReplayPossible)
	response, err := f.server.Client().Do(request)
	requireNoError(t, err)
	requireNoError(t, response.Body.Close())
	if status := response.StatusCode; status != http.StatusOK && status != http.StatusServiceUnavailable {
		return fmt.Errorf("the replay of %s has the status %d, expected 200 or 503", method, status)
	}
	return nil
}

func TestKnownBugReplayLongAfterItsTokensExpiryIsNotRefused(t *testing.T) {
	const body = `{"transfers": [{"id": "` + testID + `", "from": 1, "to": 2, "amount": 1}]}`
	replayAfterExpiry := func(age time.Duration) error {
		f := newFixture(t)
		f.requirePayment(t, "transfer")
		f.chain.commit(func(view *chain.View) { view.Config.Tokens[1].ExpiresAt = time.Now().Add(-age).UnixMicro() })
		f.chain.catchUp()
		return f.checkReplayStatus(t, "transfer", "CreateTransfers", body)
	}
	requireNoError(t, replayAfterExpiry(time.Minute))
	knownbug.ExpectFailure(t, "has the status 401", replayAfterExpiry(time.Hour))
}

// The first copy runs on a node with the table of imported references, and the replay reaches one without it.
func TestKnownBugReplayedUniqueCreationIsNotRefusedWithoutTheTable(t *testing.T) {
	const body = `{"accounts": [{"reference": "alice", "unique": true}]}`
	node := importedNode{newServingNode()}
	withTable, withoutTable := newFixtureWithoutServer(t, node), newFixtureWithoutServer(t, node)
	withTable.gateway.ledger.Imported = exactReferenceTable{}
	withTable.startServer(t)
	withoutTable.startServer(t)
	if _, answer := withTable.postJSON(t, "admin", "CreateAccounts", body); !strings.Contains(answer, "STATUS_FINAL") {
		t.Fatalf("the first copy has the answer %s, expected STATUS_FINAL", answer)
	}
	knownbug.ExpectFailure(t, "has the status 400", withoutTable.checkReplayStatus(t, "admin", "CreateAccounts", body))
}
