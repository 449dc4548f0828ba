package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

// newGroup returns a linked payment of 1 from an account of each of shards.
func (s *simulation) newGroup(shards ...block.ShardID) []*block.Operation {
	var members []*block.Operation
	for _, shard := range shards {
		members = append(members, &block.Operation{ID: s.generator.drawID(), From: block.NewAccountID(shard, 2, s.shardCount), To: block.NewAccountID(0, 3, s.shardCount), Amount: 1})
	}
	return s.generator.linkMembers(members...)
}

func (s *simulation) requireLastStatus(attempts []*attempt, expected receipt.Status) {
	s.waitForAttempts(attempts)
	for index, current := range attempts {
		if !current.isFinished || current.receipts[len(current.receipts)-1].Status != expected {
			s.failf("operation %d has the receipts %+v, expected the status %s", index, current.receipts, expected)
		}
	}
}

// waitForLookup looks up the operation of current until its receipt satisfies isExpected.
func (s *simulation) waitForLookup(target *machine, current *attempt, timeout time.Duration, isExpected func(receipt.Receipt) bool) {
	var newest receipt.Receipt
	for end := s.Now() + timeout; s.Now() < end && !isExpected(newest); s.runFor(200 * time.Millisecond) {
		s.lookUp(target, []*attempt{current}, func(answers []receipt.Receipt) { newest = answers[0] })
	}
	if !isExpected(newest) {
		s.failf("the lookup of %s gives %+v after %v", describeOperation(current.operation), newest, timeout)
	}
}

func TestGroupsAcrossShardsAreFinalAfterTwoProofs(t *testing.T) {
	t.Parallel()
	const proofTime = 3 * time.Second
	for _, groupCount := range []int{1, 200} {
		s := startScenario(t, func(p *parameters) { p.proofTime = proofTime })
		var operations []*block.Operation
		for range groupCount {
			operations = append(operations, s.newGroup(0, 1)...)
		}
		start := s.Now()
		attempts := s.submitBatch(s.nodes[1], operations, receipt.Options{Timeout: time.Minute})
		s.requireLastStatus(attempts, receipt.StatusFinal)
		if duration := attempts[len(attempts)-1].receipts[0].time - start; duration > 2*proofTime+proofTime/2 {
			t.Errorf("%d groups of the same payers took %v of simulated time, expected two proofs of %v", groupCount, duration, proofTime)
		}
	}
}

func TestCallsWithUnknownPayersGetOutcomes(t *testing.T) {
	t.Parallel()
	s := startScenario(t, func(p *parameters) { p.proofTime = 200 * time.Millisecond })
	for range 60 {
		var operations []*block.Operation
		for range 2 + s.Random.IntN(4) {
			var members []*block.Operation
			for range 1 + s.Random.IntN(3) {
				payer := block.NewAccountID(block.ShardID(s.Random.IntN(2)), []uint64{2, 3, 1 << 20}[s.Random.IntN(3)], s.shardCount)
				members = append(members, &block.Operation{ID: s.generator.drawID(), From: payer, To: block.NewAccountID(0, 4, s.shardCount), Amount: 1})
			}
			if len(members) > 1 {
				s.generator.linkMembers(members...)
			}
			operations = append(operations, members...)
		}
		for _, target := range s.nodes[:2] {
			attempts := s.submitBatch(target, operations, receipt.Options{Timeout: time.Minute})
			s.waitForAttempts(attempts)
			for index, current := range attempts {
				if last := current.receipts[len(current.receipts)-1]; !last.Status.IsOrdered() && (last.Status != receipt.StatusRefused || last.Refusal.IsTemporary()) {
					s.failf("operation %d, %s, has the receipt %+v, expected an outcome or a permanent refusal", index, describeOperation(current.operation), last)
				}
			}
		}
	}
	if err := s.checkHistory(); err != nil {
		t.Error(err)
	}
}

