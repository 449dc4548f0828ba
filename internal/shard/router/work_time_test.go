package router

import (
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

func TestQueryIsNotHedgedDuringItsWorkTime(t *testing.T) {
	const workTime = 500 * time.Millisecond
	scheduler, network := simulator.NewScheduler(1), &queryNetwork{silent: "leader"}
	r := New(Options{
		Name: "own", Loop: scheduler.NewProcess().NewLoop("router"), Network: network,
		StartTicking: func() {}, GetStepDelay: getZeroDelay, ListImpairedNodes: func() []string { return nil },
	})
	eventloop.Repeat(r.Loop, TickInterval, func() bool { return r.Tick(r.Loop.Now()) || true })
	network.router = r
	r.ApplyUpdate(&client.Update{View: &chain.View{Shards: []chain.ShardStatus{{Leader: "leader"}}, Config: &wire.Config{
		ActiveVersion: version.Max, Placements: []*wire.Placement{{Replicas: []string{"leader", "follower"}}},
	}}})
	var answerTime time.Duration
	r.Query(1, nil, query.Options{Timeout: 4 * workTime, WorkTime: workTime}, func(*wire.ShardAnswer, error) { answerTime = scheduler.Now() })
	scheduler.RunFor(4 * workTime)
	if answerTime < workTime || answerTime > 2*workTime {
		t.Errorf("the second replica has answered after %v, expected just after %v", answerTime, workTime)
	}
}
