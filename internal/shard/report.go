package shard

import (
	"fmt"
	"time"

	"github.com/pollard-pay/pollard/internal/wire"
)

// CreateReport describes the replica for the operator.
func (r *Replica) CreateReport() *wire.ReplicaReport {
	status := r.getStatus()
	report := &wire.ReplicaReport{
		Node: r.Name, Shard: uint32(r.Shard), State: r.describeState(), Problem: r.describeProblem(),
		Epoch: uint64(status.Epoch), Number: uint64(r.tip.Header.Number), AppliedHeight: uint64(r.applied.Height),
		InboxLag: status.InboxEnd - status.InboxCursor, ConfigVersion: r.view.Config.GetVersion(),
	}
	if l := r.leader; l != nil {
		report.Leading, report.UnorderedBlocks = l.builder != nil, uint32(l.countUnorderedBlocks())
		if len(l.blocks) > 0 {
			report.ConfigVersion = l.blocks[0].configVersion
		}
	}
	return report
}

func (r *Replica) describeState() string {
	switch {
	case r.damage != nil || r.download != nil:
		return wire.ReplicaRepairing
	case r.store == nil:
		return wire.ReplicaOpening
	case r.applied.Store == nil || r.countMissingBlocks() > maxEligibleLag:
		return wire.ReplicaCatchingUp
	}
	return wire.ReplicaReady
}

func (r *Replica) describeProblem() string {
	switch {
	case r.damage != nil:
		return fmt.Sprintf("the store is damaged and needs a peer's copy: %v", r.damage)
	case r.isHalted():
		return fmt.Sprintf("halted, because its blocks keep being refused: %v", r.election.refusal)
	case r.health.chain.falseTicks >= outageTicks:
		return "no ordering majority is reachable"
	case r.ticks > silenceTicks && !r.hasMajority(true, r.isConnected):
		return "no majority of the shard's replicas is reachable"
	case r.condition.DiskLow:
		return "the disk is nearly full"
	case r.leader != nil && r.leader.builder == nil && r.countMissingBlocks() > 0 && r.ticks-r.election.epochTick > waitTicks:
		return fmt.Sprintf("no reachable replica has supplied the body of ordered block %d", r.tip.Header.Number+1)
	case r.leader != nil:
		return r.leader.describeBacklog()
	}
	return ""
}

func (l *leader) describeBacklog() string {
	if l.areDisksLow() {
		return "the disks of most of the shard's replicas are nearly full"
	}
	age := l.getBacklogAge()
	if age <= l.limits.age {
		return ""
	}
	oldest := l.blocks[0]
	var cause string
	switch {
	case oldest.closed.Body.Number <= l.getStatus().Number:
		cause = "the leader's disk"
	case !l.isDurable(oldest):
		cause = "a majority of the replicas to save its body"
	case l.findRun(oldest.closed.Body.Number) != nil:
		cause = "the orderers"
	case l.condition.HasProver:
		cause = "its proof"
	default:
		cause = "its proof, and no prover is reachable"
	}
	return fmt.Sprintf("block %d has waited %s for %s", oldest.closed.Body.Number, age.Round(100*time.Millisecond), cause)
}
