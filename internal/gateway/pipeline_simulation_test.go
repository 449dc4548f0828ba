package gateway

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/uuid"

	"github.com/pollard-pay/pollard/internal/gateway/auth"
	"github.com/pollard-pay/pollard/internal/gateway/framing"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/callserver"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

const (
	simulatedSeedCount = 100
	simulatedCallCount = 150
	// simulatedLoadTime is the period in which the calls and the faults begin.
	simulatedLoadTime = 2 * time.Second
	// maxTaskDelay is how long a posted task may wait for the simulated loop.
	maxTaskDelay = time.Millisecond
	// maxEndDelay covers the authenticator's watch interval.
	maxEndDelay = 60 * time.Millisecond
)

// pipelineSimulation runs a pipeline on a seeded scheduler, as its loop, its callers and its node. The clock of the synctest
// bubble follows the scheduler's, so that the gateway's goroutines and timers take part.
type pipelineSimulation struct {
	*simulator.Scheduler
	*fakeNode
	t         *testing.T
	fixture   *fixture
	pipeline  *pipeline
	startTime time.Time
	calls     []*simulatedCall
	// Each time is zero until its fault. The revocation is that of the token "transfer".
	revocationTime, drainTime, fenceTime, partitionTime time.Time
	finalTimes                                          map[block.OperationID]time.Time

	mutex       sync.Mutex
	postedTasks []func()
	// submitTimes has the time at which the node got each operation.
	submitTimes map[block.OperationID]time.Time
}

func (*pipelineSimulation) GetQueueDelay() time.Duration { return 0 }
func (*pipelineSimulation) IsPeerCanceling() bool        { return false }
func (*pipelineSimulation) IsQueueStanding() bool        { return false }

func (s *pipelineSimulation) Now() time.Time { return time.Now() }

func (s *pipelineSimulation) Post(task func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.postedTasks = append(s.postedTasks, task)
}

// schedule runs task after a random delay.
func (s *pipelineSimulation) schedule(minimum, maximum time.Duration, task func()) {
	s.AfterFunc(s.DrawDuration(minimum, maximum), func() {
		time.Sleep(s.Scheduler.Now() - time.Since(s.startTime))
		synctest.Wait()
		task()
		synctest.Wait()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for _, posted := range s.postedTasks {
			s.schedule(0, maxTaskDelay, posted)
		}
		s.postedTasks = nil
	})
}

// Submit finalizes most operations within a second, and the others after every timeout, as a blocked loop would.
func (s *pipelineSimulation) Submit(operations []block.Operation, _ receipt.Options, deliver func([]receipt.Update)) {
	s.mutex.Lock()
	for _, operation := range operations {
		s.submitTimes[operation.ID] = time.Now()
	}
	s.mutex.Unlock()
	s.Post(func() {
		for index, operation := range operations {
			delay := time.Duration(0)
			if s.DrawBool(0.1) {
				delay = 35 * time.Second
			}
			s.schedule(delay, delay+time.Second, func() {
				s.finalTimes[operation.ID] = time.Now()
				deliver([]receipt.Update{{Index: index, Last: true, Receipt: receipt.Receipt{Status: receipt.StatusFinal, Height: testHeight + 1}}})
			})
		}
	})
}

func (s *pipelineSimulation) Lookup(lookups []receipt.Lookup, options query.Options, done func([]receipt.Receipt)) {
	s.Post(func() { s.schedule(0, 20*time.Millisecond, func() { s.fakeNode.Lookup(lookups, options, done) }) })
}

// simulatedCall is a serverCall that checks how it is used.
type simulatedCall struct {
	simulation    *pipelineSimulation
	token, method string
	ids           []block.OperationID
	request       framing.Request
	receiver      callserver.Receiver
	// deadlineCount tells the newest deadline from those that it has replaced.
	deadlineCount         int
	isDropped, isCanceled bool
	// Each time is zero until its event.
	startTime, bodyTime, cancelTime, answerTime time.Time
	response                                    callserver.Response
}

func (*simulatedCall) IsExcess() bool                          { return false }
func (c *simulatedCall) Shed(refusal *callserver.Refusal)      { c.Respond(refusal.Response) }
func (*simulatedCall) MarkAuthenticated()                      {}
func (c *simulatedCall) ReadBody(receiver callserver.Receiver) { c.receiver = receiver }

func (c *simulatedCall) requireOpen() {
	if !c.answerTime.IsZero() {
		c.simulation.t.Fatalf("the call was used after its answer: %+v", c)
	}
}

func (c *simulatedCall) DropRequest() {
	c.requireOpen()
	c.isDropped = true
}

func (c *simulatedCall) SetDeadline(deadline time.Time) {
	c.requireOpen()
	c.deadlineCount++
	count, delay := c.deadlineCount, time.Until(deadline)
	c.simulation.schedule(delay, delay+maxTaskDelay, func() {
		if count == c.deadlineCount && c.answerTime.IsZero() {
			c.receiver.CancelCall(callserver.ErrDeadlineExceeded)
		}
	})
}

