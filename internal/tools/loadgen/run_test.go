package loadgen

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/fakeledger"
)

type answers = []*pollardv1.Receipt

// transferCount is the number of transfers that newTestOptions measures.
const transferCount = 600

func newTestOptions(cluster *fakeledger.Cluster) Options {
	options := NewOptions()
	options.Config, options.Rate, options.Duration = cluster.Config, 2000, 300*time.Millisecond
	return options
}

func runToReport(t *testing.T, options Options) *Report {
	t.Helper()
	results, err := Run(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	report, err := results.CreateReport()
	if err != nil {
		t.Fatal(err)
	}
	return report
}

// alterOneAttempt lets alter answer the 100th attempt, and answers all others correctly.
func alterOneAttempt(alter func(*fakeledger.Cluster, *pollardv1.Transfer) answers) fakeledger.Hooks {
	attemptCount := 0
	return fakeledger.Hooks{Submit: func(c *fakeledger.Cluster, _ int, transfer *pollardv1.Transfer) answers {
		attemptCount++
		if attemptCount == 100 {
			return alter(c, transfer)
		}
		return fakeledger.Accept(c.Execute(transfer))
	}}
}

func TestCorrectLedgerPassesOnEachInterface(t *testing.T) {
	const http1 = "http1"
	for _, name := range append(slices.Collect(maps.Keys(interfaceProtocols)), http1) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := fakeledger.Start(t, fakeledger.Hooks{})
			options := newTestOptions(cluster)
			// Large amounts from a hot payer cause rejections, and balances that fall while they are read.
			options.Interface, options.BatchSize, options.HotPayer, options.MaxAmount = name, 1, 0.3, 20_000
			if name == http1 {
				options.Interface, options.UsesHTTP1 = InterfaceJSON, true
			}
			options.Warmup, options.ReadRate, options.TimelineInterval = 100*time.Millisecond, 1000, 100*time.Millisecond
			report := runToReport(t, options)
			if report.WrongCount != 0 || report.Offered != transferCount || report.Final+report.Rejected != transferCount ||
				report.Rejected == 0 || report.OfferedPerSecond != 2000 || report.BlocksPerProof != 2 || report.CheckedAccountCount == 0 {
				t.Errorf("unexpected report:\n%s", report)
			}
			var timeline, shards Counts
			for _, interval := range report.Timeline {
				timeline.add(&interval.Counts)
			}
			for _, shard := range report.Shards {
				shards.add(&shard.Counts)
			}
			if shards != report.Counts || timeline.Final+timeline.Rejected != transferCount+200 {
				t.Errorf("the shards sum to %+v and the timeline to %+v, for totals of %+v", shards, timeline, report.Counts)
			}
			for _, node := range cluster.Nodes {
				if size := node.MaxBatchSize.Load(); size > 1 {
					t.Errorf("a request had %d transfers, expected 1", size)
				}
			}
		})
	}
}

func TestClosedOrOverdrawnAccountIsRefusedBeforeAnyPayment(t *testing.T) {
	for name, account := range map[string]*pollardv1.Account{"closed": {Closed: true}, "overdrawn": {Overdrawn: 5}} {
		t.Run(name, func(t *testing.T) {
			cluster := fakeledger.Start(t, fakeledger.Hooks{Read: func(response *pollardv1.GetAccountsResponse) {
				response.Accounts[0].Closed, response.Accounts[0].Overdrawn = account.Closed, account.Overdrawn
			}})
			_, err := Run(t.Context(), newTestOptions(cluster))
			if err == nil || !strings.Contains(err.Error(), "is closed or in debt") || len(cluster.Changes) > 0 {
				t.Errorf("the run changed %d accounts and returned %v, expected no change and a refusal", len(cluster.Changes), err)
			}
		})
	}
}

