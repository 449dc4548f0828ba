package main

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/pprof"

	"github.com/spf13/cobra"

	"github.com/pollard-pay/pollard/internal/tools/loadgen"
)

// singleCallGCPercent makes collections rarer, since each scans every open call: see journal/single-transfer-calls.md.
const singleCallGCPercent = 250

// callRatePerThread limits the threads of single calls, which otherwise mostly wait for each other's locks: see journal/load-generator.md.
const callRatePerThread = 50_000

func init() {
	command := &cobra.Command{
		Use:   "bench",
		Short: "Offer open-loop load, measure it and check every answer",
		Long: "Offer open-loop load, measure it and check every answer.\n\n" +
			"The transfers move the money of the cluster's accounts, so use a test cluster. The checks assume\n" +
			"that no other client uses the same accounts. The command fails if any answer is wrong.\n\n" +
			"Each payee is drawn from all accounts, and its payer uniformly from the payee's shard or, for the\n" +
			"cross-shard share, from another. So busy payees make their shards busy. Splits, holds, captures\n" +
			"and refunds count towards --rate.",
		Args: cobra.NoArgs,
	}
	bench := &benchCommand{flags: addClientFlags(command), options: loadgen.NewOptions()}
	bench.addTrafficFlags(command)
	bench.addRunFlags(command)
	command.RunE = bench.runLoad
	command.AddCommand(&cobra.Command{
		Use: "merge FILE...", Short: "Combine the --output files of several generators into one report",
		Args: cobra.MinimumNArgs(1), RunE: bench.mergeResults,
	})
	rootCommand.AddCommand(command)
}

type benchCommand struct {
	flags                              *clientFlags
	options                            loadgen.Options
	tracePath, outputPath, profilePath string
	allowsRealAccounts                 bool
}

func (b *benchCommand) addTrafficFlags(command *cobra.Command) {
	flags, o := command.Flags(), &b.options
	flags.Var(newFloatValue(&o.Rate), "rate", "transfers per second")
	flags.Var((*durationValue)(&o.Duration), "duration", "length of the measured load")
	flags.Var(newFloatValue(&o.CrossShard), "cross-shard", "share of transfers between two shards")
	flags.Var(newFloatValue(&o.Skew), "skew", "Zipf exponent of the payees, such as 0.99; 0 is uniform")
	flags.BoolVar(&o.SkewPerShard, "skew-per-shard", false, "apply --skew within each shard, so that the shards' loads are equal")
	flags.Var(newFloatValue(&o.HotPayee), "hot-payee", "share of transfers that one account receives")
	flags.Var(newFloatValue(&o.HotPayer), "hot-payer", "share of transfers that one account pays, which needs a large opening balance")
	flags.Var(newIntegerValue(&o.HotShards), "hot-shards", "number of shards that get --hot-shard-share of the transfers")
	flags.Var(newFloatValue(&o.HotShardShare), "hot-shard-share", "share of transfers that are directed to the hot shards")
	flags.Var(newFloatValue(&o.Splits), "splits", "share of operations that also pay a fee to a third account")
	flags.Var(newFloatValue(&o.Holds), "holds", "share of operations that are holds; an equal share captures them")
	flags.Var(newFloatValue(&o.Refunds), "refunds", "share of operations that refund a recent transfer")
	flags.Var(newIntegerValue(&o.MaxAmount), "max-amount", "amounts are uniform from 1 to this value")
	flags.BoolVar(&o.RandomIDs, "random-ids", false, "use random UUIDs instead of time-ordered ones")
	flags.Var(newIntegerValue(&o.Seed), "seed", "seed of the accounts and amounts (default: random)")
	flags.StringVar(&b.tracePath, "trace", "", "replay a CSV `file` with the columns offset_ms, id, from, to, amount")
	for _, name := range []string{"rate", "duration", "cross-shard", "skew", "hot-payee", "hot-payer", "hot-shards", "random-ids", "splits", "holds", "refunds"} {
		command.MarkFlagsMutuallyExclusive("trace", name)
	}
}

