package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/pollard-pay/pollard/internal/tools/sink"
)

// minPartEventCount keeps small transactions on one connection.
const minPartEventCount = 1024

var errCheckpointChanged = errors.New("pollard_checkpoint has changed outside this session")

// Commit implements sink.Session. Each part of transaction is a transaction of PostgreSQL with its own checkpoint. The parts insert
// concurrently and commit in order, so a reader always sees a prefix of the feed.
func (s *session) Commit(ctx context.Context, transaction sink.Transaction) error {
	waitForLast := func() error { return nil }
	for index, part := range splitTransaction(transaction, len(s.connections)) {
		waitForPrevious, nextMayStart := waitForLast, make(chan struct{})
		startNext := sync.OnceFunc(func() { close(nextMayStart) })
		waitForPart := sync.OnceValue(func() error {
			defer startNext()
			err := s.commitPart(ctx, s.connections[index], part, startNext, waitForPrevious)
			return cmp.Or(waitForPrevious(), err)
		})
		go func() { _ = waitForPart() }() // The last part returns the first error.
		<-nextMayStart
		waitForLast = waitForPart
	}
	return waitForLast()
}

// splitTransaction returns at most maxCount parts of similar size, which end at boundaries.
func splitTransaction(transaction sink.Transaction, maxCount int) (parts []sink.Transaction) {
	start, eventCount := 0, len(transaction.Events)
	for index, boundary := range transaction.Boundaries {
		end, nextEnd := boundary.EventCount, eventCount
		if index+1 < len(transaction.Boundaries) {
			nextEnd = transaction.Boundaries[index+1].EventCount
		}
		remainingCount := maxCount - len(parts)
		idealEnd := start + (eventCount-start)/remainingCount
		if remainingCount > 1 && min(end-start, eventCount-end) >= minPartEventCount && idealEnd-end <= nextEnd-idealEnd {
			parts, start = append(parts, sink.Transaction{Events: transaction.Events[start:end], Checkpoint: boundary.Checkpoint}), end
		}
	}
	transaction.Events, transaction.Boundaries = transaction.Events[start:], nil
	return append(parts, transaction)
}

// commitPart calls startNext once it has its locks, and a pooler's connection: it must never wait for a part that waits for it.
func (s *session) commitPart(ctx context.Context, connection *pgx.Conn, part sink.Transaction, startNext func(), waitForPrevious func() error) error {
	return runTransaction(ctx, connection, func(tx pgx.Tx) error {
		// terminateWriters finds the transaction by the first lock.
		if _, err := tx.Exec(ctx, `LOCK pollard_checkpoint, pollard_events IN ROW EXCLUSIVE MODE`); err != nil {
			return err
		}
		var hasTriggers bool
		err := tx.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'pollard_events'::regclass) FROM pollard_checkpoint WHERE session = $1`, s.id).Scan(&hasTriggers)
		if err != nil {
			return explainMissingRow(err)
		}
		if !hasTriggers { // A user's trigger sees the events in order.
			startNext()
		}
		if part.Loss != nil {
			err = removeEvents(ctx, tx, part.Loss)
		} else {
			err = copyEvents(ctx, tx, part.Events)
		}
		if err := cmp.Or(err, waitForPrevious()); err != nil {
			return err
		}
		// The checkpoint differs if a connection pooler has moved to a standby that lacks the last commits.
		return explainMissingRow(tx.QueryRow(ctx, `UPDATE pollard_checkpoint SET checkpoint = $1 WHERE session = $2 AND checkpoint::text = $3 RETURNING checkpoint::text`,
			part.Checkpoint, s.id, s.checkpoint).Scan(&s.checkpoint))
	})
}

func explainMissingRow(err error) error {
	if errors.Is(err, pgx.ErrNoRows) {
		return errCheckpointChanged
	}
	return err
}

func removeEvents(ctx context.Context, tx pgx.Tx, loss *sink.Loss) error {
	_, err := tx.Exec(ctx, fmt.Sprintf(`WITH removed AS (DELETE FROM pollard_events WHERE height >= $1 RETURNING *)
		INSERT INTO pollard_removed_events (loss, %[1]s) SELECT $2, %[1]s FROM removed`, strings.Join(listColumnNames(), ", ")), loss.FromHeight, loss.Name)
	return err
}

func copyEvents(ctx context.Context, tx pgx.Tx, events []sink.Event) error {
	if len(events) == 0 {
		return nil
	}
	row := make([]any, len(columns))
	_, err := tx.CopyFrom(ctx, pgx.Identifier{"pollard_events"}, listColumnNames(), pgx.CopyFromSlice(len(events), func(eventIndex int) ([]any, error) {
		for index, column := range columns {
			row[index] = column.getValue(events[eventIndex])
		}
		return row, nil
	}))
	return err
}
