package router

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

// queryNetwork answers each query at once, unless its recipient is silent.
type queryNetwork struct {
	wire.Network
	router                *Router
	silent                string
	recipients, cancelled []string
}

func (n *queryNetwork) Send(to string, message proto.Message) {
	if _, isQuery := message.(*wire.QueryRequest); !isQuery {
		n.cancelled = append(n.cancelled, to)
	} else {
		n.recipients = append(n.recipients, to)
		if to != n.silent {
			n.router.Loop.Post(func() { n.router.HandleReply(to, &wire.QueryReply{Id: message.(*wire.QueryRequest).GetId()}) })
		}
	}
}

func TestReadsPreferTheirZoneAndAvoidASilentReplica(t *testing.T) {
	scheduler, network := simulator.NewScheduler(1), new(queryNetwork)
	var impaired []string
	r := New(Options{
		Name: "own", Loop: scheduler.NewProcess().NewLoop("router"), Network: network,
		StartTicking: func() {}, GetStepDelay: getZeroDelay, ListImpairedNodes: func() []string { return impaired },
	})
	eventloop.Repeat(r.Loop, TickInterval, func() bool { return r.Tick(r.Loop.Now()) || true })
	network.router = r
	r.ApplyUpdate(&client.Update{View: &chain.View{Shards: []chain.ShardStatus{{Leader: "leader"}}, Config: &wire.Config{
		ActiveVersion: version.Max,
		Nodes:         []*wire.NodeConfig{{Name: "own", Zone: "a"}, {Name: "neighbor", Zone: "a"}, {Name: "leader", Zone: "b"}, {Name: "third", Zone: "c"}},
		Placements:    []*wire.Placement{{Replicas: []string{"third", "leader", "neighbor"}}},
	}}})
	requireRecipients := func(expected ...string) {
		t.Helper()
		network.recipients = nil
		r.Query(1, nil, query.Options{Timeout: time.Second}, func(_ *wire.ShardAnswer, err error) {
			if err != nil {
				t.Error(err)
			}
		})
		scheduler.RunFor(time.Second)
		if !slices.Equal(network.recipients, expected) {
			t.Errorf("the query went to %v, expected %v", network.recipients, expected)
		}
	}
	requireRecipients("neighbor")
	network.silent = "neighbor"
	requireRecipients("neighbor", "leader")
	if !slices.Equal(network.cancelled, []string{"neighbor"}) {
		t.Errorf("the query was withdrawn from %v, expected the silent replica", network.cancelled)
	}
	requireRecipients("leader")
	network.silent = ""
	scheduler.RunFor(avoidanceTime)
	requireRecipients("neighbor")

	// One stall costs a short avoidance, and a replica that stays silent gets the long one.
	for _, expected := range []time.Duration{firstAvoidanceTime, avoidanceTime} {
		network.silent = "neighbor"
		requireRecipients("neighbor", "leader")
		scheduler.RunFor(expected - time.Second)
		requireRecipients("leader")
	}
	// From then on it gets only probes, until it answers one.
	requireRecipients("neighbor", "leader")
	network.silent = ""
	requireRecipients("neighbor", "leader")
	requireRecipients("neighbor")

	// A slow read beside quick ones says nothing about the replica.
	network.silent = "neighbor"
	r.Query(1, nil, query.Options{Timeout: time.Second}, func(*wire.ShardAnswer, error) {})
	network.silent = ""
	requireRecipients("neighbor", "leader")
	requireRecipients("neighbor")

	impaired = []string{"neighbor", "leader"}
	requireRecipients("third")

	// Without zones, the leader follows the node's own replica.
	r.ApplyUpdate(&client.Update{View: &chain.View{Shards: []chain.ShardStatus{{Leader: "leader"}}, Config: &wire.Config{
		ActiveVersion: version.Max, Placements: []*wire.Placement{{Replicas: []string{"third", "leader", "own"}}},
	}}})
	impaired, network.silent = nil, "own"
	requireRecipients("own", "leader")
}
