package loadgen

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/pollard-pay/pollard/client"
)

const (
	// recentFinalCount is the number of final transfers from which reads draw their subjects.
	recentFinalCount = 1 << 16
	// maxOpenReads bounds the reads in progress. A read that is due beyond it counts as failed.
	maxOpenReads = 50_000
	// visibilitySamplesPerSecond is the rate at which a final receipt is followed by a read of the payee.
	visibilitySamplesPerSecond = 200
)

type finalTransfer struct {
	key        client.Key
	to, height uint64
}

// reader runs the reads beside the transfers. The recorder's mutex guards its fields.
type reader struct {
	ctx      context.Context
	recorder *recorder
	// The unary interfaces send one request per read; otherwise the SDK merges them.
	getAccount  func(context.Context, uint64) (client.Account, error)
	getTransfer func(context.Context, client.Key) (client.Receipt, error)
	// sampleShare is the probability that a final transfer's visibility is measured.
	sampleShare float64
	reads       sync.WaitGroup
	openCount   int
	recent      []finalTransfer
	finalCount  int
}

func newReader(ctx context.Context, ledger *client.Client, recorder *recorder, transferRate float64) *reader {
	r := &reader{
		ctx: ctx, recorder: recorder, getAccount: ledger.GetAccount, getTransfer: ledger.GetTransfer,
		sampleShare: visibilitySamplesPerSecond / transferRate, recent: make([]finalTransfer, recentFinalCount),
	}
	if interfaceProtocols[recorder.Interface] != client.ProtocolStream {
		r.getAccount, r.getTransfer = readSingly(ledger.GetAccounts), readSingly(ledger.GetTransfers)
	}
	return r
}

func readSingly[Query, Result any](readAll func(context.Context, ...Query) ([]Result, error)) func(context.Context, Query) (Result, error) {
	return func(ctx context.Context, query Query) (result Result, err error) {
		results, err := readAll(ctx, query)
		if err != nil {
			return result, err
		}
		return results[0], nil
	}
}

// handleFinal is the recorder's onFinal.
func (r *reader) handleFinal(transfer *payment, height uint64) {
	r.recent[r.finalCount%recentFinalCount] = finalTransfer{
		key: client.Key{ID: transfer.id, From: transfer.from}, to: transfer.to, height: height,
	}
	r.finalCount++
	if rand.Float64() < r.sampleShare {
		r.startBalanceRead(transfer.to, transfer.offset, &r.recorder.VisibleLatency)
	}
}

// runSchedule reads the payers, payees and receipts of recent transfers at the given rate. It starts
// with the first final transfer.
func (r *reader) runSchedule(pacer *pacer, rate float64) {
	for sequence := 0; ; sequence++ {
		offset := time.Duration(float64(sequence) / rate * float64(time.Second))
		if offset >= r.recorder.Warmup+r.recorder.Duration || !pacer.waitUntil(offset) {
			return
		}
		r.recorder.mutex.Lock()
		if r.finalCount > 0 {
			switch subject := r.recent[rand.IntN(min(r.finalCount, recentFinalCount))]; sequence % 4 {
			case 0:
				r.startBalanceRead(subject.key.From, offset, &r.recorder.BalanceReadLatency)
			case 2:
				r.startBalanceRead(subject.to, offset, &r.recorder.BalanceReadLatency)
			default:
				r.startReceiptRead(subject, offset)
			}
		}
		r.recorder.mutex.Unlock()
	}
}

func (r *reader) startBalanceRead(account uint64, offset time.Duration, latency *histogram) {
	expected := r.recorder.getExpectation(account)
	r.startRead(func() {
		actual, err := r.getAccount(r.ctx, account)
		r.finishRead(err == nil, offset, latency, func() { r.recorder.checkBalanceRead(&actual, &expected) })
	})
}

func (r *reader) startReceiptRead(subject finalTransfer, offset time.Duration) {
	r.startRead(func() {
		actual, err := r.getTransfer(r.ctx, subject.key)
		r.finishRead(err == nil && actual.Status != client.StatusUnknown, offset, &r.recorder.ReceiptReadLatency, func() {
			if actual.Status != client.StatusFinal || actual.Height != subject.height {
				r.recorder.reportWrong("a lookup returned %s after a final receipt at height %d", actual.String(), subject.height)
			}
		})
	})
}

func (r *reader) startRead(read func()) {
	if r.openCount >= maxOpenReads {
		r.recorder.FailedReadCount++
		return
	}
	r.openCount++
	r.reads.Go(read)
}

func (r *reader) finishRead(succeeded bool, offset time.Duration, latency *histogram, checkAnswer func()) {
	now := r.recorder.lock()
	defer r.recorder.mutex.Unlock()
	r.openCount--
	if !succeeded {
		r.recorder.FailedReadCount++
		return
	}
	checkAnswer()
	if offset >= r.recorder.Warmup {
		latency.record(now - offset)
	}
}
