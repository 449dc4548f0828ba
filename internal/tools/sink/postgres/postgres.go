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
	// maxConnectionCount is the number of backends that insert at once. One is limited by its cache misses in the accounts' indexes.
	maxConnectionCount = 4
	// tooManyConnections is the SQLSTATE of a role, database or server at its connection limit.
	tooManyConnections = "53300"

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
	if err := applyLibpqOptions(&config.Config); err != nil {
		return nil, err
	}
	if config.ConnectTimeout == 0 {
		config.ConnectTimeout = connectTimeout
	}
	config.RuntimeParams["client_encoding"] = "UTF8"
	return &Destination{config}, nil
}

type session struct {
	connections []*pgx.Conn
	id          uuid.UUID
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
	s := &session{connections: []*pgx.Conn{connection}, id: uuid.New()}
	err = runTransaction(ctx, connection, func(tx pgx.Tx) error {
		// SQL_ASCII stores any bytes.
		if encoding := connection.PgConn().ParameterStatus("server_encoding"); encoding != "UTF8" && encoding != "SQL_ASCII" {
			return sink.PermanentError{Cause: fmt.Errorf("the database has the encoding %s, expected UTF8: a reference may have any character", encoding)}
		}
		if err := createSchema(ctx, tx); err != nil {
			return err
		}
		// The lock waits for a commit whose outcome an earlier session did not learn. A later transaction of that one sees the new ID.
		if _, err := tx.Exec(ctx, `LOCK pollard_checkpoint IN SHARE ROW EXCLUSIVE MODE`); err != nil {
			return err
		}
		err := tx.QueryRow(ctx, `UPDATE pollard_checkpoint SET session = $1 RETURNING checkpoint, checkpoint::text`, s.id).Scan(&checkpoint, &s.checkpoint)
		if errors.Is(err, pgx.ErrNoRows) {
			return sink.PermanentError{Cause: errors.New("pollard_checkpoint has no row, so the position of pollard_events is unknown: use a new schema")}
		}
		return err
	})
	if err == nil {
		err = s.addConnections(ctx, d.config)
	}
	if err != nil {
		s.Close()
		return nil, checkpoint, err
	}
	return s, checkpoint, nil
}

// addConnections stops at maxConnectionCount, or at the server's limit.
func (s *session) addConnections(ctx context.Context, config *pgx.ConnConfig) error {
	for len(s.connections) < maxConnectionCount {
		connection, err := pgx.ConnectConfig(ctx, config)
		if serverError, isServerError := errors.AsType[*pgconn.PgError](err); isServerError && serverError.Code == tooManyConnections {
			break
		} else if err != nil {
			return classifyError(err)
		}
		s.connections = append(s.connections, connection)
	}
	return nil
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

func runTransaction(ctx context.Context, connection *pgx.Conn, run func(pgx.Tx) error) error {
	// The timeout releases the locks of a process that is paused between two statements.
	const begin = `BEGIN ISOLATION LEVEL READ COMMITTED; SET LOCAL idle_in_transaction_session_timeout = '10s'`
	return classifyError(pgx.BeginTxFunc(ctx, connection, pgx.TxOptions{BeginQuery: begin}, run))
}

func (s *session) Close() {
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	for _, connection := range s.connections {
		_ = connection.Close(ctx) // The server rolls back whatever is open.
	}
}

func classifyError(err error) error {
	serverError, isServerError := errors.AsType[*pgconn.PgError](err)
	if isServerError && slices.ContainsFunc(permanentClasses, func(class string) bool { return strings.HasPrefix(serverError.Code, class) }) {
		return sink.PermanentError{Cause: err}
	}
	return err
}