func (c *simulatedCall) Respond(response callserver.Response) {
	c.requireOpen()
	c.answerTime, c.response = time.Now(), response
	c.response.Body = slices.Clone(response.Body)
	if c.receiver != nil {
		c.simulation.schedule(0, 10*time.Millisecond, func() { c.receiver.ReleaseCall(nil) })
	}
}

func (c *simulatedCall) ServeHTTP(http.Handler) {
	c.Respond(callserver.Response{Body: []byte(`{"code": "fallback"}`)})
}

func (c *simulatedCall) isReceiving() bool {
	return c.answerTime.IsZero() && !c.isDropped && !c.isCanceled
}

func (s *pipelineSimulation) startCall() {
	c := &simulatedCall{simulation: s, method: "CreateTransfers", startTime: time.Now()}
	s.calls = append(s.calls, c)
	c.token = []string{"transfer", "transfer", "transfer", "admin", "limited", "read"}[s.Random.IntN(6)]
	field, suffix, elementCount := "transfers", `, "to": 2, "amount": 1`, 1
	if s.DrawBool(0.25) {
		c.method, field, suffix = "GetTransfers", "keys", ""
	} else if s.DrawBool(0.1) {
		suffix = `, "misspelled": 1`
	}
	if s.DrawBool(0.2) {
		elementCount = 30 // It needs a goroutine.
	}
	var elements []string
	for index := range elementCount {
		id := uuid.UUID{0: byte(len(s.calls)), 1: byte(index), 15: 1}
		c.ids, elements = append(c.ids, block.OperationID(id)), append(elements, fmt.Sprintf(`{"id": "%s", "from": 1%s}`, id, suffix))
	}
	body := fmt.Appendf(nil, `{"%s": [%s]}`, field, strings.Join(elements, ","))
	header := []callserver.Field{{Name: "content-type", Value: "application/json"}, {Name: "authorization", Value: "Bearer " + c.token}}
	if s.DrawBool(0.5) {
		header = append(header, callserver.Field{Name: "connect-timeout-ms", Value: strconv.Itoa(50 + s.Random.IntN(1000))})
	}
	if !s.DrawBool(0.3) {
		header = append(header, callserver.Field{Name: "pollard-replay", Value: rpc.ReplayNever})
	}
	c.request, _ = framing.ParseRequest(header, 2)
	s.pipeline.startUnaryCall(c, s.fixture.gateway.policies["/pollard.v1.LedgerService/"+c.method], &c.request, -1)
	s.schedule(0, []time.Duration{time.Microsecond, 300 * time.Millisecond}[s.Random.IntN(2)], func() {
		if c.isReceiving() {
			c.receiver.ReserveBody(len(body))
		}
		if c.isReceiving() {
			c.bodyTime = time.Now()
			c.receiver.ReceiveBody(body)
		}
	})
	if s.DrawBool(0.2) {
		s.schedule(0, 500*time.Millisecond, func() {
			if c.answerTime.IsZero() {
				c.isCanceled, c.cancelTime = true, time.Now()
				c.receiver.CancelCall(callserver.ErrCanceled)
			}
		})
	}
}

func (s *pipelineSimulation) scheduleFaults() {
	f := s.fixture
	faults := []func(){
		func() {
			f.chain.commit(func(view *chain.View) { view.Config.Tokens = slices.Delete(view.Config.GetTokens(), 1, 2) })
			f.chain.catchUp()
			s.revocationTime = time.Now()
		},
		func() { f.gateway.Drain(); s.drainTime = time.Now() },
		func() { f.chain.staleness.Store(int64(auth.MaxTokenStaleness + 1)) },
		func() { f.chain.setFenced(true); s.fenceTime = time.Now() },
		func() { f.chain.lacksMajority.Store(true); s.partitionTime = time.Now() },
		func() { f.gateway.admission.SetMemoryLimit(200 << 10) },
		func() { f.chargeWaste(s.t, "transfer") },
	}
	for _, fault := range faults {
		if s.DrawBool(0.3) {
			s.schedule(0, simulatedLoadTime, fault)
		}
	}
}

func isAfterFault(eventTime, faultTime time.Time) bool {
	return !faultTime.IsZero() && eventTime.After(faultTime)
}

