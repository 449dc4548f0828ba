package loadgen

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"
)

const (
	measurementsVersion  = 3
	maxMeasurementsBytes = 1 << 30
	// maxWrongExamples limits the wrong answers that are described.
	maxWrongExamples = 20
	// windowLength is the span of scheduled times that one element of Measurements.Windows covers.
	windowLength = time.Second
)

// Counts are the outcomes of transfers.
type Counts struct {
	Offered  int64 `json:"offered_count"`
	Accepted int64 `json:"accepted_count"`
	Final    int64 `json:"final_count"`
	Rejected int64 `json:"rejected_count"`
	// Refused counts refusals and Dropped lost acceptances, also if a resend then succeeded.
	Refused int64 `json:"refused_count"`
	Dropped int64 `json:"dropped_count"`
	// Unknown counts the transfers without an outcome at their timeout.
	Unknown int64 `json:"unknown_count"`
	// Skipped counts the transfers that were not sent because too many were open.
	Skipped int64 `json:"skipped_count"`
	// Duplicate counts the rows of a trace that got the recorded outcome of an earlier transfer.
	Duplicate int64 `json:"duplicate_count"`
}

func (c *Counts) add(other *Counts) {
	c.Offered += other.Offered
	c.Accepted += other.Accepted
	c.Final += other.Final
	c.Rejected += other.Rejected
	c.Refused += other.Refused
	c.Dropped += other.Dropped
	c.Unknown += other.Unknown
	c.Skipped += other.Skipped
	c.Duplicate += other.Duplicate
}

// Measurements are the raw results of one or more generators. Offsets count from StartedAt. All but
// Timeline, the failed reads and attempts, and the checks leave out the warm-up.
type Measurements struct {
	Version          int
	ChainID          string
	Partitions       []uint64
	StartedAt        time.Time
	Warmup, Duration time.Duration
	TimelineInterval time.Duration
	Interface        string

	Counts
	CrossShardCount, CallCount int64
	// FinalKinds counts the final operations other than plain transfers.
	FinalKinds, RefusalReasons map[string]int64
	// WindowFinalCount counts the final receipts, of any transfer, that arrived within Duration after the
	// end of the warm-up or, if that is later, after the first of them.
	WindowFinalCount     int64
	LongestFinalityPause time.Duration

	AcceptedLatency, FinalLatency, HotLatency, OtherLatency, RefusalLatency    histogram
	BalanceReadLatency, ReceiptReadLatency, VisibleLatency, ReadRefusalLatency histogram
	StatementLatency                                                           histogram
	StatementEntryCount                                                        int64
	// ScheduleLag is the delay from the scheduled time to the submission of each batch's first transfer.
	ScheduleLag, ProofTime            histogram
	FailedReadCount, ProvenBlockCount int64
	ProofIterationSum                 int64
	ReadFailures, FailedAttempts      causeCounts

	WrongCount, CheckedAccountCount int64
	WrongExamples                   []string
	GeneratorCPU                    time.Duration

	Shards   []shardMeasurements
	Timeline []intervalMeasurements
	// Windows has the final latencies by scheduled time, from the end of the warm-up.
	Windows []histogramParts
}

// shardMeasurements cover the transfers whose payer is on one shard.
type shardMeasurements struct {
	Counts
	FinalLatency           histogram
	LongestAcceptancePause time.Duration
}

// intervalMeasurements cover the submissions and receipts of one interval.
type intervalMeasurements struct {
	Counts
	FinalLatencies histogramParts
}

