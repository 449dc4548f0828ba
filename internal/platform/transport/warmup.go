package transport

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// A failover moves the log, its streams, the runs, the bodies and some jobs to bulk connections that have carried nothing. Between
// regions, TCP's slow start would then take over half a second. So an idle connection sends padding until its congestion window
// has grown. See journal/regions.md.

const (
	// minWarmUpRoundTrip excludes the connections within a region.
	minWarmUpRoundTrip = 10 * time.Millisecond
	// ordererWindowBytes holds a round trip of the log at a million payments a second, and as much of a backlog.
	// nodeWindowBytes holds two full bodies, or 300 ms of a stream.
	ordererWindowBytes, nodeWindowBytes = 4 << 20, 1 << 20
	// proverWindowBytes carries the job of a full block in two round trips. Jobs cross regions only while the near provers are
	// all busy, as after a failover. In slow start such a job times out, and every later block of its shard waits for it.
	proverWindowBytes = 2 << 20
	// A connection sends at most paddingWindowCount times its target in each paddingPeriod. One warm-up takes about twice the
	// target, and losses may keep the window below it for good.
	paddingWindowCount = 3
	paddingPeriod      = time.Hour
	// maxWarmUpDelay spreads the padding of a region's connections, which all open together when it returns. It ends
	// before the leaders return.
	maxWarmUpDelay = 3 * time.Second
)

// socketState is what the kernel reports about a connection.
type socketState struct {
	minRoundTrip time.Duration
	windowBytes  int
	// isIdle means that at most a ping is unacknowledged.
	isIdle bool
}

// warmUp decides the padding of one connection. The zero value sends none.
type warmUp struct {
	targetBytes int
	startTime   time.Time
	budget      *rate.Limiter
}

func newWarmUp(sender, recipient wire.Role, now time.Time) warmUp {
	targetBytes := nodeWindowBytes
	switch {
	case sender == wire.RoleOrderer && recipient == wire.RoleOrderer:
		targetBytes = ordererWindowBytes
	case recipient == wire.RoleProver:
		targetBytes = proverWindowBytes
	case sender == wire.RoleProver: // Its reports and proofs are small.
		return warmUp{}
	}
	budgetBytes := paddingWindowCount * targetBytes
	return warmUp{targetBytes, now.Add(rand.N(maxWarmUpDelay)), rate.NewLimiter(rate.Limit(float64(budgetBytes)/paddingPeriod.Seconds()), budgetBytes)}
}

// computePaddingBytes returns one window or 0, so that the next message waits for at most a round trip.
func (w warmUp) computePaddingBytes(state socketState, now time.Time) int {
	if now.Before(w.startTime) || state.minRoundTrip < minWarmUpRoundTrip || !state.isIdle || state.windowBytes >= w.targetBytes || !w.budget.AllowN(now, state.windowBytes) {
		return 0
	}
	return state.windowBytes
}

// appendPadding appends a frame that every release skips, and that does not count as a bulk read. With 0 bytes it is a ping.
func appendPadding(buffer []byte, byteCount int) (_ []byte, remainingBytes int) {
	length := min(byteCount, minBulkFrameBytes)
	return append(binary.LittleEndian.AppendUint64(buffer, uint64(length)), make([]byte, length)...), byteCount - length
}
