package lostblocks

import (
	"errors"
	"flag"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

var seedCount = flag.Uint64("seeds", 400, "the number of random scenarios")

const stepCount = 150

type scenario struct {
	*world
	*rand.Rand
	// requests has every operation so far. Callers resend them at any time.
	requests []operation
	counts   map[string]int
}

func (s *scenario) drawLegs(from accountID) (legs []leg) {
	for range 1 + s.IntN(2) {
		shard := s.IntN(shardCount)
		to := accountID{shard, from.asset, s.IntN(s.getTip(shard).accountCounts[from.asset])}
		if to != from && (len(legs) == 0 || legs[0].to != to) {
			legs = append(legs, leg{to, 1 + s.IntN(3)})
		}
	}
	return legs
}

// drawOperation returns a new request, the next step of a recent one, or a resend.
func (s *scenario) drawOperation() operation {
	from := accountID{s.IntN(shardCount), s.IntN(assetCount), s.IntN(openingAccountCount)}
	next := operation{operationKey: operationKey{from, len(s.requests)}, legs: s.drawLegs(from), coordinator: (from.shard + 1 + s.IntN(shardCount-1)) % shardCount}
	next.kind = [...]operationKind{kindPayment, kindPayment, kindHold, kindEscrow, kindCreation}[s.IntN(5)]
	if next.kind == kindCreation || len(next.legs) == 0 {
		next.kind, next.legs = kindCreation, nil
	}
	if len(s.requests) == 0 || s.IntN(4) == 0 {
		return next
	}
	switch earlier := s.requests[len(s.requests)-1-s.IntN(min(len(s.requests), 60))]; {
	case s.IntN(3) == 0 || earlier.kind == kindCreation:
		return earlier
	case earlier.kind == kindHold:
		next.from, next.kind, next.legs, next.target = earlier.from, kindCapture, earlier.legs, earlier.operationKey
	case earlier.kind == kindPayment:
		next.from, next.kind, next.legs, next.target = earlier.legs[0].to, kindRefund, []leg{{earlier.from, earlier.legs[0].amount}}, earlier.operationKey
	case earlier.kind >= kindEscrow:
		next = earlier
		next.kind = kindPayout + operationKind(s.IntN(2))
	}
	return next
}

func (s *scenario) orderRandomBlock() {
	shard := s.IntN(shardCount)
	if s.isDown[shard] {
		return
	}
	var operations []operation
	for len(operations) < 5 {
		next := s.drawOperation()
		if next.kind >= kindPayout && next.coordinator == shard || next.kind < kindPayout && next.from.shard == shard {
			operations, s.requests = append(operations, next), append(s.requests, next)
		}
	}
	s.orderBlock(shard, s.IntN(len(s.inboxes[shard])+1), operations)
}

// run interleaves blocks, uploads, losses and the two steps of the recovery, so a loss also strikes between those.
func (s *scenario) run() error {
	for range stepCount {
		switch draw := s.IntN(20); {
		case draw < 12:
			s.orderRandomBlock()
		case draw < 15:
			s.uploadBlocks(s.IntN(12))
		case draw < 16:
			s.loseBlocks(s.IntN(shardCount), s.uploadedCount+s.IntN(len(s.chain)-s.uploadedCount+1)*s.IntN(2))
			s.counts["losses"]++
			if s.isDown[0] && s.isDown[1] {
				s.counts["losses of several shards"]++
			}
		case draw < 18:
			if err := s.uploadSubstitutes(); errors.Is(err, errLostEscrow) {
				s.counts["refusals"]++
				return nil
			}
		default:
			s.recordLosses()
		}
		if slices.Contains(s.isDown[:], true) {
			continue
		}
		if err := s.checkInvariants(); err != nil {
			return err
		}
	}
	return nil
}

// runSeeds returns the first violation.
func runSeeds(rules rules, counts map[string]int) (seed uint64, _ error) {
	for seed = range *seedCount {
		if err := (&scenario{world: newWorld(rules), Rand: rand.New(rand.NewPCG(seed, 0)), counts: counts}).run(); err != nil {
			return seed, err
		}
	}
	return 0, nil
}

func TestRandomLossesKeepTheInvariants(t *testing.T) {
	t.Parallel()
	counts := map[string]int{}
	if seed, err := runSeeds(rules{}, counts); err != nil {
		t.Fatalf("seed %d: %v", seed, err)
	}
	t.Log(counts)
	if len(counts) != 3 {
		t.Errorf("the scenarios have had %v, expected losses of one and of several shards, and refusals", counts)
	}
}

func TestEachVariantHasACounterexample(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		rules    rules
		expected string
	}{
		"forgetsKeys":         {rules{forgetsKeys: true}, "duplicate"},
		"resetsAccountCounts": {rules{resetsAccountCounts: true}, "account"},
		"keepsHolds":          {rules{keepsHolds: true}, "hold"},
		"forgetsRefunds":      {rules{forgetsRefunds: true}, "refund"},
		"keepsEscrows":        {rules{keepsEscrows: true}, "escrow duplicate"},
		"keepsTotals":         {rules{keepsTotals: true}, "totals"},
		"ignoresInboxes":      {rules{ignoresInboxes: true}, "conservation"},
		"paysWithoutEscrow":   {rules{paysWithoutEscrow: true}, "escrow"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			seed, err := runSeeds(test.rules, map[string]int{})
			if err == nil {
				t.Fatalf("%d seeds pass, expected a violation", *seedCount)
			}
			invariant, _, _ := strings.Cut(err.Error(), ":")
			t.Logf("seed %d: %v", seed, err)
			if !strings.Contains(test.expected, invariant) {
				t.Errorf("the violated invariant is %q, expected %q", invariant, test.expected)
			}
		})
	}
}