// Each case stops the node of the call at another time, from before the escrow to after the payout. It leads a shard too.
func TestGroupEndsWithoutItsCaller(t *testing.T) {
	t.Parallel()
	for delay := 100 * time.Millisecond; delay < 1500*time.Millisecond; delay += 300 * time.Millisecond {
		runScenario(t, func(s *simulation, leader, other *machine) {
			attempts := s.submitBatch(leader, s.newGroup(0, 1), receipt.Options{Timeout: time.Minute})
			s.runFor(delay)
			restart := s.crash(leader)
			s.runFor(5 * time.Second)
			restart()
			s.waitForLookup(other, attempts[1], block.EscrowTimeout+10*time.Second, func(answer receipt.Receipt) bool {
				return answer.Status.IsOrdered() || answer.Status == receipt.StatusNotFound
			})
			s.deferCheck(func(reference *model) error {
				if escrow := reference.accounts[block.NewEscrowAccountID(0, block.GenesisAsset, s.shardCount)]; escrow.balance != 0 {
					s.failf("the escrow account is %+v after a crash at %v, expected an empty one", escrow, delay)
				}
				return nil
			})
		}, func(p *parameters) { p.shardCount, p.proofTime = 2, 200*time.Millisecond })
	}
}

func TestOpenEscrowIsPaidByAResendOrReturnedByACancellation(t *testing.T) {
	t.Parallel()
	s := startScenario(t, func(p *parameters) { p.proofTime = time.Second })
	s.areClientsStopped = true // They would resend groups at random.
	resent, cancelled := s.newGroup(0, 1), s.newGroup(0, 1)
	attempts := s.submitBatch(s.nodes[0], slices.Concat(resent, cancelled), receipt.Options{Timeout: 500 * time.Millisecond})
	s.runFor(5 * time.Second)
	s.waitForLookup(s.nodes[1], attempts[1], time.Second, func(answer receipt.Receipt) bool { return answer.IsEscrow && answer.Status == receipt.StatusUnknown })

	options, cancellation := receipt.Options{Timeout: 10 * time.Second}, &block.Operation{Kind: block.KindCancel, ID: cancelled[1].ID, From: cancelled[1].From}
	s.requireLastStatus(s.submitBatch(s.nodes[1], []*block.Operation{cancellation}, options), receipt.StatusRejected)
	s.requireLastStatus(s.submitBatch(s.nodes[2], resent, options), receipt.StatusFinal)
	s.requireLastStatus(s.submitBatch(s.nodes[2], cancelled, options), receipt.StatusRejected)
	if err := s.checkHistory(); err != nil {
		t.Error(err)
	}
}

func TestEscrowsQueryFindsThePayersOfOpenEscrows(t *testing.T) {
	t.Parallel()
	s := startScenario(t, func(p *parameters) { p.proofTime = time.Second })
	s.areClientsStopped = true // They would resend groups at random.
	group := s.newGroup(0, 1)
	payer := uint64(group[1].From)
	requirePayers := func(state string, expected ...uint64) {
		var answer *wire.ShardAnswer
		request := &wire.ShardQuery{Query: &wire.ShardQuery_Escrows{Escrows: &wire.EscrowsQuery{Payers: []uint64{payer, payer + 2}}}}
		s.nodes[0].node.Query(0, s.observeNodes(), request, query.Options{Timeout: time.Second}, func(found *wire.ShardAnswer, _ error) { answer = found })
		s.runUntil(time.Second, func() bool { return answer != nil })
		if answer == nil || !slices.Equal(answer.GetEscrowPayers(), expected) {
			t.Errorf("with an escrow that is %s the answer is {%v}, expected the payers %v", state, answer, expected)
		}
	}
	s.submitBatch(s.nodes[0], group, receipt.Options{Timeout: 500 * time.Millisecond})
	s.runUntil(time.Minute, func() bool { return s.observeNodes() == 1 })
	requirePayers("in the inbox", payer)
	s.runUntil(time.Minute, func() bool { return s.observeNodes() == 2 })
	requirePayers("consumed", payer)
	s.requireLastStatus(s.submitBatch(s.nodes[0], group, receipt.Options{Timeout: time.Minute}), receipt.StatusFinal)
	requirePayers("paid")
}
