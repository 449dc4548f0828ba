// Package loadgen drives a cluster with open-loop load through the public API, measures latency from
// each transfer's scheduled time, and checks every answer and the resulting balances against a model.
//
// The model knows no closures, freezes, limits or debts. It checks that:
//
//   - An outcome names the payer's shard, agrees with its pending receipt, and is ordered after everything that was final
//     before its submission.
//   - A valid transfer is refused only temporarily, and never while it is accepted.
//   - The payer's debits explain each rejection.
//   - A read includes every transfer that was final when it started, and a lookup repeats the final receipt.
//   - A statement page has no gap between its balances, and shows its transfer if it reaches back that far.
//   - Each closing balance and sum of holds follows from the final operations.
package loadgen

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/pollard-pay/pollard/client"
)

// The values of Options.Interface.
const (
	// InterfaceStream sends batches on SubmitTransfers streams.
	InterfaceStream = "stream"
	// InterfaceSDK makes one blocking SDK call per transfer, which the SDK merges into batches.
	InterfaceSDK = "sdk"
	// InterfaceGRPC and InterfaceJSON make unary CreateTransfers calls.
	InterfaceGRPC = "grpc"
	InterfaceJSON = "json"
)

var interfaceProtocols = map[string]client.Protocol{
	InterfaceStream: client.ProtocolStream, InterfaceSDK: client.ProtocolStream,
	InterfaceGRPC: client.ProtocolGRPC, InterfaceJSON: client.ProtocolJSON,
}

const (
	// maxOpenTransfers and maxOpenCalls bound the generator's memory. A transfer that is due beyond them
	// is counted as skipped.
	maxOpenTransfers = 6 << 20
	maxOpenCalls     = 300_000
	maxRate          = 100_000_000
	// The default batch interval is 1 ms for each ratePerIntervalMillisecond. Receipts return in one group
	// per batch and shard, and the cost of the groups limits the rate: see journal/load-generator.md.
	ratePerIntervalMillisecond = 150_000
	// By default each node gets one HTTP/2 connection for each callRatePerConnection, so that several calls share a write.
	callRatePerConnection = 25_000
	// maxWholeCallSize keeps a request within the initial window of an HTTP/2 stream.
	maxWholeCallSize = 100
	// An HTTP/1.1 connection carries one call at a time, so its default is only an upper limit.
	defaultHTTP1Connections = 10_000
	maxConnections          = 60_000
	// maxTimelineIntervals limits the length of the timeline.
	maxTimelineIntervals = 200_000
)

// Options describe one run. Each has the command-line flag that its error messages name.
type Options struct {
	Config client.Config
	// Trace, if set, replaces Rate, Duration and Traffic.
	Trace io.Reader
	// Rate is in transfers per second.
	Rate float64
	// Duration follows Warmup, whose transfers are checked but not measured.
	Duration, Warmup time.Duration
	Traffic
	Interface string
	// BatchSize limits the transfers or reads of one request, and BatchInterval is the least time between batches.
	// If it is 0, it is at least 1 ms and grows with Rate.
	BatchSize     int
	BatchInterval time.Duration
	// SendsWholeCalls sends each batch to one node, as a caller without an SDK does.
	SendsWholeCalls bool
	// ConnectionCount, UsesHTTP1 and AttemptTimeout apply to single and whole calls. ConnectionCount is for each node, and 0 selects the
	// default. A call without an answer within a positive AttemptTimeout is cancelled and resent.
	ConnectionCount int
	UsesHTTP1       bool
	AttemptTimeout  time.Duration
	RandomIDs       bool
	RetryRefusals   bool
	// ReadRate is the reads per second, half of them balances and half receipts.
	ReadRate float64
	// StatementRate is the statement pages per second, of at most StatementLimit entries each.
	StatementRate  float64
	StatementLimit uint32
	// CheckedAccounts limits the model, which covers the accounts with the lowest IDs.
	CheckedAccounts uint64
	// RefusesImportedLedger fails the run, before any transfer, if the opening balances were imported.
	RefusesImportedLedger bool
	// StartAt, if set, is the common start of several generators.
	StartAt          time.Time
	Timeout          time.Duration
	TimelineInterval time.Duration
	// Progress gets about one line per second.
	Progress io.Writer
}

// Traffic describes the generated transfers.
type Traffic struct {
	Seed       uint64
	CrossShard float64
	// Skew is the Zipf exponent of the payees, over all accounts or, with SkewPerShard, within each shard.
	Skew         float64
	SkewPerShard bool
	// HotPayee and HotPayer are the shares of transfers that one account receives and pays.
	HotPayee, HotPayer float64
	// HotShardShare of the transfers have their payee on one of HotShards shards.
	HotShards     int
	HotShardShare float64
	// These are shares of the operations. Captures have the share of the holds, and the rest are plain transfers.
	Splits, Holds, Refunds float64
	// Amounts are uniform from 1 to MaxAmount.
	MaxAmount uint64
	// The generator uses the accounts whose index in their shard is Partition modulo PartitionCount.
	Partition, PartitionCount uint64
}

