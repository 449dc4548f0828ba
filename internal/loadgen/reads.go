package loadgen

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pollard-pay/pollard/client"
)

const (
	// recentFinalCount is the number of final transfers from which reads draw their subjects.
	recentFinalCount = 1 << 16
	// maxOpenReadCalls bounds the calls in progress. A read that is due beyond it counts as failed.
	maxOpenReadCalls = 50_000
	// visibilitySamplesPerSecond is the rate at which a final receipt is followed by a read of the payee.
	visibilitySamplesPerSecond = 200
)

type finalTransfer struct {
	key        client.Key
	to, height uint64
}

// reader runs the reads beside the transfers.
type reader struct {
	ctx      context.Context
	recorder *recorder
	// For InterfaceSDK these make the SDK's single calls, which it merges.
	getAccounts  func(context.Context, ...uint64) ([]client.Account, error)
	getTransfers func(context.Context, ...client.Key) ([]client.Receipt, error)
	callSize     int
	// sampleShare is the probability that a final transfer's visibility is measured.
	sampleShare                float64
	calls                      sync.WaitGroup
	openCallCount, failedCount atomic.Int64
	// The recorder's mutex guards recent and finalCount.
	recent     []finalTransfer
	finalCount int
}

func newReader(ctx context.Context, ledger *client.Client, recorder *recorder, options *Options) *reader {
	r := &reader{
		ctx: ctx, recorder: recorder, getAccounts: ledger.GetAccounts, getTransfers: ledger.GetTransfers,
		callSize: options.getCallSize(), sampleShare: visibilitySamplesPerSecond / options.Rate,
		recent: make([]finalTransfer, recentFinalCount),
	}
	if options.Interface == InterfaceSDK {
		r.getAccounts, r.getTransfers = adaptSingleRead(ledger.GetAccount), adaptSingleRead(ledger.GetTransfer)
	}
	return r
}

func adaptSingleRead[Query, Result any](read func(context.Context, Query) (Result, error)) func(context.Context, ...Query) ([]Result, error) {
	return func(ctx context.Context, queries ...Query) ([]Result, error) {
		result, err := read(ctx, queries[0])
		return []Result{result}, err
	}
}

// handleFinal is the recorder's onFinal.
func (r *reader) handleFinal(transfer *payment, height uint64) {
	r.recent[r.finalCount%recentFinalCount] = finalTransfer{
		key: client.Key{ID: transfer.id, From: transfer.from}, to: transfer.to, height: height,
	}
	r.finalCount++
	if rand.Float64() < r.sampleShare {
		payee := []uint64{transfer.to}
		r.startCall([]time.Duration{transfer.offset}, func(offsets []time.Duration) {
			r.readBalances(payee, offsets, &r.recorder.VisibleLatency)
		})
	}
}

// runSchedule calls read with the scheduled times of the reads that are due.
func (r *reader) runSchedule(pacer *pacer, rate float64, read func(offsets []time.Duration)) {
	var due []time.Duration
	for sequence := 0; ; sequence++ {
		offset := time.Duration(float64(sequence) / rate * float64(time.Second))
		if isEnd := offset >= r.recorder.Warmup+r.recorder.Duration; isEnd || offset > pacer.tick {
			for offsets := range slices.Chunk(due, r.callSize) {
				r.startCall(offsets, read)
			}
			if due = nil; isEnd || !pacer.waitUntil(offset) {
				return
			}
		}
		due = append(due, offset)
	}
}

func (r *reader) startCall(offsets []time.Duration, read func([]time.Duration)) {
	if r.openCallCount.Load() >= maxOpenReadCalls {
		r.failedCount.Add(int64(len(offsets)))
		return
	}
	r.openCallCount.Add(1)
	r.calls.Go(func() {
		defer r.openCallCount.Add(-1)
		read(offsets)
	})
}

// drawSubjects returns count recent final transfers, or none before the first.
func (r *reader) drawSubjects(count int) (subjects []finalTransfer) {
	r.recorder.mutex.Lock()
	defer r.recorder.mutex.Unlock()
	for r.finalCount > 0 && len(subjects) < count {
		subjects = append(subjects, r.recent[rand.IntN(min(r.finalCount, recentFinalCount))])
	}
	return subjects
}

// readRecentBalances reads payers and payees of recent transfers.
func (r *reader) readRecentBalances(offsets []time.Duration) {
	var ids []uint64
	for _, subject := range r.drawSubjects(len(offsets)) {
		ids = append(ids, [...]uint64{subject.key.From, subject.to}[rand.IntN(2)])
	}
	if len(ids) > 0 {
		r.readBalances(ids, offsets, &r.recorder.BalanceReadLatency)
	}
}

func (r *reader) readBalances(ids []uint64, offsets []time.Duration, latency *histogram) {
	expected := make([]balanceExpectation, len(ids))
	r.recorder.mutex.Lock()
	for index, id := range ids {
		expected[index] = r.recorder.getExpectation(id)
	}
	r.recorder.mutex.Unlock()
	accounts, err := r.getAccounts(r.ctx, ids...)
	r.recordAnswers(err, offsets, latency, func(index int) bool {
		r.recorder.checkBalanceRead(&accounts[index], &expected[index])
		return true
	})
}

func (r *reader) readRecentReceipts(offsets []time.Duration) {
	subjects := r.drawSubjects(len(offsets))
	if len(subjects) == 0 {
		return
	}
	keys := make([]client.Key, len(subjects))
	for index, subject := range subjects {
		keys[index] = subject.key
	}
	receipts, err := r.getTransfers(r.ctx, keys...)
	r.recordAnswers(err, offsets, &r.recorder.ReceiptReadLatency, func(index int) bool {
		actual, height := &receipts[index], subjects[index].height
		if actual.Status != client.StatusUnknown && (actual.Status != client.StatusFinal || actual.Height != height) {
			r.recorder.reportWrong("a lookup returned %s after a final receipt at height %d", actual, height)
		}
		return actual.Status != client.StatusUnknown
	})
}

// recordAnswers calls checkAnswer for each read under the recorder's mutex. It returns false if the read
// got no answer.
func (r *reader) recordAnswers(err error, offsets []time.Duration, latency *histogram, checkAnswer func(index int) bool) {
	now := r.recorder.lock()
	defer r.recorder.mutex.Unlock()
	for index, offset := range offsets {
		if err != nil || !checkAnswer(index) {
			r.failedCount.Add(1)
		} else if offset >= r.recorder.Warmup {
			latency.record(now - offset)
		}
	}
}
