package replica

import (
	"fmt"
	"strings"
	"time"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/disk"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/leader"
	"github.com/pollard-pay/pollard/internal/shard/peers"
)

// reportDelayTicks is how long a condition lasts before it is reported as a problem.
const reportDelayTicks = 15

// CreateReport describes the replica for the operator.
func (r *Replica) CreateReport() *wire.ReplicaReport {
	env, status, summary := r.env, r.env.getStatus(), r.summarizeBacklog()
	leaderStatus := r.findLeaderStatus()
	report := &wire.ReplicaReport{
		Node: env.Name, Shard: uint32(env.Shard), State: r.describeState(), Problem: r.describeProblem(summary),
		Epoch: uint64(status.Epoch), Number: uint64(r.storage.tip.Header.Number), AppliedHeight: uint64(r.storage.applied.Height),
		InboxLag: status.InboxEnd - status.InboxCursor, ConfigVersion: summary.ConfigVersion,
		Leading: r.leadership.getLeader() != nil, UnorderedBlocks: uint32(summary.UnorderedCount),
		ReachesLeader: leaderStatus != nil, LeaderProblem: leaderStatus.GetProblem(),
	}
	if current := r.storage.store; current != nil {
		report.MissingHistoryNumber, report.MissingHistoryHeight = uint64(current.GetMissingHistoryNumber()), uint64(current.GetMissingHistoryHeight())
	}
	r.reportSavedBodies(report)
	return report
}

// findLeaderStatus returns the status of the connected peer that leads the epoch, or nil if this replica cannot relay to one.
func (r *Replica) findLeaderStatus() *wire.ReplicaStatus {
	for _, member := range r.env.listPeers() {
		if member.IsConnected && member.Status.GetLeading() && member.Status.GetEpoch() == uint64(r.env.getStatus().Epoch) {
			return member.Status
		}
	}
	return nil
}

// updatePublishedProblem sets the problem that a leader's heartbeats carry.
func (r *Replica) updatePublishedProblem(summary leader.Summary) {
	r.candidate.problem = ""
	if r.leadership.isLeading() {
		// A heartbeat with invalid UTF-8 could not be encoded, and the text may quote an error.
		r.candidate.problem = strings.ToValidUTF8(r.describeProblem(summary), "?")
	}
}

// CreateActivityReport is CreateReport with the Activity field.
func (r *Replica) CreateActivityReport() *wire.ReplicaReport {
	report := r.CreateReport()
	if r.storage.store != nil {
		report.Activity = r.storage.store.CreateActivityReport()
	}
	return report
}

func (r *Replica) summarizeBacklog() leader.Summary {
	l := r.leadership.getLeader()
	if l == nil {
		return leader.Summary{ConfigVersion: r.env.view.Config.GetVersion()}
	}
	r.leadership.updateConditions(l)
	return l.Summarize()
}

func (r *Replica) describeState() string {
	switch {
	case r.storage.damage != nil || r.repairer.isCopying():
		return wire.ReplicaRepairing
	case r.storage.store == nil:
		return wire.ReplicaOpening
	case r.storage.applied.Store == nil || r.storage.countMissingBlocks() > maxEligibleLag:
		return wire.ReplicaCatchingUp
	case r.storage.getMissingHistoryNumber() > 0:
		return wire.ReplicaCopyingHistory
	}
	return wire.ReplicaReady
}

func (r *Replica) describeProblem(summary leader.Summary) string {
	env, current := r.env, r.leadership.current
	switch {
	case disk.IsResourceError(r.storage.damage):
		return fmt.Sprintf("the store is closed, because the process lacks file descriptors or memory: %v", r.storage.damage)
	case r.storage.isRebuilding:
		return fmt.Sprintf("the store is damaged and needs a peer's copy, or a rebuild, which is at block %d of %d: %v",
			r.storage.tip.Header.Number, r.storage.damageNumber, r.storage.damage)
	case r.storage.damage != nil:
		return fmt.Sprintf("the store is damaged and needs a peer's copy: %v", r.storage.damage)
	case r.leadership.isHalted():
		return fmt.Sprintf("halted, because its blocks keep being refused: %v", r.leadership.refusal.err)
	case env.chainOutageTicks >= reportDelayTicks:
		return "no ordering majority is reachable"
	case env.ticks > reportDelayTicks/3 && !env.hasMajority(func(member *peers.Member) bool { return member.IsRecent && member.Status != nil }):
		return "no majority of the shard's replicas is reachable"
	case env.condition.DiskLow:
		return "the disk is nearly full"
	case r.committer.locationErr != nil && r.storage.countMissingBlocks() > 0:
		return fmt.Sprintf("no reachable replica has supplied the body of ordered block %d, nor has the history location: %v",
			r.storage.tip.Header.Number+1, r.committer.locationErr)
	case r.committer.bodies.isOverdue(env, r.storage.tip.Header.Number+1),
		current != nil && current.leader == nil && r.storage.countMissingBlocks() > 0 && env.ticks-current.waitTick > waitTicks:
		return fmt.Sprintf("no reachable replica has supplied the body of ordered block %d", r.storage.tip.Header.Number+1)
	case current == nil:
		return r.history.describeProblem()
	case env.areDisksLow():
		return "the disks of most of the shard's replicas are nearly full"
	case summary.StalledNumber == 0, chain.IsSealed(env.view.Config):
		return r.history.describeProblem()
	}
	problem := fmt.Sprintf("block %d has waited %s for %s", summary.StalledNumber, summary.Age.Round(100*time.Millisecond), summary.StalledOn)
	if !env.condition.HasProver {
		problem += ", and no prover is reachable"
	}
	return problem
}
