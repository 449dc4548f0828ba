package loadgen

import (
	"errors"
	"maps"
	"strconv"
	"strings"
	"testing"
	"time"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/test/fakeledger"
)

func TestEachFailedReadHasACause(t *testing.T) {
	t.Parallel()
	runForEachProtocol(t, func(t *testing.T, newOptions func(*fakeledger.Cluster) Options) {
		var lookupCount int64
		options := newOptions(fakeledger.StartSingleNode(t, fakeledger.Hooks{
			Lookup: func(key *pollardv1.TransferKey, _ *pollardv1.Receipt) *pollardv1.Receipt {
				lookupCount++
				return &pollardv1.Receipt{Id: key.GetId(), From: key.GetFrom()}
			},
		}))
		options.Rate, options.ReadRate, options.Warmup = 200, 200, 2*time.Second
		report := runToReport(t, options)
		expected := causeCounts{causeUnknownReceipt: report.FailedReadCount}
		if report.FailedReadCount == 0 || report.FailedReadCount > lookupCount || !maps.Equal(report.ReadFailures, expected) ||
			!strings.Contains(report.String(), causeUnknownReceipt) {
			t.Errorf("expected the causes %v after %d lookups:\n%s", expected, lookupCount, report)
		}
	})
}

func TestCausesAreBoundedAndIgnoreNumbers(t *testing.T) {
	t.Parallel()
	counts := causeCounts{}
	for index := range 2 * maxCauseCount {
		counts.addCause(describeCause(errors.New("shard "+strconv.Itoa(index)+" has no leader")), 1)
		counts.addCause(strings.Repeat("x", index+1), 1)
	}
	if len(counts) != maxCauseCount+1 || counts["shard N has no leader"] != 2*maxCauseCount || counts[otherCause] != maxCauseCount+1 {
		t.Errorf("got %d causes, expected %d with no count lost: %v", len(counts), maxCauseCount+1, counts.formatLines()[:2])
	}
}