func TestWrongAnswersAreCounted(t *testing.T) {
	type (
		cluster  = fakeledger.Cluster
		transfer = pollardv1.Transfer
	)
	for name, test := range map[string]struct {
		hooks    fakeledger.Hooks
		expected string
	}{
		"repeated credit": {alterOneAttempt(func(c *cluster, t *transfer) answers {
			c.Changes[t.To] += int64(t.Amount)
			return answers{c.Execute(t)}
		}), "has balance"},
		"refusal with an effect": {alterOneAttempt(func(c *cluster, t *transfer) answers {
			c.Execute(t)
			return answers{{Status: client.StatusRefused, Reason: "overloaded", RetryAfterMs: 1}}
		}), "has balance"},
		"refusal of a valid transfer": {alterOneAttempt(func(*cluster, *transfer) answers {
			return answers{{Status: client.StatusRefused, Reason: "conflict"}}
		}), "the transfer is valid"},
		"unjustified rejection": {alterOneAttempt(func(c *cluster, t *transfer) answers {
			t.Amount = 1 << 40
			return answers{c.Execute(t)}
		}), "do not explain the rejection"},
		"outcome differs from pending receipt": {alterOneAttempt(func(c *cluster, t *transfer) answers {
			receipts := fakeledger.Accept(c.Execute(t))
			receipts[0].Status = client.StatusRejectionPending
			return receipts
		}), "contradicts its pending receipt"},
		"final without a height": {alterOneAttempt(func(c *cluster, t *transfer) answers {
			c.Execute(t).Height = 0
			return answers{c.Execute(t)}
		}), "was ordered before the transfer was submitted"},
		"stale read": {fakeledger.Hooks{Read: func(response *pollardv1.GetAccountsResponse) { response.Height = 0 }}, "was read at height 0"},
		"read without the credit": {fakeledger.Hooks{Read: func(response *pollardv1.GetAccountsResponse) {
			if len(response.Accounts) == 1 {
				response.Accounts[0].Balance = fakeledger.InitialBalance
			}
		}}, "lacks a final credit"},
		"forgotten ID": {fakeledger.Hooks{Lookup: func(*pollardv1.TransferKey, *pollardv1.Receipt) *pollardv1.Receipt {
			return &pollardv1.Receipt{Status: client.StatusNotFound}
		}}, "a lookup returned not_found"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := newTestOptions(fakeledger.StartSingleNode(t, test.hooks))
			options.Rate, options.ReadRate, options.Duration = 300, 300, time.Second
			if report := runToReport(t, options); report.WrongCount == 0 || !strings.Contains(report.String(), test.expected) {
				t.Errorf("expected a wrong answer with %q:\n%s", test.expected, report)
			}
		})
	}
}

func TestFaultsAreCountedAndNotWrong(t *testing.T) {
	refuse := func(*fakeledger.Cluster, *pollardv1.Transfer) answers {
		return answers{{Status: client.StatusRefused, Reason: "overloaded", RetryAfterMs: 400}}
	}
	const all = transferCount
	for name, test := range map[string]struct {
		alter    func(*fakeledger.Cluster, *pollardv1.Transfer) answers
		retry    bool
		expected Counts
	}{
		"refusal":         {refuse, false, Counts{Offered: all, Accepted: all - 1, Final: all - 1, Refused: 1}},
		"retried refusal": {refuse, true, Counts{Offered: all, Accepted: all, Final: all, Refused: 1}},
		"drop": {func(*fakeledger.Cluster, *pollardv1.Transfer) answers {
			return answers{{Status: client.StatusAccepted, Epoch: 9}, {Status: client.StatusDropped}}
		}, false, Counts{Offered: all, Accepted: all, Final: all, Dropped: 1}},
		"lost answer": {func(c *fakeledger.Cluster, transfer *pollardv1.Transfer) answers {
			c.Execute(transfer)
			return answers{nil}
		}, false, Counts{Offered: all, Accepted: all - 1, Final: all - 1, Unknown: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := newTestOptions(fakeledger.StartSingleNode(t, alterOneAttempt(test.alter)))
			options.RetryRefusals, options.Timeout = test.retry, 4*time.Second
			if report := runToReport(t, options); report.Counts != test.expected || report.WrongCount != 0 || test.retry && report.FinalMax < 400 {
				t.Errorf("expected %+v:\n%s", test.expected, report)
			}
		})
	}
}

