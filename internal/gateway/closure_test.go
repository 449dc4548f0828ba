package gateway

import (
	"context"
	"encoding/binary"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/gateway/lookup"
	"github.com/pollard-pay/pollard/internal/gateway/submission"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/platform/wire"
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
		answers[index].Status = receipt.StatusNotFound
		if lookup.Key.From.Shard(testShardCount) == 0 {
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

// laggingNode has a final operation of kind with testID, above testHeight. The leader of shard 0 answers no lookup.
type laggingNode struct {
	fakeNode
	kind block.Kind
}

func (*laggingNode) Lookup(lookups []receipt.Lookup, options query.Options, done func([]receipt.Receipt)) {
	answers := make([]receipt.Receipt, len(lookups))
	for index, lookup := range lookups {
		if lookup.Key.ID.String() == testID {
			answers[index] = receipt.Receipt{Status: receipt.StatusFinal, Height: testHeight + 1}
		} else if lookup.Key.From.Shard(testShardCount) != 0 {
			answers[index].Status = receipt.StatusNotFound
		} else {
			time.Sleep(options.Timeout)
		}
	}
	done(answers)
}

func (n *laggingNode) Query(_ block.ShardID, _ block.Height, _ *wire.ShardQuery, _ query.Options, done func(*wire.ShardAnswer, error)) {
	done(&wire.ShardAnswer{Operations: [][]byte{(&block.Operation{Kind: n.kind, From: 1}).AppendEncoding(nil)}}, nil)
}

// closeAccount orders a block that closes account, and updates the node's view.
func (c *fakeChain) closeAccount(t *testing.T, account block.AccountID) {
	c.commit(func(view *chain.View) {
		status := &view.Shards[account.Shard(testShardCount)]
		entry := block.Entry{Height: view.Height + 1, Header: block.Header{
			Shard: account.Shard(testShardCount), Epoch: status.Epoch, Number: status.Number + 1, ParentHash: status.Hash, AccountCount: status.AccountCount,
			OutboxRoot: block.Outbox{}.ComputeRoot(), Closures: block.Closures(binary.AppendUvarint(nil, account.Index(testShardCount))),
		}}
		entry.ChainHash = block.ExtendChainHash(view.ChainHash, entry.Height, entry.Timestamp, entry.Header.Hash())
		requireNoError(t, view.ApplyEvent(chain.Event{Block: &chain.OrderedBlock{Entry: entry}}))
	})
	c.view.Store(c.committed.Load())
}

func TestLookupOfAClosureWaitsForEveryLeader(t *testing.T) {
	for _, isInView := range []bool{false, true} {
		// Each lookup waits for 5 s, so the third one reaches the end of the silent leader's lease.
		for kind, outcomes := range map[block.Kind][]string{block.KindCloseAccount: {"UNKNOWN", "UNKNOWN", "FINAL"}, block.KindFreeze: {"FINAL"}} {
			node, f := &laggingNode{kind: kind}, newFixture(t)
			if isInView {
				f.chain.closeAccount(t, 1)
			}
			lookups := lookup.NewService(backend.NewLedger(node, f.chain))
			runSubmissionCall(t, node, func(ctx context.Context, t *testing.T, _ *submission.Service) {
				for _, expected := range outcomes {
					found, err := lookups.GetTransfers(ctx, &pollardv1.GetTransfersRequest{Keys: []*pollardv1.TransferKey{{Id: testID, From: 1}}, StatusOnly: true})
					requireNoError(t, err)
					requireOutcomes(t, found.GetReceipts(), expected)
				}
			})
		}
	}
}

func TestReadWaitsOnlyForTheRecentClosuresThatItShows(t *testing.T) {
	node, f := new(laggingNode), newFixture(t)
	ledger := backend.NewLedger(node, f.chain)
	runSubmissionCall(t, node, func(ctx context.Context, t *testing.T, _ *submission.Service) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		ledger.Reader.TrackLeases(ctx)
		f.chain.closeAccount(t, 1)
		time.Sleep(2 * client.MaxStaleness)
		f.chain.closeAccount(t, 2)
		shortContext, cancelShort := context.WithTimeout(ctx, time.Second)
		defer cancelShort()
		requireNoError(t, ledger.ConfirmClosures(shortContext, 1, 3))
		if err := ledger.ConfirmClosures(shortContext, 1, 2); connect.CodeOf(err) != connect.CodeUnavailable {
			t.Errorf("the read of a new closure got %v, expected unavailable", err)
		}
		requireNoError(t, ledger.ConfirmClosures(ctx, 1, 2))
	})
}
