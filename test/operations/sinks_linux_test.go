package operations

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	feed "github.com/pollard-pay/pollard/internal/gateway/history"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/tools/sink"
	"github.com/pollard-pay/pollard/internal/tools/sink/sinktest"
	"github.com/pollard-pay/pollard/test/harness"
	"github.com/pollard-pay/pollard/test/history"
)

// requireEntries compares pollard_entries with the statement of each account in the table, and the column asset with the account's.
func requireEntries(t *testing.T, ledger *client.Client, database *sinktest.Postgres, height uint64) {
	t.Helper()
	for _, text := range database.QueryTexts(t, `SELECT DISTINCT coalesce(new_account, from_account) || ' ' || coalesce(asset, '-') FROM pollard_events WHERE status = 'final' AND amount > 0`) {
		var id uint64
		var asset string
		_, err := fmt.Sscan(text, &id, &asset)
		harness.RequireNoError(t, err)
		if account, err := ledger.GetAccount(t.Context(), id); err != nil || account.Asset != strings.TrimPrefix(asset, "-") {
			t.Fatalf("account %d has the asset %q with error %v, and its rows have %q", id, account.Asset, err, asset)
		}
		var expected []string
		for entry, err := range ledger.IterateEntries(t.Context(), &pollardv1.ListEntriesRequest{Account: id, Height: &height, Limit: 8192}) {
			harness.RequireNoError(t, err)
			expected = append(expected, fmt.Sprint(entry.GetHeight(), " ", entry.GetId(), " ", entry.GetCounterparty(), " ", entry.GetAmount()))
		}
		actual := database.QueryTexts(t, `SELECT concat(height, ' ', id, ' ', counterparty, ' ', amount) FROM pollard_entries($1) WHERE height <= $2`, id, height)
		slices.Sort(actual)
		slices.Sort(expected)
		if !slices.Equal(actual, expected) {
			t.Fatalf("account %d has the entries %q, expected %q", id, actual, expected)
		}
	}
}

// requireLagFollowsOutage requires that the lag grows while a commit is blocked, and falls afterwards.
func requireLagFollowsOutage(t *testing.T, cluster *harness.Cluster, database *sinktest.Postgres, process sinkProcess) {
	t.Helper()
	const thresholdSeconds = 3
	waitForLag := func(expectsHigh bool) {
		harness.WaitUntil(t, func() error {
			if lag := process.GetMetric(t, "pollard_sink_lag_seconds"); lag > thresholdSeconds != expectsHigh {
				return fmt.Errorf("the lag stays at %v s", lag)
			}
			return nil
		})
	}
	blocker := database.Connect(t)
	_, err := blocker.Exec(t.Context(), `BEGIN; LOCK pollard_events`)
	harness.RequireNoError(t, err)
	_, err = cluster.NewClient(t).CreateAccount(t.Context(), client.NewAccount{})
	harness.RequireNoError(t, err)
	waitForLag(true)
	harness.RequireNoError(t, blocker.Close(t.Context()))
	waitForLag(false)
}

