package simulation

import (
	"encoding/binary"
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

var printLatency = flag.Bool("latency", false, "in TestFailovers, print the slowest payment of each step, in simulated time")

// failover is a cluster of 3 nodes and 3 shards under steady payments, which enter through node-3. It counts the work
// that a step loses.
type failover struct {
	*simulation
	undo []func()

	// receivers has the followers that have saved each body, and starters the nodes that have started its proof from the beginning.
	receivers map[block.Hash]map[string]bool
	starters  map[block.Hash]map[string]bool
	// droppedCount and slowest describe the payments that ended during the current step.
	droppedCount int
	slowest      time.Duration
	lastID       uint64
}

func addMember(sets map[block.Hash]map[string]bool, hash block.Hash, name string) {
	if sets[hash] == nil {
		sets[hash] = map[string]bool{}
	}
	sets[hash][name] = true
}

func (f *failover) observeWork(from wire.Peer, to string, message proto.Message) bool {
	switch message := message.(type) {
	case *wire.BodySaved:
		addMember(f.receivers, block.Hash(message.GetHash()), from.Name)
	case *wire.ProofJob:
		for index := 0; index < len(message.GetBlocks()) && message.GetProgress().GetFraction() == 0; index++ {
			addMember(f.starters, block.HashBody(message.GetBlocks()[index].GetBody()), from.Name)
		}
	}
	return f.observeMessage(from, to, message)
}

// pay submits one payment every 25 ms, and resends a dropped one as the SDK does.
func (f *failover) pay() {
	if f.areClientsStopped {
		return
	}
	f.lastID++
	payer := block.NewAccountID(block.ShardID(f.lastID%3), 2+f.lastID/3%2, f.shardCount)
	transfer, startTime := block.Operation{From: payer, To: payer + 3 - 6*block.AccountID(f.lastID/3%2), Amount: 1}, f.Now()
	binary.BigEndian.PutUint64(transfer.ID[8:], f.lastID)
	var submit func()
	submit = func() {
		attempts := f.submitBatch(f.nodes[2], []*block.Operation{&transfer}, receipt.Options{Wait: receipt.WaitOutcome, Timeout: time.Minute})
		var poll func()
		poll = func() {
			switch updates := attempts[0].receipts; {
			case !attempts[0].isFinished:
				f.AfterFunc(10*time.Millisecond, poll)
			case updates[len(updates)-1].Status == receipt.StatusDropped:
				f.droppedCount++
				submit()
			case !updates[len(updates)-1].Status.IsOrdered():
				f.failf("a payment ended with %+v", updates[len(updates)-1])
			default:
				f.slowest = max(f.slowest, f.Now()-startTime)
			}
		}
		poll()
	}
	submit()
	f.AfterFunc(25*time.Millisecond, f.pay)
}

func (f *failover) findMachine(name string) *machine {
	all := f.listMachines()
	return all[slices.IndexFunc(all, func(m *machine) bool { return m.name == name })]
}

func (f *failover) startFault(t *testing.T, data *datadriven.TestData) func() {
	m := f.findMachine(data.CmdArgs[0].Key)
	var amount time.Duration
	data.MaybeScanArgs(t, "by", &amount)
	switch data.Cmd {
	case "kill":
		return f.crash(f.reportExits(m)...)
	case "pause":
		return f.pause(m)
	case "isolate":
		return f.isolate(m)
	case "drain":
		return f.drainNode(m)
	case "delay-packets":
		return f.delayPackets(m, amount)
	case "delay-disk":
		return f.delayDisk(m, amount)
	}
	t.Fatalf("%s: the command %q is unknown", data.Pos, data.Cmd)
	return nil
}

// runStep runs one command and the time after it, and describes the losses.
func (f *failover) runStep(t *testing.T, data *datadriven.TestData) string {
	var duration time.Duration
	data.ScanArgs(t, "for", &duration)
	f.droppedCount, f.slowest = 0, 0
	previous := f.nodes[2].node.Ordering().View()
	if data.Cmd == "heal" {
		for _, undo := range f.undo {
			undo()
		}
		f.undo = nil
	} else if data.Cmd != "wait" {
		f.undo = append(f.undo, f.startFault(t, data))
	}
	f.runFor(duration / 2)
	sealed := maps.Clone(f.receivers)
	f.runFor(duration / 2)
	if *printLatency {
		fmt.Printf("%s: %s: the slowest payment took %v\n", data.Pos, data.Cmd, f.slowest.Round(time.Millisecond))
	}

	var output strings.Builder
	for shard, status := range f.nodes[2].node.Ordering().View().Shards {
		if count := status.Epoch - previous.Shards[shard].Epoch; count > 0 {
			fmt.Fprintf(&output, "shard %d: %s leads after %d change(s)\n", shard, status.Leader, count)
		}
	}
	repeatedCount := 0
	for _, entry := range f.entries {
		delete(sealed, entry.Header.BodyHash)
		repeatedCount += max(0, len(f.starters[entry.Header.BodyHash])-1)
		delete(f.starters, entry.Header.BodyHash)
	}
	maps.DeleteFunc(sealed, func(_ block.Hash, receivers map[string]bool) bool { return len(receivers) < 2 })
	maps.DeleteFunc(f.receivers, func(hash block.Hash, _ map[string]bool) bool { return sealed[hash] != nil })
	fmt.Fprintf(&output, "replicated blocks dropped: %d\nproofs repeated: %d\n", len(sealed), repeatedCount)
	if data.HasArg("count-payments") {
		fmt.Fprintf(&output, "payments dropped: %d\n", f.droppedCount)
	}
	return output.String()
}

// TestFailovers runs the files in testdata/failover at the shortest and the longest proof time, and then makes all the usual checks. A command
// is "wait", "heal", or a fault of startFault with a process name. Each has the argument for=DURATION.
func TestFailovers(t *testing.T) {
	t.Parallel()
	datadriven.Walk(t, "testdata/failover", func(t *testing.T, path string) {
		for _, proofTime := range []time.Duration{200 * time.Millisecond, 3 * time.Second}[:min(2, getDefaultSeedCount()/2)] {
			f := &failover{receivers: map[block.Hash]map[string]bool{}, starters: map[block.Hash]map[string]bool{}}
			f.simulation = newSimulation(*firstSeed, getLogOutput(), func(p *parameters) {
				*p = parameters{
					shardCount: 3, nodeCount: 3, replicaCount: 3, proverCount: 4, workerCount: 16, proofTime: proofTime,
					maxLatency: time.Millisecond, ordererTuning: p.ordererTuning,
				}
			})
			f.network.Filter = f.observeWork
			if err := f.run(func() {
				f.runFor(10 * time.Second)
				f.pay()
				f.runFor(5 * time.Second)
				datadriven.RunTest(t, path, f.runStep)
			}); err != nil {
				t.Fatalf("with proofs of %v: %v", proofTime, err)
			}
		}
	})
}
