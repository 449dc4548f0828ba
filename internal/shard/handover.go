package shard

// handover passes the shard to another replica without dropping an operation: the leader stops
// executing, waits until all its blocks are ordered, and claims the next epoch for its successor.
// Routers hold the operations that arrive meanwhile.
type handover struct {
	// drainTick is the tick at which the leader stopped executing, or 0.
	drainTick int
	proposed  bool
	// retryTick is the earliest tick for a new attempt after an abandoned one.
	retryTick int
}

func (h *handover) isDraining() bool { return h.drainTick != 0 }

func (l *leader) tickHandover() {
	state := &l.handover
	if state.proposed {
		return
	}
	successor := l.findSuccessor()
	// A stalled leader resumes in order to refuse. One that is stopping would also accept operations, and drop them at its exit.
	isStalled := l.getBacklogAge() > l.limits.age && !l.condition.Stopping
	switch {
	case successor == nil || isStalled || l.health.chain.trueTicks == 0:
		if state.isDraining() {
			l.Logger.Info("abandoned the handover")
			*state = handover{retryTick: l.ticks + stableTicks}
		}
		return
	case !state.isDraining() && l.ticks >= state.retryTick:
		l.Logger.Info("handing over", "to", successor.name)
		state.drainTick = l.ticks
		l.sealBlock()
	}
	if state.isDraining() && len(l.blocks) == 0 {
		state.proposed = true
		// The claim may commit even if it reports an error, so this leader never executes again.
		l.proposeEpoch(successor.name, successor.heartbeat.GetIncarnation(), l.guard(l.stopLeading))
	}
}

// findSuccessor returns the replica that should lead instead of this one, or nil. Replicas rank in the
// order of the placement. Only a stopping leader falls back to one with a slower disk or without provers.
func (l *leader) findSuccessor() *peer {
	mustLeave := l.avoidsLeading() || !l.isVoter(l.Name)
	requiredTicks := stableTicks << l.election.backoffShift
	if mustLeave {
		requiredTicks = 1
	} else if l.ticks-l.election.epochTick < requiredTicks {
		return nil
	}
	var fallback *peer
	for _, name := range l.getPlacement().GetReplicas() {
		member := l.findPeer(name)
		if member == nil {
			if mustLeave {
				continue
			}
			break
		}
		heartbeat := member.heartbeat
		if !l.isConnected(member) || heartbeat.GetAvoidsLeading() || int(heartbeat.GetEligibleTicks()) < requiredTicks {
			continue
		}
		if (heartbeat.GetProverOutageTicks() == 0 || !l.condition.HasProver) && !isDiskSlower(2*getPeerDiskLatency(heartbeat), l.getDiskLatency()) {
			return member
		}
		if l.condition.Stopping && fallback == nil {
			fallback = member
		}
	}
	return fallback
}

// CanHandOver reports whether the replica leads and has a successor.
func (r *Replica) CanHandOver() bool {
	r.condition = r.GetCondition(r.Shard)
	return r.leader != nil && r.health.chain.trueTicks > 0 && (r.leader.handover.proposed || r.leader.findSuccessor() != nil)
}
