package orderer

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// errEntriesLost means that the log has continued without an entry that a node has exposed. That takes more failed
// disks than the chain tolerates, and an election while that node was unreachable.
var errEntriesLost = errors.New("disks or a backup with the final entries that its log has lost")

// checkExposedPosition halts the orderer if its log can no longer come to contain a position that node has exposed.
func (m *member) checkExposedPosition(node string, exposed *wire.LogPosition) {
	// known is committed in a later term, or ends the log of the leader that wrote exposed. Another leader's log proves
	// nothing before it has committed, since a later one may still commit an earlier term's entry.
	known, isComplete := m.applier.position, m.applier.position.GetTerm() > exposed.GetTerm()
	m.raft.processReady()
	if m.raft.isLeader() && m.raft.getTerm() == exposed.GetTerm() {
		known, isComplete = m.raft.log.getLastPosition(), true
	}
	// The term is 0 if the entry is compacted.
	term := m.raft.log.getPosition(exposed.GetIndex()).GetTerm()
	if isComplete && (known.GetIndex() < exposed.GetIndex() || term != 0 && term != exposed.GetTerm() || m.applier.terms.excludesPosition(exposed)) {
		m.fail(fmt.Errorf("%w: %s has exposed entry %d of term %d, but the log has reached entry %d of term %d without it",
			errEntriesLost, node, exposed.GetIndex(), exposed.GetTerm(), known.GetIndex(), known.GetTerm()))
	}
}

func (m *member) isUnreached(exposed *wire.LogPosition) bool {
	return m.raft.log.getLastPosition().IsBefore(exposed)
}

// handleExposedPosition checks a node's position, and keeps one beyond the log for the heartbeats. Within one term only the
// leader can tell its loss from a lag, and the node may have no link to the leader.
func (m *member) handleExposedPosition(node string, exposed *wire.LogPosition) {
	if m.isUnreached(exposed) && m.newestExposed.GetPosition().IsBefore(exposed) {
		m.newestExposed = &wire.NodePosition{Node: node, Position: exposed}
	}
	m.checkExposedPosition(node, exposed)
}

// handleNodeReport compares what node has exposed with the chain, with at most one read in progress for each node.
func (m *member) handleNodeReport(node string, report *wire.RecoveryReply) {
	m.handleExposedPosition(node, report.GetPosition())
	m.admission.observeNode(node, report)
	if !m.isComparingNode[node] {
		m.isComparingNode[node] = true
		m.checkExposedState(node, report.GetExposed(), func() { delete(m.isComparingNode, node) })
	}
}

// checkExposedState halts the orderer if its chain has passed the position of exposed without containing that state.
// Otherwise it runs done, also if it cannot tell. An unverified state may itself have diverged, and one before that
// position may have been superseded: both are repaired instead.
func (m *member) checkExposedState(node string, exposed *wire.ExposedState, done func()) {
	state, height := m.applier.state, block.Height(exposed.GetHeight())
	if exposed == nil || !m.verifier.IsVerified() || m.applier.position.IsBefore(exposed.GetPosition()) {
		done()
		return
	}
	if state.Height < height || state.Config.GetVersion() < exposed.GetConfigVersion() {
		m.fail(fmt.Errorf("%w: %s has exposed height %d and config version %d, but the chain has only reached %d and %d",
			errEntriesLost, node, height, exposed.GetConfigVersion(), state.Height, state.Config.GetVersion()))
		return
	}
	// A node records an exposed state only from version 4 on, so an earlier chain has lost that activation.
	if index := exposed.GetIndex(); chain.GetActiveVersion(state.Config) < version.V4 || m.applier.leaders.excludesEntry(index, exposed.GetLeaderIncarnation()) {
		m.fail(fmt.Errorf("%w: %s has exposed entry %d, but the log has another leader's entry at that index", errEntriesLost, node, index))
		return
	}
	m.findChainHash(height, func(hash block.Hash, isFound bool) {
		if isFound && !bytes.Equal(hash[:], exposed.GetChainHash()) {
			m.fail(fmt.Errorf("%w: %s has exposed height %d with chain hash %x, but the chain has %s", errEntriesLost, node, height, exposed.GetChainHash(), hash))
		} else {
			done()
		}
	})
}

// findChainHash finds no hash if the record of height has expired, is unreadable, or is not known to lead to the state.
func (m *member) findChainHash(height block.Height, done func(hash block.Hash, isFound bool)) {
	if hash, isFound := m.applier.history.findChainHash(height); isFound {
		done(hash, true)
		return
	}
	if state := m.applier.state; height == state.Height {
		done(state.ChainHash, true)
		return
	}
	if base := m.records.base; height <= base.height || m.records.unverifiedTip != nil {
		done(base.hash, height == base.height)
		return
	}
	m.records.loadEntry(height, func(entry block.Entry, err error) {
		done(entry.ChainHash, err == nil && m.records.unverifiedTip == nil)
	})
}
