package loadgen

import (
	"fmt"
	"math"
	"strings"
	"time"
)

// Report is the summary of Measurements. Latencies count from the scheduled time.
type Report struct {
	StartedAt        time.Time `json:"started_at"`
	DurationSeconds  float64   `json:"duration_seconds"`
	Interface        string    `json:"interface"`
	OfferedPerSecond float64   `json:"offered_per_second"`
	// FinalPerSecond is the rate of final receipts in a window of the run's duration, which starts after the warm-up or, if later,
	// at the first receipt.
	FinalPerSecond float64 `json:"final_per_second"`
	Counts
	RefusalReasons map[string]int64 `json:"refusal_reasons"`
	// FinalKinds counts the final splits, holds, captures and refunds.
	FinalKinds          map[string]int64 `json:"final_kinds"`
	WrongCount          int64            `json:"wrong_count"`
	WrongExamples       []string         `json:"wrong_examples,omitempty"`
	CheckedAccountCount int64            `json:"checked_account_count"`
	CrossShardShare     float64          `json:"cross_shard_share"`
	TransfersPerCall    float64          `json:"transfers_per_call"`

	// AcceptedP50 and AcceptedP99 end at the first receipt of an execution. With unary calls that is the outcome.
	AcceptedP50 float64 `json:"accepted_p50_ms"`
	AcceptedP99 float64 `json:"accepted_p99_ms"`
	FinalP50    float64 `json:"final_p50_ms"`
	FinalP99    float64 `json:"final_p99_ms"`
	FinalP999   float64 `json:"final_p999_ms"`
	FinalMax    float64 `json:"final_max_ms"`
	// HotFinalP99 covers the transfers with a hot account or shard, and OtherFinalP99 the rest. With a skew, the busiest payee is
	// hot.
	HotFinalP99   float64 `json:"hot_final_p99_ms"`
	OtherFinalP99 float64 `json:"other_final_p99_ms"`
	// VisibleP99 ends when a read of the payee, started at the final receipt, has shown the payment. It has 200 samples a second.
	VisibleP99 float64 `json:"visible_p99_ms"`
	// RefusalP99 ends at a transfer's first refusal.
	RefusalP99 float64 `json:"refusal_p99_ms"`

	// WorstWindowP99 is the highest p99 of the transfers that are scheduled in one second after the warm-up, and WorstWindowOffset
	// the start of that second. A transfer without an outcome counts with the time until its timeout.
	WorstWindowP99    float64 `json:"worst_window_p99_ms"`
	WorstWindowOffset float64 `json:"worst_window_offset_ms"`

	// The proof figures are from the chain's record of up to 20,000 blocks of the run.
	ProofP50        float64 `json:"proof_p50_ms"`
	ProofP99        float64 `json:"proof_p99_ms"`
	BlocksPerProof  float64 `json:"blocks_per_proof"`
	ProofIterations float64 `json:"proof_iterations"`

	ReadsPerSecond float64 `json:"reads_per_second"`
	// FailedReadCount includes the warm-up, and ReadFailures divides it by cause.
	FailedReadCount int64       `json:"failed_read_count"`
	ReadFailures    causeCounts `json:"read_failures"`
	// FailedAttempts counts the requests of unary calls that ended with an error, also in the warm-up or if a resend then succeeded.
	FailedAttempts causeCounts `json:"failed_attempts"`
	// RefusedReadCount counts the reads after the warm-up that failed as refused. Without RetryRefusals, a refused single read counts as failed.
	RefusedReadCount int64   `json:"refused_read_count"`
	ReadRefusalP99   float64 `json:"read_refusal_p99_ms"`
	BalanceReadP50   float64 `json:"balance_read_p50_ms"`
	BalanceReadP99   float64 `json:"balance_read_p99_ms"`
	ReceiptReadP50   float64 `json:"receipt_read_p50_ms"`
	ReceiptReadP99   float64 `json:"receipt_read_p99_ms"`

	StatementsPerSecond float64 `json:"statements_per_second"`
	EntriesPerStatement float64 `json:"entries_per_statement"`
	StatementP50        float64 `json:"statement_p50_ms"`
	StatementP99        float64 `json:"statement_p99_ms"`

	// LongestFinalityPause is the longest gap between two outcomes, and LongestAcceptancePause that between two acceptances on one
	// shard. At low rates they show the schedule's own gaps. A merged report has the longest that any generator saw.
	LongestFinalityPause   float64 `json:"longest_finality_pause_ms"`
	LongestAcceptancePause float64 `json:"longest_acceptance_pause_ms"`
	ScheduleLagP99         float64 `json:"schedule_lag_p99_ms"`
	GeneratorCores         float64 `json:"generator_cores"`

	// Shards groups by the payer's shard, and Timeline by the time of the receipt. Only Timeline includes the warm-up.
	Shards   []ShardReport    `json:"shards"`
	Timeline []IntervalReport `json:"timeline"`
}

