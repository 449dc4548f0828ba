package loadgen

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// The proof figures come from at most maxBlockPages pages of blocks, spread evenly over the run.
	maxBlockPages        = 40
	blockPageSize        = 500
	maxConcurrentResends = 4
)

// run holds the state of one call of Run.
type run struct {
	Options
	ledger    *client.Client
	schedules []schedule
	recorder  *recorder
	// measuredFromHeight is the greatest height of an outcome during the warm-up.
	measuredFromHeight uint64
}

// Run offers the load, waits for every outcome and checks the balances. Wrong answers are counted in the
// measurements and are not an error. After an error in the closing checks, both results are set.
func Run(ctx context.Context, options Options) (*Measurements, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	ledger, err := client.New(options.Config, client.Options{
		Timeout: options.Timeout, Protocol: interfaceProtocols[options.Interface], MaxMergedTransfers: options.BatchSize,
	})
	if err != nil {
		return nil, err
	}
	defer ledger.Close()
	r := &run{Options: options, ledger: ledger}
	if options.RefusesImportedLedger {
		if err := checkTestLedger(ctx, ledger); err != nil {
			return nil, err
		}
	}
	if err := r.prepareModel(ctx); err != nil {
		return nil, err
	}
	if err := r.offerLoad(ctx); err != nil {
		return nil, err
	}
	if err = r.resolveTimeouts(ctx); err == nil {
		r.recorder.CheckedAccountCount, err = r.recorder.model.checkClosingBalances(ctx, ledger, r.Progress, r.reportWrong)
	}
	if err == nil {
		err = r.sampleProofs(ctx)
	}
	return r.recorder.Measurements, err
}

func checkTestLedger(ctx context.Context, ledger *client.Client) error {
	chain, err := ledger.GetChain(ctx, nil)
	if err != nil {
		return fmt.Errorf("read the genesis: %w", err)
	}
	var genesis wire.Genesis
	if err := proto.Unmarshal(chain.GetGenesis(), &genesis); err != nil {
		return fmt.Errorf("decode the genesis: %w", err)
	}
	if genesis.GetUniformBalance() == 0 {
		return errors.New("this ledger's opening balances were imported, and the load would move its accounts' money for good: " +
			"use a test cluster, or give --allow-real-accounts")
	}
	return nil
}

func (r *run) prepareModel(ctx context.Context) error {
	routing, err := r.ledger.GetRouting(ctx)
	if err != nil {
		return err
	}
	space := newAccountSpace(routing.Shards, &r.Traffic)
	if err := r.createSchedules(space); err != nil {
		return err
	}
	results := &Measurements{
		Version: measurementsVersion, ChainID: routing.ChainId, Partitions: []uint64{r.Partition}, Warmup: r.Warmup,
		Duration: r.Duration, TimelineInterval: r.TimelineInterval, Interface: r.Interface,
		RefusalReasons: map[string]int64{}, FinalKinds: map[string]int64{}, Shards: make([]shardMeasurements, len(routing.Shards)),
		ReadFailures: causeCounts{}, FailedAttempts: causeCounts{},
	}
	r.recorder = &recorder{
		Measurements: results, openWindows: map[int]*histogram{}, lastAcceptances: make([]time.Duration, len(routing.Shards)),
		followUps: followUps{keepsRefundable: r.Refunds > 0},
		checker:   checker{results: results, model: newModel(space, r.schedules, r.Rate*(r.Warmup+r.Duration).Seconds(), r.CheckedAccounts)},
	}
	if r.Trace != nil {
		r.recorder.outcomes = map[client.Key]outcome{}
	}
	for first := range r.schedules[0] {
		accounts, err := r.ledger.GetAccounts(ctx, first.from)
		if err != nil {
			return fmt.Errorf("read the opening height: %w", err)
		}
		r.recorder.openingHeight, r.recorder.knownHeight = accounts[0].Height, accounts[0].Height
		break
	}
	return r.recorder.model.loadOpeningBalances(ctx, r.ledger, r.Progress)
}

func (r *run) createSchedules(space *accountSpace) error {
	if r.Trace == nil {
		workload, err := newWorkload(r.Traffic, space)
		if err == nil {
			r.schedules = workload.createSchedules(r.Rate, r.Warmup+r.Duration)
		}
		return err
	}
	payments, err := readTrace(r.Trace, space)
	if err != nil {
		return fmt.Errorf("trace: %w", err)
	}
	end := payments[len(payments)-1].offset + time.Millisecond
	r.schedules, r.Duration, r.Rate = []schedule{slices.Values(payments)}, end-r.Warmup, float64(len(payments))/end.Seconds()
	return checkRange("warmup", r.Warmup, 0, end-time.Millisecond)
}

