package recovery

import (
	"time"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// announcementInterval separates the requests of a recovered orderer whose incarnation number no node has confirmed.
const announcementInterval = 500 * time.Millisecond

// announcement tracks whether a node has stored this incarnation's number.
//
// A recovery through the peers leaves that number on three of them. If one loses its disk, it can recover through the
// nodes, the fourth peer and an earlier incarnation that still runs. Those three then form a majority in a new term range,
// which this incarnation must not join with the other two. Such a recovery hears every node, so one node with the number
// prevents it. See journal/ordering-copy-of-a-paused-orderer.md.
type announcement struct {
	// If isConfirmed, every term range above nodeRange was started with knowledge of the number.
	isConfirmed bool
	nodeRange   uint64
	// age counts from the end of the recovery until isConfirmed.
	age time.Duration
}

// MayEnterTerm reports whether this incarnation may take part in term. If not, the orderer must recover again.
func (r *Recovery) MayEnterTerm(term uint64) bool {
	termRange := getTermRange(term)
	return !r.isRecovered || termRange <= getTermRange(r.abstainedTerm) || r.announcement.isConfirmed && termRange > r.announcement.nodeRange
}

func (r *Recovery) observeNodeNumbers(reply *wire.RecoveryReply) {
	index := r.options.Index
	if !r.announcement.isConfirmed && wire.IncarnationNumbers(reply.GetIncarnationNumbers()).Get(index) == r.options.GetIncarnationNumbers().Get(index) {
		r.announcement = announcement{isConfirmed: true, nodeRange: getTermRange(max(reply.GetTerm(), reply.GetReservedTerm()))}
	}
}

// maybeAnnounceNumber continues where the search, which may end before any node replies, has stopped.
func (r *Recovery) maybeAnnounceNumber(interval time.Duration) {
	if !r.isRecovered || r.announcement.isConfirmed {
		return
	}
	if r.announcement.age%announcementInterval == 0 {
		config := r.options.GetConfig()
		request := &wire.RecoveryRequest{ConfigVersion: config.GetVersion(), IncarnationNumbers: r.options.GetIncarnationNumbers()}
		for _, node := range config.GetNodes() {
			r.options.Network.Send(node.GetName(), request)
		}
	}
	r.announcement.age += interval
}
