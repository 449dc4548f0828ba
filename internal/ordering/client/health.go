package client

import (
	"sync/atomic"
	"time"
)

// maxLeaderlessTicks (400 ms) without a source that has a leader make the node unhealthy. An election is shorter.
const maxLeaderlessTicks = 16

const (
	// An outage is a time of minOutageTime without a confirmed read, which exceeds an ordering failover.
	minOutageTime = 2 * time.Second
	// An outage counts as recent for its own length, and at least for minOutageMemory.
	minOutageMemory = 30 * time.Second
)

// Health describes the node's connection to the orderers.
type Health struct {
	// Healthy means that the stream is fresh and comes from an orderer that has, or has just had, a leader.
	Healthy bool
	// Since is the loop time at which Healthy last changed.
	Since  time.Time
	Leader string
}

type clockReading struct{ monotonicTime, wallTime time.Time }

// healthState holds what the node may conclude from its view.
type healthState struct {
	published  atomic.Pointer[Health]
	isElecting atomic.Bool
	// confirmedAt is the time before which the view lacks nothing that was committed. It never decreases.
	confirmedAt atomic.Pointer[clockReading]
	// outageExpiry is the time until which the last outage is recent.
	outageExpiry atomic.Pointer[time.Time]

	// These belong to the loop. leaderName is from the source's last heartbeat that had a leader, and leaderlessTicks counts from then.
	leaderName      string
	leaderlessTicks int
}

func (h *healthState) initialize(now time.Time) {
	h.published.Store(&Health{Since: now})
	h.confirmedAt.Store(new(clockReading))
	h.outageExpiry.Store(new(time.Time))
}

// measureOutage returns the time from the last confirmation until now, or 0 if that is no outage. A start is none.
func (h *healthState) measureOutage(now time.Time) time.Duration {
	if confirmedAt := h.confirmedAt.Load().monotonicTime; !confirmedAt.IsZero() && now.Sub(confirmedAt) > minOutageTime {
		return now.Sub(confirmedAt)
	}
	return 0
}

// recordConfirmation takes the start of a read that is confirmed at now.
func (h *healthState) recordConfirmation(start clockReading, now time.Time) {
	if !start.monotonicTime.After(h.confirmedAt.Load().monotonicTime) {
		return
	}
	if outage := h.measureOutage(now); outage > 0 {
		h.outageExpiry.Store(new(now.Add(max(outage, minOutageMemory))))
	}
	h.confirmedAt.Store(&start)
}

// HasRecentOutage reports whether the node is without the chain, or has lately been. The caller must confirm reads regularly.
func (c *Client) HasRecentOutage() bool {
	now := c.loop.Now()
	return c.health.measureOutage(now) > 0 || now.Before(*c.health.outageExpiry.Load())
}

// Health returns the state of the connection to the orderers.
func (c *Client) Health() Health { return *c.health.published.Load() }

// MaxStaleness is the result of GetStaleness above which a gateway takes no operation, and a leader executes none unconfirmed.
const MaxStaleness = 10 * time.Second

// GetStaleness returns the age of the oldest change that View may lack. Unlike Health, it includes pauses and follows no adaptive timeout.
func (c *Client) GetStaleness() time.Duration {
	confirmedAt := c.health.confirmedAt.Load()
	// Only the wall clock shows a suspend. A step of it counts until the next read.
	return max(c.loop.Now().Sub(confirmedAt.monotonicTime), c.loop.WallTime().Sub(confirmedAt.wallTime))
}

// IsElecting reports whether the node hears a majority of the orderers, but none that has a working leader. Every node then waits for the chain.
func (c *Client) IsElecting() bool { return c.health.isElecting.Load() }

func (c *Client) publishHealth() {
	if c.health.leaderlessTicks >= max(maxLeaderlessTicks, c.stream.delayTicks) {
		c.health.leaderName = ""
	}
	current := c.health.published.Load()
	next := Health{Healthy: c.health.leaderName != "" && c.View() != nil && !c.stream.isStalled(), Since: current.Since, Leader: c.health.leaderName}
	if next == *current {
		return
	}
	if next.Healthy != current.Healthy {
		next.Since = c.loop.Now()
	}
	c.health.published.Store(&next)
	c.logger.Info("ordering health changed", "healthy", next.Healthy, "leader", next.Leader)
	if next.Healthy {
		c.metrics.healthy.Set(1)
	} else {
		c.metrics.healthy.Set(0)
	}
}