func TestSinksDeliverEachEventOnceThroughKills(t *testing.T) {
	t.Parallel()
	database := sinktest.StartPostgres(t)
	servers := []sinktest.Server{database, sinktest.StartKafka(t)}
	cluster := harness.Start(t, harness.Options{Shards: 2})
	config, err := history.LoadConfig(cluster.GetClientConfigPath())
	harness.RequireNoError(t, err)
	workload, err := history.Start(t.Context(), config, 1)
	harness.RequireNoError(t, err)
	var sinks []sinkProcess
	for _, server := range servers {
		// Of two sinks that start together, exactly one remains.
		pair := []sinkProcess{startSink(t, cluster, server), startSink(t, cluster, server)}
		harness.WaitUntil(t, func() error {
			if index := slices.IndexFunc(pair, func(process sinkProcess) bool { return !process.IsRunning() }); index >= 0 {
				pair[index].waitForLog(t, "a newer sink has taken over")
				sinks = append(sinks, pair[1-index])
				return nil
			}
			return errors.New("both sinks are running")
		})
	}
	for _, node := range cluster.ListProcesses(wire.RoleNode) {
		for index, server := range servers {
			sinks[index].waitForCommit(t)
			sinks[index].Kill(t)
			sinks[index] = startSink(t, cluster, server)
			sinks[index].waitForCommit(t)
			server.InjectFault(t)
		}
		node.Restart(t)
		cluster.WaitUntilReady(t)
	}
	for index, server := range servers {
		paused := sinks[index]
		paused.waitForCommit(t)
		paused.Pause(t)
		sinks[index] = startSink(t, cluster, server)
		sinks[index].waitForCommit(t)
		paused.Resume(t)
		paused.waitForLog(t, "a newer sink has taken over")
		paused.WaitForExit(t)
	}
	_, err = workload.Finish(t.Context())
	harness.RequireNoError(t, err)

	events := readFeedEvents(t, cluster, 1)
	for index, server := range servers {
		waitForEvents(t, server, events)
		if output := sinks[index].readLog(t); strings.Contains(output, sinktest.Password) {
			t.Errorf("the log has the password: %s", output)
		}
	}
	requireLagFollowsOutage(t, cluster, database, sinks[0])
	requireEntries(t, cluster.NewClient(t), database, events[len(events)-1].GetHeight())
}

// unreliableDestination reports every third commit as failed, in turn before and after it has been stored.
type unreliableDestination struct {
	sink.Destination
	sink.Session
	commitCount atomic.Int64
}

func (d *unreliableDestination) Open(ctx context.Context) (_ sink.Session, checkpoint sink.Checkpoint, err error) {
	d.Session, checkpoint, err = d.Destination.Open(ctx)
	return d, checkpoint, err
}

func (d *unreliableDestination) Commit(ctx context.Context, transaction sink.Transaction) error {
	switch d.commitCount.Add(1) % 6 {
	case 1:
		return errors.Join(d.Session.Commit(ctx, transaction), errors.New("the commit's answer is lost"))
	case 4:
		return errors.New("the commit is lost")
	}
	return d.Session.Commit(ctx, transaction)
}

func TestSinksResolveCommitsWithUnknownOutcomes(t *testing.T) {
	t.Parallel()
	servers := []sinktest.Server{sinktest.StartPostgres(t), sinktest.StartKafka(t)}
	cluster := harness.Start(t, harness.Options{Shards: 2, Accounts: 10})
	ledger := cluster.NewClient(t)
	for _, server := range servers {
		destination, results := &unreliableDestination{Destination: server.NewDestination(t)}, make(chan error, 1)
		ctx, cancel := context.WithCancel(t.Context())
		go func() {
			results <- sink.Run(ctx, sink.Options{
				Ledger: ledger, Destination: destination, StartTimeout: harness.Timeout, Metrics: sink.NewMetrics(prometheus.NewRegistry()), Logger: slog.New(slog.DiscardHandler),
			})
		}()
		for destination.commitCount.Load() < 14 && len(results) == 0 {
			harness.RequireFinal(t, ledger, client.Transfer{From: 1, To: 2, Amount: 1})
		}
		waitForEvents(t, server, readFeedEvents(t, cluster, 1))
		cancel()
		harness.RequireNoError(t, harness.ReceiveValue(t, results))
	}
}

