package admission

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pollard-pay/pollard/test/knownbug"
)

func TestKnownBugLargestBatchOfSplitsFitsAnIdleSmallNode(t *testing.T) {
	submitBatch := func(memoryBytes int64, creditCount int) error {
		_, call := NewController(t.Context(), memoryBytes, promauto.With(nil)).NewCall(t.Context())
		defer call.End()
		err := cmp.Or(call.Admit(Token{}, ClassPayment, maps.All(http.Header{})), call.ReserveRequest(MaxRequestBytes))
		return cmp.Or(err, call.reserve(MaxBatchSize*ElementBytes+int64(creditCount)*nestedElementBytes))
	}
	const smallMemoryBytes, maxCreditCount = 48 << 20, 524_288
	if err := cmp.Or(submitBatch(smallMemoryBytes, 0), submitBatch(128<<20, maxCreditCount)); err != nil {
		t.Fatalf("without credits, or with 128 MiB: %v", err)
	}
	knownbug.ExpectFailure(t, "retry later", submitBatch(smallMemoryBytes, maxCreditCount))
}

func TestStepInLoadIsAdmittedByAnIdleNode(t *testing.T) {
	p := newIdlePolicy()
	var err error
	for elapsed := time.Duration(0); elapsed < 20*time.Second; elapsed += time.Millisecond {
		p.AdmitOperations(testStart.Add(elapsed), Token{Name: "other"}, 1, keepPrefix)
		if decision := p.AdmitOperations(testStart.Add(elapsed), Token{}, 80, keepPrefix); decision.Count == 0 {
			err = fmt.Errorf("refused as %s until %s after the step", decision.Cause, elapsed)
		}
	}
	knownbug.ExpectFailure(t, "refused as surge", err)
}