// Merge adds the results of another generator of the same run.
func (m *Measurements) Merge(other *Measurements) error {
	switch {
	case other.ChainID != m.ChainID || len(other.Shards) != len(m.Shards):
		return fmt.Errorf("the results are of chain %s, expected %s", other.ChainID, m.ChainID)
	case !other.StartedAt.Equal(m.StartedAt) || other.Warmup != m.Warmup || other.Duration != m.Duration ||
		other.TimelineInterval != m.TimelineInterval:
		return errors.New("the results differ in --start-at, --warmup, --duration or --timeline-interval")
	case slices.ContainsFunc(other.Partitions, func(partition uint64) bool { return slices.Contains(m.Partitions, partition) }):
		return fmt.Errorf("--partition %v is already included", other.Partitions)
	}
	m.Partitions = append(m.Partitions, other.Partitions...)
	m.add(&other.Counts)
	m.CrossShardCount += other.CrossShardCount
	m.CallCount += other.CallCount
	m.FailedReadCount += other.FailedReadCount
	m.ReadFailures.merge(other.ReadFailures)
	m.FailedAttempts.merge(other.FailedAttempts)
	m.ProvenBlockCount += other.ProvenBlockCount
	m.ProofIterationSum += other.ProofIterationSum
	m.WrongCount += other.WrongCount
	m.CheckedAccountCount += other.CheckedAccountCount
	m.GeneratorCPU += other.GeneratorCPU
	m.WrongExamples = append(m.WrongExamples, other.WrongExamples...)
	for reason, count := range other.RefusalReasons {
		m.RefusalReasons[reason] += count
	}
	for kind, count := range other.FinalKinds {
		m.FinalKinds[kind] += count
	}
	m.StatementEntryCount += other.StatementEntryCount
	m.WindowFinalCount += other.WindowFinalCount
	m.LongestFinalityPause = max(m.LongestFinalityPause, other.LongestFinalityPause)
	for index, source := range other.listHistograms() {
		m.listHistograms()[index].merge(source)
	}
	for index := range other.Shards {
		shard, source := &m.Shards[index], &other.Shards[index]
		shard.add(&source.Counts)
		shard.FinalLatency.merge(&source.FinalLatency)
		shard.LongestAcceptancePause = max(shard.LongestAcceptancePause, source.LongestAcceptancePause)
	}
	for index := range other.Timeline {
		interval := m.getInterval(index)
		interval.add(&other.Timeline[index].Counts)
		interval.FinalLatencies = append(interval.FinalLatencies, other.Timeline[index].FinalLatencies...)
	}
	for index, parts := range other.Windows {
		window := m.getWindow(index)
		*window = append(*window, parts...)
	}
	return nil
}

func (m *Measurements) listHistograms() []*histogram {
	return []*histogram{
		&m.AcceptedLatency, &m.FinalLatency, &m.HotLatency, &m.OtherLatency, &m.RefusalLatency,
		&m.BalanceReadLatency, &m.ReceiptReadLatency, &m.VisibleLatency, &m.ReadRefusalLatency, &m.StatementLatency,
		&m.ScheduleLag, &m.ProofTime,
	}
}

func (m *Measurements) getInterval(index int) *intervalMeasurements {
	for index >= len(m.Timeline) {
		m.Timeline = append(m.Timeline, intervalMeasurements{})
	}
	return &m.Timeline[index]
}

func (m *Measurements) getWindow(index int) *histogramParts {
	for index >= len(m.Windows) {
		m.Windows = append(m.Windows, nil)
	}
	return &m.Windows[index]
}

// Encode writes gzip-compressed JSON. gzip provides the checksum.
func (m *Measurements) Encode(destination io.Writer) error {
	compressor := gzip.NewWriter(destination)
	return errors.Join(json.NewEncoder(compressor).Encode(m), compressor.Close())
}

// DecodeMeasurements is the inverse of Encode.
func DecodeMeasurements(source io.Reader) (*Measurements, error) {
	decompressor, err := gzip.NewReader(source)
	if err != nil {
		return nil, fmt.Errorf("not a file from 'pollard bench --output': %w", err)
	}
	text, err := io.ReadAll(io.LimitReader(decompressor, maxMeasurementsBytes))
	if err != nil {
		return nil, err
	}
	m := &Measurements{ReadFailures: causeCounts{}, FailedAttempts: causeCounts{}}
	if err := json.Unmarshal(text, m); err != nil {
		return nil, err
	}
	if m.Version != measurementsVersion || m.RefusalReasons == nil || m.ReadFailures == nil || m.FailedAttempts == nil {
		return nil, fmt.Errorf("format version %d is unknown, expected %d", m.Version, measurementsVersion)
	}
	if m.FinalKinds == nil {
		m.FinalKinds = map[string]int64{}
	}
	return m, nil
}
