package query

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestFilteredStatementsMatchTheModel(t *testing.T) {
	f, random := newFixture(t, 600), rand.New(rand.NewPCG(4, 4))
	foundCount := 0
	for _, payment := range f.Payments() {
		f.viewHeight = min(f.Height(), payment.Height+block.Height(random.IntN(1200)))
		height := f.viewHeight - block.Height(random.IntN(2))
		query := &wire.StatementQuery{
			Account: uint64([]block.AccountID{payment.From, payment.To}[random.IntN(2)]), MinHeight: random.Uint64N(2) * random.Uint64N(uint64(height)+2),
			Descending: random.IntN(2) == 0, Limit: uint32(1 + random.IntN(3)),
		}
		switch targetID, choice := payment.GetDetails().TargetID, random.IntN(4); {
		case choice == 2 && payment.GetLabels().ExternalID != "":
			query.ExternalId = payment.GetLabels().ExternalID
		case choice == 0 && payment.Reference != "":
			query.Reference = payment.Reference
		case (choice == 1 || !payment.Kind.HasID()) && targetID != block.OperationID{}:
			query.Id = targetID[:]
		default:
			query.Id = payment.ID[:]
		}
		actual, _ := readAllPages(t, f.getView(block.AccountID(query.Account).Shard(shardCount)), height, query)
		if expected := f.listExpectedEntries(query, height); !slices.EqualFunc(actual, expected, func(a, b *wire.StatementEntry) bool { return proto.Equal(a, b) }) {
			t.Fatalf("%v at height %d of %d gives\n%v\nexpected\n%v", query, height, f.viewHeight, actual, expected)
		}
		foundCount += min(len(actual), 1)
	}
	if foundCount < len(f.Payments())/2 {
		t.Fatalf("only %d of %d searches found an entry", foundCount, len(f.Payments()))
	}
}

func TestOperationsAndRefundsMatchTheBlocks(t *testing.T) {
	f := newFixture(t, 300)
	refunded := map[block.Payment]uint64{}
	for _, ordered := range f.Blocks {
		shard, height := ordered.Header.Shard, ordered.Entry.Height
		for _, operation := range ordered.Body.Operations {
			if operation.Kind == block.KindRefund && operation.Result == block.ResultOK {
				refunded[operation.GetRefundedPayment()] += operation.Amount
			}
		}
		for _, operation := range ordered.Body.Operations {
			request := &wire.ShardQuery{Query: &wire.ShardQuery_Operations{Operations: &wire.OperationsQuery{Keys: []*wire.OperationQuery{EncodeKey(operation.Key())}}}}
			if operation.Kind.HasID() && (!bytes.Equal(f.getAnswer(shard, height, request).GetOperations()[0], operation.AppendEncoding(nil)) ||
				f.getAnswer(shard, height-1, request).GetOperations()[0] != nil) {
				t.Fatalf("operation %+v is wrong, or is served at the height before", operation)
			}
			if operation.Kind != block.KindRefund {
				continue
			}
			payment := operation.GetRefundedPayment()
			refunds := &wire.RefundsQuery{Keys: []*wire.OperationQuery{EncodeKey(payment.Key)}, Payees: []uint64{uint64(payment.Payee)}}
			if actual := f.getAnswer(shard, height, &wire.ShardQuery{Query: &wire.ShardQuery_Refunds{Refunds: refunds}}).GetRefundedAmounts()[0]; actual != refunded[payment] {
				t.Fatalf("at height %d, %+v has %d refunded, expected %d", height, payment, actual, refunded[payment])
			}
		}
	}
}

func TestHoldPagesListEachOpenHoldOnce(t *testing.T) {
	f := newFixture(t, 900)
	open := map[block.Key]*wire.OpenHold{}
	for _, ordered := range f.Blocks {
		for _, operation := range ordered.Body.Operations {
			if details := operation.GetDetails(); operation.Result == block.ResultOK && operation.Kind == block.KindHold {
				open[operation.Key()] = &wire.OpenHold{
					Id: operation.ID[:], To: uint64(operation.To), Amount: operation.Amount, ExpiresAt: uint64(details.ExpiresAt), Reference: operation.Reference,
				}
			} else if operation.HasEndedHold() {
				delete(open, details.Target)
			} else if operation.Result == block.ResultOK && operation.Kind == block.KindAdjustHold {
				open[details.Target].Amount = operation.Amount
			} else if operation.Result == block.ResultOK && details.KeepOpen {
				open[details.Target].Amount -= operation.Amount
			}
		}
	}
	if len(open) < 10 {
		t.Fatalf("the chain has only %d open holds", len(open))
	}
	for account := range f.Snapshots[f.Height()].Accounts {
		if account.IsSystem(shardCount) {
			continue
		}
		for slot := uint64(1); slot != 0; {
			request := &wire.ShardQuery{Query: &wire.ShardQuery_Holds{Holds: &wire.HoldsQuery{Account: uint64(account), FirstSlot: slot, Limit: 1}}}
			page := f.getAnswer(account.Shard(shardCount), f.Height(), request).GetHolds()
			for _, hold := range page.GetHolds() {
				key := block.Key{From: account, ID: block.OperationID(hold.GetId())}
				if !proto.Equal(hold, open[key]) {
					t.Fatalf("account %d has hold %v, expected %v", account, hold, open[key])
				}
				delete(open, key)
			}
			slot = page.GetNextSlot()
		}
	}
	if len(open) > 0 {
		t.Fatalf("holds %v are not listed", open)
	}
}
