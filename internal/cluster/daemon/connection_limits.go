package daemon

import (
	"math"
	"syscall"
)

const (
	// maxReservedDescriptors cover the files of 1,024 shards and the connections of 500 peers.
	maxReservedDescriptors = 4096
	// maxPendingHandshakes lets 500 peers connect at once.
	maxPendingHandshakes     = 1024
	maxMonitoringConnections = 256
	// spareConnectionDivisor gives the part above the limit of API connections, which is for health checks and refusals.
	spareConnectionDivisor = 8
)

// connectionLimits divide among the listeners the file descriptors that files and authenticated peers do not need.
type connectionLimits struct {
	peerHandshakes, monitoring, api int
}

func computeConnectionLimits() connectionLimits {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for invalid arguments.
	total := int(min(limit.Cur, math.MaxInt32))
	available := total - min(total/2, maxReservedDescriptors)
	limits := connectionLimits{peerHandshakes: min(available/4, maxPendingHandshakes), monitoring: min(available/16, maxMonitoringConnections)}
	limits.api = (available - limits.peerHandshakes - limits.monitoring) / (spareConnectionDivisor + 1) * spareConnectionDivisor
	return limits
}
