package replica

import (
	"log/slog"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/chunked"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/peers"
)

// chunkRequestRecorder is a network that keeps the last request's transfer ID.
type chunkRequestRecorder struct {
	wire.Network
	transferID uint64
}

func (n *chunkRequestRecorder) Send(_ string, message proto.Message) {
	n.transferID = message.(*wire.StoreChunkRequest).GetTransferId()
}

func TestOnlyASourcesOwnFailureCountsAgainstIt(t *testing.T) {
	scheduler, network := simulator.NewScheduler(1), new(chunkRequestRecorder)
	process, disk := scheduler.NewProcess(), scheduler.NewDisk()
	disk.IsLow = true
	env := &environment{
		Options: Options{Loop: process.NewLoop(""), Network: network, FS: disk.Mount(process), CopyWindow: new(chunked.Window), Logger: slog.New(slog.DiscardHandler), Metrics: NewMetrics(nil)},
		view:    &chain.View{Shards: make([]chain.ShardStatus, 1)},
		voters:  []peers.Member{{Name: "source", IsConnected: true, Status: &wire.ReplicaStatus{StoreId: 1}}},
	}
	r := newRepairer(env, &storage{env: env})
	requireFailureCount := func(cause string, expected int) {
		t.Helper()
		if !r.isCopying() {
			t.Fatalf("no copy started before %s", cause)
		}
		scheduler.RunFor(time.Hour)
		if r.isCopying() || r.failureCounts["source"] != expected {
			t.Fatalf("after %s, isCopying is %t and failureCounts is %v, expected false and %d", cause, r.isCopying(), r.failureCounts, expected)
		}
	}
	r.maybeStart()
	r.handleChunk(&wire.StoreChunk{TransferId: network.transferID})
	requireFailureCount("a full local disk", 0)
	env.ticks += copyRetryTicks
	r.maybeStart()
	requireFailureCount("a timeout", 1)
}
