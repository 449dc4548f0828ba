package orderer

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/pollard-pay/pollard/internal/wire"
)

// termsPerEra divides terms into eras. A recovery through the nodes starts a new era, because it cannot
// learn which terms the unreachable orderers have used. Elections alone never exhaust an era.
const termsPerEra = 1_000_000_000_000

// errSuperseded means that this orderer committed entries that no node exposed, and that a recovery
// through the nodes has since continued the log without them.
var errSuperseded = errors.New("committed log entries were superseded in a later era")

func getEra(term uint64) uint64 { return term / termsPerEra }

// checkCommittedPrefix reports whether raft may see a leader's MsgApp or MsgSnap. Raft assumes that the
// leader's log contains this orderer's committed entries, which is certain only within one era.
func (m *member) checkCommittedPrefix(message *raftpb.Message) bool {
	if getEra(message.GetTerm()) == getEra(m.machine.applied.GetTerm()) {
		return true
	}
	m.processReady()
	committed := m.log.getPosition(m.raft.BasicStatus().GetCommit())
	// known becomes the leader's last entry at or before committed that the message reveals.
	known := &wire.LogPosition{Term: message.GetLogTerm(), Index: message.GetIndex()}
	if metadata := message.GetSnapshot().GetMetadata(); metadata != nil {
		known.Term, known.Index = metadata.GetTerm(), metadata.GetIndex()
	}
	for _, entry := range message.GetEntries() {
		if entry.GetIndex() <= committed.GetIndex() {
			known.Term, known.Index = entry.GetTerm(), entry.GetIndex()
		}
	}
	switch {
	case known.GetIndex() > committed.GetIndex():
		return true // Raft compares the logs at that index.
	case known.GetIndex() == committed.GetIndex() && known.GetTerm() == committed.GetTerm():
		return true
	case known.GetIndex() < committed.GetIndex() && known.GetTerm() <= committed.GetTerm():
		if getEra(message.GetTerm()) == getEra(committed.GetTerm()) {
			return true
		}
		// Ask for later entries. A leader commits nothing by acknowledgements of an earlier term's entries.
		m.sendRaftResponse(message, &raftpb.Message{Type: raftpb.MsgAppResp.Enum(), Index: new(known.GetIndex())})
	default:
		m.fail(fmt.Errorf("%w: entry %d has term %d, but the leader's entry %d has term %d",
			errSuperseded, committed.GetIndex(), committed.GetTerm(), known.GetIndex(), known.GetTerm()))
	}
	return false
}