// checkCall returns the outcomes of c: its error's code, or the statuses of its receipts.
func (s *pipelineSimulation) checkCall(c *simulatedCall) (outcomes []string) {
	var answer struct {
		Code     string
		Receipts []struct {
			Status       string
			RetryAfterMs int
		}
	}
	fail := func(problem string) {
		s.t.Errorf("%s: %s of %s at %v has %s", problem, c.method, c.token, c.startTime.Sub(s.startTime), c.response.Body)
	}
	if c.answerTime.IsZero() || json.Unmarshal(c.response.Body, &answer) != nil {
		fail("no answer")
		return nil
	}
	isPayment, isRevoked := c.method == "CreateTransfers", c.token == "transfer" && !s.revocationTime.IsZero()
	isReplay := isPayment && c.request.Replay != rpc.ReplayNever
	// A draining node passes no further request, and no longer watches the tokens of the submissions that it finishes.
	isWatched := s.drainTime.IsZero() || s.drainTime.Sub(s.revocationTime) > maxEndDelay
	deadline := c.startTime.Add(c.request.Timeout)
	switch {
	case c.request.Timeout > 0 && !c.bodyTime.IsZero() && c.bodyTime.Add(maxEndDelay).Before(deadline) && c.answerTime.After(deadline):
		fail("answered after the deadline")
	case c.isCanceled && c.answerTime.Sub(c.cancelTime) > maxEndDelay:
		fail("open after its cancellation")
	case isRevoked && isWatched && c.startTime.Before(s.revocationTime) && c.answerTime.Sub(s.revocationTime) > maxEndDelay:
		fail("open after the revocation")
	case isRevoked && !isPayment && answer.Code == "" && c.answerTime.After(s.revocationTime):
		fail("read after the revocation")
	case answer.Code == "invalid_argument" && c.bodyTime.Before(s.drainTime) && isAfterFault(c.answerTime.Add(-maxEndDelay), s.drainTime):
		fail("delayed during the drain")
	case isReplay && (answer.Code == "resource_exhausted" || answer.Code == "unauthenticated" && isRevoked):
		fail("a possible replay was refused")
	case answer.Code == "" && len(answer.Receipts) != len(c.ids):
		fail("wrong number of receipts")
	}
	for index, id := range c.ids {
		outcome := answer.Code
		if index < len(answer.Receipts) {
			outcome = answer.Receipts[index].Status
		}
		submitTime, wasSubmitted := s.submitTimes[id]
		switch {
		case wasSubmitted && outcome != "STATUS_FINAL" && outcome != "STATUS_UNKNOWN":
			fail("a submitted operation has neither its receipt nor an unknown one")
		case wasSubmitted && isRevoked && submitTime.After(s.revocationTime):
			fail("submitted after the revocation")
		case isAfterFault(submitTime, s.drainTime) || isAfterFault(submitTime, s.fenceTime) || isAfterFault(submitTime, s.partitionTime):
			fail("submitted by a node that must take no operation")
		case isPayment && outcome == "STATUS_FINAL" && (s.finalTimes[id].IsZero() || isAfterFault(s.finalTimes[id], s.fenceTime)):
			fail("final without a receipt from before the fence")
		case isReplay && outcome == "STATUS_REFUSED" && answer.Receipts[index].RetryAfterMs > 0:
			fail("a possible replay has a temporary refusal")
		}
		outcomes = append(outcomes, outcome)
	}
	return outcomes
}

func runPipelineSimulation(t *testing.T, seed uint64, outcomeCounts map[string]int) {
	s := &pipelineSimulation{
		Scheduler: simulator.NewScheduler(seed), fakeNode: new(fakeNode), t: t, startTime: time.Now(),
		finalTimes: map[block.OperationID]time.Time{}, submitTimes: map[block.OperationID]time.Time{},
	}
	s.fixture = newFixtureWithoutServer(t, s)
	s.pipeline = s.fixture.gateway.newPipeline(s, nil)
	for range simulatedCallCount {
		s.schedule(0, simulatedLoadTime, s.startCall)
	}
	s.scheduleFaults()
	// These events let the bubble's timers fire in time.
	for elapsed := time.Duration(0); elapsed < 40*time.Second; elapsed += max(5*time.Millisecond, (elapsed-4*time.Second)/10) {
		s.schedule(elapsed, elapsed, func() {})
	}
	s.RunFor(time.Minute)
	for _, c := range s.calls {
		for _, outcome := range s.checkCall(c) {
			outcomeCounts[outcome]++
		}
	}
	for _, class := range []string{"submissions", "reads", "delayed_errors"} {
		if ratio := s.fixture.getUsedRatio(t, class); ratio != 0 || len(s.pipeline.openCalls) != 0 {
			t.Errorf("%d calls are open, and %s hold %v of the memory", len(s.pipeline.openCalls), class, ratio)
		}
	}
	s.fixture.gateway.Drain()
	time.Sleep(2 * peerPollInterval)
}

func TestPipelineKeepsItsPromisesInEveryOrderOfEvents(t *testing.T) {
	outcomeCounts := map[string]int{}
	for seed := range uint64(simulatedSeedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { runPipelineSimulation(t, seed, outcomeCounts) })
		})
	}
	expected := "STATUS_FINAL STATUS_REFUSED STATUS_UNKNOWN canceled deadline_exceeded failed_precondition fallback invalid_argument " +
		"permission_denied resource_exhausted unauthenticated unavailable"
	if actual := strings.Join(slices.Sorted(maps.Keys(outcomeCounts)), " "); actual != expected {
		t.Errorf("the outcomes are %v, expected %s", outcomeCounts, expected)
	}
}
