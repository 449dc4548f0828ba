package linking

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/shard/query"
	"github.com/pollard-pay/pollard/internal/shard/router"
)

// maxScopeCheckTime bounds each of a check's two reads, and so how long a shard that is down delays the rest of a call.
const maxScopeCheckTime = 500 * time.Millisecond

// scopeCheck refuses the groups with remote members that the caller's token may not run, before they fund an escrow. A shard knows
// only whether its own payers are treasury accounts, which never changes. A payer that the check cannot read is left to its shard.
//
// The IDs of such a group are looked up, since another caller may have run it.
type scopeCheck struct {
	call    *submission
	options query.Options
	// positions are those of the call's groupSteps, and groups has each one's operations.
	positions []int
	groups    [][]block.Operation

	mutex      sync.Mutex
	openCount  int
	isTreasury map[block.AccountID]bool
	records    map[block.Key]receipt.Receipt
}

// planScopeCheck returns nil if the call needs no check, or has no time for one.
func (s *submission) planScopeCheck() *scopeCheck {
	timeout := min(s.options.Timeout/4, maxScopeCheckTime)
	if s.options.Admin && !s.options.TreasuryOnly || timeout < router.TickInterval {
		return nil
	}
	c := &scopeCheck{call: s, options: query.Options{Timeout: timeout, Caller: s.options.Caller, Context: s.options.Context}}
	for position := range s.steps {
		if current := &s.steps[position]; current.kind == groupStep {
			c.positions, c.groups = append(c.positions, position), append(c.groups, s.operations[current.first:current.end])
		}
	}
	if len(c.groups) == 0 {
		return nil
	}
	s.isCheckingScopes, c.isTreasury, c.records = true, map[block.AccountID]bool{}, map[block.Key]receipt.Receipt{}
	return c
}

// completeRead calls record with the mutex, and then next if no other read is open.
func (c *scopeCheck) completeRead(record, next func()) {
	c.mutex.Lock()
	record()
	c.openCount--
	isLast := c.openCount == 0
	c.mutex.Unlock()
	if isLast {
		next()
	}
}

func (c *scopeCheck) readPayers() {
	routes, payers := c.call.routes, map[block.ShardID][]block.AccountID{}
	for _, group := range c.groups {
		for index := range group {
			shard := group[index].From.Shard(routes.ShardCount)
			payers[shard] = append(payers[shard], group[index].From)
		}
	}
	c.openCount = len(payers)
	for _, shard := range slices.Sorted(maps.Keys(payers)) {
		slices.Sort(payers[shard])
		routes.ReadAccountsIn(shard, slices.Compact(payers[shard]), c.options, func(accounts []query.AccountResult) {
			c.completeRead(func() {
				for index := range accounts {
					if account := &accounts[index]; account.Exists {
						c.isTreasury[account.ID] = account.Treasury
					}
				}
			}, c.lookUpDeniedGroups)
		})
	}
}

func (c *scopeCheck) findDenial(member *block.Operation) receipt.Refusal {
	isTreasury, isKnown := c.isTreasury[member.From]
	if !isKnown {
		return receipt.RefusalNone
	}
	return receipt.FindDenial(member, isTreasury, c.call.options.Admin, c.call.options.TreasuryOnly)
}

func (c *scopeCheck) isDenied(group []block.Operation) bool {
	return slices.ContainsFunc(group, func(member block.Operation) bool { return c.findDenial(&member) != receipt.RefusalNone })
}

func (c *scopeCheck) lookUpDeniedGroups() {
	routes, lookups := c.call.routes, map[block.ShardID][]receipt.Lookup{}
	for _, group := range c.groups {
		if !c.isDenied(group) {
			continue
		}
		for index := range group {
			shard := group[index].From.Shard(routes.ShardCount)
			lookups[shard] = append(lookups[shard], receipt.Lookup{Key: group[index].Key()})
		}
	}
	if len(lookups) == 0 {
		c.resumeCall()
		return
	}
	c.openCount = len(lookups)
	for _, shard := range slices.Sorted(maps.Keys(lookups)) {
		routes.Lookup(lookups[shard], c.options, func(answers []receipt.Receipt) {
			c.completeRead(func() {
				for index, lookup := range lookups[shard] {
					c.records[lookup.Key] = answers[index]
				}
			}, c.resumeCall)
		})
	}
}

func (c *scopeCheck) resumeCall() {
	s := c.call
	s.stream.mutex.Lock()
	defer s.stream.unlockAndRoute(s.routes)
	for index, group := range c.groups {
		if c.isDenied(group) {
			c.decideDeniedGroup(c.positions[index], group)
		}
	}
	s.isCheckingScopes = false
	s.resume()
}

// decideDeniedGroup refuses the group of the step at position, unless a member has ended. Its shards then repeat the outcomes.
func (c *scopeCheck) decideDeniedGroup(position int, group []block.Operation) {
	s, whole, isUnsettled := c.call, &c.call.steps[position], false
	for index := range group {
		switch record := c.records[group[index].Key()]; {
		case record.Status.IsOrdered():
			whole.hasEndedMember, s.members[whole.first+index].outcome = true, &record
		case record.IsHoldWithUnknownEnding() || record.Refusal == receipt.RefusalPartlyLost:
			whole.hasEndedMember = true
		case record.Status != receipt.StatusNotFound && !record.IsEscrow:
			isUnsettled = true
		}
	}
	if whole.hasEndedMember {
		return
	}
	for refused := position - whole.escrowCount; refused <= position; refused++ {
		s.steps[refused].isStarted, s.waitingCount = true, s.waitingCount-1
	}
	for index := range group {
		member, progress := &group[index], &s.members[whole.first+index]
		progress.answer = receipt.NewRefused(member.From.Shard(s.routes.ShardCount), receipt.RefusalLinked)
		switch record, denial := c.records[member.Key()], c.findDenial(member); {
		case isUnsettled:
			progress.answer = receipt.NewRefused(progress.answer.Shard, receipt.RefusalUnavailable)
		case denial != receipt.RefusalNone:
			progress.answer.Refusal, progress.answer.Account = denial, member.From
		case record.IsEscrow:
			s.reportAnswer(whole.first+index, record, true)
		}
		s.reportAnswer(whole.first+index, progress.answer, true)
	}
}
