package postgres_test

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/tools/sink"
	"github.com/pollard-pay/pollard/internal/tools/sink/postgres"
	"github.com/pollard-pay/pollard/internal/tools/sink/sinktest"
)

func TestDestinationKeepsItsContract(t *testing.T) {
	t.Parallel()
	server := sinktest.StartPostgres(t)
	sinktest.CheckDestination(t, server)
	for query, expected := range map[string][]string{
		`SELECT loss || ' ' || count(*) FROM pollard_removed_events GROUP BY loss`:                 {"shard-0-2 3050"},
		`SELECT DISTINCT asset FROM pollard_events`:                                                {"PHP"},
		`SELECT reference FROM pollard_events WHERE reference_bytes IS NOT NULL ORDER BY position`: {"NUL \uFFFD, \"quotes\", \\N and 中文\n", "invalid \uFFFD UTF-8", "old \uFFFD \uFFFD"},
	} {
		if actual := server.QueryTexts(t, query); !slices.Equal(actual, expected) {
			t.Errorf("%s gives %q, expected %q", query, actual, expected)
		}
	}
}

// A field that is added to the feed fails this test, and then TestDestinationKeepsItsContract until it has a column.
func TestExtremeEventsSetEveryField(t *testing.T) {
	merged := new(pollardv1.TransferEvent)
	for _, event := range sinktest.NewExtremeEvents(1) {
		proto.Merge(merged, event)
	}
	for _, message := range []protoreflect.Message{merged.ProtoReflect(), merged.GetTransfer().ProtoReflect(), merged.GetLoss().ProtoReflect()} {
		for index := range message.Descriptor().Fields().Len() {
			if field := message.Descriptor().Fields().Get(index); !message.Has(field) {
				t.Errorf("no event sets %s", field.FullName())
			}
		}
	}
}

func TestEntriesHaveOnlyBalanceChanges(t *testing.T) {
	t.Parallel()
	server, events := sinktest.StartPostgres(t), sinktest.NewPayments(1, 6)
	for index, transfer := range []*pollardv1.Transfer{
		{Kind: pollardv1.Kind_KIND_SPLIT, From: 1, Amount: 7, Credits: []*pollardv1.Credit{{To: 2, Amount: 3}, {To: 3, Amount: 4}}},
		{Kind: pollardv1.Kind_KIND_HOLD, From: 1, To: 2, Amount: 5},
		{From: 1, To: 2, UpTo: new(true)},
		{From: 1, To: 2, Amount: 8},
		{Kind: pollardv1.Kind_KIND_ESCROW, From: 1, To: 9, Amount: 6},
		{From: 1, To: 2, Amount: 6},
	} {
		events[index].Transfer = transfer
	}
	events[3].Status, events[5].EscrowAccount = pollardv1.Status_STATUS_REJECTED, new(uint64(9))
	session, _ := sinktest.OpenSession(t, server.NewDestination(t))
	sinktest.RequireNoError(t, session.Commit(t.Context(), sinktest.NewTransaction(events...)))
	for account, expected := range map[int][]string{1: {"2 -3", "3 -4", "9 -6"}, 2: {"1 3", "1 6"}, 9: {"1 6", "2 -6"}} {
		actual := server.QueryTexts(t, `SELECT counterparty || ' ' || amount FROM pollard_entries($1) ORDER BY position, counterparty`, account)
		if !slices.Equal(actual, expected) {
			t.Errorf("account %d has the entries %q, expected %q", account, actual, expected)
		}
	}
}

func TestOpenEndsTheTransactionOfAPausedSink(t *testing.T) {
	t.Parallel()
	server := sinktest.StartPostgres(t)
	session, _ := sinktest.OpenSession(t, server.NewDestination(t))
	transaction := sinktest.NewTransaction(sinktest.NewPayments(1, 1)...)
	sinktest.RequireNoError(t, session.Commit(t.Context(), transaction))
	paused := server.Connect(t)
	_, err := paused.Exec(t.Context(), `BEGIN; UPDATE pollard_checkpoint SET checkpoint = '{"height": 9}'`)
	sinktest.RequireNoError(t, err)
	if _, checkpoint := sinktest.OpenSession(t, server.NewDestination(t)); checkpoint.Height != 1 {
		t.Errorf("the checkpoint has height %d, expected 1", checkpoint.Height)
	}
	if _, err := paused.Exec(t.Context(), `COMMIT`); err == nil {
		t.Error("the paused transaction has committed after Open")
	}
}

