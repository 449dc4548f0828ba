package wallet

// The digit in an account's name is its shard.
var (
	alice0, shop0, points0 = AccountID{0, 0, 1}, AccountID{0, 0, 2}, AccountID{0, 1, 1}
	bob1, shop1, issuer1   = AccountID{1, 0, 1}, AccountID{1, 0, 2}, AccountID{1, 1, 1}
	carol2                 = AccountID{2, 0, 1}
)

func newTransfer(from AccountID, id int, to AccountID, amount int) Operation {
	return Operation{Key: Key{from, id}, Legs: [2]Leg{{to, amount}}}
}

func newHold(from AccountID, id int, to AccountID, amount int) Operation {
	hold := newTransfer(from, id, to, amount)
	hold.Kind = OpenHold
	return hold
}

func newHoldChange(kind Kind, hold Operation, id, amount int) Operation {
	return Operation{Key: Key{hold.From, id}, Kind: kind, Target: hold.Key, Amount: amount}
}

func newRefund(payment Operation, id, amount int) Operation {
	refund := newTransfer(payment.Legs[0].To, id, payment.From, amount)
	refund.Kind, refund.Target = Refund, payment.Key
	return refund
}

func newResolution(kind Kind, payment Key, payee AccountID, id, amount int) Operation {
	resolution := newTransfer(payee.getOverflowAccount(), id, payee, amount)
	resolution.Kind, resolution.Target = kind, payment
	return resolution
}

func newCancel(operation Operation) Operation { return Operation{Key: operation.Key, Kind: Cancel} }

func newLimits(amounts map[LimitKind]int) (limits Limits) {
	for kind, amount := range amounts {
		limits[kind] = Limit{true, amount}
	}
	return limits
}

// newRules has one profile, for code 1 of asset 0.
func newRules(offset int, amounts map[LimitKind]int) Rules {
	return Rules{Offset: offset, Profiles: map[ProfileKey]Limits{{0, 1}: newLimits(amounts)}}
}

func newScenario(shardCount, lastTime int, accounts map[AccountID]Account, rules []Rules, requests ...Request) *Scenario {
	if rules == nil {
		rules = []Rules{{}}
	}
	return &Scenario{ShardCount: shardCount, Accounts: accounts, Rules: rules, Requests: requests, LastTime: lastTime, MaxUnorderedBlocks: 2}
}

// limitToOneBlock keeps the larger scenarios within seconds.
func limitToOneBlock(scenario *Scenario) *Scenario {
	scenario.MaxUnorderedBlocks = 1
	return scenario
}

