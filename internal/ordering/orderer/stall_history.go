package orderer

import (
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// Every linearizable read needs the leader, so each of its stalls delays the reads of all nodes. A process that gets little CPU
// time still answers quickly between its stalls, so no round trip shows them. See journal/reads-beside-slow-orderers.md.

const (
	stallWindow = time.Second
	// A leader hands over if it has stalled in each of lastingWindowCount windows for longer than stallRatio times the successor's
	// longest stall in peakWindowCount windows, plus stallMargin. So equal random stalls move nothing.
	lastingWindowCount, peakWindowCount = 3, 30
	stallRatio, stallMargin             = 2, 15 * time.Millisecond
	// An orderer reports its longest stall as the leader for leaderStallMemory. If the leader's own work causes the stalls,
	// the leadership thus does not circulate.
	leaderStallMemory = 10 * time.Minute
)

// stallHistory measures how late the orderer's own ticks are.
type stallHistory struct {
	// dueTime is that of the next tick, and zero before the first.
	dueTime, windowEnd time.Time
	// windows has the longest stall of each closed window, the newest last, and openStall that of the open one.
	windows   []time.Duration
	openStall time.Duration
	// wasLeader is the role at the last tick. leaderStall counts until leaderStallExpiry.
	wasLeader         bool
	leaderStall       time.Duration
	leaderStallExpiry time.Time
}

func (h *stallHistory) observeTick(now time.Time, isLeader bool) {
	if h.dueTime.IsZero() {
		h.dueTime, h.windowEnd = now, now.Add(stallWindow)
	}
	stall := now.Sub(h.dueTime)
	h.openStall, h.dueTime = max(h.openStall, stall), now.Add(eventloop.ComputeTickDelay(now, tickInterval))
	if !now.Before(h.leaderStallExpiry) {
		h.leaderStall = 0
	}
	if h.wasLeader && stall >= h.leaderStall/stallRatio {
		h.leaderStall, h.leaderStallExpiry = max(h.leaderStall, stall), now.Add(leaderStallMemory)
	}
	h.wasLeader = isLeader
	if now.Before(h.windowEnd) {
		return
	}
	h.windows = append(h.windows[max(len(h.windows)+1-peakWindowCount, 0):], h.openStall)
	h.openStall, h.windowEnd = 0, now.Add(stallWindow)
}

// getLastingStall returns the stall that each of the newest lastingWindowCount windows has reached.
func (h *stallHistory) getLastingStall() time.Duration {
	if len(h.windows) < lastingWindowCount {
		return 0
	}
	return slices.Min(h.windows[len(h.windows)-lastingWindowCount:])
}

// encodePeakStall returns PeerHeartbeat.peak_stall.
func (h *stallHistory) encodePeakStall() *uint64 {
	if len(h.windows) < lastingWindowCount {
		return nil
	}
	peak := max(slices.Max(h.windows), h.openStall, h.leaderStall)
	return new(uint64(peak.Microseconds()))
}

// exceedsPeak reports whether this orderer stalls far more than the sender of heartbeat.
func (h *stallHistory) exceedsPeak(heartbeat *wire.PeerHeartbeat) bool {
	return heartbeat != nil && heartbeat.PeakStall != nil && h.getLastingStall() > stallRatio*convertMicroseconds(heartbeat.GetPeakStall())+stallMargin
}
