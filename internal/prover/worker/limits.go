// Package worker runs proof jobs on the cores of one prover process.
package worker

import (
	"time"

	"github.com/pollard-pay/pollard/internal/prover"
)

const (
	// demandTimeout ends a demand that two polls failed to renew.
	demandTimeout = (2*prover.DemandPollTicks + 2) * prover.TickInterval
	// leaseTimeout ends a node's lease on a job that two polls failed to renew.
	leaseTimeout = (2*prover.IdlePollTicks + 10) * prover.TickInterval
	// speedTimeConstant smooths the speeds that a prover reports.
	speedTimeConstant = 60 * time.Millisecond
	// A job's transfer counts from minTransferTime on, and up to maxTransferTime. Its average spans about transferTimeSamples jobs.
	minTransferTime     = 5 * time.Millisecond
	maxTransferTime     = prover.OfferTimeout
	transferTimeSamples = 8
	// maxDemandAge caps the age that a node claims for a block.
	maxDemandAge = 24 * time.Hour
)
