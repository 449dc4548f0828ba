package node

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/platform/simulator"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// The node reaches no orderer, so it cannot know whether node-2 is revoked.
func TestNodeBehindTheChainRelaysNoOperation(t *testing.T) {
	scheduler := simulator.NewScheduler(1)
	network, process := scheduler.NewNetwork(), scheduler.NewProcess()
	genesis := &wire.Genesis{ShardCount: 1, Config: &wire.Config{Orderers: []*wire.OrdererConfig{{Name: "orderer-1"}}}}
	n, err := New(Options{
		Name: "node-1", Runtime: process, Network: network.Attach(process, wire.Peer{Name: "node-1", Role: wire.RoleNode}),
		FS: scheduler.NewDisk().Mount(process), Directory: "/data", Genesis: genesis,
	})
	if err != nil {
		t.Fatal(err)
	}
	sender, receivedCount := wire.Peer{Name: "node-2", Role: wire.RoleNode}, 0
	for _, name := range []string{sender.Name, "node-3"} {
		network.Attach(scheduler.NewProcess(), wire.Peer{Name: name, Role: wire.RoleNode}).Handler = func(wire.Peer, proto.Message) bool {
			receivedCount++
			return true
		}
	}
	for _, test := range []struct {
		hasConfig bool
		message   proto.Message
		expected  int
	}{
		{false, &wire.ReportRequest{}, 0},
		{false, &wire.LookupRequest{Destination: "node-3"}, 0},
		{false, &wire.ForwardRequest{Destination: "node-3"}, 0},
		{true, &wire.ReportRequest{}, 1},
		{true, &wire.LookupRequest{Destination: "node-3"}, 1},
		{true, &wire.ForwardRequest{Destination: "node-3"}, 0},
	} {
		receivedCount = 0
		n.hasConfig.Store(test.hasConfig)
		n.HandleMessage(sender, test.message)
		scheduler.RunFor(time.Second)
		if receivedCount != test.expected {
			t.Errorf("with hasConfig %t, a %T causes %d messages, expected %d", test.hasConfig, test.message, receivedCount, test.expected)
		}
	}
}
