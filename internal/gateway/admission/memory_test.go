package admission

import (
	"cmp"
	"maps"
	"net/http"
	"testing"

	"github.com/prometheus/client_golang/prometheus/promauto"
)

func TestLargestBatchOfSplitsFitsASmallNodeOneAtATime(t *testing.T) {
	const maxCreditCount = 524_288
	for memoryBytes := int64(48 << 20); memoryBytes < 256<<20; memoryBytes += 4 << 20 {
		controller := NewController(t.Context(), memoryBytes, promauto.With(nil))
		submitBatch := func(token string, creditCount int) (*Call, error) {
			ctx, call := controller.NewCall(t.Context())
			return call, cmp.Or(call.Admit(Token{Name: token}, ClassPayment, maps.All(http.Header{})),
				call.ReserveRequest(creditCount*8), ReserveElements(ctx, creditCount/64, creditCount, nil))
		}
		for range 2 {
			first, err := submitBatch("a", maxCreditCount)
			small, smallErr := submitBatch("b", 1024)
			if err != nil || smallErr != nil {
				t.Fatalf("with %d MiB the largest batch gets %v, and another token's small one %v", memoryBytes>>20, err, smallErr)
			}
			second, err := submitBatch("c", maxCreditCount)
			if err == nil && memoryBytes < 100<<20 {
				t.Fatalf("with %d MiB two largest batches are admitted at once, expected one", memoryBytes>>20)
			}
			first.End()
			second.End()
			small.End()
		}
	}
}

// docs/admission.md states these numbers. They are the peak on two of three nodes, with 3 s proofs and the fewest provers.
func TestBudgetOfSixGiBHoldsSevenSecondsOfSinglePayments(t *testing.T) {
	const callCount, headerBytes = 7 * 30_000, 600
	controller := NewController(t.Context(), 6<<30/4, promauto.With(nil))
	for index := range callCount {
		ctx, call := controller.NewCall(t.Context())
		if err := call.AdmitInline(Token{Name: "a"}, ClassPayment, headerBytes); err != nil {
			t.Fatalf("payment %d of %d is refused: %v", index, callCount, err)
		}
		AdjustOpenOperations(ctx, 1)
	}
	_, read := controller.NewCall(t.Context())
	if err := read.AdmitInline(Token{Name: "a"}, ClassLookup, headerBytes); err != nil {
		t.Errorf("a read beside %d payments is refused: %v", callCount, err)
	}
}
