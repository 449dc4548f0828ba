package simulation

import (
	"encoding/binary"
	"errors"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/query"
	"github.com/pollard-pay/pollard/internal/shard/reads"
)

// startReadBurst makes calls within a few milliseconds on one node, so that they share batches and requests.
func (s *simulation) startReadBurst(target *machine) {
	process := target.process
	for range 6 {
		s.AfterFunc(s.DrawDuration(0, drawElement(s.Scheduler, time.Microsecond, 5*time.Millisecond)), func() {
			switch {
			case process.IsStopped() || s.areClientsStopped:
			case s.DrawBool(0.4):
				s.readLatest(target, []block.AccountID{s.generator.drawAccount()}, nil)
			default:
				s.lookUp(target, []*attempt{drawRecent(s.Scheduler, s.attempts)}, nil)
			}
		})
	}
}

// lookUpTogether makes one call for each key, all in one batch. The result has the statuses that arrive within duration.
func (s *scenario) lookUpTogether(target *machine, duration time.Duration, keys ...block.Key) map[block.Key]receipt.Status {
	statuses := make(map[block.Key]receipt.Status)
	for _, key := range keys {
		target.reader.LookUpReceipts([]receipt.Lookup{{Key: key}}, query.Options{Timeout: reads.MaxTimeout}, func(answers []receipt.Receipt) {
			statuses[key] = answers[0].Status
		})
	}
	s.runFor(duration)
	return statuses
}

func TestFinalReceiptDoesNotWaitForAKeyThatNeedsTheOrderers(t *testing.T) {
	t.Parallel()
	s := startScenario(t)
	final, unused := s.newTransfer(2, 4), s.newTransfer(2, 4)
	s.requireLastReceipts(s.startSubmission(receipt.WaitFinal, final), receipt.StatusFinal, receipt.RefusalNone)
	s.runFor(time.Second)
	for _, m := range s.orderers {
		m.process.Pause()
	}
	for _, m := range s.nodes {
		if statuses := s.lookUpTogether(m, 50*time.Millisecond, unused.Key(), final.Key()); len(statuses) != 1 || statuses[final.Key()] != receipt.StatusFinal {
			t.Errorf("%s gave the statuses %v, expected only the final one", m.name, statuses)
		}
	}
}

func TestLargeLookupJoinsMemoryDiskAndLeader(t *testing.T) {
	t.Parallel()
	s := startScenario(t)
	const groupSize = 700
	var lookups []receipt.Lookup
	var expected []receipt.Receipt
	lookUpAll := func() {
		t.Helper()
		for _, m := range s.nodes {
			var actual []receipt.Receipt
			m.reader.LookUpReceipts(lookups, query.Options{Timeout: reads.MaxTimeout}, func(answers []receipt.Receipt) { actual = answers })
			s.runFor(500 * time.Millisecond)
			if !slices.EqualFunc(actual, expected, func(a, b receipt.Receipt) bool { return a.Status == b.Status && a.Height == b.Height }) {
				t.Fatalf("%s gave %d receipts that differ from those of the %d submissions", m.name, len(actual), len(expected))
			}
		}
	}
	// Only the second group follows a lookup, so only that one is cached.
	for range 2 {
		operations := make([]block.Operation, groupSize)
		for index := range operations {
			operations[index] = s.newTransfer(2, 4)
		}
		updates := s.startSubmission(receipt.WaitFinal, operations...)
		s.runUntil(time.Minute, func() bool {
			return !slices.ContainsFunc(updates, func(update receipt.Update) bool { return !update.Last })
		})
		for index, update := range updates {
			lookups, expected = append(lookups, receipt.Lookup{Key: operations[index].Key()}), append(expected, update.Receipt)
		}
		unused := s.newTransfer(2, 4)
		lookups, expected = append(lookups, receipt.Lookup{Key: unused.Key()}), append(expected, receipt.Receipt{Status: receipt.StatusNotFound})
		lookUpAll()
	}
}

func TestColdKeyFailsNoOtherCallOfItsRequest(t *testing.T) {
	t.Parallel()
	s := startScenario(t, func(p *parameters) { p.hasLocation, p.localRetention = true, time.Second })
	newTransfer := func() block.Operation {
		transfer := s.newTransfer(2, 4)
		binary.BigEndian.PutUint64(transfer.ID[:], uint64(simulator.StartTime.Add(s.Now()).UnixMilli())<<16|0x7000)
		transfer.ID[8] = 0x80
		return transfer
	}
	old := newTransfer()
	s.requireLastReceipts(s.startSubmission(receipt.WaitFinal, old), receipt.StatusFinal, receipt.RefusalNone)
	s.waitForColdHeight(s.observeNodes())
	s.runFor(2 * time.Second)
	defer s.setLocationFaults(locationFaults{isDown: true}, s.nodes...)()
	for _, m := range s.nodes { // A restart empties the cache.
		s.crash(m)()
	}
	s.runFor(10 * time.Second)
	recent, unused := newTransfer(), newTransfer()
	s.requireLastReceipts(s.startSubmission(receipt.WaitFinal, recent), receipt.StatusFinal, receipt.RefusalNone)
	statuses := s.lookUpTogether(s.nodes[2], time.Second, old.Key(), recent.Key(), unused.Key())
	if len(statuses) != 2 || statuses[recent.Key()] != receipt.StatusFinal || statuses[unused.Key()] != receipt.StatusNotFound {
		t.Errorf("the statuses are %v, expected final for the recent transfer and not_found for the unused ID", statuses)
	}
}

