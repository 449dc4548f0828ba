package store

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func newActivityEntry(openedMillis, orderedMillis int64) *block.Entry {
	return &block.Entry{
		Header: block.Header{Timestamp: block.NewTimestamp(time.UnixMilli(openedMillis))}, Timestamp: block.NewTimestamp(time.UnixMilli(orderedMillis)),
	}
}

func TestActivityLogSumsBlocksBySecondAndReplacesOldSeconds(t *testing.T) {
	var log activityLog
	body := &block.Body{Operations: []block.Operation{
		{Kind: block.KindSplit, Result: block.ResultOK, Details: &block.Details{Legs: make([]block.Leg, 5)}},
		{Kind: block.KindHold, Result: block.ResultOK},
		{Kind: block.KindTransfer, Result: block.ResultInsufficientFunds},
	}}
	tip, second := newActivityEntry(0, 90_500), int64(100+len(log.seconds))
	for _, entry := range []*block.Entry{
		newActivityEntry(99_000, 100_000), newActivityEntry(second*1000-300, second*1000), newActivityEntry(second*1000+800, second*1000+900),
	} {
		log.addBlock(tip, entry, body)
		tip = entry
	}
	expected := &wire.ActivityReport{FirstSecond: 91, Seconds: []*wire.ActivitySecond{
		{Second: second, PaymentCount: 2, RejectionCount: 2, MaxLatencyMicros: 300_000, LatencySumMicros: 800_000},
	}}
	if actual := log.createReport(tip); !proto.Equal(actual, expected) {
		t.Errorf("the report is %v, expected %v", actual, expected)
	}
}

func BenchmarkActivityLogAddBlock(b *testing.B) {
	var log activityLog
	entry, body := newActivityEntry(1000, 1300), &block.Body{Operations: make([]block.Operation, 250)}
	for b.Loop() {
		log.addBlock(entry, entry, body)
	}
}
