package block

import (
	"fmt"
	"slices"
	"testing"
)

// BenchmarkOperationsRoot hashes 100 operations. Format 2 has no payee trees, and 0 legs is a plain transfer.
func BenchmarkOperationsRoot(b *testing.B) {
	for _, legCount := range []int{0, 2, MaxLegs} {
		operation := Operation{ID: OperationID{1}, From: 1, Amount: 1000}
		if legCount > 0 {
			operation.Details = new(Details)
		}
		for index := range legCount {
			operation.Details.Legs = append(operation.Details.Legs, Leg{To: AccountID(1_000_000 + index), Amount: 1000})
		}
		for _, format := range []Format{Format2, Format3} {
			b.Run(fmt.Sprintf("legs=%d/format=%s", legCount, format), func(b *testing.B) {
				body := &Body{Format: format, Salt: Salt{1}, Operations: slices.Repeat([]Operation{operation}, 100)}
				b.ReportAllocs()
				for b.Loop() {
					ComputeOperationsRoot(body)
				}
			})
		}
	}
}