func TestCommitFailsAfterTheDatabaseHasLostACommit(t *testing.T) {
	t.Parallel()
	server := sinktest.StartPostgres(t)
	session, _ := sinktest.OpenSession(t, server.NewDestination(t))
	sinktest.RequireNoError(t, session.Commit(t.Context(), sinktest.NewTransaction(sinktest.NewPayments(1, 1)...)))
	_, err := server.Connect(t).Exec(t.Context(), `DELETE FROM pollard_events; UPDATE pollard_checkpoint SET checkpoint = '{}'`)
	sinktest.RequireNoError(t, err)
	if err := session.Commit(t.Context(), sinktest.NewTransaction(sinktest.NewPayments(2, 1)...)); err == nil {
		t.Error("the commit has left a gap")
	}
}

func TestOpenRefusesEventsWithoutACheckpoint(t *testing.T) {
	t.Parallel()
	server := sinktest.StartPostgres(t)
	sinktest.OpenSession(t, server.NewDestination(t))
	for _, statement := range []string{`DELETE FROM pollard_checkpoint`, `DROP TABLE pollard_checkpoint`} {
		_, err := server.Connect(t).Exec(t.Context(), statement)
		sinktest.RequireNoError(t, err)
		_, _, err = server.NewDestination(t).Open(t.Context())
		sinktest.RequirePermanentError(t, err)
	}
}

func TestErrorsHaveNoPassword(t *testing.T) {
	t.Parallel()
	const password = "hunter2"
	for _, url := range []string{"postgres://wallet:hunter2/#@localhost/db", "postgres:/wallet:hunter2@localhost", "postgres://localhost/db?password=hunter2&sslmode=none"} {
		if _, err := postgres.New(url); err == nil || strings.Contains(err.Error(), password) {
			t.Errorf("%s gives %v, expected an error without the password", url, err)
		}
	}
	destination, err := postgres.New(strings.Replace(sinktest.StartPostgres(t).URL, sinktest.Password, password, 1))
	sinktest.RequireNoError(t, err)
	_, _, err = destination.Open(t.Context())
	sinktest.RequirePermanentError(t, err)
	if strings.Contains(err.Error(), password) {
		t.Errorf("the error has the password: %v", err)
	}
}

func TestEachSchemaHasItsOwnEvents(t *testing.T) {
	t.Parallel()
	server := sinktest.StartPostgres(t)
	_, err := server.Connect(t).Exec(t.Context(), `CREATE SCHEMA "Other ledger"`)
	sinktest.RequireNoError(t, err)
	other, err := postgres.New(server.URL + "&search_path=%22Other%20ledger%22,public")
	sinktest.RequireNoError(t, err)
	for index, destination := range []sink.Destination{server.NewDestination(t), other} {
		session, checkpoint := sinktest.OpenSession(t, destination)
		if checkpoint.Height != 0 {
			t.Errorf("destination %d starts with the checkpoint %+v of another schema", index, checkpoint)
		}
		events := sinktest.NewPayments(uint64(index+1), 1)
		events[0].Transfer = &pollardv1.Transfer{From: 1, To: 2, Amount: uint64(100 + index)}
		sinktest.RequireNoError(t, session.Commit(t.Context(), sinktest.NewTransaction(events...)))
	}
	// The reader's search_path has only public.
	for schema, expected := range map[string]string{`public`: "100", `"Other ledger"`: "101"} {
		if actual := server.QueryTexts(t, `SELECT amount::text FROM `+schema+`.pollard_entries(2)`); !slices.Equal(actual, []string{expected}) {
			t.Errorf("the entries in %s have the amounts %q, expected %s", schema, actual, expected)
		}
	}
}

// In such a database, one payer's reference would stop the sink at that event for ever.
func TestOpenRefusesAnEncodingThatLacksCharacters(t *testing.T) {
	t.Parallel()
	server := sinktest.StartPostgres(t)
	_, err := server.Connect(t).Exec(t.Context(), `CREATE DATABASE latin ENCODING 'LATIN1' TEMPLATE template0`)
	sinktest.RequireNoError(t, err)
	destination, err := postgres.New(server.URL + "&dbname=latin")
	sinktest.RequireNoError(t, err)
	_, _, err = destination.Open(t.Context())
	sinktest.RequirePermanentError(t, err)
	if !strings.Contains(err.Error(), "LATIN1") {
		t.Errorf("the error is %v, expected one with the encoding", err)
	}
}

func BenchmarkCommit(b *testing.B) { sinktest.MeasureDestination(b, sinktest.StartPostgres(b)) }
