// Package sinktest has the servers, readers and events with which sinks are tested.
package sinktest

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/google/uuid"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/tools/sink"
)

const (
	// Password is that of every test server's user.
	Password = "secret-4f9c"
	// timeout only detects a hang.
	timeout = 3 * time.Minute
)

// Server is a running database or broker.
type Server interface {
	// ListArguments returns the subcommand of `pollard sink` and its flags.
	ListArguments() []string
	NewDestination(t testing.TB) sink.Destination
	// CompareEvents returns an error unless the events up to the last one's height are exactly expected, as a consumer sees them.
	CompareEvents(ctx context.Context, expected []*pollardv1.TransferEvent) error
	// InjectFault crashes the server, or breaks its connections.
	InjectFault(t testing.TB)
}

// RequireNoError fails the test if err is not nil.
func RequireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// RequirePermanentError fails the test unless err is a sink.PermanentError.
func RequirePermanentError(t testing.TB, err error) {
	t.Helper()
	if !errors.As(err, new(sink.PermanentError)) {
		t.Fatalf("the error is %v, expected a permanent one", err)
	}
}

func compareLists(actual, expected []*pollardv1.TransferEvent) error {
	for index := range min(len(actual), len(expected)) {
		if !proto.Equal(actual[index], expected[index]) {
			return fmt.Errorf("event %d is {%v}, expected {%v}", index, actual[index], expected[index])
		}
	}
	if len(actual) != len(expected) {
		return fmt.Errorf("there are %d events, expected %d", len(actual), len(expected))
	}
	return nil
}

// OpenSession opens a session until the end of the test.
func OpenSession(t testing.TB, destination sink.Destination) (sink.Session, sink.Checkpoint) {
	t.Helper()
	session, checkpoint, err := destination.Open(t.Context())
	RequireNoError(t, err)
	t.Cleanup(session.Close)
	return session, checkpoint
}

// NewTransaction returns a transaction whose checkpoint follows events, with a boundary after each earlier block.
func NewTransaction(events ...*pollardv1.TransferEvent) sink.Transaction {
	transaction := sink.Transaction{Checkpoint: sink.Checkpoint{ChainID: "chain", Epoch: 1, FirstHeight: 1}}
	for index, event := range events {
		if index > 0 && event.GetHeight() != transaction.Checkpoint.Height {
			transaction.Boundaries = append(transaction.Boundaries, sink.Boundary{EventCount: index, Checkpoint: transaction.Checkpoint})
		}
		transaction.Events = append(transaction.Events, sink.Event{TransferEvent: event, Asset: "PHP"})
		transaction.Checkpoint.Height, transaction.Checkpoint.Cursor = event.GetHeight(), fmt.Sprint("cursor-", event.GetHeight())
	}
	return transaction
}

// NewPayments returns a block of payments among a million accounts. One in five pays one of ten merchants, with an external ID.
func NewPayments(height uint64, count int) (events []*pollardv1.TransferEvent) {
	orderedAt := timestamppb.New(time.Now().Truncate(time.Microsecond))
	for position := range uint32(count) {
		transfer := &pollardv1.Transfer{
			Id: uuid.Must(uuid.NewV7()).String(), From: 11 + rand.Uint64N(1e6), To: 11 + rand.Uint64N(1e6), Amount: 1 + rand.Uint64N(1e6),
			Reference: fmt.Sprint("payment ", rand.Uint32()),
		}
		if position%5 == 0 {
			transfer.To, transfer.ExternalId = 1+rand.Uint64N(10), fmt.Sprint("order-", rand.Uint32())
		}
		events = append(events, &pollardv1.TransferEvent{Height: height, Position: position, Time: orderedAt, Status: pollardv1.Status_STATUS_FINAL, Transfer: transfer, Caller: "backend"})
	}
	return events
}

// NewExtremeEvents returns a block in which every field is set, with the values that a destination could round or refuse.
func NewExtremeEvents(height uint64) []*pollardv1.TransferEvent {
	events := NewPayments(height, 7)
	events[0].Transfer, events[0].Caller = &pollardv1.Transfer{Kind: pollardv1.Kind_KIND_LOST_BLOCKS}, ""
	events[0].Loss = &pollardv1.LossEvent{Shard: 3, FirstHeight: height}
	events[1].Transfer.Reference = "NUL \x00, \"quotes\", \\N and 中文\n"
	events[2].Transfer.Reference = "invalid \xff\xfe UTF-8"
	events[3].Transfer.To = events[3].GetTransfer().GetFrom()
	events[4].Status, events[4].Reason = pollardv1.Status_STATUS_REJECTED, "unknown_account"
	events[4].Account, events[4].AccountCode, events[4].Cause, events[4].EscrowAccount = 1<<53-1, new(uint32(0)), new(uint32(7)), new(uint64(1<<40))
	events[4].Transfer = &pollardv1.Transfer{
		Id: uuid.NewString(), From: 1, To: math.MaxUint64, Amount: math.MaxUint64, Kind: pollardv1.Kind_KIND_CAPTURE, ExpiresAt: events[4].GetTime(),
		Credits: []*pollardv1.Credit{{To: 2, Amount: math.MaxUint64}, {To: math.MaxUint64 - 1, Amount: 1<<53 + 1}, {To: 2, Amount: 1}},
		HoldId:  uuid.NewString(), PaymentId: uuid.NewString(), Linked: true, Force: true, Refunder: 2, WholeHold: new(true), Code: math.MaxUint16,
		ExternalId: "'; DROP TABLE pollard_events; --", Counterparty: new(uint64(5)), KeepOpen: new(true), UpTo: new(true),
	}
	events[6].Transfer = &pollardv1.Transfer{Id: uuid.NewString(), Kind: pollardv1.Kind_KIND_RESERVE_REFERENCE, Reference: "no account"}
	transfer := events[5].GetTransfer()
	transfer.Kind, transfer.Reference = pollardv1.Kind_KIND_SET_LIMITS, "old \x00 \xff"
	events[5].Limits = &pollardv1.LimitChange{
		Id: transfer.GetId(), Account: transfer.GetFrom(), Reference: transfer.GetReference(), OverdraftLimit: new(uint64(0)), MaxBalance: new(uint64(math.MaxUint64)),
		RemoveDailyDebitLimit: true,
	}
	return events
}

func setReference(event *pollardv1.TransferEvent, reference []byte) {
	event.Transfer.Reference = string(reference)
	if event.GetLimits() != nil {
		event.Limits.Reference = string(reference)
	}
}
