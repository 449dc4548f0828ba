// Package sink copies the ledger's feed to a Destination, each event once. See journal/feed-sinks.md.
package sink

import (
	"context"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
)

// Destination stores events and the Checkpoint that follows them.
type Destination interface {
	// Open starts a session and returns the stored checkpoint, or the zero value. It first decides the open transaction of every
	// earlier session of any process, and makes that session's later commits fail.
	Open(ctx context.Context) (Session, Checkpoint, error)
}

// Session is the write access to a Destination. After any error, the caller only closes it.
type Session interface {
	// Commit stores all of transaction, or its events up to one of its Boundaries with that checkpoint, or nothing. After an
	// error, only the next Open shows which.
	Commit(ctx context.Context, transaction Transaction) error
	Close()
}

// Transaction is the unit of Session.Commit.
type Transaction struct {
	// Loss, if set, withdraws the stored events from its FromHeight on.
	Loss       *Loss
	Events     []Event
	Checkpoint Checkpoint
	// Boundaries are in ascending order. A transaction with a Loss has none.
	Boundaries []Boundary
}

// Boundary is the checkpoint that follows the first EventCount events of a Transaction.
type Boundary struct {
	EventCount int
	Checkpoint Checkpoint
}

// Event is an event of the feed, with the code of its accounts' asset.
type Event struct {
	*pollardv1.TransferEvent
	Asset string
}

// Checkpoint is the position of a sink. Destinations store it as JSON.
type Checkpoint struct {
	ChainID string `json:"chain_id"`
	// Epoch counts the sink processes that have started on the destination. Only the last one may write.
	Epoch uint64 `json:"epoch"`
	// Cursor is empty at the start and after a loss. The feed then continues above Height.
	Cursor string `json:"cursor"`
	// The destination covers the heights from FirstHeight to Height, and has no event above. Cursor may be above Height, past
	// blocks without events.
	FirstHeight uint64 `json:"first_height"`
	Height      uint64 `json:"height"`
	// Generation is the one to which Height belongs.
	Generation uint32 `json:"generation"`
	// AcceptedLosses has the name of each Loss of a shard's blocks whose events no longer stop the sink.
	AcceptedLosses []string `json:"accepted_losses,omitempty"`
}

// PermanentError is an error that no retry can remove. Run retries every other error of a Destination.
type PermanentError struct {
	Cause error
	// IsAccessError means that the destination has refused the login or a privilege. That ends only a start: later it may be maintenance.
	IsAccessError bool
}

func (e PermanentError) Error() string { return e.Cause.Error() }
func (e PermanentError) Unwrap() error { return e.Cause }
