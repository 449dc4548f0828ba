package sinktest

import (
	"reflect"
	"slices"
	"testing"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/tools/sink"
)

// CheckDestination tests the promises of sink.Destination on a new server.
func CheckDestination(t *testing.T, server Server) {
	destination := server.NewDestination(t)
	reopen := func(expected sink.Checkpoint) sink.Session {
		t.Helper()
		session, checkpoint := OpenSession(t, destination)
		if !reflect.DeepEqual(checkpoint, expected) {
			t.Fatalf("the checkpoint is %+v, expected %+v", checkpoint, expected)
		}
		return session
	}
	older, kept, withdrawn := reopen(sink.Checkpoint{}), NewExtremeEvents(1), slices.Concat(NewPayments(2, 50), NewPayments(3, 3000))
	transaction := NewTransaction(slices.Concat(kept, withdrawn)...)
	RequireNoError(t, older.Commit(t.Context(), transaction))
	RequireNoError(t, server.CompareEvents(t.Context(), slices.Concat(kept, withdrawn)))

	newer := reopen(transaction.Checkpoint)
	if err := older.Commit(t.Context(), NewTransaction(NewPayments(4, 5)...)); err == nil {
		t.Fatal("the older session has committed after the newer one was opened")
	}
	rewind := sink.Transaction{Loss: &sink.Loss{Name: "shard-0-2", FromHeight: 2}, Checkpoint: NewTransaction(kept...).Checkpoint}
	rewind.Checkpoint.AcceptedLosses = []string{"shard-0-2"}
	RequireNoError(t, newer.Commit(t.Context(), rewind))
	replacement := slices.Concat(NewPayments(2, 5), NewPayments(5, 5))
	RequireNoError(t, reopen(rewind.Checkpoint).Commit(t.Context(), NewTransaction(replacement...)))
	RequireNoError(t, server.CompareEvents(t.Context(), slices.Concat(kept, replacement)))
}

// MeasureDestination commits b.N full batches, and reports the rate without the time that generates them.
func MeasureDestination(b *testing.B, server Server) {
	const batchEventCount, blockEventCount = 32_768, 4096
	session, _ := OpenSession(b, server.NewDestination(b))
	b.ReportAllocs()
	for height := uint64(1); b.Loop(); {
		b.StopTimer()
		var events []*pollardv1.TransferEvent
		for ; len(events) < batchEventCount; height++ {
			events = append(events, NewPayments(height, blockEventCount)...)
		}
		transaction := NewTransaction(events...)
		b.StartTimer()
		RequireNoError(b, session.Commit(b.Context(), transaction))
	}
	b.ReportMetric(float64(b.N*batchEventCount)/b.Elapsed().Seconds(), "events/s")
}
