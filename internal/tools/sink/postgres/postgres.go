// Package postgres is the sink.Destination of the table pollard_events.
package postgres

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/google/uuid"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pollard-pay/pollard/internal/tools/sink"
)

const (
	connectTimeout = 10 * time.Second
	closeTimeout   = time.Second

	// terminateWriters ends an open transaction of an earlier sink. If that process is paused or cut off during its COPY, no
	// timeout of the server would release its lock.
	terminateWriters = `SELECT pg_terminate_backend(pid) FROM pg_locks JOIN pg_stat_activity USING (pid)
		WHERE relation = to_regclass('pollard_checkpoint') AND database = datid AND datname = current_database()
			AND mode = 'RowExclusiveLock' AND usename = session_user AND pid <> pg_backend_pid()`
)

//go:embed schema.sql
var schema string

// permanentClasses are the SQLSTATE classes of unsupported features, invalid data, violated constraints, failed authentication,
// a missing database or schema, and missing privileges or objects.
var permanentClasses = []string{"0A", "22", "23", "28", "3D", "3F", "42"}

// Destination is a database. Its tables are in the first schema of the connection's search_path.
type Destination struct{ config *pgx.ConnConfig }

// New takes a connection string of libpq, and reads the PG* environment variables and ~/.pgpass as that does.
func New(url string) (*Destination, error) {
	config, err := pgx.ParseConfig(url)
	if err != nil {
		// pgx quotes the string, and cannot find the password in a malformed one.
		return nil, errors.New("--url is invalid, or names a file that cannot be read: expected postgres://USER:PASSWORD@HOST:PORT/DATABASE?OPTION=VALUE, " +
			"with each special character of the password percent-encoded")
	}
	if config.ConnectTimeout == 0 {
		config.ConnectTimeout = connectTimeout
	}
	config.RuntimeParams["client_encoding"] = "UTF8"
	return &Destination{config}, nil
}

type session struct {
	connection *pgx.Conn
	id         uuid.UUID
	// checkpoint is the stored JSON.
	checkpoint string
}

// Open implements sink.Destination. It creates the tables unless the first schema has pollard_checkpoint.
func (d *Destination) Open(ctx context.Context) (sink.Session, sink.Checkpoint, error) {
	var checkpoint sink.Checkpoint
	connection, err := pgx.ConnectConfig(ctx, d.config)
	if err != nil {
		return nil, checkpoint, classifyError(err)
	}
	s := &session{connection: connection, id: uuid.New()}
	err = s.runTransaction(ctx, func(tx pgx.Tx) error {
		// SQL_ASCII stores any bytes.
		if encoding := connection.PgConn().ParameterStatus("server_encoding"); encoding != "UTF8" && encoding != "SQL_ASCII" {
			return sink.PermanentError{Cause: fmt.Errorf("the database has the encoding %s, expected UTF8: a reference may have any character", encoding)}
		}
		if err := createSchema(ctx, tx); err != nil {
			return err
		}
		// The row lock waits for a commit whose outcome an earlier session did not learn.
		err := tx.QueryRow(ctx, `UPDATE pollard_checkpoint SET session = $1 RETURNING checkpoint, checkpoint::text`, s.id).Scan(&checkpoint, &s.checkpoint)
		if errors.Is(err, pgx.ErrNoRows) {
			return sink.PermanentError{Cause: errors.New("pollard_checkpoint has no row, so the position of pollard_events is unknown: use a new schema")}
		}
		return err
	})
	if err != nil {
		s.Close()
		return nil, checkpoint, err
	}
	return s, checkpoint, nil
}

// createSchema also ends the open transactions of earlier sessions.
func createSchema(ctx context.Context, tx pgx.Tx) error {
	if _, err := tx.Exec(ctx, `SELECT pg_advisory_xact_lock(hashtext('pollard_checkpoint'))`); err != nil {
		return err
	}
	// An unqualified name would also find the tables of another sink, in a later schema of search_path.
	var exists bool
	if err := tx.QueryRow(ctx, `SELECT to_regclass(quote_ident(current_schema()) || '.pollard_checkpoint') IS NOT NULL`).Scan(&exists); err != nil {
		return err
	}
	statement := schema
	if exists {
		statement = terminateWriters
	}
	_, err := tx.Exec(ctx, statement)
	return err
}

func (s *session) Commit(ctx context.Context, transaction sink.Transaction) error {
	return s.runTransaction(ctx, func(tx pgx.Tx) error {
		// The checkpoint differs if a connection pooler has moved to a standby that lacks the last commits.
		err := tx.QueryRow(ctx, `UPDATE pollard_checkpoint SET checkpoint = $1 WHERE session = $2 AND checkpoint::text = $3 RETURNING checkpoint::text`,
			transaction.Checkpoint, s.id, s.checkpoint).Scan(&s.checkpoint)
		if errors.Is(err, pgx.ErrNoRows) {
			return errors.New("pollard_checkpoint has changed outside this session")
		} else if err != nil {
			return err
		}
		if transaction.Loss != nil {
			return removeEvents(ctx, tx, transaction.Loss)
		}
		return copyEvents(ctx, tx, transaction.Events)
	})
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

func (s *session) runTransaction(ctx context.Context, run func(pgx.Tx) error) error {
	// The timeout releases the locks of a process that is paused between two statements.
	const begin = `BEGIN ISOLATION LEVEL READ COMMITTED; SET LOCAL idle_in_transaction_session_timeout = '10s'`
	return classifyError(pgx.BeginTxFunc(ctx, s.connection, pgx.TxOptions{BeginQuery: begin}, run))
}

func (s *session) Close() {
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	_ = s.connection.Close(ctx) // The server rolls back whatever is open.
}

func classifyError(err error) error {
	serverError, isServerError := errors.AsType[*pgconn.PgError](err)
	if isServerError && slices.ContainsFunc(permanentClasses, func(class string) bool { return strings.HasPrefix(serverError.Code, class) }) {
		return sink.PermanentError{Cause: err}
	}
	return err
}
