package loadgen

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/pollard-pay/pollard/client"
)

const (
	// recentFinalCount is the number of final transfers from which reads draw their subjects.
	recentFinalCount = 1 << 16
	// maxOpenReadCalls bounds the calls in progress. A read that is due beyond it counts as failed.
	maxOpenReadCalls = 200_000
	// visibilitySamplesPerSecond is the rate at which a final receipt is followed by a read of the payee.
	visibilitySamplesPerSecond = 200
)

type finalTransfer struct {
	key                client.Key
	to, amount, height uint64
	kind               client.Kind
}

// read is one scheduled read, of a transfer's receipt or of the balance or statement of one of its parties.
type read struct {
	finalTransfer
	offset time.Duration
	// account and expected are not set for the read of a receipt.
	account  uint64
	expected balanceExpectation
}

// reader runs the reads beside the transfers.
type reader struct {
	caller         caller
	recorder       *recorder
	statementLimit uint32
	// sampleShare is the probability that a final transfer's visibility is measured.
	sampleShare float64
	calls       sync.WaitGroup
	// The recorder's mutex guards the other fields.
	openCallCount int
	recent        []finalTransfer
	finalCount    int
}

func newReader(calls caller, recorder *recorder, options *Options) *reader {
	return &reader{
		caller: calls, recorder: recorder, statementLimit: options.StatementLimit, sampleShare: visibilitySamplesPerSecond / options.Rate,
		recent: make([]finalTransfer, recentFinalCount),
	}
}

// handleFinal is the recorder's onFinal.
func (r *reader) handleFinal(transfer *payment, height uint64) {
	final := finalTransfer{key: client.Key{ID: transfer.id, From: transfer.from}, to: transfer.to, amount: transfer.amount, kind: transfer.kind, height: height}
	r.recent[r.finalCount%recentFinalCount] = final
	r.finalCount++
	if rand.Float64() < r.sampleShare {
		sample := read{offset: transfer.offset, account: final.to, expected: r.recorder.getExpectation(final.to)}
		if r.reserveCall(1) {
			r.readBalances([]read{sample}, &r.recorder.VisibleLatency)
		}
	}
}

// runSchedule calls prepare for each read that is due, under the recorder's mutex, and then execute for each call.
func (r *reader) runSchedule(pacer *pacer, rate float64, callSize int, prepare func(*read), execute func([]read)) {
	var due []time.Duration
	for sequence := 0; ; sequence++ {
		offset := time.Duration(float64(sequence) / rate * float64(time.Second))
		if isEnd := offset >= r.recorder.Warmup+r.recorder.Duration; isEnd || offset > pacer.tick || len(due) == client.MaxBatchSize {
			for reads := range slices.Chunk(r.drawReads(due, callSize, prepare), callSize) {
				execute(reads)
			}
			due = due[:0]
			if isEnd || !pacer.waitUntil(offset) {
				return
			}
		}
		due = append(due, offset)
	}
}

// drawReads returns a read of a recent final transfer for each offset, or none before the first. It reserves their calls.
func (r *reader) drawReads(offsets []time.Duration, callSize int, prepare func(*read)) []read {
	r.recorder.mutex.Lock()
	defer r.recorder.mutex.Unlock()
	if r.finalCount == 0 {
		return nil
	}
	reads := make([]read, 0, len(offsets))
	for callOffsets := range slices.Chunk(offsets, callSize) {
		if !r.reserveCall(len(callOffsets)) {
			continue
		}
		for _, offset := range callOffsets {
			reads = append(reads, read{finalTransfer: r.recent[rand.IntN(min(r.finalCount, recentFinalCount))], offset: offset})
			prepare(&reads[len(reads)-1])
		}
	}
	return reads
}

// reserveCall runs under the recorder's mutex. If it returns true, recordAnswers must follow.
func (r *reader) reserveCall(readCount int) bool {
	if r.openCallCount >= maxOpenReadCalls {
		r.recorder.recordFailedReads(causeTooManyReads, readCount)
		return false
	}
	r.openCallCount++
	r.calls.Add(1)
	return true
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
	r.caller.readAccounts(ids, func(accounts []client.Account, err error) {
		r.recordAnswers(err, reads, latency, func(index int) bool {
			if accounts[index].ID != ids[index] {
				r.recorder.reportWrong("a read of account %d returned account %d", ids[index], accounts[index].ID)
			} else {
				r.recorder.checkBalanceRead(&accounts[index], &reads[index].expected)
			}
			return true
		})
	})
}

func (r *reader) readReceipts(reads []read) {
	keys := make([]client.Key, len(reads))
	for index := range reads {
		keys[index] = reads[index].key
	}
	r.caller.readReceipts(keys, func(receipts []client.Receipt, err error) {
		r.recordAnswers(err, reads, &r.recorder.ReceiptReadLatency, func(index int) bool {
			actual, height := &receipts[index], reads[index].height
			if actual.Status != client.StatusUnknown && (actual.Status != client.StatusFinal || actual.Height != height) {
				r.recorder.reportWrong("a lookup returned %s after a final receipt at height %d", actual, height)
			}
			return actual.Status != client.StatusUnknown
		})
	})
}

// recordAnswers calls checkAnswer for each read under the recorder's mutex. It returns false if the read
// got no answer.
func (r *reader) recordAnswers(err error, reads []read, latency *histogram, checkAnswer func(index int) bool) {
	cause := causeUnknownReceipt
	if err != nil {
		cause = describeCause(err)
	}
	now := r.recorder.lock()
	defer r.recorder.mutex.Unlock()
	defer r.calls.Done()
	r.openCallCount--
	for index := range reads {
		isMeasured, elapsed := reads[index].offset >= r.recorder.Warmup, now-reads[index].offset
		if err != nil || !checkAnswer(index) {
			r.recorder.recordFailedReads(cause, 1)
		} else if isMeasured {
			latency.record(elapsed)
		}
		if isMeasured && isRefusal(err) {
			r.recorder.ReadRefusalLatency.record(elapsed)
		}
	}
}
