// Command plainclient measures the main job beside `pollard bench`, with which it shares no code: it uses net/http and the rules
// of docs/api.md. It sends payments on a schedule, waits for each final receipt, and checks both parties' balances.
//
//	plainclient -client-config client.json -partition 4 -partition-count 5 -duration 30s
//
// It exits with 1 after a wrong answer or a call without an outcome.
package main

import (
	"crypto/rand"
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"sync"
	"time"
)

var (
	configPath     = flag.String("client-config", "client.json", "the cluster's client.json")
	rate           = flag.Int("rate", 200, "payments a second")
	duration       = flag.Duration("duration", 30*time.Second, "the length of the schedule")
	attemptTimeout = flag.Duration("attempt-timeout", 2*time.Second, "twice the proof time plus 1.5 s")
	shardCount     = flag.Int("shards", 64, "the ledger's number of shards")
	partition      = flag.Int("partition", 0, "a --partition of `pollard bench` that no generator uses")
	partitionCount = flag.Int("partition-count", 1, "the generators' --partition-count")
)

// sample is one payment with its reads.
type sample struct {
	finalLatency, readLatency time.Duration
	err                       error
}

func main() {
	flag.Parse()
	ledger, err := newClient(*configPath, *attemptTimeout)
	if err != nil {
		log.Fatal(err)
	}
	samples, startedAt := make([]sample, *rate*int(duration.Seconds())), time.Now()
	if len(samples) == 0 {
		log.Fatal("-rate and -duration must be at least 1 and 1s")
	}
	var payments sync.WaitGroup
	for index := range samples {
		scheduledAt := startedAt.Add(time.Duration(index+*rate) * time.Second / time.Duration(*rate))
		// The opening balances are read a second ahead. A slower read delays the payment, and counts towards its latency.
		time.Sleep(time.Until(scheduledAt) - time.Second)
		payments.Go(func() { samples[index] = measurePayment(ledger, index, scheduledAt) })
	}
	payments.Wait()
	if printReport(samples) > 0 {
		os.Exit(1)
	}
}

// measurePayment pays 1 between two accounts of adjacent shards that no other index uses.
func measurePayment(ledger *client, index int, scheduledAt time.Time) (result sample) {
	firstAccount := (index**partitionCount+*partition)**shardCount + 1
	payer, payee := firstAccount+index%*shardCount, firstAccount+(index+1)%*shardCount
	before, err := ledger.readBalances(index, payer, payee)
	if err != nil {
		return sample{err: err}
	}
	time.Sleep(time.Until(scheduledAt))
	if err := ledger.pay(index, generateID(), payer, payee); err != nil {
		return sample{err: err}
	}
	result.finalLatency = time.Since(scheduledAt)
	after, err := ledger.readBalances(index+1, payer, payee)
	result.readLatency, result.err = time.Since(scheduledAt)-result.finalLatency, err
	if expected := []int64{before[0] - 1, before[1] + 1}; err == nil && !slices.Equal(after, expected) {
		result.err = fmt.Errorf("WRONG: accounts %d and %d have %v after a final payment, expected %v", payer, payee, after, expected)
	}
	return result
}

// generateID returns a UUID of version 7.
func generateID() string {
	var id [16]byte
	binary.BigEndian.PutUint64(id[:], uint64(time.Now().UnixMilli())<<16)
	_, _ = rand.Read(id[6:]) // It never fails.
	id[6], id[8] = id[6]&0x0f|0x70, id[8]&0x3f|0x80
	return fmt.Sprintf("%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:])
}

func printReport(samples []sample) (failureCount int) {
	for _, failed := range samples {
		if failed.err != nil {
			failureCount++
			log.Print(failed.err)
		}
	}
	getFinal := func(s sample) time.Duration { return s.finalLatency }
	getRead := func(s sample) time.Duration { return s.readLatency }
	var perSecond []int64
	for second := range slices.Chunk(samples, *rate) {
		perSecond = append(perSecond, computePercentile(second, getFinal, 99))
	}
	fmt.Printf("%d payments, %d failed; final p50 %d ms, p99 %d ms; read p50 %d ms, p99 %d ms\nfinal p99 of each second: %v\n",
		len(samples), failureCount, computePercentile(samples, getFinal, 50), computePercentile(samples, getFinal, 99),
		computePercentile(samples, getRead, 50), computePercentile(samples, getRead, 99), perSecond)
	return failureCount
}

// computePercentile returns milliseconds. A failed sample counts as callTimeout.
func computePercentile(samples []sample, getLatency func(sample) time.Duration, percent int) int64 {
	latencies := make([]time.Duration, len(samples))
	for index, next := range samples {
		latencies[index] = getLatency(next)
		if next.err != nil {
			latencies[index] = callTimeout
		}
	}
	slices.Sort(latencies)
	return latencies[(len(latencies)-1)*percent/100].Milliseconds()
}