// ShardReport covers the transfers whose payer is on one shard.
type ShardReport struct {
	Shard int `json:"shard"`
	Counts
	FinalP99               float64 `json:"final_p99_ms"`
	FinalMax               float64 `json:"final_max_ms"`
	LongestAcceptancePause float64 `json:"longest_acceptance_pause_ms"`
}

// IntervalReport covers the submissions and receipts of the interval that starts at Offset.
type IntervalReport struct {
	Offset float64 `json:"offset_ms"`
	Counts
	FinalP50 float64 `json:"final_p50_ms"`
	FinalP99 float64 `json:"final_p99_ms"`
}

// CreateReport summarizes the measurements.
func (m *Measurements) CreateReport() (*Report, error) {
	seconds := m.Duration.Seconds()
	report := &Report{
		StartedAt: m.StartedAt.UTC(), DurationSeconds: seconds, Interface: m.Interface, Counts: m.Counts,
		OfferedPerSecond: divide(float64(m.Offered), seconds),
		FinalPerSecond:   divide(float64(m.WindowFinalCount), seconds),
		RefusalReasons:   m.RefusalReasons, FinalKinds: m.FinalKinds, WrongCount: m.WrongCount, WrongExamples: m.WrongExamples,
		CheckedAccountCount: m.CheckedAccountCount, FailedReadCount: m.FailedReadCount,
		ReadFailures: m.ReadFailures, FailedAttempts: m.FailedAttempts,
		CrossShardShare:  divide(float64(m.CrossShardCount), float64(m.Offered)),
		TransfersPerCall: divide(float64(m.Offered), float64(m.CallCount)),

		AcceptedP50: m.AcceptedLatency.getPercentile(50), AcceptedP99: m.AcceptedLatency.getPercentile(99),
		FinalP50: m.FinalLatency.getPercentile(50), FinalP99: m.FinalLatency.getPercentile(99),
		FinalP999: m.FinalLatency.getPercentile(99.9),
		FinalMax:  m.FinalLatency.getPercentile(100), VisibleP99: m.VisibleLatency.getPercentile(99),
		HotFinalP99: m.HotLatency.getPercentile(99), OtherFinalP99: m.OtherLatency.getPercentile(99),
		RefusalP99: m.RefusalLatency.getPercentile(99), ScheduleLagP99: m.ScheduleLag.getPercentile(99),
		ProofP50: m.ProofTime.getPercentile(50), ProofP99: m.ProofTime.getPercentile(99),
		BalanceReadP50: m.BalanceReadLatency.getPercentile(50), ReceiptReadP50: m.ReceiptReadLatency.getPercentile(50),
		BalanceReadP99: m.BalanceReadLatency.getPercentile(99), ReceiptReadP99: m.ReceiptReadLatency.getPercentile(99),
		StatementP50: m.StatementLatency.getPercentile(50), StatementP99: m.StatementLatency.getPercentile(99),
		RefusedReadCount: m.ReadRefusalLatency.getCount(), ReadRefusalP99: m.ReadRefusalLatency.getPercentile(99),

		ProofIterations:      divide(float64(m.ProofIterationSum), float64(m.ProofTime.getCount())),
		BlocksPerProof:       divide(float64(m.ProvenBlockCount), float64(m.ProofTime.getCount())),
		ReadsPerSecond:       divide(float64(m.BalanceReadLatency.getCount()+m.ReceiptReadLatency.getCount()), seconds),
		StatementsPerSecond:  divide(float64(m.StatementLatency.getCount()), seconds),
		EntriesPerStatement:  divide(float64(m.StatementEntryCount), float64(m.StatementLatency.getCount())),
		LongestFinalityPause: convertToMilliseconds(m.LongestFinalityPause),
		GeneratorCores:       divide(m.GeneratorCPU.Seconds(), (m.Warmup + m.Duration).Seconds()),
	}
	for index := range m.Shards {
		shard := &m.Shards[index]
		pause := convertToMilliseconds(shard.LongestAcceptancePause)
		report.LongestAcceptancePause = max(report.LongestAcceptancePause, pause)
		report.Shards = append(report.Shards, ShardReport{
			Shard: index, Counts: shard.Counts, LongestAcceptancePause: pause,
			FinalP99: shard.FinalLatency.getPercentile(99), FinalMax: shard.FinalLatency.getPercentile(100),
		})
	}
	for index, interval := range m.Timeline {
		latency, err := interval.FinalLatencies.decode()
		if err != nil {
			return nil, fmt.Errorf("timeline interval %d: %w", index, err)
		}
		report.Timeline = append(report.Timeline, IntervalReport{
			Offset: convertToMilliseconds(time.Duration(index) * m.TimelineInterval), Counts: interval.Counts,
			FinalP50: latency.getPercentile(50), FinalP99: latency.getPercentile(99),
		})
	}
	for index, window := range m.Windows {
		latency, err := window.decode()
		if err != nil {
			return nil, fmt.Errorf("window %d: %w", index, err)
		}
		if p99 := latency.getPercentile(99); p99 > report.WorstWindowP99 {
			report.WorstWindowP99, report.WorstWindowOffset = p99, convertToMilliseconds(m.Warmup+time.Duration(index)*windowLength)
		}
	}
	return report, nil
}

