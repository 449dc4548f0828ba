package postgres_test

import (
	"context"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/tools/sink"
	"github.com/pollard-pay/pollard/internal/tools/sink/postgres"
	"github.com/pollard-pay/pollard/internal/tools/sink/sinktest"
)

// partEventCount is large enough that each block of newFourBlocks gets a connection.
const partEventCount = 1100

func newFourBlocks() (events []*pollardv1.TransferEvent) {
	for height := range uint64(4) {
		events = append(events, sinktest.NewPayments(height+1, partEventCount)...)
	}
	return events
}

func executeSQL(t *testing.T, server *sinktest.Postgres, statements string) {
	t.Helper()
	_, err := server.Connect(t).Exec(t.Context(), statements)
	sinktest.RequireNoError(t, err)
}

func requireText(t *testing.T, server *sinktest.Postgres, query, expected string) {
	t.Helper()
	if actual := server.QueryTexts(t, query); !slices.Equal(actual, []string{expected}) {
		t.Fatalf("%s gives %q, expected %q", query, actual, expected)
	}
}

func TestFailedPartLeavesAPrefixWithItsCheckpoint(t *testing.T) {
	t.Parallel()
	server, events := sinktest.StartPostgres(t), newFourBlocks()
	session, _ := sinktest.OpenSession(t, server.NewDestination(t))
	executeSQL(t, server, `ALTER TABLE pollard_events ADD CONSTRAINT fault CHECK (height <> 3)`)
	sinktest.RequirePermanentError(t, session.Commit(t.Context(), sinktest.NewTransaction(events...)))
	requireText(t, server, `SELECT count(*) || ' ' || max(height) FROM pollard_events`, "2200 2")
	executeSQL(t, server, `ALTER TABLE pollard_events DROP CONSTRAINT fault`)
	session, checkpoint := sinktest.OpenSession(t, server.NewDestination(t))
	if expected := sinktest.NewTransaction(events[:2*partEventCount]...).Checkpoint; !reflect.DeepEqual(checkpoint, expected) {
		t.Fatalf("the checkpoint is %+v, expected %+v", checkpoint, expected)
	}
	sinktest.RequireNoError(t, session.Commit(t.Context(), sinktest.NewTransaction(events[2*partEventCount:]...)))
	sinktest.RequireNoError(t, server.CompareEvents(t.Context(), events))
}

func TestLaterPartsWaitForTheFirstAndOpenEndsAll(t *testing.T) {
	t.Parallel()
	server, events := sinktest.StartPostgres(t), newFourBlocks()
	older, _ := sinktest.OpenSession(t, server.NewDestination(t))
	// An uncommitted row with the first event's key blocks the first part.
	blocker := server.Connect(t)
	_, err := blocker.Exec(t.Context(), `BEGIN; INSERT INTO pollard_events (height, position, time, kind, status, amount, code, linked, force, whole_hold, keep_open, up_to)
		VALUES (1, 0, now(), '', '', 0, 0, false, false, false, false, false)`)
	sinktest.RequireNoError(t, err)
	result := make(chan error, 1)
	ctx, cancel := context.WithTimeout(t.Context(), sink.TransactionTimeout)
	defer cancel()
	go func() { result <- older.Commit(ctx, sinktest.NewTransaction(events...)) }()
	for server.QueryTexts(t, `SELECT count(*)::text FROM pg_stat_activity WHERE state = 'idle in transaction' AND query ILIKE 'copy%'`)[0] != "3" {
		select {
		case err := <-result:
			t.Fatalf("Commit has returned %v while its first part is blocked", err)
		case <-time.After(10 * time.Millisecond):
		}
	}
	requireText(t, server, `SELECT count(*)::text FROM pollard_events`, "0")
	newer, checkpoint := sinktest.OpenSession(t, server.NewDestination(t))
	if err := <-result; err == nil || checkpoint.Height != 0 {
		t.Fatalf("Commit has returned %v, and the checkpoint has height %d, expected an error and 0", err, checkpoint.Height)
	}
	sinktest.RequireNoError(t, blocker.Close(t.Context()))
	sinktest.RequireNoError(t, newer.Commit(t.Context(), sinktest.NewTransaction(events...)))
	sinktest.RequireNoError(t, server.CompareEvents(t.Context(), events))
}

// A violation of the primary key would be a permanent error, and would hide the newer sink.
func TestOlderSessionInsertsNoRow(t *testing.T) {
	t.Parallel()
	server, transaction := sinktest.StartPostgres(t), sinktest.NewTransaction(newFourBlocks()...)
	older, _ := sinktest.OpenSession(t, server.NewDestination(t))
	newer, _ := sinktest.OpenSession(t, server.NewDestination(t))
	sinktest.RequireNoError(t, newer.Commit(t.Context(), transaction))
	if err := older.Commit(t.Context(), transaction); err == nil || !strings.Contains(err.Error(), "has changed outside this session") {
		t.Errorf("the older session's commit gives %v, expected a changed checkpoint", err)
	}
}

func TestTriggerSeesEventsInOrder(t *testing.T) {
	t.Parallel()
	server := sinktest.StartPostgres(t)
	session, _ := sinktest.OpenSession(t, server.NewDestination(t))
	executeSQL(t, server, `CREATE TABLE seen (sequence serial, height bigint, position integer);
		CREATE FUNCTION record_event() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO seen VALUES (DEFAULT, NEW.height, NEW.position); RETURN NEW; END';
		CREATE TRIGGER record_event BEFORE INSERT ON pollard_events FOR EACH ROW EXECUTE FUNCTION record_event()`)
	sinktest.RequireNoError(t, session.Commit(t.Context(), sinktest.NewTransaction(newFourBlocks()...)))
	requireText(t, server, `SELECT count(*)::text FROM seen WHERE sequence = (height - 1) * 1100 + position + 1`, "4400")
}

func TestRoleWithAConnectionLimitCommits(t *testing.T) {
	t.Parallel()
	server, events := sinktest.StartPostgres(t), newFourBlocks()
	executeSQL(t, server, `CREATE ROLE limited LOGIN CONNECTION LIMIT 2 PASSWORD '`+sinktest.Password+`'; GRANT ALL ON SCHEMA public TO limited`)
	destination, err := postgres.New(strings.Replace(server.URL, "wallet", "limited", 1))
	sinktest.RequireNoError(t, err)
	session, _ := sinktest.OpenSession(t, destination)
	sinktest.RequireNoError(t, session.Commit(t.Context(), sinktest.NewTransaction(events...)))
	sinktest.RequireNoError(t, server.CompareEvents(t.Context(), events))
	requireText(t, server, `SELECT count(DISTINCT xmin::text)::text FROM pollard_events`, "2")
}
