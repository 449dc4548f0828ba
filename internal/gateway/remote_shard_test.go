package gateway

import (
	"net/http"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/nodepool"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

// remoteShardNode has no replica. It encodes each query as the peer transport does, and gives one answer to all.
type remoteShardNode struct {
	fakeNode
	answer *wire.ShardAnswer
}

func (n *remoteShardNode) Query(_ block.ShardID, _ block.Height, request *wire.ShardQuery, _ query.Options, done func(*wire.ShardAnswer, error)) {
	_, err := proto.Marshal(request)
	done(n.answer, err)
}

func newRemoteShardFixture(t *testing.T, answer *wire.ShardAnswer) *fixture {
	f := newFixtureWithoutServer(t, &remoteShardNode{answer: answer})
	f.startServer(t)
	return f
}

func TestStatementFilterThatIsNotUTF8IsInvalid(t *testing.T) {
	f := newRemoteShardFixture(t, &wire.ShardAnswer{Statement: &wire.StatementPage{AccountExists: true}})
	for _, request := range []*pollardv1.ListEntriesRequest{{Account: 1, Reference: new("cafe")}, {Account: 1, ExternalId: new("cafe")}} {
		encoded, err := proto.Marshal(request)
		requireNoError(t, err)
		statusCode, answer := f.post(t, "read", "ListEntries", "application/proto", strings.Replace(string(encoded), "cafe", "café"[:4], 1))
		if statusCode != http.StatusBadRequest {
			t.Errorf("the answer is %d %s, expected invalid_argument", statusCode, answer)
		}
	}
}

func TestTooManyTotalsIsAPermanentError(t *testing.T) {
	answer := new(wire.ShardAnswer)
	for index := range uint32(query.MaxTotals + 1) {
		answer.Totals = append(answer.Totals, &wire.Total{Asset: index % 2, Code: index / 2, AccountCount: 1})
	}
	_, callError := newRemoteShardFixture(t, answer).newClient("read").GetTotals(t.Context(), new(pollardv1.GetTotalsRequest))
	if callError == nil || !nodepool.IsPermanent(callError) || !strings.Contains(callError.Error(), "select one asset") {
		t.Errorf("the error is %v, expected a permanent one that asks for one asset", callError)
	}
}
