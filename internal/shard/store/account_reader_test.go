package store

import (
	"math"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

type timedPayment struct {
	block.Credit
	height    block.Height
	timestamp block.Timestamp
}

func getTestOrderingTime(height block.Height) block.Timestamp { return block.Timestamp(1000 + height) }

func (p *BlockPart) listPayments(account block.AccountID) (payments []timedPayment) {
	for index, segment := range p.Segments {
		for _, credit := range segment.Credits {
			// The store may lack the time of a segment, but must not have a wrong one.
			if timestamp := p.SegmentTimes[index]; credit.To == account && (timestamp == 0 || timestamp == getTestOrderingTime(segment.Height)) {
				payments = append(payments, timedPayment{credit, segment.Height, 0})
			}
		}
	}
	for _, operation := range p.Operations {
		operation.VisitPayments(func(to block.AccountID, amount uint64) {
			if to == account || operation.From == account {
				payments = append(payments, timedPayment{operation.NewCredit(to, amount), p.Height, p.Timestamp})
			}
		})
	}
	return payments
}

func (h *history) verifyParts(v *verifier, s *Store, accountIndex uint64, tipNumber block.Number) {
	reader, account := s.NewAccountReader(), s.GetAccountID(accountIndex)
	defer reader.Close()
	listed, _ := s.ListAccountBlocks(accountIndex, BlockRange{Last: tipNumber, Limit: math.MaxInt}) // verifyStore has reported its error.
	for _, source := range listed {
		original := &h.blocks[source.Number-1]
		whole := BlockPart{
			Height: original.entry.Height, Timestamp: original.entry.Timestamp, Operations: original.body.Operations,
			Segments: original.body.Segments, SegmentTimes: make([]block.Timestamp, len(original.body.Segments)),
		}
		part, err := reader.ReadPart(source)
		v.compare("ReadPart", source, part.listPayments(account), whole.listPayments(account), err)
	}
}

func TestFewRecordsAreReadWithoutTheirBlock(t *testing.T) {
	f := newFixture(t, newHistory(t, 1, 30, 20), 1)
	requireNoError(t, f.openStore())
	f.finishAndVerify()
	reader := f.store.NewAccountReader()
	defer reader.Close()
	creditCount, operationCount := 0, 0
	for accountIndex := range f.accountCount {
		listed, err := f.store.ListAccountBlocks(accountIndex, BlockRange{First: block.Number(f.upgradeNumber), Last: math.MaxUint64, Limit: math.MaxInt})
		requireNoError(t, err)
		for _, source := range listed {
			part, err := reader.ReadPart(source)
			requireNoError(t, err)
			if count := len(part.listPayments(f.store.GetAccountID(accountIndex))); count <= maxLocatedRecords && part.DecodedWeight > 0 {
				t.Fatalf("block %d was decoded whole for %d payments of account %d", source.Number, count, accountIndex)
			}
			if len(part.Segments) > 0 && part.SegmentTimes[0] == 0 {
				t.Fatalf("block %d lacks the time of its segment", source.Number)
			}
			if part.DecodedWeight == 0 {
				creditCount, operationCount = creditCount+len(part.Segments), operationCount+len(part.Operations)
			}
		}
	}
	if creditCount == 0 || operationCount == 0 {
		t.Fatalf("%d credits and %d operations were read singly, expected some of each", creditCount, operationCount)
	}
}

func TestBusyAccountsHaveAllRecordsOfSeveralSegments(t *testing.T) {
	g := newGenerator(3, 40, 0)
	g.upgradeNumber = 1
	h := &history{generator: g}
	for _, transferCount := range []int{40, 60, 80, 200} {
		h.blocks = append(h.blocks, g.buildBlockWith(func() {
			for segmentIndex := range block.Height(2) {
				segment := block.InboxSegment{Height: block.Height(3*g.number-2) + segmentIndex}
				for range transferCount {
					g.builder.Execute(new(g.drawTransfer(testShard, testShard)))
					inbound := g.drawTransfer(2, testShard)
					segment.Credits = append(segment.Credits, inbound.NewCredit(inbound.To, inbound.Amount))
				}
				g.builder.ConsumeSegment(segment)
			}
		}))
	}
	f := newFixture(t, h, 1)
	requireNoError(t, f.openStore())
	f.commitThrough(len(h.blocks))
	v := &verifier{t: t}
	for accountIndex := range g.accountCount {
		h.verifyParts(v, f.store, accountIndex, block.Number(len(h.blocks)))
	}
	requireNoError(t, v.err)
}
