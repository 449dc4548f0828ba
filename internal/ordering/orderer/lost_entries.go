package orderer

import (
	"errors"
	"fmt"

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
	if m.raft.processReady(); m.raft.isLeader() && m.raft.getTerm() == exposed.GetTerm() {
		known, isComplete = m.raft.log.getLastPosition(), true
	}
	// The term is 0 if the entry is compacted.
	term := m.raft.log.getPosition(exposed.GetIndex()).GetTerm()
	if isComplete && (known.GetIndex() < exposed.GetIndex() || term != 0 && term != exposed.GetTerm() || m.raft.log.isSupersededByCompactedEntry(exposed)) {
		m.fail(fmt.Errorf("%w: %s has exposed entry %d of term %d, but the log has reached entry %d of term %d without it",
			errEntriesLost, node, exposed.GetIndex(), exposed.GetTerm(), known.GetIndex(), known.GetTerm()))
	}
}
