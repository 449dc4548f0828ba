package simulation

import (
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/shard/linking"
)

func TestNoGroupExpiresBehindTheEarlierOnesOfItsCall(t *testing.T) {
	t.Parallel()
	s := startScenario(t, func(p *parameters) { p.shardCount, p.proverCount, p.proofTime = 3, 3, 3*time.Second })
	s.areClientsStopped = true // They would resend groups at random.
	var operations []*block.Operation
	for index := range block.ShardID(30) {
		operations = append(operations, s.newGroup(index%2, 1-index%2, 2)...)
	}
	attempts := s.submitBatch(s.nodes[1], operations, receipt.Options{Timeout: 2 * time.Minute})
	s.runFor(2 * time.Minute)
	s.requireLastStatus(attempts, receipt.StatusFinal)
	if err := s.checkHistory(); err != nil {
		t.Error(err)
	}
}

func TestStreamKeepsEachPayersOrderAcrossCalls(t *testing.T) {
	t.Parallel()
	s := startScenario(t, func(p *parameters) { p.shardCount, p.proverCount = 3, 3 })
	s.areClientsStopped = true // They would resend groups at random.
	stream := new(linking.Stream)
	var attempts []*attempt
	var keys []block.Key
	for range 100 {
		var operations []*block.Operation
		for range 1 + s.Random.IntN(2) {
			var members []*block.Operation
			for range drawElement(s.Scheduler, 1, 1, 2, 3) {
				payer := block.NewAccountID(s.drawShard(), drawElement[uint64](s.Scheduler, 2, 3), s.shardCount)
				members = append(members, &block.Operation{ID: s.generator.drawID(), From: payer, To: block.NewAccountID(0, 4, s.shardCount), Amount: 1})
				keys = append(keys, members[len(members)-1].Key())
			}
			if len(members) > 1 {
				s.generator.linkMembers(members...)
			}
			operations = append(operations, members...)
		}
		wait := drawElement(s.Scheduler, receipt.WaitFinal, receipt.WaitOutcome)
		attempts = append(attempts, s.submitBatch(s.nodes[0], operations, receipt.Options{Wait: wait, Timeout: time.Minute, Stream: stream})...)
		s.runFor(s.DrawDuration(0, 200*time.Millisecond))
	}
	s.requireLastStatus(attempts, receipt.StatusFinal)
	s.deferCheck(func(reference *model) error { return reference.checkBatchOrder(keys) })
	if err := s.checkHistory(); err != nil {
		t.Error(err)
	}
}
