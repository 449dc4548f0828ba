package gateway

import (
	"context"
	"fmt"
	"strings"
	"testing"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/gateway/references"
	"github.com/pollard-pay/pollard/internal/gateway/submission"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/test/knownbug"
)

// loadReference returns the account that text names after its load for account.
func loadReference(ctx context.Context, t *testing.T, service *submission.Service, text string, account uint64) uint64 {
	response, err := service.LoadReferences(ctx, &pollardv1.LoadReferencesRequest{References: []*pollardv1.AccountReference{{Reference: text, Account: account}}})
	requireNoError(t, err)
	return response.GetIds()[0]
}

// recordLossOfShard0 records a lost block that has created the account with the index 2.
func recordLossOfShard0(config *wire.Config) {
	config.BlockLosses = []*wire.BlockLoss{{
		FirstNumber: 1, LastNumber: 1, FirstHeight: testHeight,
		FirstAssets: block.ShardAssets{{AccountCount: 2}}.AppendEncoding(nil), Assets: block.ShardAssets{{AccountCount: 3}}.AppendEncoding(nil),
	}}
}

// The reservation sends no credit to another shard, so its substitute has no record of it.
func TestKnownBugReferenceOfALostLoadGetsNoSecondAccount(t *testing.T) {
	const account = 5
	node, text := newReservingNode(nil), findReference("alice", 0)
	runSubmissionCall(t, node, func(ctx context.Context, t *testing.T, service *submission.Service) {
		loadReference(ctx, t, service, text, account)
	})
	findAccount := func(configure func(*wire.Config)) (mismatch error) {
		runConfiguredCall(t, node, configure, func(ctx context.Context, _ *testing.T, ledger *backend.Ledger, _ *submission.Service) {
			if ids, _, err := references.NewDirectory(ledger).FindAccounts(ctx, []string{text}); err == nil && ids[0] != account {
				mismatch = fmt.Errorf("the reference names account %d, expected %d or a refusal", ids[0], account)
			}
		})
		return mismatch
	}
	requireNoError(t, findAccount(func(*wire.Config) {}))
	node.records.Clear()
	knownbug.ExpectFailure(t, "the reference names account 0", findAccount(recordLossOfShard0))
}

// The reservation is on shard 1 and survives. The runbook creates the lost account of shard 0 again, and repeats the load.
func TestKnownBugReferenceOfALostAccountCanNameItsReplacement(t *testing.T) {
	lostAccount, newAccount := uint64(block.NewAccountID(0, 2, testShardCount)), uint64(block.NewAccountID(0, 3, testShardCount))
	node, text := newReservingNode(nil), findReference("alice", 1)
	runSubmissionCall(t, node, func(ctx context.Context, t *testing.T, service *submission.Service) {
		loadReference(ctx, t, service, text, lostAccount)
	})
	var mismatch error
	runConfiguredCall(t, node, recordLossOfShard0, func(ctx context.Context, t *testing.T, _ *backend.Ledger, service *submission.Service) {
		if actual := loadReference(ctx, t, service, text, newAccount); actual != newAccount {
			mismatch = fmt.Errorf("the reference names account %d, expected %d", actual, newAccount)
		}
	})
	knownbug.ExpectFailure(t, fmt.Sprintf("the reference names account %d,", lostAccount), mismatch)
}

func TestKnownBugFailedLoadBindsNoReference(t *testing.T) {
	// The first call reads the ledger's state, and the second one checks the rows.
	loadWithCreation := func(precedingCallCount int) (mismatch error) {
		node, callCount := newServingNode(), 0
		err := loadReferenceFile(t, node, "reference,id\nalice,4\nbob,8\n", func() {
			callCount++
			if callCount == precedingCallCount {
				node.addReservation("bob", 12)
			}
		})
		if err == nil || !strings.Contains(err.Error(), `"bob" names account 12`) {
			t.Fatalf("the load returns %v, expected the conflict of bob", err)
		}
		runUpgradedCall(t, node, func(ctx context.Context, t *testing.T, ledger *backend.Ledger, _ *submission.Service) {
			ids, _, err := references.NewDirectory(ledger).FindAccounts(ctx, []string{"alice"})
			requireNoError(t, err)
			if ids[0] != 0 {
				mismatch = fmt.Errorf("the failed load has bound alice to account %d, expected no binding", ids[0])
			}
		})
		return mismatch
	}
	requireNoError(t, loadWithCreation(1))
	knownbug.ExpectFailure(t, "the failed load has bound alice", loadWithCreation(2))
}

// The genesis of an import from before cluster version 6 has no ReferencesHash.
func TestKnownBugWrongAccountMapOfAnEarlierImportIsRefused(t *testing.T) {
	imported, accountMap := importAccountMap(t)
	imported.ReferencesHash = nil
	requireNoError(t, loadAccountMap(t, imported, accountMap))
	var acceptance error
	if wrongMap := swapAliceAndBob(accountMap); loadAccountMap(t, imported, wrongMap) == nil {
		acceptance = fmt.Errorf("the load accepts %q, expected only %q", wrongMap, accountMap)
	}
	knownbug.ExpectFailure(t, "the load accepts", acceptance)
}
