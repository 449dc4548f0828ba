package router

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/follower"
	"github.com/pollard-pay/pollard/internal/ordering"
	"github.com/pollard-pay/pollard/internal/simulator"
	"github.com/pollard-pay/pollard/internal/wire"
)

// queryNetwork answers each query at once, unless its recipient is silent.
type queryNetwork struct {
	wire.Network
	router     *Router
	silent     string
	recipients []string
}

func (n *queryNetwork) Send(to string, message proto.Message) {
	if n.recipients = append(n.recipients, to); to != n.silent {
		n.router.Loop.Post(func() { n.router.HandleMessage(to, &wire.QueryReply{Id: message.(*wire.QueryRequest).GetId()}) })
	}
}

func TestReadsPreferTheirZoneAndAvoidASilentReplica(t *testing.T) {
	scheduler, network := simulator.NewScheduler(1), new(queryNetwork)
	r := New(Options{Name: "own", Loop: scheduler.NewProcess().NewLoop("router"), Network: network})
	network.router = r
	r.ApplyUpdate(&follower.Update{View: &ordering.View{Shards: []ordering.ShardStatus{{Leader: "leader"}}, Config: &wire.Config{
		Nodes:      []*wire.NodeConfig{{Name: "own", Zone: "a"}, {Name: "neighbor", Zone: "a"}, {Name: "leader", Zone: "b"}, {Name: "third", Zone: "c"}},
		Placements: []*wire.Placement{{Replicas: []string{"third", "leader", "neighbor"}}},
	}}})
	requireRecipients := func(expected ...string) {
		t.Helper()
		network.recipients = nil
		r.Query(1, nil, time.Second, func(_ *wire.ShardAnswer, err error) {
			if err != nil {
				t.Error(err)
			}
		})
		if scheduler.RunFor(time.Second); !slices.Equal(network.recipients, expected) {
			t.Errorf("the query went to %v, expected %v", network.recipients, expected)
		}
	}
	requireRecipients("neighbor")
	network.silent = "neighbor"
	requireRecipients("neighbor", "leader")
	requireRecipients("leader")
	network.silent = ""
	scheduler.RunFor(avoidanceTime)
	requireRecipients("neighbor")
}
