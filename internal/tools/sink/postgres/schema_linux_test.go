package postgres_test

import (
	"errors"
	"strings"
	"testing"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/tools/sink"
	"github.com/pollard-pay/pollard/internal/tools/sink/postgres"
	"github.com/pollard-pay/pollard/internal/tools/sink/sinktest"
)

// commitPayment opens a session, and commits a payment of 5 to account 2.
func commitPayment(t *testing.T, destination sink.Destination, height uint64) {
	session, _ := sinktest.OpenSession(t, destination)
	events := sinktest.NewPayments(height, 1)
	events[0].Transfer = &pollardv1.Transfer{From: 1, To: 2, Amount: 5}
	sinktest.RequireNoError(t, session.Commit(t.Context(), sinktest.NewTransaction(events...)))
}

func TestOpenRefusesTablesThatWouldRepeatEvents(t *testing.T) {
	t.Parallel()
	server := sinktest.StartPostgres(t)
	commitPayment(t, server.NewDestination(t), 2)
	for _, statement := range []string{
		`UPDATE pollard_checkpoint SET checkpoint = '{"height": 1}'`,
		`UPDATE pollard_checkpoint SET checkpoint = '{"height": 2}'; ALTER TABLE pollard_events DROP CONSTRAINT pollard_events_pkey`,
	} {
		executeSQL(t, server, statement)
		_, _, err := server.NewDestination(t).Open(t.Context())
		sinktest.RequirePermanentError(t, err)
	}
}

func TestEntriesReadTheTableThatTheSinkWrites(t *testing.T) {
	t.Parallel()
	const (
		partition = `ALTER TABLE pollard_events RENAME TO first_events;
			CREATE TABLE pollard_events (LIKE first_events INCLUDING ALL) PARTITION BY RANGE (height);
			ALTER TABLE pollard_events ATTACH PARTITION first_events FOR VALUES FROM (0) TO (2);
			CREATE TABLE later_events PARTITION OF pollard_events DEFAULT`
		// Release 5 bound the function to the table in this way.
		bindFunction = `DO $$ BEGIN EXECUTE regexp_replace(pg_get_functiondef('pollard_entries'::regproc),
			'AS \$function\$(.*)\$function\$', 'BEGIN ATOMIC \1 END'); END $$;`
	)
	for name, statements := range map[string]string{"partitioned": partition, "release 5": bindFunction + partition, "dropped": `DROP FUNCTION pollard_entries`} {
		t.Run(name, func(t *testing.T) {
			server := sinktest.StartPostgres(t)
			commitPayment(t, server.NewDestination(t), 1)
			executeSQL(t, server, statements)
			commitPayment(t, server.NewDestination(t), 2)
			requireText(t, server, `SELECT sum(amount)::text FROM pollard_entries(2)`, "10")
			executeSQL(t, server, `DROP TABLE pollard_events`) // pg_restore --clean does this.
		})
	}
}

func TestEntriesOfARenamedSchemaReadItsOwnTable(t *testing.T) {
	t.Parallel()
	server := sinktest.StartPostgres(t)
	commitPayment(t, server.NewDestination(t), 1)
	executeSQL(t, server, `ALTER SCHEMA public RENAME TO "Retired"; CREATE SCHEMA public`)
	commitPayment(t, server.NewDestination(t), 1)
	commitPayment(t, server.NewDestination(t), 2)
	requireText(t, server, `SELECT sum(amount)::text FROM "Retired".pollard_entries(2)`, "5")
	requireText(t, server, `SELECT sum(amount)::text FROM pollard_entries(2)`, "10")
}

func TestOpenEndsTheTransactionOfAnotherRole(t *testing.T) {
	t.Parallel()
	server := sinktest.StartPostgres(t)
	executeSQL(t, server, `CREATE ROLE owner IN ROLE pg_signal_backend; GRANT ALL ON SCHEMA public TO owner;
		CREATE ROLE first LOGIN PASSWORD '`+sinktest.Password+`' IN ROLE owner; ALTER ROLE first SET role = owner;
		CREATE ROLE second LOGIN PASSWORD '`+sinktest.Password+`' IN ROLE owner; ALTER ROLE second SET role = owner`)
	first, second := *server, *server
	first.URL, second.URL = strings.Replace(server.URL, "wallet", "first", 1), strings.Replace(server.URL, "wallet", "second", 1)
	commitPayment(t, first.NewDestination(t), 1)
	paused := first.Connect(t)
	_, err := paused.Exec(t.Context(), `BEGIN; LOCK pollard_checkpoint IN ROW EXCLUSIVE MODE`)
	sinktest.RequireNoError(t, err)
	commitPayment(t, second.NewDestination(t), 2)
}

// A pooler in transaction mode passes a server's connection on to the next sink.
func TestSessionNamesNoPreparedStatement(t *testing.T) {
	t.Parallel()
	server := sinktest.StartPostgres(t)
	commitPayment(t, server.NewDestination(t), 1)
	executeSQL(t, server, `CREATE TABLE statements (name text);
		CREATE FUNCTION list_statements() RETURNS trigger LANGUAGE plpgsql AS $$
			BEGIN INSERT INTO statements SELECT name FROM pg_prepared_statements; RETURN NULL; END $$;
		CREATE TRIGGER list_statements AFTER UPDATE ON pollard_checkpoint EXECUTE FUNCTION list_statements()`)
	commitPayment(t, server.NewDestination(t), 2)
	requireText(t, server, `SELECT count(*)::text FROM statements`, "0")
}

func TestRefusedLoginIsAnAccessError(t *testing.T) {
	t.Parallel()
	destination, err := postgres.New(strings.Replace(sinktest.StartPostgres(t).URL, "wallet", "nobody", 1))
	sinktest.RequireNoError(t, err)
	_, _, err = destination.Open(t.Context())
	if permanent, _ := errors.AsType[sink.PermanentError](err); !permanent.IsAccessError {
		t.Errorf("the error is %v, expected an access error", err)
	}
}
