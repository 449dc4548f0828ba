package gateway

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus/promauto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/gateway/submission"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ledger/reference"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/query"
	"github.com/pollard-pay/pollard/test/knownbug"
)

// newReservingNode returns a node that has the reservations of version 3 for shard 0, which name their accounts or 0.
func newReservingNode(accounts map[string]block.AccountID) *recordingNode {
	node := &recordingNode{intercept: func(*block.Operation, receipt.Options) *receipt.Receipt { return nil }}
	for text, account := range accounts {
		node.addReservation(text, account)
	}
	return node
}

func (n *recordingNode) addReservation(text string, account block.AccountID) {
	reservation := reference.NewExactReservation(text, 0, account, testShardCount)
	n.records.Store(backend.ShardKey{Key: reservation.Key(), Shard: reservation.Shard(testShardCount)}, reservation.AppendEncoding(nil))
}

func TestPlainCreationDoesNotTakeAReservationOfVersion3(t *testing.T) {
	node := newReservingNode(map[string]block.AccountID{"float": 0})
	plain := &pollardv1.NewAccount{Reference: "float", Placement: new(pollardv1.NewAccount_Shard)}
	node.requireCreations(t, "REFUSED:conflict FINAL FINAL", plain,
		&pollardv1.NewAccount{Reference: "float", Placement: &pollardv1.NewAccount_Shard{Shard: 1}},
		&pollardv1.NewAccount{Reference: "float", Id: testID, Placement: new(pollardv1.NewAccount_Shard)})
	node.requireCreations(t, "FINAL", &pollardv1.NewAccount{Reference: "float", Unique: true})
	// The ID has run, so the request cannot be told from a resend.
	node.requireCreations(t, "FINAL", plain)
}

func TestUnicodeFormsOfVersion3KeepTheirAccounts(t *testing.T) {
	node := newReservingNode(map[string]block.AccountID{"\u00e9": 4, "e\u0301": 8, "a\u0301": 12, "\u00f3": 16})
	for activeVersion, expected := range map[uint32][]uint64{version.V4 - 1: {4, 8, 0, 12, 16, 0}, version.V4: {4, 8, 12, 12, 16, 16}} {
		f := newFixture(t)
		f.chain.commit(func(view *chain.View) { view.Config.ActiveVersion = activeVersion })
		runSubmissionCall(t, node, func(ctx context.Context, t *testing.T, _ *submission.Service) {
			ids, _, err := backend.NewLedger(node, f.chain).FindAccounts(ctx, []string{"\u00e9", "e\u0301", "\u00e1", "a\u0301", "\u00f3", "o\u0301"})
			if err != nil || !slices.Equal(ids, expected) {
				t.Errorf("version %d found %v, %v, expected %v", activeVersion, ids, err, expected)
			}
		})
	}
}

// An expected failure: see journal/plain-creation-takes-old-reservation.md.
func TestPlainCreationLosesARaceWithAReservationOfVersion3(t *testing.T) {
	node := new(recordingNode)
	node.intercept = func(*block.Operation, receipt.Options) *receipt.Receipt {
		node.addReservation("float", 0)
		return nil
	}
	runSubmissionCall(t, node, func(ctx context.Context, t *testing.T, service *submission.Service) {
		response, err := service.CreateAccounts(ctx, &pollardv1.CreateAccountsRequest{Accounts: []*pollardv1.NewAccount{{Reference: "float", Placement: new(pollardv1.NewAccount_Shard)}}})
		if err == nil && response.Receipts[0].Status == pollardv1.Status_STATUS_FINAL {
			err = errors.New("the plain creation has the reserved ID")
		}
		knownbug.ExpectFailure(t, "has the reserved ID", err)
	})
}

// upgradedNode answers from earlier below the height testHeight, the first of cluster version 4.
type upgradedNode struct {
	*recordingNode
	earlier *recordingNode
}

func (n upgradedNode) Query(shard block.ShardID, height block.Height, request *wire.ShardQuery, options query.Options, done func(*wire.ShardAnswer, error)) {
	if height < testHeight {
		n.earlier.Query(shard, height, request, options, done)
	} else {
		n.recordingNode.Query(shard, height, request, options, done)
	}
}

func TestReservationThatIsOrderedAfterTheUpgradeChangesNoBinding(t *testing.T) {
	earlier := map[string]block.AccountID{"\u00e9": 4, "a\u0301": 8, "\u00f3": 12, "o\u0301": 16}
	node, f := upgradedNode{newReservingNode(earlier), newReservingNode(earlier)}, newFixture(t)
	f.chain.commit(func(view *chain.View) {
		view.Config.ActiveVersion, view.Config.FirstVersion4Height = version.V4, testHeight
	})
	ledger := backend.NewLedger(node, f.chain)
	runSubmissionCall(t, node, func(ctx context.Context, t *testing.T, _ *submission.Service) {
		requireAccounts := func(expected ...uint64) {
			t.Helper()
			ids, _, err := ledger.FindAccounts(ctx, []string{"\u00e9", "e\u0301", "\u00e1", "a\u0301", "\u00f3", "o\u0301", "\u00fa", "u\u0301"})
			if err != nil || !slices.Equal(ids, expected) {
				t.Errorf("found %v, %v, expected %v", ids, err, expected)
			}
		}
		requireAccounts(4, 4, 8, 8, 12, 16, 0, 0)
		for _, text := range []string{"e\u0301", "\u00e1", "u\u0301"} {
			node.addReservation(text, 20)
		}
		requireAccounts(4, 4, 8, 8, 12, 16, 0, 0)
		node.addReservation("\u00fa", 24)
		requireAccounts(4, 4, 8, 8, 12, 16, 24, 24)
	})
}

func TestCreationOfVersion3CompletesNoReservationThatIsOrderedAfterTheUpgrade(t *testing.T) {
	node, f := upgradedNode{new(recordingNode), new(recordingNode)}, newFixture(t)
	node.intercept = func(operation *block.Operation, _ receipt.Options) *receipt.Receipt {
		if operation.Kind != block.KindReserveReference {
			t.Errorf("the node received %+v, expected only a reservation", operation)
		}
		// The node's view stays behind until its next read index.
		f.chain.commit(func(view *chain.View) {
			view.Config.ActiveVersion, view.Config.FirstVersion4Height = version.V4, testHeight
		})
		return nil
	}
	runSubmissionCall(t, node, func(ctx context.Context, t *testing.T, _ *submission.Service) {
		service := submission.NewService(context.Background(), backend.NewLedger(node, f.chain), promauto.With(nil))
		response, err := service.CreateAccounts(ctx, &pollardv1.CreateAccountsRequest{Accounts: []*pollardv1.NewAccount{{Reference: "e\u0301", Unique: true}}})
		requireNoError(t, err)
		requireOutcomes(t, response.GetReceipts(), "UNKNOWN")
	})
}