func TestLatencyCountsFromScheduledTime(t *testing.T) {
	// The stall delays the 500 later transfers by at least 750 ms. A closed loop would record it once.
	cluster := fakeledger.Start(t, alterOneAttempt(func(c *fakeledger.Cluster, transfer *pollardv1.Transfer) answers {
		time.Sleep(time.Second)
		return answers{c.Execute(transfer)}
	}))
	if report := runToReport(t, newTestOptions(cluster)); report.FinalP50 < 750 || report.WorstWindowP99 != report.FinalP99 {
		t.Errorf("expected a median of at least 750 ms, and the p99 of the only window:\n%s", report)
	}
}

func TestHotTransfersHaveTheirOwnLatency(t *testing.T) {
	for name, test := range map[string]struct {
		traffic Traffic
		isHot   bool
	}{
		"uniform": {Traffic{}, false}, "hot payee": {Traffic{HotPayee: 0.5}, true}, "hot payer": {Traffic{HotPayer: 0.5}, true},
		"hot shard": {Traffic{HotShards: 1}, true}, "skew": {Traffic{Skew: 1.2}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := newTestOptions(fakeledger.Start(t, fakeledger.Hooks{}))
			options.Traffic = test.traffic
			options.MaxAmount, options.PartitionCount = 1, 1
			if report := runToReport(t, options); (report.HotFinalP99 > 0) != test.isHot || report.OtherFinalP99 == 0 {
				t.Errorf("the p99 is %g ms for hot transfers and %g ms for the others", report.HotFinalP99, report.OtherFinalP99)
			}
		})
	}
}

// recordSchedule records 100 transfers a second for a warm-up of 1.5 s and 200 s after it. getOutcome
// returns the status and the latency of the transfer with the given scheduled offset.
func recordSchedule(partition uint64, getOutcome func(offset time.Duration) (client.Status, time.Duration)) *Measurements {
	results := &Measurements{
		Warmup: 1500 * time.Millisecond, Duration: 200 * time.Second, Shards: make([]shardMeasurements, 1), Partitions: []uint64{partition},
	}
	r := &recorder{Measurements: results, openWindows: map[int]*histogram{}, lastAcceptances: make([]time.Duration, 1)}
	r.mutex.Lock()
	for offset := time.Duration(0); offset < r.Warmup+r.Duration; offset += 10 * time.Millisecond {
		b := &batch{transfers: []transferState{{payment: payment{offset: offset}}}}
		if status, latency := getOutcome(offset); status == client.StatusFinal {
			r.recordFinalLatency(0, &b.transfers[0], offset+latency)
		} else {
			r.recordUpdate(b, &client.Update{Receipt: client.Receipt{Status: status}, Last: true}, offset+latency)
		}
		if offset%(7300*time.Millisecond) == 0 {
			r.closeWindows()
		}
	}
	r.closeWindows()
	r.mutex.Unlock()
	r.encoders.Wait()
	return results
}

func TestWorstWindowGroupsByScheduledTime(t *testing.T) {
	// slowTransfers makes the transfers that are scheduled from first to last slow.
	slowTransfers := func(first, last time.Duration, status client.Status) func(time.Duration) (client.Status, time.Duration) {
		return func(offset time.Duration) (client.Status, time.Duration) {
			if offset >= first && offset <= last {
				return status, 2 * time.Second
			}
			return client.StatusFinal, time.Millisecond
		}
	}
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		results                     *Measurements
		expectedP99, expectedOffset float64
	}{
		"warm-up":                      {recordSchedule(0, slowTransfers(0, 1490*ms, client.StatusFinal)), 1, 1500},
		"1% of a window":               {recordSchedule(0, slowTransfers(7300*ms, 7300*ms, client.StatusFinal)), 1, 1500},
		"2% in two parts of a window":  {recordSchedule(0, slowTransfers(7300*ms, 7310*ms, client.StatusFinal)), 2000, 6500},
		"1% of each of two windows":    {recordSchedule(0, slowTransfers(7490*ms, 7500*ms, client.StatusFinal)), 1, 1500},
		"transfers without an outcome": {recordSchedule(0, slowTransfers(9000*ms, 9100*ms, client.StatusUnknown)), 2000, 8500},
	} {
		merged := &Measurements{Warmup: test.results.Warmup, Duration: test.results.Duration, Shards: make([]shardMeasurements, 1)}
		if err := merged.Merge(test.results); err != nil {
			t.Fatal(err)
		}
		report, err := merged.CreateReport()
		if err != nil || math.Round(report.WorstWindowP99/test.expectedP99*100) != 100 || report.WorstWindowOffset != test.expectedOffset {
			t.Errorf("%s: expected a worst p99 of %g ms at %g ms; error %v:\n%s", name, test.expectedP99, test.expectedOffset, err, report)
		}
	}
}

