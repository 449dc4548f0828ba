package chain

import (
	"fmt"
	"slices"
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

// IsLost reports whether a recovery has retired the orderer or node with the name, and it has not been replaced.
func IsLost(config *wire.Config, name string) bool {
	return FindNode(config, name).GetPresence() == wire.Presence_PRESENCE_LOST || slices.ContainsFunc(config.GetOrderers(), func(orderer *wire.OrdererConfig) bool {
		return orderer.GetName() == name && orderer.GetPresence() == wire.Presence_PRESENCE_LOST
	})
}

// ListExpectedNodes returns the nodes that are not lost. Only those get the chain, so a recovery of the orderers waits for no other.
func ListExpectedNodes(config *wire.Config) []*wire.NodeConfig {
	return slices.DeleteFunc(slices.Clone(config.GetNodes()), func(node *wire.NodeConfig) bool { return node.GetPresence() == wire.Presence_PRESENCE_LOST })
}

// MarkLost revokes the certificates of the orderer or node with the name, if that exists. It keeps its name and its replicas.
func MarkLost(config *wire.Config, name string) {
	for _, orderer := range config.GetOrderers() {
		if orderer.GetName() == name {
			orderer.Presence = wire.Presence_PRESENCE_LOST
			RetireEnrollment(config, orderer.GetEnrollmentId())
		}
	}
	if node := FindNode(config, name); node != nil {
		node.Presence = wire.Presence_PRESENCE_LOST
		RetireEnrollment(config, node.GetEnrollmentId())
	}
}

func checkLossesKept(before, after *wire.Config) error {
	for _, name := range slices.Concat(listNames(after.GetOrderers()), listNames(after.GetNodes())) {
		if IsLost(before, name) && !IsLost(after, name) && GetEnrollmentID(before, name) == GetEnrollmentID(after, name) {
			return fmt.Errorf("%s is lost, and can return only with another enrollment_id", name)
		}
	}
	return nil
}
