package client

import (
	"sync/atomic"
	"time"
)

// maxLeaderlessTicks (400 ms) without a source that has a leader make the node unhealthy. An election is shorter.
const maxLeaderlessTicks = 16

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

	// These belong to the loop. leaderName is from the source's last heartbeat that had a leader, and leaderlessTicks counts from then.
	leaderName      string
	leaderlessTicks int
}

func (h *healthState) initialize(now time.Time) {
	h.published.Store(&Health{Since: now})
	h.confirmedAt.Store(new(clockReading))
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
