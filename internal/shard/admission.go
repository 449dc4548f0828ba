package shard

import (
	"time"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/receipt"
)

// admission decides which new operations of one batch are refused.
type admission struct {
	*leader
	// isConfirmed means that the leader has consumed all that was ordered before the batch arrived.
	isConfirmed bool
	// shardRefusal applies to every new operation.
	shardRefusal receipt.Refusal
	// refusedPayers have had a temporary refusal. Their later operations are refused too, so that a
	// caller who resends keeps each payer's order.
	refusedPayers map[block.AccountID]receipt.Receipt
	refusalCounts [receipt.RefusalCount]int
}

func (l *leader) newAdmission() admission {
	return admission{leader: l, shardRefusal: l.findShardRefusal()}
}

func (l *leader) findShardRefusal() receipt.Refusal {
	switch {
	case l.areDisksLow():
		return receipt.RefusalDiskFull
	case l.health.chain.falseTicks >= 2*outageTicks:
		return receipt.RefusalUnavailable
	case l.getBacklogAge() > l.limits.age, l.Dispatcher.Status().CongestedShards[l.Shard]:
		return receipt.RefusalOverloaded
	}
	return receipt.RefusalNone
}

func (l *leader) areDisksLow() bool {
	return l.condition.DiskLow || !l.hasMajority(true, func(member *peer) bool { return !member.heartbeat.GetDiskLow() })
}

func (l *leader) getBacklogAge() time.Duration {
	if len(l.blocks) == 0 {
		return 0
	}
	return l.Loop.Now().Sub(l.blocks[0].sealTime)
}

// getWeightLimit returns the cap on the backlog's weight. A busy shard may hold what it gets ordered within
// the cap on age, since its wait is then no longer than a quiet shard's.
func (l *leader) getWeightLimit() int {
	return min(max(l.limits.weight, int(float64(l.orderedWeightRate)*l.limits.age.Seconds())), maxWeightLimitFactor*l.limits.weight)
}

// check returns the reason to refuse the operation, if any, and the account that it is about.
func (a *admission) check(operation *block.Operation, isAdmin bool) (receipt.Refusal, block.AccountID) {
	shardCount := len(a.view.Shards)
	details := operation.GetDetails()
	if operation.Validate() != nil || operation.Kind == block.KindExpireHold || operation.Shard(shardCount) != a.Shard ||
		details.Resolved != (block.Resolved{}) {
		return receipt.RefusalInvalid, 0
	}
	if a.shardRefusal != receipt.RefusalNone {
		return a.shardRefusal, 0
	}
	if earlier, isRefused := a.refusedPayers[operation.From]; isRefused {
		return earlier.Refusal, earlier.Account
	}
	isTreasury := details.Treasury
	if operation.Kind != block.KindCreateAccount {
		index := operation.From.Index(shardCount)
		if index >= a.getStatus().AccountCount {
			return receipt.RefusalUnknownAccount, operation.From
		}
		isTreasury = a.builder.GetAccount(index).Treasury
	}
	if isTreasury && !isAdmin {
		return receipt.RefusalTreasury, operation.From
	}
	for _, leg := range details.Legs {
		if refusal := a.checkPayee(leg.To); refusal != receipt.RefusalNone {
			return refusal, leg.To
		}
	}
	if operation.To != 0 {
		return a.checkPayee(operation.To), operation.To
	}
	return receipt.RefusalNone, 0
}

func (a *admission) checkPayee(payee block.AccountID) receipt.Refusal {
	shard := payee.Shard(len(a.view.Shards))
	status := &a.view.Shards[shard]
	switch {
	case payee.Index(len(a.view.Shards)) >= status.AccountCount:
		return receipt.RefusalUnknownAccount
	case shard != a.Shard && status.InboxEnd-status.InboxCursor > a.limits.inboxCredits:
		return receipt.RefusalInboxFull
	}
	return receipt.RefusalNone
}

func (a *admission) refuse(operation *block.Operation, refusal receipt.Refusal, account block.AccountID) receipt.Receipt {
	a.refusalCounts[refusal]++
	refused := receipt.NewRefused(a.Shard, refusal)
	refused.Account = account
	switch refusal {
	case receipt.RefusalOverloaded:
		a.shardRefusal = refusal
	case receipt.RefusalInboxFull:
		if a.refusedPayers == nil {
			a.refusedPayers = make(map[block.AccountID]receipt.Receipt)
		}
		a.refusedPayers[operation.From] = refused
	default:
	}
	return refused
}

func (a *admission) recordRefusals() {
	for refusal, count := range a.refusalCounts {
		if count > 0 {
			a.Metrics.refusals[refusal].Add(float64(count))
		}
	}
}