// divide returns the quotient with three decimals, or 0 if the divisor is 0.
func divide(dividend, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return math.Round(dividend/divisor*1000) / 1000
}

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration.Microseconds()) / 1000
}

// String returns the report as text, without the shards and the timeline.
func (r *Report) String() string {
	var text strings.Builder
	printLine := func(label, format string, arguments ...any) {
		fmt.Fprintf(&text, "%-11s%s\n", label, fmt.Sprintf(format, arguments...))
	}
	printLine("offered", "%.0f/s for %g s (%s, %.1f transfers per call, %.0f%% cross-shard)",
		r.OfferedPerSecond, r.DurationSeconds, r.Interface, r.TransfersPerCall, 100*r.CrossShardShare)
	printLine("final", "%.0f/s, p50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms, max %.1f ms; visible to the payee at p99 %.1f ms",
		r.FinalPerSecond, r.FinalP50, r.FinalP99, r.FinalP999, r.FinalMax, r.VisibleP99)
	printLine("worst", "final p99 %.1f ms for the transfers scheduled in the second from %g s", r.WorstWindowP99, r.WorstWindowOffset/1000)
	if r.HotFinalP99 > 0 {
		printLine("skew", "final p99 %.1f ms for the hot transfers, %.1f ms for the others", r.HotFinalP99, r.OtherFinalP99)
	}
	printLine("accepted", "p50 %.1f ms, p99 %.1f ms", r.AcceptedP50, r.AcceptedP99)
	printLine("proofs", "p50 %.1f ms, p99 %.1f ms, %.2f blocks per proof, %.0f iterations", r.ProofP50, r.ProofP99, r.BlocksPerProof, r.ProofIterations)
	printLine("outcomes", "%d final, %d rejected, %d refused, %d dropped, %d unknown, %d skipped, %d duplicate",
		r.Final, r.Rejected, r.Refused, r.Dropped, r.Unknown, r.Skipped, r.Duplicate)
	if len(r.FinalKinds) > 0 {
		printLine("kinds", "%s among the final", strings.TrimPrefix(fmt.Sprint(r.FinalKinds), "map"))
	}
	if r.Refused > 0 {
		printLine("refusals", "p99 %.1f ms, %s", r.RefusalP99, strings.TrimPrefix(fmt.Sprint(r.RefusalReasons), "map"))
	}
	if r.ReadsPerSecond > 0 || r.FailedReadCount > 0 {
		printLine("reads", "%.0f/s, balance p99 %.1f ms, receipt p99 %.1f ms, %d failed",
			r.ReadsPerSecond, r.BalanceReadP99, r.ReceiptReadP99, r.FailedReadCount)
	}
	for _, line := range r.ReadFailures.formatLines() {
		printLine("failed", "%s", line)
	}
	for _, line := range r.FailedAttempts.formatLines() {
		printLine("attempts", "%s", line)
	}
	if r.StatementsPerSecond > 0 {
		printLine("statements", "%.0f/s of %.1f entries, p50 %.1f ms, p99 %.1f ms", r.StatementsPerSecond, r.EntriesPerStatement, r.StatementP50, r.StatementP99)
	}
	if r.RefusedReadCount > 0 {
		printLine("shed", "%d reads after the warm-up were refused, at p99 %.1f ms", r.RefusedReadCount, r.ReadRefusalP99)
	}
	printLine("pauses", "%.0f ms in finality, %.0f ms in one shard's acceptance", r.LongestFinalityPause, r.LongestAcceptancePause)
	printLine("generator", "%.2f cores, schedule lag p99 %.1f ms", r.GeneratorCores, r.ScheduleLagP99)
	printLine("checks", "%d wrong answers, %d balances compared", r.WrongCount, r.CheckedAccountCount)
	for _, example := range r.WrongExamples {
		printLine("wrong", "%s", example)
	}
	return text.String()
}