func (b *benchCommand) addRunFlags(command *cobra.Command) {
	flags, o := command.Flags(), &b.options
	flags.Var((*durationValue)(&o.Warmup), "warmup", "length of the load before the measurement")
	flags.StringVar(&o.Interface, "interface", "", "stream, sdk (a blocking call per transfer), or unary grpc or json (default: stream, or grpc with --batch-size 1)")
	flags.Var(newIntegerValue(&o.BatchSize), "batch-size", "most transfers or reads in one request")
	flags.Var((*durationValue)(&o.BatchInterval), "batch-interval", "interval at which due transfers are sent (default: 1ms per 150,000 transfers/s, from 1ms to 10ms)")
	flags.Var(newIntegerValue(&o.ConnectionCount), "connections", "connections to each node for --batch-size 1 or --whole-calls (default: 1 per 25,000 calls/s, or up to 10,000 with --http1)")
	flags.BoolVar(&o.SendsWholeCalls, "whole-calls", false, "send each batch whole to one near node, as a caller without an SDK does; needs grpc or json, and a --batch-size of up to 100")
	flags.BoolVar(&o.UsesHTTP1, "http1", false, "use HTTP/1.1 with --interface json, for --batch-size 1 or --whole-calls")
	flags.Var((*durationValue)(&o.AttemptTimeout), "attempt-timeout", "cancel and resend a call of --batch-size 1 or --whole-calls that has no answer after this time")
	flags.BoolVar(&o.RetryRefusals, "retry-refusals", false, "resend temporary refusals after their hint, until --timeout")
	flags.Var(newFloatValue(&o.ReadRate), "read-rate", "concurrent reads per second, half balances and half receipts")
	flags.Var(newFloatValue(&o.StatementRate), "statement-rate", "statement pages per second, each the newest of a party of a recent transfer")
	flags.Var(newIntegerValue(&o.StatementLimit), "statement-limit", "most entries of a statement page")
	flags.Var(newIntegerValue(&o.CheckedAccounts), "checked-accounts", "most accounts whose balances are checked, at 17 bytes each")
	flags.Var((*durationValue)(&o.TimelineInterval), "timeline-interval", "resolution of the timeline in --json")
	flags.Var(newIntegerValue(&o.PartitionCount), "partition-count", "number of generators that share the accounts")
	flags.Var(newIntegerValue(&o.Partition), "partition", "this generator's part of the accounts, from 0")
	flags.Var((*futureTimeValue)(&o.StartAt), "start-at", "RFC 3339 time at which all generators start")
	flags.BoolVar(&b.allowsRealAccounts, "allow-real-accounts", false, "move money even on a ledger whose opening balances were imported")
	flags.StringVar(&b.outputPath, "output", "", "write the raw results to a `file`, for 'pollard bench merge'")
	flags.StringVar(&b.profilePath, "cpu-profile", "", "write the generator's CPU profile to a `file`")
	refuseZeroFlags(command, "batch-interval", "connections", "attempt-timeout")
}

func (b *benchCommand) runLoad(command *cobra.Command, _ []string) (err error) {
	options := b.options
	options.Timeout, options.Progress, options.RefusesImportedLedger = b.flags.timeout, command.ErrOrStderr(), !b.allowsRealAccounts
	if options.Config, err = b.flags.loadConfig(); err != nil {
		return err
	}
	if !command.Flags().Changed("seed") {
		options.Seed = rand.Uint64()
	}
	if options.Interface == "" && options.BatchSize == 1 {
		options.Interface = loadgen.InterfaceGRPC
	} else if options.Interface == "" {
		options.Interface = loadgen.InterfaceStream
	}
	if (options.BatchSize == 1 || options.Interface == loadgen.InterfaceSDK) && os.Getenv("GOGC") == "" {
		debug.SetGCPercent(singleCallGCPercent)
	}
	if options.BatchSize == 1 && options.Interface != loadgen.InterfaceSDK && os.Getenv("GOMAXPROCS") == "" {
		callRate := options.Rate + options.ReadRate + options.StatementRate
		runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), 2+int(callRate/callRatePerThread)))
	}
	if command.Flags().Changed("trace") {
		trace, err := os.Open(b.tracePath)
		if err != nil {
			return err
		}
		defer trace.Close()
		options.Trace = trace
	}
	if b.profilePath != "" {
		profile, err := os.Create(b.profilePath)
		if err != nil {
			return err
		}
		defer profile.Close()
		if err := pprof.StartCPUProfile(profile); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	results, err := loadgen.Run(command.Context(), options)
	if results == nil {
		return err
	}
	if b.outputPath != "" {
		var encoded bytes.Buffer
		err = errors.Join(err, results.Encode(&encoded), os.WriteFile(b.outputPath, encoded.Bytes(), 0o644))
	}
	return errors.Join(err, b.printReport(command, results))
}

func (b *benchCommand) mergeResults(command *cobra.Command, paths []string) error {
	var merged *loadgen.Measurements
	for _, path := range paths {
		encoded, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		results, err := loadgen.DecodeMeasurements(bytes.NewReader(encoded))
		if merged == nil {
			merged = results
		} else if err == nil {
			err = merged.Merge(results)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return b.printReport(command, merged)
}

func (b *benchCommand) printReport(command *cobra.Command, results *loadgen.Measurements) error {
	report, err := results.CreateReport()
	if err != nil {
		return err
	}
	if b.flags.json {
		err = printJSON(command, report)
	} else {
		_, err = fmt.Fprint(command.OutOrStdout(), report)
	}
	if report.WrongCount > 0 {
		return fmt.Errorf("%d answers were wrong", report.WrongCount)
	}
	return err
}
