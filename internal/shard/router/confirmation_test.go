package router

import (
	"math"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// confirmAllReceipts makes r pass on every pending receipt at once.
func confirmAllReceipts(r *Router) {
	r.confirmer.chainStatus, r.confirmer.chainSequence = new(chain.ShardStatus), math.MaxUint64
}

// confirmingRouter has one call open. Its shard has three replicas, of which node-1 leads epoch 1, and five ordered blocks.
type confirmingRouter struct {
	*Router
	forwardRecorder
	t           *testing.T
	scheduler   *simulator.Scheduler
	probes      []*wire.EpochProbe
	probedNames []string
	chainReads  []func(*chain.View, error)
	statuses    []receipt.Status
}

const confirmingTimeout = 4 * time.Second

func newConfirmingRouter(t *testing.T, clusterVersion uint32, wait receipt.Wait) *confirmingRouter {
	c := &confirmingRouter{t: t, scheduler: simulator.NewScheduler(1)}
	c.Router = New(Options{
		Incarnation: 2, Loop: c.scheduler.NewProcess().NewLoop(""), Network: c, StartTicking: func() {}, GetStepDelay: getZeroDelay,
		ReadConfirmedView: func(done func(*chain.View, error)) { c.chainReads = append(c.chainReads, done) },
	})
	c.ApplyUpdate(&client.Update{View: &chain.View{
		Config: &wire.Config{ActiveVersion: clusterVersion, Placements: []*wire.Placement{{Replicas: []string{"node-1", "node-2", "node-3"}}}},
		Shards: []chain.ShardStatus{{Epoch: 1, Number: 5, Leader: "node-1"}},
	}})
	c.submitTransfer(wait)
	return c
}

func (c *confirmingRouter) Send(to string, message proto.Message) {
	c.probes, c.probedNames = append(c.probes, message.(*wire.EpochProbe)), append(c.probedNames, to)
}

func (c *confirmingRouter) submitTransfer(wait receipt.Wait) {
	c.Submit(c.Loop.Now(), []block.Operation{{From: 1, To: 2, Amount: 1}}, []int32{0}, receipt.Options{Wait: wait, Timeout: confirmingTimeout},
		func(updates []receipt.Update) { c.statuses = append(c.statuses, updates[0].Status) })
	c.FlushForwards()
}

// acceptInBlock6 answers the newest forward.
func (c *confirmingRouter) acceptInBlock6(firstUnproposedNumber uint64) {
	updates := receipt.EncodeUpdates([]receipt.Update{{Receipt: receipt.Receipt{Status: receipt.StatusAccepted, Epoch: 1, Number: 6}}})
	c.HandleReply("node-1", &wire.ForwardReply{Id: c.ids[len(c.ids)-1], Updates: updates, FirstUnproposedNumber: firstUnproposedNumber})
}

// answerProbe answers the newest probe with the fields of reply.
func (c *confirmingRouter) answerProbe(reply *wire.EpochProbeReply) {
	probe := c.probes[len(c.probes)-1]
	reply.Incarnation, reply.Sequence = reply.GetIncarnation()+probe.GetIncarnation(), probe.GetSequence()
	c.HandleReply("node-2", reply)
	c.FlushForwards()
}

func (c *confirmingRouter) answerChainRead(status chain.ShardStatus) {
	c.chainReads[len(c.chainReads)-1](&chain.View{Shards: []chain.ShardStatus{status}}, nil)
	c.runFor(TickInterval)
}

func (c *confirmingRouter) runFor(duration time.Duration) {
	for range duration / TickInterval {
		c.scheduler.RunFor(TickInterval)
		c.Tick(c.Loop.Now())
		c.FlushForwards()
	}
}

func (c *confirmingRouter) requireStatuses(expected ...receipt.Status) {
	c.t.Helper()
	if !slices.Equal(c.statuses, expected) {
		c.t.Fatalf("the caller got %v, expected %v", c.statuses, expected)
	}
}

func TestReplicasConfirmAPendingReceiptWithoutTheOrderers(t *testing.T) {
	for _, wait := range []receipt.Wait{receipt.WaitAccepted, receipt.WaitOutcome} {
		c := newConfirmingRouter(t, version.V6, wait)
		c.acceptInBlock6(6)
		for _, ignored := range []*wire.EpochProbeReply{{Epoch: 2}, {Epoch: 1, ConfigVersion: 1}, {Epoch: 1, Incarnation: 1}} {
			c.answerProbe(ignored)
		}
		c.requireStatuses()
		c.answerProbe(&wire.EpochProbeReply{Epoch: 1})
		c.requireStatuses(receipt.StatusAccepted)

		// That probe has preceded the second call. The next one is answered before the forward.
		c.runFor(TickInterval)
		c.submitTransfer(wait)
		c.acceptInBlock6(6)
		c.requireStatuses(receipt.StatusAccepted)
		c.answerProbe(&wire.EpochProbeReply{Epoch: 1})
		c.runFor(TickInterval)
		c.submitTransfer(wait)
		c.answerProbe(&wire.EpochProbeReply{Epoch: 1})
		c.acceptInBlock6(6)
		c.requireStatuses(receipt.StatusAccepted, receipt.StatusAccepted, receipt.StatusAccepted)
		if len(c.chainReads) > 0 {
			t.Errorf("wait %d: the orderers were asked %d times, expected 0", wait, len(c.chainReads))
		}
	}
}

func TestOrderersDecideAReceiptThatTheReplicasCannotConfirm(t *testing.T) {
	for _, test := range []struct {
		name      string
		confirmed chain.ShardStatus
		expected  receipt.Status
	}{
		{"unordered", chain.ShardStatus{Epoch: 1, Number: 5}, receipt.StatusAccepted},
		{"adopted", chain.ShardStatus{Epoch: 2, Number: 5, Adopted: []chain.BlockID{{Epoch: 1, Number: 6}}}, receipt.StatusAccepted},
		{"ordered", chain.ShardStatus{Epoch: 1, Number: 6}, receipt.StatusUnknown},
		{"excluded", chain.ShardStatus{Epoch: 2, Number: 5}, receipt.StatusUnknown},
	} {
		t.Run(test.name, func(t *testing.T) {
			proposed := newConfirmingRouter(t, version.V6, receipt.WaitAccepted)
			proposed.answerProbe(&wire.EpochProbeReply{Epoch: 1})
			proposed.acceptInBlock6(7)
			unanswered := newConfirmingRouter(t, version.V6, receipt.WaitAccepted)
			unanswered.acceptInBlock6(6)
			unanswered.runFor(firstRetryDelay)
			previousVersion := newConfirmingRouter(t, version.V5, receipt.WaitAccepted)
			previousVersion.acceptInBlock6(0)
			for _, c := range []*confirmingRouter{proposed, unanswered, previousVersion} {
				c.requireStatuses()
				c.answerChainRead(test.confirmed)
				c.runFor(confirmingTimeout)
				c.requireStatuses(test.expected)
			}
			if len(previousVersion.probes) > 0 {
				t.Errorf("cluster version 5 has sent %d probes, expected 0", len(previousVersion.probes))
			}
		})
	}
}

func TestCallThatWaitsForFinalityProbesOnlyBeforeItsDeadline(t *testing.T) {
	for expected, probeEpoch := range map[receipt.Status]uint64{receipt.StatusAccepted: 1, receipt.StatusUnknown: 2} {
		c := newConfirmingRouter(t, version.V6, receipt.WaitFinal)
		c.acceptInBlock6(6)
		c.runFor(confirmingTimeout/2 - TickInterval)
		if len(c.probes)+len(c.chainReads) > 0 {
			t.Fatalf("there are %d probes and %d reads of the chain, expected none", len(c.probes), len(c.chainReads))
		}
		c.runFor(TickInterval)
		c.answerProbe(&wire.EpochProbeReply{Epoch: probeEpoch})
		c.requireStatuses()
		c.runFor(confirmingTimeout / 2)
		c.requireStatuses(expected)
	}
}

func TestWithheldReceiptThatIsDroppedIsResent(t *testing.T) {
	for _, wait := range []receipt.Wait{receipt.WaitAccepted, receipt.WaitOutcome} {
		c := newConfirmingRouter(t, version.V6, wait)
		c.acceptInBlock6(6)
		c.ApplyUpdate(&client.Update{View: &chain.View{Config: c.config, Shards: []chain.ShardStatus{{Epoch: 2, Number: 5, Leader: "node-2"}}}})
		c.FlushForwards()
		c.requireStatuses()
		if len(c.ids) != 2 {
			t.Errorf("wait %d: %d forwards were sent, expected 2", wait, len(c.ids))
		}
	}
}

func TestBurstOfAStreamSharesOneProbeAtTheNextTick(t *testing.T) {
	const callCount, followerCount = 10, 2
	c := newConfirmingRouter(t, version.V6, receipt.WaitOutcome)
	for range callCount - 1 {
		c.answerProbe(&wire.EpochProbeReply{Epoch: 1})
		c.acceptInBlock6(6)
		c.submitTransfer(receipt.WaitOutcome)
	}
	c.acceptInBlock6(6)
	c.requireStatuses(receipt.StatusAccepted)
	c.runFor(TickInterval)
	c.answerProbe(&wire.EpochProbeReply{Epoch: 1})
	if len(c.statuses) != callCount || len(c.probes) != 2*followerCount {
		t.Errorf("%d calls have a receipt after %d probes, expected %d after %d", len(c.statuses), len(c.probes), callCount, 2*followerCount)
	}
}

func TestBusyStreamProbesTheFastestFollowerBetweenTicks(t *testing.T) {
	c := newConfirmingRouter(t, version.V6, receipt.WaitOutcome)
	c.acceptInBlock6(6)
	c.answerProbe(&wire.EpochProbeReply{Epoch: 1})
	c.probedNames = nil
	c.scheduler.RunFor(probeInterval)
	c.submitTransfer(receipt.WaitOutcome)
	c.acceptInBlock6(6)
	if expected := []string{"node-2"}; !slices.Equal(c.probedNames, expected) {
		t.Fatalf("the probes before a tick went to %v, expected %v", c.probedNames, expected)
	}

	// node-2 stays silent.
	c.runFor(TickInterval)
	c.requireStatuses(receipt.StatusAccepted)
	probe := c.probes[len(c.probes)-1]
	c.HandleReply("node-3", &wire.EpochProbeReply{Incarnation: probe.GetIncarnation(), Sequence: probe.GetSequence(), Epoch: 1})
	c.requireStatuses(receipt.StatusAccepted, receipt.StatusAccepted)
	c.scheduler.RunFor(probeInterval)
	c.submitTransfer(receipt.WaitOutcome)
	if expected := []string{"node-2", "node-2", "node-3", "node-3"}; !slices.Equal(c.probedNames, expected) {
		t.Errorf("the probes went to %v, expected %v", c.probedNames, expected)
	}
}
