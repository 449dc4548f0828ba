package postgres

import (
	"context"
	_ "embed"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pollard-pay/pollard/internal/tools/sink"
)

var (
	//go:embed schema.sql
	schema string
	//go:embed entries.sql
	entriesFunction string
)

// terminateWriters ends an open transaction of an earlier sink, if this role may. If that process is paused or cut off during its
// COPY, no timeout of the server would release its lock.
const terminateWriters = `SELECT pg_terminate_backend(pid) FROM pg_locks JOIN pg_stat_activity USING (pid) JOIN pg_roles holder ON holder.oid = usesysid
	WHERE relation = to_regclass('pollard_checkpoint') AND database = datid AND datname = current_database()
		AND mode = 'RowExclusiveLock' AND pid <> pg_backend_pid()
		AND (pg_has_role(usesysid, 'USAGE') OR pg_has_role('pg_signal_backend', 'USAGE'))
		AND (NOT holder.rolsuper OR (SELECT rolsuper FROM pg_roles WHERE rolname = current_user))`

// needsEntriesFunction selects whether pollard_entries must be created again. It may be missing, or name another schema after a
// restore. That of release 5 is bound to one table: it is replaced by its owner, and by anyone if that is no longer pollard_events.
const needsEntriesFunction = `SELECT CASE
		WHEN p.oid IS NULL THEN has_schema_privilege(current_schema(), 'CREATE')
		WHEN p.prosqlbody IS NULL THEN strpos(p.prosrc, ' ' || quote_ident(current_schema()) || '.pollard_events ') = 0
		ELSE pg_has_role(p.proowner, 'USAGE') AND has_schema_privilege(current_schema(), 'CREATE')
			OR NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = p.oid AND refobjid = 'pollard_events'::regclass)
	END, quote_ident(current_schema())
	FROM to_regprocedure(quote_ident(current_schema()) || '.pollard_entries(bigint)') AS id LEFT JOIN pg_proc p ON p.oid = id`

// selectRenamedSchemas lists those whose pollard_entries would read this sink's table instead of their own, because they have had its schema's name.
const selectRenamedSchemas = `SELECT pronamespace::regnamespace::text FROM pg_proc JOIN pg_class ON relnamespace = pronamespace
	WHERE proname = 'pollard_entries' AND relname = 'pollard_events' AND pronamespace <> quote_ident(current_schema())::regnamespace
		AND strpos(prosrc, ' ' || quote_ident(current_schema()) || '.pollard_events ') > 0`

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

// checkEvents refuses a table in which the events after checkpoint would be stored twice, as after a failed restore.
func checkEvents(ctx context.Context, tx pgx.Tx, checkpoint sink.Checkpoint) error {
	const remedy = "restore the sink's three tables from one dump, with pg_restore --clean --single-transaction"
	var hasKey bool
	if err := tx.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_index WHERE indrelid = 'pollard_events'::regclass AND indisunique)`).Scan(&hasKey); err != nil {
		return err
	} else if !hasKey {
		return sink.PermanentError{Cause: errors.New("pollard_events has lost its primary key, so it may have an event twice: " + remedy)}
	}
	var lastHeight uint64
	if err := tx.QueryRow(ctx, `SELECT coalesce(max(height), 0) FROM pollard_events`).Scan(&lastHeight); err != nil || lastHeight <= checkpoint.Height {
		return err
	}
	return sink.PermanentError{Cause: fmt.Errorf("pollard_events has height %d, but pollard_checkpoint only %d: %s", lastHeight, checkpoint.Height, remedy)}
}

func updateEntriesFunction(ctx context.Context, tx pgx.Tx) error {
	rows, _ := tx.Query(ctx, selectRenamedSchemas) // CollectRows returns the error.
	renamedSchemas, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return err
	}
	for _, renamed := range renamedSchemas {
		if _, err := tx.Exec(ctx, fmt.Sprintf(entriesFunction, renamed)); err != nil {
			return fmt.Errorf("%s.pollard_entries would read this sink's table, so drop it or let this role replace it: %w", renamed, err)
		}
	}
	var isNeeded bool
	var schemaName string
	if err := tx.QueryRow(ctx, needsEntriesFunction).Scan(&isNeeded, &schemaName); err != nil || !isNeeded {
		return err
	}
	_, err = tx.Exec(ctx, fmt.Sprintf(entriesFunction, schemaName))
	return err
}
