// Package postgres is the sink.Destination of the table pollard_events.
package postgres

import (
	"context"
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
)

var (
	// permanentClasses are the SQLSTATE classes of unsupported features, invalid data and violated constraints.
	permanentClasses = []string{"0A", "22", "23"}
	// accessClasses are those of failed authentication, a missing database or schema, and missing privileges or objects.
	accessClasses = []string{"28", "3D", "3F", "42"}
)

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
	// A pooler in transaction mode shares its connections, and with them the names of prepared statements.
	config.DefaultQueryExecMode = pgx.QueryExecModeCacheDescribe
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
		} else if err != nil {
			return err
		}
		if err := checkEvents(ctx, tx, checkpoint); err != nil {
			return err
		}
		return updateEntriesFunction(ctx, tx)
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
	if !isServerError {
		return err
	}
	hasClass := func(class string) bool { return strings.HasPrefix(serverError.Code, class) }
	if isAccessError := slices.ContainsFunc(accessClasses, hasClass); isAccessError || slices.ContainsFunc(permanentClasses, hasClass) {
		return sink.PermanentError{Cause: err, IsAccessError: isAccessError}
	}
	return err
}
