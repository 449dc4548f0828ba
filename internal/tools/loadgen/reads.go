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

// read is one scheduled read, of a transfer's receipt or of the balance of one of its parties.
type read struct {
	finalTransfer
	offset time.Duration
	// account and expected are set for the read of a balance.
	account  uint64
	expected balanceExpectation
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
	final := finalTransfer{key: client.Key{ID: transfer.id, From: transfer.from}, to: transfer.to, height: height}
	r.recent[r.finalCount%recentFinalCount] = final
	r.finalCount++
	if rand.Float64() < r.sampleShare {
		sample := read{offset: transfer.offset, account: final.to, expected: r.recorder.getExpectation(final.to)}
		r.startCall([]read{sample}, func(reads []read) { r.readBalances(reads, &r.recorder.VisibleLatency) })
	}
}

// runSchedule calls prepare for each read that is due, under the recorder's mutex, and then execute for each call.
func (r *reader) runSchedule(pacer *pacer, rate float64, prepare func(*read), execute func([]read)) {
	var due []time.Duration
	for sequence := 0; ; sequence++ {
		offset := time.Duration(float64(sequence) / rate * float64(time.Second))
		if isEnd := offset >= r.recorder.Warmup+r.recorder.Duration; isEnd || offset > pacer.tick {
			for reads := range slices.Chunk(r.drawReads(due, prepare), r.callSize) {
				r.startCall(reads, execute)
			}
			if due = due[:0]; isEnd || !pacer.waitUntil(offset) {
				return
			}
		}
		due = append(due, offset)
	}
}

// drawReads returns a read of a recent final transfer for each offset, or none before the first.
func (r *reader) drawReads(offsets []time.Duration, prepare func(*read)) []read {
	r.recorder.mutex.Lock()
	defer r.recorder.mutex.Unlock()
	if r.finalCount == 0 {
		return nil
	}
	reads := make([]read, len(offsets))
	for index, offset := range offsets {
		reads[index] = read{finalTransfer: r.recent[rand.IntN(min(r.finalCount, recentFinalCount))], offset: offset}
		prepare(&reads[index])
	}
	return reads
}

func (r *reader) startCall(reads []read, execute func([]read)) {
	if r.openCallCount.Load() >= maxOpenReadCalls {
		r.failedCount.Add(int64(len(reads)))
		return
	}
	r.openCallCount.Add(1)
	r.calls.Go(func() {
		defer r.openCallCount.Add(-1)
		execute(reads)
	})
}

func (r *reader) prepareBalanceRead(next *read) {
	next.account = [...]uint64{next.key.From, next.to}[rand.IntN(2)]
	next.expected = r.recorder.getExpectation(next.account)
}

func (r *reader) readRecentBalances(reads []read) {
	r.readBalances(reads, &r.recorder.BalanceReadLatency)
}

func (r *reader) readBalances(reads []read, latency *histogram) {
	ids := make([]uint64, len(reads))
	for index := range reads {
		ids[index] = reads[index].account
	}
	accounts, err := r.getAccounts(r.ctx, ids...)
	r.recordAnswers(err, reads, latency, func(index int) bool {
		r.recorder.checkBalanceRead(&accounts[index], &reads[index].expected)
		return true
	})
}

func (r *reader) readReceipts(reads []read) {
	keys := make([]client.Key, len(reads))
	for index := range reads {
		keys[index] = reads[index].key
	}
	receipts, err := r.getTransfers(r.ctx, keys...)
	r.recordAnswers(err, reads, &r.recorder.ReceiptReadLatency, func(index int) bool {
		actual, height := &receipts[index], reads[index].height
		if actual.Status != client.StatusUnknown && (actual.Status != client.StatusFinal || actual.Height != height) {
			r.recorder.reportWrong("a lookup returned %s after a final receipt at height %d", actual, height)
		}
		return actual.Status != client.StatusUnknown
	})
}

// recordAnswers calls checkAnswer for each read under the recorder's mutex. It returns false if the read
// got no answer.
func (r *reader) recordAnswers(err error, reads []read, latency *histogram, checkAnswer func(index int) bool) {
	now := r.recorder.lock()
	defer r.recorder.mutex.Unlock()
	for index := range reads {
		if offset := reads[index].offset; err != nil || !checkAnswer(index) {
			r.failedCount.Add(1)
		} else if offset >= r.recorder.Warmup {
			latency.record(now - offset)
		}
	}
}