func (r *run) offerLoad(ctx context.Context) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	defer context.AfterFunc(ctx, r.ledger.Close)()
	var calls caller = &sdkCaller{ctx: ctx, ledger: r.ledger, options: &r.Options, stop: stop}
	if r.makesSingleCalls() {
		single, err := newSingleCaller(&r.Options, r.recorder, stop)
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, single.pool.Close)
		calls = single
	}
	startedAt := time.Now()
	if !r.StartAt.IsZero() {
		delay := r.StartAt.Sub(startedAt)
		if delay < 0 {
			return fmt.Errorf("--start-at %s passed %s before the generator was ready", r.StartAt.Format(time.RFC3339), -delay)
		}
		fmt.Fprintf(r.Progress, "starting in %s\n", delay.Round(time.Millisecond))
		startedAt = startedAt.Add(delay) // Unlike StartAt, the sum has a monotonic clock reading.
	}
	r.recorder.StartedAt = startedAt
	interval := cmp.Or(r.BatchInterval, time.Duration(min(max(r.Rate/ratePerIntervalMillisecond, 1), 10)*float64(time.Millisecond)))
	newPacer := func() *pacer {
		return &pacer{ctx: ctx, startedAt: startedAt, interval: interval, tick: -interval}
	}
	reader := newReader(calls, r.recorder, &r.Options)
	r.recorder.onFinal = reader.handleFinal
	submitter := &submitter{options: &r.Options, caller: calls, recorder: r.recorder}

	cpuBefore := getProcessCPU()
	stopProgress := r.startProgress(startedAt)
	var schedules sync.WaitGroup
	for _, payments := range r.schedules {
		schedules.Go(func() { submitter.runSchedule(newPacer(), payments) })
	}
	if r.ReadRate > 0 {
		schedules.Go(func() {
			reader.runSchedule(newPacer(), r.ReadRate/2, r.getCallSize(), reader.prepareBalanceRead, reader.readRecentBalances)
		})
		schedules.Go(func() {
			reader.runSchedule(newPacer(), r.ReadRate/2, r.getCallSize(), func(*read) {}, reader.readReceipts)
		})
	}
	if r.StatementRate > 0 {
		schedules.Go(func() {
			reader.runSchedule(newPacer(), r.StatementRate, 1, reader.prepareBalanceRead, reader.readStatement)
		})
	}
	newPacer().waitUntil(r.Warmup)
	r.recorder.lock()
	r.measuredFromHeight = r.recorder.knownHeight
	r.recorder.mutex.Unlock()
	schedules.Wait()
	submitter.calls.Wait()
	reader.calls.Wait()
	stopProgress()
	r.recorder.finishMeasurements()
	r.recorder.GeneratorCPU = getProcessCPU() - cpuBefore
	return context.Cause(ctx)
}

// startProgress prints a line each second until the returned function is called.
func (r *run) startProgress(startedAt time.Time) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var printer sync.WaitGroup
	printer.Go(func() {
		var previous Counts
		pacer := &pacer{ctx: ctx, startedAt: startedAt}
		for offset := time.Second; pacer.waitUntil(offset); offset += time.Second {
			fmt.Fprintln(r.Progress, r.recorder.describeProgress(&previous))
		}
	})
	return func() {
		cancel()
		printer.Wait()
	}
}

func getProcessCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (r *run) reportWrong(format string, arguments ...any) {
	r.recorder.mutex.Lock()
	defer r.recorder.mutex.Unlock()
	r.recorder.reportWrong(format, arguments...)
}

// resolveTimeouts resends the transfers that timed out, since the model needs their outcomes.
func (r *run) resolveTimeouts(ctx context.Context) error {
	if count := len(r.recorder.unresolved); count > 0 {
		fmt.Fprintf(r.Progress, "resending %d transfers that timed out\n", count)
	}
	// Each resend has its own timeout, so a backlog of any size ends.
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentResends)
	for payments := range slices.Chunk(r.recorder.unresolved, client.MaxBatchSize) {
		group.Go(func() error { return r.resendPayments(ctx, payments) })
	}
	return group.Wait()
}

func (r *run) resendPayments(ctx context.Context, payments []payment) error {
	transfers := make([]client.Transfer, len(payments))
	for index := range payments {
		payments[index].fillTransfer(&transfers[index])
	}
	receipts, err := r.ledger.Submit(ctx, transfers, client.SubmitOptions{}).Wait()
	if err != nil {
		return fmt.Errorf("the balances were not checked, since some transfers have no outcome: %w", err)
	}
	r.recorder.mutex.Lock()
	defer r.recorder.mutex.Unlock()
	for index := range receipts {
		if receipts[index].IsOrdered() {
			r.recorder.checkOutcome(&transferState{payment: payments[index]}, &receipts[index], r.recorder.openingHeight)
		}
	}
	return nil
}

// sampleProofs measures the proofs of the blocks that were ordered after the warm-up.
func (r *run) sampleProofs(ctx context.Context) error {
	first, last := r.measuredFromHeight+1, r.recorder.knownHeight
	for height := first; height <= last; height += max(blockPageSize, (last-first)/maxBlockPages) {
		page, err := r.ledger.ListBlocks(ctx, height, uint32(min(blockPageSize, last-height+1)))
		if err != nil {
			return fmt.Errorf("list blocks: %w", err)
		}
		for _, ordered := range page.Blocks {
			if ordered.ProofBlockIndex == 0 {
				r.recorder.ProofTime.record(time.Duration(ordered.ProofDurationMicros) * time.Microsecond)
				r.recorder.ProofIterationSum += int64(ordered.ProofIterations)
				r.recorder.ProvenBlockCount += int64(ordered.ProofBlockCount)
			}
		}
	}
	return nil
}
