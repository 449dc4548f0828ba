package router

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/query"
	"github.com/pollard-pay/pollard/test/knownbug"
)

const (
	slowReplicaKeys = 100
	slowReplicaTime = 350 * time.Millisecond
)

// slowReplicas answer only the first slowReplicaKeys keys of a lookup, after slowReplicaTime. A height is its key's payer.
type slowReplicas struct {
	wire.Network
	router       *Router
	requestCount int
}

func (n *slowReplicas) Send(to string, message proto.Message) {
	request, isLookup := message.(*wire.LookupRequest)
	if !isLookup {
		return
	}
	n.requestCount++
	lookups, _ := receipt.DecodeLookups(request.GetLookups()) // A malformed request gets no answer.
	var updates []receipt.Update
	for index, lookup := range lookups[:min(len(lookups), slowReplicaKeys)] {
		updates = append(updates, receipt.Update{Index: index, Receipt: receipt.Receipt{Status: receipt.StatusFinal, Height: block.Height(lookup.Key.From)}})
	}
	n.router.Loop.AfterFunc(slowReplicaTime, func() {
		n.router.HandleReply(to, &wire.LookupReply{Id: request.GetId(), Updates: receipt.EncodeUpdates(updates)})
	})
}

func (n *slowReplicas) SendBulk(string, proto.Message) {}

// runSlowLookup returns one receipt for each of keyCount keys, and fails the test if one is neither right nor unknown.
func runSlowLookup(t *testing.T, keyCount int, extension time.Duration) (answers []receipt.Receipt, requestCount int) {
	scheduler, network := simulator.NewScheduler(1), new(slowReplicas)
	r := New(Options{
		Name: "own", Loop: scheduler.NewProcess().NewLoop("router"), Network: network,
		StartTicking: func() {}, GetStepDelay: getZeroDelay, ListImpairedNodes: func() []string { return nil },
	})
	eventloop.Repeat(r.Loop, TickInterval, func() bool { return r.Tick(r.Loop.Now()) || true })
	network.router = r
	r.ApplyUpdate(&client.Update{View: &chain.View{Shards: []chain.ShardStatus{{Leader: "leader"}}, Config: &wire.Config{
		ActiveVersion: version.Max,
		Placements:    []*wire.Placement{{Replicas: []string{"own", "leader", "third"}}},
	}}})
	lookups := make([]receipt.Lookup, keyCount)
	for index := range lookups {
		lookups[index].Key.From = block.AccountID(index + 1)
	}
	r.Lookup(lookups, query.Options{Timeout: 5 * time.Second, Extension: extension}, func(receipts []receipt.Receipt) { answers = receipts })
	scheduler.RunFor(5*time.Second + extension)
	if len(answers) != keyCount {
		t.Fatalf("the lookup gave %d receipts, expected %d", len(answers), keyCount)
	}
	for index, answer := range answers {
		if !isUnknown(answer) && (answer.Status != receipt.StatusFinal || answer.Height != block.Height(index+1)) {
			t.Fatalf("receipt %d is %+v, expected a final one of height %d", index, answer, index+1)
		}
	}
	return answers, network.requestCount
}

func isUnknown(answer receipt.Receipt) bool { return answer.Status == receipt.StatusUnknown }

func TestSlowLookupRepeatsNoWork(t *testing.T) {
	const expectedRequestCount = 5
	answers, requestCount := runSlowLookup(t, expectedRequestCount*slowReplicaKeys, 0)
	if index := slices.IndexFunc(answers, isUnknown); index >= 0 || requestCount != expectedRequestCount {
		t.Errorf("after %d requests, the first unknown receipt has index %d, expected %d requests and none", requestCount, index, expectedRequestCount)
	}
}

func TestSlowLookupThatProgressesSettlesEveryKey(t *testing.T) {
	answers, _ := runSlowLookup(t, 20*slowReplicaKeys, 10*time.Second)
	if index := slices.IndexFunc(answers, isUnknown); index >= 0 {
		t.Errorf("receipt %d is the first unknown one, expected none", index)
	}
}

// A request that merges several calls has no extension.
func TestKnownBugSlowMergedLookupSettlesEveryKey(t *testing.T) {
	answers, _ := runSlowLookup(t, 20*slowReplicaKeys, 0)
	var err error
	if index := slices.IndexFunc(answers, isUnknown); index >= 0 {
		err = fmt.Errorf("receipt %d is the first unknown one, expected none", index)
	}
	knownbug.ExpectFailure(t, `^receipt 1\d00 is the first unknown one`, err)
}

func TestSlowLookupEndsWithItsExtension(t *testing.T) {
	answers, _ := runSlowLookup(t, 20*slowReplicaKeys, time.Second)
	if index := slices.IndexFunc(answers, isUnknown); index < 15*slowReplicaKeys {
		t.Errorf("the first unknown receipt has index %d, expected one after the answers of about 6 s", index)
	}
}
