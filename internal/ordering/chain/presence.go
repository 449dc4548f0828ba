package chain

import (
	"time"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// DefaultDeadNodeTimeout outlasts a reboot, after which a node catches up far faster than its replicas could be copied.
const DefaultDeadNodeTimeout = 10 * time.Minute

// GetDeadNodeTimeout returns the silence after which a node's replicas move by themselves, or 0 if they never do.
func GetDeadNodeTimeout(config *wire.Config) time.Duration {
	if config.DeadNodeTimeoutMicros == nil {
		return DefaultDeadNodeTimeout
	}
	return time.Duration(config.GetDeadNodeTimeoutMicros()) * time.Microsecond
}

// IsAbsent reports whether the node with the name is dead or lost.
func IsAbsent(config *wire.Config, name string) bool {
	return FindNode(config, name).GetPresence() != wire.Presence_PRESENCE_PRESENT
}
