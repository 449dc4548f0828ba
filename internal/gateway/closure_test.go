package gateway

import (
	"context"
	"testing"
	"time"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/submission"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

// lookupNode answers the lookups of shard 0 with firstShardStatus, and finds nothing on the other shards.
type lookupNode struct {
	fakeNode
	firstShardStatus receipt.Status
}

func (n *lookupNode) Lookup(lookups []receipt.Lookup, _ query.Options, done func([]receipt.Receipt)) {
	answers := make([]receipt.Receipt, len(lookups))
	for index, lookup := range lookups {
		if answers[index].Status = receipt.StatusNotFound; lookup.Key.From.Shard(testShardCount) == 0 {
			answers[index].Status = n.firstShardStatus
		}
	}
	done(answers)
}

func TestClosureIsFinalOnlyOnceEveryLeaderHasSeenIt(t *testing.T) {
	for status, expected := range map[receipt.Status]string{receipt.StatusUnknown: "UNKNOWN", receipt.StatusNotFound: "FINAL"} {
		runSubmissionCall(t, &lookupNode{firstShardStatus: status}, func(ctx context.Context, t *testing.T, service *submission.Service) {
			// The third call follows the end of a silent leader's lease.
			for _, outcome := range []string{expected, expected, "FINAL"} {
				response, err := service.CloseAccounts(ctx, &pollardv1.CloseAccountsRequest{Changes: []*pollardv1.FreezeChange{{Id: testID, Account: 1}}})
				requireNoError(t, err)
				requireOutcomes(t, response.GetReceipts(), outcome)
				time.Sleep(client.MaxStaleness)
			}
		})
	}
}
