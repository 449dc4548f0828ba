package gateway

import (
	"fmt"
	"strings"
	"testing"
)

func TestQueryStringIsChargedToItsCall(t *testing.T) {
	const queryBytes = 60_000
	f := newFixture(t)
	transfer := fmt.Sprintf(`"id": %q, "from": %d, "to": 2, "amount": 1`, testID, stalledAccount)
	request := f.newRequest(t, "transfer", "CreateTransfers?"+strings.Repeat("q", queryBytes), "application/json", strings.NewReader(wrapTransfer(transfer)))
	results := make(chan error, 1)
	go func() {
		response, err := f.server.Client().Do(request)
		if err == nil {
			err = response.Body.Close()
		}
		results <- err
	}()
	waitUntil(t, "the call is refused or waits for its receipt", func() bool {
		operations, _ := f.node.takeOperations()
		return len(operations)+len(results) > 0
	})
	if chargedBytes := f.getUsedRatio(t, "submissions") * testMemoryBytes; len(results) == 0 && chargedBytes < queryBytes {
		t.Errorf("the open call is charged %.0f bytes, expected at least the %d of its query string", chargedBytes, queryBytes)
	}
	f.node.resume()
	requireNoError(t, <-results)
}
