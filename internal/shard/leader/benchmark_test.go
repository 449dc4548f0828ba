package leader

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
)

// BenchmarkAcceptedTransfers reports the leader's time for each accepted transfer of the median batch, without hashing and
// commits. The payers are the accounts from 4 on.
func BenchmarkAcceptedTransfers(b *testing.B) {
	const batchSize, batchesPerBlock = 100, 40
	for name, test := range map[string]struct{ needsReads, hasOverspender, hasMaxBalance bool }{
		"TimeOrderedIDs": {}, "RandomIDs": {needsReads: true}, "BesideAnOverspender": {hasOverspender: true}, "WithMaxBalance": {hasMaxBalance: true},
	} {
		b.Run(name, func(b *testing.B) {
			f, random := newFixture(b), rand.New(rand.NewPCG(1, 2))
			f.env.MarkCandidates = func(keys []block.Key, number block.Number, isCandidate []bool) {
				for index := range keys {
					isCandidate[index] = test.needsReads && number == 0
				}
			}
			if test.hasMaxBalance {
				f.orderProfile(block.MaxBalanceLimit, richBalance)
			}
			var batchTimes []time.Duration
			for count := 0; count < b.N; count += batchSize * batchesPerBlock {
				if test.hasOverspender {
					// The second transfer lacks funds only because of the first.
					overspending := f.newTransfers(2, 2, 1)
					overspending[1].Amount = f.sealer.builder.GetAccount(block.AccountID(2).Index(2)).Balance
					f.submitConfirmed(overspending...)
				}
				for range batchesPerBlock {
					operations := make([]block.Operation, batchSize)
					for index := range operations {
						f.lastID++
						operations[index] = block.Operation{From: block.AccountID(4 + 2*random.IntN(testAccountCount-2)), To: 1, Amount: 1}
						binary.BigEndian.PutUint64(operations[index].ID[8:], f.lastID)
					}
					startTime := time.Now()
					answers := f.submit("", operations...)
					f.completeReads(Input{})
					f.confirmIfRequested()
					batchTimes = append(batchTimes, time.Since(startTime))
					f.requireStatus(answers, receipt.StatusAccepted)
				}
				f.advance(BlockInterval)
				f.commitBlocks()
				clear(f.answers)
				clear(f.committed)
				f.sealed, f.copies = nil, nil
			}
			slices.Sort(batchTimes)
			b.ReportMetric(float64(batchTimes[len(batchTimes)/2].Nanoseconds())/batchSize, "ns/op")
		})
	}
}