// scenarios are small enough for Explore. Code 1 has the profile.
var scenarios = map[string]func() *Scenario{
	"exchange": func() *Scenario {
		return newScenario(2, 0, map[AccountID]Account{alice0: {Balance: 2}, issuer1: {IsTreasury: true}}, nil,
			Request{newTransfer(alice0, 1, shop1, 2), newTransfer(issuer1, 1, points0, 3)},
			Request{newTransfer(alice0, 2, shop0, 1)}, Request{newTransfer(issuer1, 2, alice0, 1)})
	},
	"three payers": func() *Scenario {
		last := newTransfer(carol2, 1, shop1, 1)
		return newScenario(3, 1, map[AccountID]Account{alice0: {Balance: 1}, bob1: {Balance: 1}, carol2: {Balance: 1}}, nil,
			Request{newTransfer(alice0, 1, shop1, 1), newTransfer(bob1, 1, shop0, 1), last}, Request{newCancel(last)})
	},
	"cancellations": func() *Scenario {
		first, remote, local := newTransfer(alice0, 1, shop1, 1), newTransfer(bob1, 1, shop1, 1), newTransfer(alice0, 2, shop0, 1)
		return newScenario(2, 0, map[AccountID]Account{alice0: {Balance: 2}, bob1: {Balance: 1}}, nil,
			Request{first, remote, local}, Request{newCancel(first)}, Request{newCancel(remote)}, Request{newCancel(local)})
	},
	"poor member": func() *Scenario {
		return newScenario(2, 1, map[AccountID]Account{alice0: {Balance: 1}, bob1: {Balance: 1}}, nil,
			Request{newTransfer(alice0, 1, shop1, 1), newTransfer(bob1, 1, shop1, 1)}, Request{newTransfer(bob1, 2, shop1, 1)})
	},
	"changed resend": func() *Scenario {
		first := newTransfer(alice0, 1, shop0, 1)
		return newScenario(2, 1, map[AccountID]Account{alice0: {Balance: 1}, bob1: {Balance: 2}}, nil,
			Request{first, newTransfer(bob1, 1, shop0, 1)}, Request{first, newTransfer(bob1, 1, shop0, 2)}, Request{first})
	},
	"group refund": func() *Scenario {
		remote := newTransfer(bob1, 1, shop1, 2)
		return newScenario(2, 0, map[AccountID]Account{alice0: {Balance: 1}, bob1: {Balance: 2}, shop1: {Balance: 4}}, nil,
			Request{newTransfer(alice0, 1, shop1, 1), remote}, Request{newRefund(remote, 1, 2)}, Request{newRefund(remote, 2, 1)})
	},
	"restore": func() *Scenario {
		first, remote := newTransfer(alice0, 1, shop1, 1), newTransfer(bob1, 1, shop1, 1)
		scenario := newScenario(2, 0, map[AccountID]Account{alice0: {Balance: 1}, bob1: {Balance: 1}}, nil,
			Request{first, remote}, Request{newCancel(first)}, Request{newRefund(remote, 1, 1)})
		scenario.HasRestore = true
		return scenario
	},
	"crossing groups": func() *Scenario {
		remote := newTransfer(bob1, 1, alice0, 2)
		return limitToOneBlock(newScenario(2, 1, map[AccountID]Account{alice0: {Balance: 2, Code: 1}, bob1: {Balance: 3, Code: 1}},
			[]Rules{newRules(0, map[LimitKind]int{DailyDebit: 2, MaxBalance: 2})},
			Request{newTransfer(alice0, 1, shop1, 1), remote}, Request{newTransfer(bob1, 2, shop0, 1), newTransfer(alice0, 2, bob1, 1)},
			Request{newRefund(remote, 3, 1)}, Request{newResolution(ReturnOverflow, remote.Key, alice0, 1, 1)}))
	},
	"return over midnight": func() *Scenario {
		return newScenario(2, 2, map[AccountID]Account{alice0: {Balance: 1}, bob1: {Balance: 3, Code: 1}},
			[]Rules{newRules(0, map[LimitKind]int{DailyDebit: 1})}, Request{newTransfer(alice0, 1, shop0, 1), newTransfer(bob1, 1, shop0, 1)},
			Request{newTransfer(bob1, 2, shop1, 1)}, Request{newTransfer(bob1, 3, shop1, 1)})
	},
	"return to a full account": func() *Scenario {
		remote := newTransfer(bob1, 1, shop0, 2)
		return newScenario(2, 0, map[AccountID]Account{bob1: {Balance: 2, Code: 1}, shop1: {Balance: 1}},
			[]Rules{newRules(0, map[LimitKind]int{MaxBalance: 2})}, Request{newTransfer(alice0, 1, shop0, 1), remote},
			Request{newTransfer(shop1, 1, bob1, 1)}, Request{newResolution(ReturnOverflow, remote.Key, bob1, 1, 1)})
	},
	"holds": func() *Scenario {
		hold := newHold(alice0, 1, shop0, 2)
		hold.ExpiresAt = 3
		partial := newHoldChange(Capture, hold, 3, 1)
		partial.KeepOpen = true
		return limitToOneBlock(newScenario(1, 4, map[AccountID]Account{alice0: {Balance: 9, Code: 1}},
			[]Rules{newRules(0, map[LimitKind]int{DailyDebit: 3, MonthlyDebit: 4})}, Request{hold}, Request{newHoldChange(AdjustHold, hold, 2, 3)},
			Request{partial}, Request{newHoldChange(Capture, hold, 4, 1)}, Request{newTransfer(alice0, 5, shop0, 2)}, Request{newTransfer(alice0, 6, shop0, 2)}))
	},
	"removed limit": func() *Scenario {
		hold, limits := newHold(alice0, 1, shop0, 1), newLimits(map[LimitKind]int{DailyDebit: 1})
		return newScenario(1, 0, map[AccountID]Account{alice0: {Balance: 9, Limits: limits}}, nil, Request{hold}, Request{newHoldChange(Void, hold, 2, 0)},
			Request{{Key: Key{alice0, 3}, Kind: SetLimits}}, Request{{Key: Key{alice0, 4}, Kind: SetLimits, Limits: limits}},
			Request{newTransfer(alice0, 5, shop0, 1)}, Request{newTransfer(alice0, 6, shop0, 1)})
	},
	"codes and offsets": func() *Scenario {
		limits := map[LimitKind]int{DailyDebit: 1, MonthlyDebit: 2}
		return limitToOneBlock(newScenario(1, 3, map[AccountID]Account{alice0: {Balance: 9, Code: 1}},
			[]Rules{newRules(0, limits), newRules(1, limits), newRules(0, limits)},
			Request{{Key: Key{alice0, 1}, Kind: SetCode}}, Request{{Key: Key{alice0, 2}, Kind: SetCode, Code: 1}},
			Request{newTransfer(alice0, 3, shop0, 1)}, Request{newTransfer(alice0, 4, shop0, 1)}, Request{newTransfer(alice0, 5, shop0, 1)}))
	},
	"overflow": func() *Scenario {
		payment := newTransfer(alice0, 1, bob1, 3)
		return newScenario(2, 0, map[AccountID]Account{alice0: {Balance: 3}, bob1: {Balance: 2, Code: 1}, shop1: {Balance: 1}},
			[]Rules{newRules(0, map[LimitKind]int{MaxBalance: 3}), newRules(0, map[LimitKind]int{MaxBalance: 4})},
			Request{payment}, Request{newTransfer(shop1, 1, bob1, 1)}, Request{newRefund(payment, 1, 2)},
			Request{newResolution(ReleaseOverflow, payment.Key, bob1, 1, 1)}, Request{newResolution(ReturnOverflow, payment.Key, bob1, 2, 2)})
	},
	"refunder": func() *Scenario {
		split := Operation{Key: Key{alice0, 1}, Legs: [2]Leg{{shop0, 2}, {bob1, 1}}, Refunder: shop0}
		return newScenario(2, 0, map[AccountID]Account{alice0: {Balance: 3}, shop0: {Balance: 1}, bob1: {Code: 1}},
			[]Rules{newRules(0, map[LimitKind]int{MaxBalance: 0})},
			Request{split}, Request{newRefund(split, 1, 3)}, Request{newResolution(ReturnOverflow, split.Key, bob1, 1, 1)})
	},
	"sanctioned intermediary": func() *Scenario {
		payment := newTransfer(shop0, 1, alice0, 1)
		return newScenario(1, 0, map[AccountID]Account{shop0: {Balance: 2}, alice0: {Code: 1}}, []Rules{newRules(0, map[LimitKind]int{DailyCredit: 0})},
			Request{payment, newTransfer(alice0, 1, shop0, 1)}, Request{newTransfer(shop0, 2, alice0, 1)},
			Request{newTransfer(alice0.getOverflowAccount(), 1, shop0, 1)})
	},
	"incoming over midnight": func() *Scenario {
		return newScenario(2, 2, map[AccountID]Account{alice0: {Balance: 3}, bob1: {Code: 1}}, []Rules{newRules(0, map[LimitKind]int{DailyCredit: 1})},
			Request{newTransfer(alice0, 1, bob1, 1)}, Request{newTransfer(alice0, 2, bob1, 1)}, Request{newTransfer(alice0, 3, bob1, 1)})
	},
	"forced credit": func() *Scenario {
		forced := newTransfer(alice0, 1, bob1, 1)
		forced.Force = true
		return newScenario(2, 0, map[AccountID]Account{alice0: {Balance: 1}, bob1: {Code: 1}}, []Rules{newRules(0, map[LimitKind]int{MaxBalance: 1})},
			Request{forced}, Request{newTransfer(alice0, 2, bob1, 1)}, Request{newTransfer(shop0, 1, bob1, 1)},
			Request{{Key: Key{alice0, 3}, Legs: [2]Leg{{shop0, 1}}, Force: true}})
	},
}
