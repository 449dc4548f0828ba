package orderer

import (
	"errors"
	"fmt"
	"strings"

	"go.etcd.io/raft/v3"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/recovery"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// The values of OrdererStatusReply.Role.
const (
	roleLeader     = "leader"
	roleFollower   = "follower"
	roleCandidate  = "candidate"
	roleRecovering = "recovering"
	roleHalted     = "halted"
)

const largeMessagesWait = "a network that carries its large messages: as the leader it exchanged heartbeats, but ordered nothing"

func (m *member) buildStatus(requestID uint64) *wire.OrdererStatusReply {
	state := m.raft.BasicStatus()
	status := &wire.OrdererStatusReply{
		RequestId: requestID, Role: roleFollower, Term: state.GetTerm(), LastIndex: m.raft.log.getLastPosition().GetIndex(),
		CommitIndex: state.GetCommit(), AppliedIndex: m.applier.position.GetIndex(), Height: uint64(m.applier.state.Height),
		DivergedPeers: m.listDivergedPeers(), PendingStep: m.clock.getStep().Encode(),
	}
	if leader := m.raft.getLeader(); leader != nil {
		status.Leader = leader.name
	}
	switch {
	case state.RaftState == raft.StateLeader:
		status.Role = roleLeader
	case !m.election.hasRequiredEntries():
		status.Role = roleRecovering
	case state.RaftState != raft.StateFollower:
		status.Role = roleCandidate
	}
	switch required := m.recovery.GetRequiredPosition(); {
	case !m.recovery.IsRecovered():
		status.WaitingFor = m.recovery.DescribeWait()
	case m.applier.position == nil:
		status.WaitingFor = "a leader to send it a snapshot, since its disk is empty"
	case status.GetRole() == roleRecovering:
		status.WaitingFor = fmt.Sprintf("a leader whose log reaches its required position, entry %d of term %d", required.GetIndex(), required.GetTerm())
	case m.verifier.IsDisputed():
		status.WaitingFor = m.describeDispute()
	case m.election.stall.isStalled():
		status.WaitingFor = "a network that carries its large messages, or followers that catch up: it leads and exchanges heartbeats, but orders nothing"
	case m.election.stall.withdrawal.isActive():
		status.WaitingFor = largeMessagesWait
	case status.GetLeader() == "":
		status.WaitingFor = "a majority of the orderers to elect a leader"
	case m.clock.getTime() == 0:
		status.WaitingFor = "the clocks of a majority of the orderers"
	case !m.verifier.IsVerified():
		status.WaitingFor = "a majority of the orderers to confirm its chain hash"
	case !chain.IsVersionSupported(m.applier.state.Config):
		status.WaitingFor = fmt.Sprintf("its leader to activate cluster version %d", version.Min)
	case m.records.unverifiedTip != nil:
		status.WaitingFor = fmt.Sprintf("chain records %d to %d from its peers", m.records.completeHeight+1, m.records.unverifiedTip.height)
	case m.election.stall.isPenalized():
		status.WaitingFor = largeMessagesWait
	}
	if status.GetWaitingFor() == "" {
		m.resetCause = nil
	} else if errors.Is(m.resetCause, recovery.ErrDiverged) {
		status.WaitingFor += "; it has discarded a state that had diverged from the other orderers"
	}
	return status
}

func (m *member) describeDispute() string {
	state := m.applier.state
	return fmt.Sprintf(`the operator to choose between its state, with height %d, config version %d and chain hash %s, and that of %s: see "Diverged orderers" in the runbook`,
		state.Height, state.Config.GetVersion(), state.ChainHash, strings.Join(m.listDivergedPeers(), ", "))
}

// publishHalt leaves a status that names cause, since no further tick runs.
func (m *member) publishHalt(cause error) {
	m.status.Store(&wire.OrdererStatusReply{
		Role: roleHalted, Term: m.raft.getTerm(), AppliedIndex: m.applier.position.GetIndex(), Height: uint64(m.applier.state.Height), WaitingFor: cause.Error(),
	})
	setFlag(m.metrics.isLeader, false)
	setFlag(m.metrics.hasLeader, false)
}

func (m *member) publishStatus() {
	status := m.buildStatus(0)
	m.status.Store(status)
	m.metrics.height.Set(float64(status.GetHeight()))
	m.metrics.missingRecords.Set(float64(m.records.countMissingRecords()))
	m.clock.publishMetrics()
	setFlag(m.metrics.isLeader, status.GetRole() == roleLeader)
	setFlag(m.metrics.hasLeader, status.GetLeader() != "")
	setFlag(m.metrics.isRecovering, status.GetRole() == roleRecovering)
}

// listDivergedPeers returns the names of the orderers whose state differs from this one's.
func (m *member) listDivergedPeers() (names []string) {
	for index, other := range m.peers.all {
		if m.verifier.IsDifferent(index) {
			names = append(names, other.name)
		}
	}
	return names
}
