package wallet

import (
	"flag"
	"math/rand/v2"
	"testing"
)

var seedCount = flag.Uint64("seeds", 150, "the number of random scenarios")

// generator makes a scenario of three shards and two assets, in which every rule meets every other.
type generator struct {
	*rand.Rand
	lastID          int
	holds, payments []Operation
}

func (g *generator) drawAccount(asset int) AccountID {
	return AccountID{g.IntN(3), asset, 1 + g.IntN(2)}
}

func (g *generator) drawLimits() (limits Limits) {
	for kind := range limits {
		if g.IntN(2) == 0 {
			limits[kind] = Limit{true, g.IntN([...]int{12, 24, 4, 12, 20}[kind])}
		}
	}
	return limits
}

func (g *generator) drawPayment() Operation {
	from := g.drawAccount(g.IntN(4) / 3)
	g.lastID++
	payment := Operation{Key: Key{from, g.lastID}, Force: g.IntN(10) == 0}
	for index := range 1 + g.IntN(4)/3 {
		to := from
		for to == from || to == payment.Legs[0].To {
			to = g.drawAccount(from.Asset ^ g.IntN(40)/39)
		}
		payment.Legs[index] = Leg{to, 1 + g.IntN(4)}
		if index > 0 && g.IntN(2) == 0 {
			payment.Refunder = payment.Legs[0].To
		}
	}
	return payment
}

func (g *generator) addPayment() Operation {
	g.payments = append(g.payments, g.drawPayment())
	return g.payments[len(g.payments)-1]
}

func (g *generator) drawRecent(operations []Operation) Operation {
	return operations[len(operations)-1-g.IntN(min(len(operations), 8))]
}

// drawOperation returns an operation that may be a local member of a group.
func (g *generator) drawOperation() Operation {
	g.lastID++
	switch kind := Kind(g.IntN(int(ReturnOverflow) + 1)); {
	case kind == Transfer || len(g.payments) == 0:
		return g.addPayment()
	case kind == Refund:
		return newRefund(g.drawRecent(g.payments), g.lastID, 1+g.IntN(3))
	case kind == ReleaseOverflow || kind == ReturnOverflow:
		payment := g.drawRecent(g.payments)
		return newResolution(kind, payment.Key, payment.Legs[g.IntN(1+min(payment.Legs[1].Amount, 1))].To, g.lastID, 1+g.IntN(2))
	case kind == OpenHold || len(g.holds) == 0:
		payment := g.drawPayment()
		hold := newHold(payment.From, payment.ID, payment.Legs[0].To, payment.Legs[0].Amount)
		hold.ExpiresAt = g.IntN(2) * g.IntN(8)
		g.holds = append(g.holds, hold)
		return hold
	default:
		change := newHoldChange(kind, g.drawRecent(g.holds), g.lastID, 1+g.IntN(4))
		change.KeepOpen = g.IntN(2) == 0
		return change
	}
}

func (g *generator) drawRequest() Request {
	g.lastID++
	switch choice := g.IntN(16); {
	case choice == 0:
		return Request{{Key: Key{g.drawAccount(0), g.lastID}, Kind: SetCode, Code: g.IntN(3)}}
	case choice == 1:
		return Request{{Key: Key{g.drawAccount(0), g.lastID}, Kind: SetLimits, Limits: g.drawLimits()}}
	case choice == 2 && len(g.payments) > 0:
		return Request{newCancel(g.drawRecent(g.payments))}
	case choice == 3 && len(g.payments) > 0: // A resend with other members.
		group, first := Request{g.drawRecent(g.payments), g.drawPayment()}, g.IntN(2)
		return Request{group[first], group[1-first]}
	case choice < 7:
		group := Request{g.drawOperation()}
		for range 1 + g.IntN(2) {
			group = append(group, g.addPayment())
		}
		return group
	}
	return Request{g.drawOperation()}
}

func generateScenario(random *rand.Rand) *Scenario {
	g := generator{Rand: random}
	scenario := &Scenario{ShardCount: 3, Accounts: map[AccountID]Account{}, LastTime: 9, MaxUnorderedBlocks: 3, HasRestore: g.IntN(2) == 0}
	for range 40 {
		id := g.drawAccount(g.IntN(2))
		scenario.Accounts[id] = Account{Balance: g.IntN(24), Code: g.IntN(3), IsTreasury: id.Asset == 1 && id.Index == 1}
	}
	offsetCount := 1 + g.IntN(ticksPerDay)
	for range 4 {
		profiles := map[ProfileKey]Limits{{0, 1}: g.drawLimits(), {0, 2}: g.drawLimits(), {1, 1}: g.drawLimits()}
		scenario.Rules = append(scenario.Rules, Rules{Offset: g.IntN(offsetCount), Profiles: profiles})
	}
	for range 80 {
		scenario.Requests = append(scenario.Requests, g.drawRequest())
	}
	return scenario
}

func TestRandomScenariosKeepTheInvariants(t *testing.T) {
	resultCounts, escrowCounts, successCounts := map[Result]int{}, map[bool]int{}, map[Kind]int{}
	for seed := range *seedCount {
		random := rand.New(rand.NewPCG(seed, 0))
		scenario := generateScenario(random)
		world, err := Simulate(scenario, Correct, random, 4000)
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		shards := world.ListShards()
		for _, shard := range shards {
			for _, record := range shard.Records {
				resultCounts[record.Result]++
			}
			for _, isPaid := range shard.IsEscrowPaid {
				escrowCounts[isPaid]++
			}
		}
		for _, request := range scenario.Requests {
			if GetStatus(shards, request, 0) == Final {
				successCounts[request[0].Kind]++
			}
		}
	}
	t.Logf("results %v, escrows by whether they were paid %v, successes by kind %v", resultCounts, escrowCounts, successCounts)
	// No request names a system account, and a Cancel never succeeds.
	if len(resultCounts) != int(ResultCount)-1 || len(escrowCounts) != 2 || len(successCounts) != len(kindNames)-1 {
		t.Error("the runs miss a result, an ending of an escrow, or the success of a kind")
	}
}