func TestSinksStopOnlyAfterARestoreThatLostDeliveredEvents(t *testing.T) {
	t.Parallel()
	servers, behind := []sinktest.Server{sinktest.StartPostgres(t), sinktest.StartKafka(t)}, sinktest.StartKafka(t)
	options := harness.Options{Shards: 2, Accounts: 10, InitialBalance: 1000}
	original, location := &backedUpLedger{Cluster: harness.Start(t, options)}, t.TempDir()
	original.makePayments(t)
	backupHeight, ledger := original.writeBackup(t, location).Height, original.NewClient(t)

	// This sink's cursor passes a block that the restore loses, and whose only operation is a rejection that it does not copy.
	receipts, err := ledger.CreateTransfers(t.Context(), []client.Transfer{{From: 1, To: 2, Amount: 1 << 60}}, client.SubmitOptions{})
	harness.RequireNoError(t, err)
	process := startSink(t, original.Cluster, behind, "--rejected=false")
	waitForEvents(t, behind, dropRejections(readFeedEvents(t, original.Cluster, 1)))
	process.Terminate(t)
	_, checkpoint := sinktest.OpenSession(t, behind.NewDestination(t))
	if height, err := feed.ParseCursorHeight(checkpoint.Cursor); err != nil || height < receipts[0].Height {
		t.Fatalf("the cursor is %s, expected one of at least height %d", checkpoint.Cursor, receipts[0].Height)
	}

	lostHeight := harness.RequireFinal(t, ledger, client.Transfer{From: 1, To: 2, Amount: 7}).Height
	originalEvents := readFeedEvents(t, original.Cluster, 1)
	for _, server := range servers {
		copyEvents(t, original.Cluster, server, originalEvents)
	}
	original.Stop(t)
	readOnlyCopy := restoreCluster(t, location, "--read-only")
	runSink(t, readOnlyCopy, servers[0]).RequireFailure(t, "is a read-only copy")
	readOnlyCopy.Stop(t)
	restored := &backedUpLedger{Cluster: restoreCluster(t, location, original.FormatReplacementFlag(t))}
	for range 3 { // The lost heights are used again.
		restored.makePayments(t)
	}
	events := readFeedEvents(t, restored.Cluster, 1)
	copyEvents(t, restored.Cluster, behind, dropRejections(events), "--rejected=false")
	for _, server := range servers {
		name := requireLoss(t, restored.Cluster, server, fmt.Sprintf("the delivered heights %d to %d of generation 0 are lost", backupHeight+1, lostHeight))
		runSink(t, restored.Cluster, server, "--accept-loss=restore-0-1").RequireFailure(t, name)
		harness.RequireNoError(t, server.CompareEvents(t.Context(), originalEvents))
		copyEvents(t, restored.Cluster, server, events, "--accept-loss", name)
	}
	restored.Stop(t)

	other := harness.Start(t, options)
	for _, server := range servers {
		runSink(t, other, server).RequireFailure(t, "another ledger")
		harness.RequireNoError(t, server.CompareEvents(t.Context(), events))
	}
}

func dropRejections(events []*pollardv1.TransferEvent) []*pollardv1.TransferEvent {
	return slices.DeleteFunc(slices.Clone(events), func(event *pollardv1.TransferEvent) bool { return event.GetStatus() == client.StatusRejected })
}

func TestIdleSinkOutlastsARollbackAndARefusedLogin(t *testing.T) {
	t.Parallel()
	harness.ForbidFaults(t)
	database, cluster := sinktest.StartPostgres(t), harness.Start(t, harness.Options{Accounts: 10, Shards: 1, Provers: 1})
	harness.RequireFinal(t, cluster.NewClient(t), client.Transfer{From: 1, To: 2, Amount: 1})
	process, expected := startSink(t, cluster, database), readFeedEvents(t, cluster, 1)
	waitForEvents(t, database, expected)

	// The ledger orders no further block.
	operator := database.Connect(t)
	_, err := operator.Exec(t.Context(), `UPDATE pollard_checkpoint SET checkpoint = '{}'; DELETE FROM pollard_events; ALTER ROLE wallet NOLOGIN`)
	harness.RequireNoError(t, err)
	process.waitForLog(t, "retrying.*SQLSTATE 28000")
	_, err = operator.Exec(t.Context(), `ALTER ROLE wallet LOGIN`)
	harness.RequireNoError(t, err)
	waitForEvents(t, database, expected)
}