// NewOptions returns the defaults.
func NewOptions() Options {
	return Options{
		Rate: 1000, Duration: 10 * time.Second, Interface: InterfaceStream, BatchSize: client.MaxBatchSize,
		CheckedAccounts: 50_000_000, StatementLimit: 20, Timeout: 30 * time.Second,
		TimelineInterval: time.Second, Progress: io.Discard,
		Traffic: Traffic{CrossShard: 0.3, HotShardShare: 0.8, MaxAmount: 100, PartitionCount: 1},
	}
}

// getCallSize returns the most transfers or reads of one SDK call.
func (o *Options) getCallSize() int {
	if o.Interface == InterfaceSDK {
		return 1
	}
	return o.BatchSize
}

// makesSingleCalls reports whether the load bypasses the SDK, which alone knows what every proxy passes.
func (o *Options) makesSingleCalls() bool {
	return (o.BatchSize == 1 || o.SendsWholeCalls) && (o.Interface == InterfaceGRPC || o.Interface == InterfaceJSON) && !o.Config.ViaProxy
}

func (o *Options) getConnectionCount() int {
	if o.UsesHTTP1 {
		return cmp.Or(o.ConnectionCount, defaultHTTP1Connections)
	}
	return cmp.Or(o.ConnectionCount, int(math.Ceil(((o.Rate+o.ReadRate)/float64(o.BatchSize)+o.StatementRate)/callRatePerConnection)))
}

func (o *Options) validate() error {
	if _, known := interfaceProtocols[o.Interface]; !known {
		return fmt.Errorf("--interface %q is not stream, sdk, grpc or json", o.Interface)
	}
	if o.Trace != nil && o.PartitionCount != 1 {
		return errors.New("--partition-count does not apply to --trace")
	}
	if o.SendsWholeCalls && (!o.makesSingleCalls() || o.BatchSize > maxWholeCallSize) {
		return fmt.Errorf("--whole-calls needs a --batch-size of at most %d, --interface grpc or json, and no proxy", maxWholeCallSize)
	}
	if (o.ConnectionCount != 0 || o.UsesHTTP1 || o.AttemptTimeout != 0) && !o.makesSingleCalls() {
		return errors.New("--connections, --http1 and --attempt-timeout need --batch-size 1 or --whole-calls, --interface grpc or json, and no proxy")
	}
	if o.UsesHTTP1 && o.Interface != InterfaceJSON {
		return errors.New("--http1 needs --interface json, since gRPC needs HTTP/2")
	}
	const maxDuration = 7 * 24 * time.Hour
	return errors.Join(
		checkRange("rate", o.Rate, 0.001, maxRate),
		checkRange("read-rate", o.ReadRate, 0, maxRate),
		checkRange("statement-rate", o.StatementRate, 0, maxRate),
		checkRange("statement-limit", int(o.StatementLimit), 1, client.MaxBatchSize),
		checkRange("holds", o.Holds, 0, 0.5),
		checkRange("refunds", o.Refunds, 0, max(0, 1-2*o.Holds)),
		checkRange("splits", o.Splits, 0, max(0, 1-(2*o.Holds+o.Refunds))),
		checkRange("duration", o.Duration, time.Millisecond, maxDuration),
		checkRange("warmup", o.Warmup, 0, maxDuration),
		checkRange("batch-size", o.BatchSize, 1, client.MaxBatchSize),
		checkRange("connections", o.ConnectionCount, 0, maxConnections),
		checkRange("attempt-timeout", o.AttemptTimeout, 0, maxDuration),
		checkRange("batch-interval", o.BatchInterval, 0, time.Minute),
		checkRange("timeline-interval", o.TimelineInterval, 10*time.Millisecond, maxDuration),
		checkRange("cross-shard", o.CrossShard, 0, 1),
		checkRange("skew", o.Skew, 0, 10),
		checkRange("hot-payee", o.HotPayee, 0, 1),
		checkRange("hot-payer", o.HotPayer, 0, max(0, 1-o.HotPayee)),
		checkRange("hot-shard-share", o.HotShardShare, 0, 1),
		checkRange("max-amount", o.MaxAmount, 1, 1<<40),
		checkRange("partition-count", o.PartitionCount, 1, 1<<16),
		checkRange("partition", o.Partition, 0, o.PartitionCount-1),
		checkRange("checked-accounts", o.CheckedAccounts, 1, 1<<32),
	)
}

func checkRange[T ~int | ~int64 | ~uint64 | ~float64](flag string, value, minimum, maximum T) error {
	if value >= minimum && value <= maximum {
		return nil
	}
	return fmt.Errorf("--%s %v is outside the range %v to %v", flag, value, minimum, maximum)
}
