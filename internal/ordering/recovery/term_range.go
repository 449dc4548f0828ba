package recovery

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// termsPerRange divides terms into ranges. A recovery through the nodes starts a new range, because it cannot
// learn which terms the unreachable orderers have used. Elections alone never exhaust a range.
const termsPerRange = 1_000_000_000_000

// ErrSuperseded means that this orderer committed entries that no node exposed, and that a recovery
// through the nodes has since continued the log without them.
var ErrSuperseded = errors.New("committed log entries were superseded in a later term range")

func getTermRange(term uint64) uint64 { return term / termsPerRange }

// GetNextRangeStart returns the first term of the range after that of term. No election has that term.
func GetNextRangeStart(term uint64) uint64 { return (getTermRange(term) + 1) * termsPerRange }

// AreInSameRange reports whether no recovery through the nodes separates two terms.
func AreInSameRange(first, second uint64) bool { return getTermRange(first) == getTermRange(second) }

// CheckCommittedPrefix decides whether raft may see a leader's MsgApp or MsgSnap. Raft assumes that the leader's
// log contains this orderer's entries up to committed, which is certain only within one term range. Raft may see the
// message if both results are nil. A response must be sent to the leader instead, and asks for later entries.
func CheckCommittedPrefix(message *raftpb.Message, committed *wire.LogPosition) (response *raftpb.Message, err error) {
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
		return nil, nil // Raft compares the logs at that index.
	case known.GetIndex() == committed.GetIndex() && known.GetTerm() == committed.GetTerm():
		return nil, nil
	case known.GetIndex() == committed.GetIndex() || known.GetTerm() > committed.GetTerm():
		return nil, fmt.Errorf("%w: entry %d has term %d, but the leader's entry %d has term %d",
			ErrSuperseded, committed.GetIndex(), committed.GetTerm(), known.GetIndex(), known.GetTerm())
	case AreInSameRange(message.GetTerm(), committed.GetTerm()):
		return nil, nil
	}
	// A leader commits nothing by acknowledgements of an earlier term's entries.
	return &raftpb.Message{Type: raftpb.MsgAppResp.Enum(), Index: new(known.GetIndex())}, nil
}