func TestTraceWithRepeatedIDs(t *testing.T) {
	first, second := client.NewID(), client.NewID()
	trace := fmt.Sprintf("Payments\nFrom;To;Amount;ID;Offset (ms)\n1;2;1 000;%s;20\n\n2;7;5;%s;0,5\n1;2;1000;%s;40\n", first, second, first)
	options := newTestOptions(fakeledger.StartSingleNode(t, fakeledger.Hooks{}))
	for _, expected := range []Counts{{Offered: 3, Accepted: 3, Final: 2, Duplicate: 1}, {Offered: 3, Accepted: 3, Duplicate: 3}} {
		options.Trace = strings.NewReader(trace)
		if report := runToReport(t, options); report.Counts != expected || report.WrongCount != 0 || report.CheckedAccountCount != 3 {
			t.Errorf("expected %+v:\n%s", expected, report)
		}
	}
	for row, expected := range map[string]string{
		"1;2;3;p0194f0a2-7c1e-7d3a-9b55-3f2a1c9e8d401;0": "is not a UUID",
		"1;2;3;x;0":                          `line 7: id "x" is not a UUID`,
		"1;3001;3;" + first.String() + ";0":  `line 7: to "3001" is not an account`,
		"1;1;3;" + first.String() + ";0":     "line 7: to 1 is equal to from",
		"1;2;1.000;" + first.String() + ";0": `line 7: amount "1.000" is ambiguous`,
	} {
		options.Trace = strings.NewReader(trace + row)
		if _, err := Run(t.Context(), options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got %v, expected %q", err, expected)
		}
	}
}

func TestPartitionedGeneratorsMerge(t *testing.T) {
	t.Parallel()
	options := newTestOptions(fakeledger.Start(t, fakeledger.Hooks{}))
	options.PartitionCount, options.Skew, options.StartAt = 2, 1.2, time.Now().Add(3*time.Second).Round(0)
	var files [2]bytes.Buffer
	var generators sync.WaitGroup
	for partition := range files {
		generators.Go(func() {
			options := options
			options.Partition = uint64(partition)
			results, err := Run(t.Context(), options)
			if err == nil {
				err = results.Encode(&files[partition])
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
	generators.Wait()
	var results [2]*Measurements
	for index := range files {
		var err error
		if results[index], err = DecodeMeasurements(&files[index]); err != nil {
			t.Fatal(err)
		}
	}
	if err := results[0].Merge(results[1]); err != nil {
		t.Fatal(err)
	}
	report, err := results[0].CreateReport()
	if err != nil || report.WrongCount != 0 || report.Final != 2*transferCount || report.OfferedPerSecond != 4000 ||
		results[0].FinalLatency.getCount() != report.Final {
		t.Errorf("unexpected report, error %v:\n%s", err, report)
	}
	if err := results[0].Merge(results[1]); err == nil {
		t.Error("a partition was merged twice")
	}
}

func FuzzDecodeMeasurements(f *testing.F) {
	valid := &Measurements{Version: measurementsVersion, RefusalReasons: map[string]int64{}, Shards: make([]shardMeasurements, 1)}
	valid.FinalLatency.record(time.Second)
	var encoded bytes.Buffer
	if err := valid.Encode(&encoded); err != nil {
		f.Fatal(err)
	}
	f.Add(encoded.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		results, err := DecodeMeasurements(bytes.NewReader(data))
		if err != nil {
			return
		}
		if report, err := results.CreateReport(); err == nil && report.Counts != results.Counts {
			t.Errorf("the report has %+v, expected %+v", report.Counts, results.Counts)
		}
	})
}