func TestReadRoundsGoToAMajorityAndSurviveItsPause(t *testing.T) {
	t.Parallel()
	s := startScenario(t)
	target, rounds := s.nodes[0], make(map[uint64][]string)
	var newestRound uint64
	s.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
		if request, isRequest := message.(*wire.TermRequest); isRequest && from.Name == target.name {
			newestRound, rounds[request.GetRequestId()] = request.GetRequestId(), append(rounds[request.GetRequestId()], to)
		}
		return true
	}
	var maxLatency time.Duration
	readFor := func(duration time.Duration) {
		for end := s.Now() + duration; s.Now() < end; s.runFor(100 * time.Microsecond) {
			startTime := s.Now()
			target.node.Ordering().ReadIndex(func(_ block.Height, err error) {
				maxLatency = max(maxLatency, s.Now()-startTime)
				if err != nil {
					t.Error(err)
				}
			})
		}
	}
	readFor(time.Second)
	requestCount := 0
	for _, recipients := range rounds {
		requestCount += len(recipients)
	}
	if len(rounds) > 600 || requestCount > 4*len(rounds) {
		t.Fatalf("10,000 calls took %d rounds with %d requests, expected at most 600 with fewer than 4 each", len(rounds), requestCount)
	}
	// The first round that asks only a majority comes soon after a tick, so the next tick finds every round stuck.
	for _, recipientCount := range []int{5, 3} {
		for len(rounds[newestRound]) != recipientCount {
			readFor(100 * time.Microsecond)
		}
	}
	for _, m := range s.orderers {
		if slices.Contains(rounds[newestRound], m.name) && m.name != target.node.Ordering().Health().Leader {
			m.process.Pause()
		}
	}
	readFor(300 * time.Millisecond)
	s.runFor(time.Second)
	if maxLatency > 60*time.Millisecond {
		t.Errorf("a read took %v beside two paused followers, expected about one tick", maxLatency)
	}
}

func TestClosureIsHiddenWhileALeaderMayMissIt(t *testing.T) {
	t.Parallel()
	s := startScenario(t)
	creation := s.newTransfer(0, 0)
	creation.Kind, creation.Amount, creation.Details = block.KindCreateAccount, 0, new(block.Details)
	created := s.startSubmission(receipt.WaitFinal, creation)
	s.requireLastReceipts(created, receipt.StatusFinal, receipt.RefusalNone)
	closure := s.newTransfer(created[0].Account, 0)
	closure.Kind, closure.Amount = block.KindCloseAccount, 0
	s.requireLastReceipts(s.startSubmission(receipt.WaitFinal, closure), receipt.StatusFinal, receipt.RefusalNone)
	isSilent := true
	s.network.Filter = func(_ wire.Peer, _ string, message proto.Message) bool {
		request, isLookup := message.(*wire.LookupRequest)
		return !isLookup || !isSilent || block.ShardID(request.GetShard()) == closure.From.Shard(s.shardCount)
	}
	otherLeader := s.nodes[0].node.Ordering().View().Shards[1-closure.From.Shard(s.shardCount)].Leader
	target := s.nodes[slices.IndexFunc(s.nodes, func(m *machine) bool { return m.name != otherLeader })]
	requireAnswers := func(expectedErr error, expectedStatus receipt.Status) {
		t.Helper()
		options, answerCount := query.Options{Timeout: time.Second}, 0
		target.reader.ReadAccounts([]block.AccountID{closure.From}, reads.Height{IsCurrent: true}, options, func(results []query.AccountResult, _ block.Height, err error) {
			answerCount++
			if !errors.Is(err, expectedErr) || err == nil && !results[0].Closed {
				t.Errorf("the read gave %+v and %v, expected the error %v", results, err, expectedErr)
			}
		})
		target.reader.LookUpReceipts([]receipt.Lookup{{Key: closure.Key()}}, options, func(answers []receipt.Receipt) {
			answerCount++
			if answers[0].Status != expectedStatus {
				t.Errorf("the lookup gave %v, expected %v", answers[0].Status, expectedStatus)
			}
		})
		s.runFor(options.Timeout + 10*time.Millisecond)
		if answerCount != 2 {
			t.Errorf("%d calls were answered in time, expected 2", answerCount)
		}
	}
	requireAnswers(reads.ErrClosureUnconfirmed, receipt.StatusUnknown)
	isSilent = false
	requireAnswers(nil, receipt.StatusFinal)
}

// Above 12 nodes, a node monitors only those with which it shares a shard. It learns of another's silence from the timeouts of reads.
func TestReadsKeepAvoidingASilentNodeThatSharesNoShard(t *testing.T) {
	t.Parallel()
	const readCount, slowReadTime = 60, 200 * time.Millisecond
	s := startScenario(t, func(p *parameters) { p.nodeCount = 13 })
	s.observeNodes()
	reader := s.nodes[len(s.nodes)-1]
	countSlowReads := func(count int) (slowCount int) {
		for range count {
			isAnswered := false
			reader.reader.ReadAccounts([]block.AccountID{2}, reads.Height{IsCurrent: true}, query.Options{Timeout: time.Second},
				func(_ []query.AccountResult, _ block.Height, err error) { isAnswered = err == nil })
			s.runFor(slowReadTime)
			if !isAnswered {
				slowCount++
			}
		}
		return slowCount
	}
	if count := countSlowReads(2); count > 0 {
		t.Fatalf("%d reads are slow without a fault, expected 0", count)
	}
	s.crash(s.listReplicas(0)[0])
	countSlowReads(10) // These reads find the silence.
	if count := countSlowReads(readCount); count > 0 {
		t.Errorf("%d of %d later reads have waited %v for the silent node, expected 0", count, readCount, slowReadTime)
	}
}
