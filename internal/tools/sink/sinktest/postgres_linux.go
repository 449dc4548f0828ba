package sinktest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"google.golang.org/protobuf/encoding/protojson"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/tools/sink"
	"github.com/pollard-pay/pollard/internal/tools/sink/postgres"
)

// selectEvents rebuilds each event in the API's JSON, independently of the code that has written its row.
const selectEvents = `SELECT jsonb_strip_nulls(jsonb_build_object(
	'height', height, 'position', position, 'time', time, 'status', 'STATUS_' || upper(status), 'reason', reason, 'caller', caller,
	'account', new_account, 'accountCode', account_code, 'cause', cause, 'escrowAccount', escrow_account,
	'limits', limits || jsonb_build_object('id', id, 'account', from_account),
	'loss', CASE WHEN loss_shard IS NOT NULL THEN jsonb_build_object('shard', loss_shard, 'firstHeight', loss_first_height) END,
	'transfer', jsonb_build_object(
		'id', id, 'from', from_account, 'to', (to_account + 18446744073709551616) % 18446744073709551616, 'amount', amount, 'kind', 'KIND_' || upper(kind),
		'expiresAt', expires_at, 'holdId', hold_id, 'paymentId', payment_id, 'linked', linked, 'force', force, 'refunder', refunder,
		'wholeHold', nullif(whole_hold, false), 'keepOpen', nullif(keep_open, false), 'upTo', nullif(up_to, false),
		'code', code, 'externalId', external_id, 'counterparty', counterparty,
		'credits', (SELECT jsonb_agg(jsonb_build_object('to', (payee + 18446744073709551616) % 18446744073709551616, 'amount', paid))
			FROM unnest(credit_accounts, credit_amounts) AS credit(payee, paid)))))::text,
	coalesce(reference_bytes, convert_to(reference, 'UTF8'))
	FROM pollard_events WHERE height <= $1 ORDER BY height, position`

// Postgres is a server of Debian's package, with default settings, on a Unix socket.
type Postgres struct {
	URL string

	binaryDirectory, directory string
	// credential is nil unless the test runs as root, which PostgreSQL refuses.
	credential *syscall.Credential
	process    *os.Process
	exited     chan struct{}
}

// StartPostgres creates a database, and removes it at the end of the test.
func StartPostgres(t testing.TB) *Postgres {
	t.Helper()
	directories, _ := filepath.Glob("/usr/lib/postgresql/*/bin") // The pattern is valid.
	if len(directories) == 0 {
		report := t.Skip
		if os.Getenv("CI") == "true" {
			report = t.Fatal
		}
		report("Debian's package postgresql is not installed")
	}
	// Another user could not enter t.TempDir, and a socket's path has at most 107 bytes.
	directory, err := os.MkdirTemp("", "pollard-postgres-")
	RequireNoError(t, err)
	t.Cleanup(func() { RequireNoError(t, os.RemoveAll(directory)) })
	p := &Postgres{URL: "postgres://wallet:" + Password + "@/postgres?host=" + directory, binaryDirectory: directories[len(directories)-1], directory: directory}
	if os.Geteuid() == 0 {
		owner, err := user.Lookup("postgres")
		RequireNoError(t, err)
		userID, err := strconv.Atoi(owner.Uid)
		RequireNoError(t, errors.Join(err, os.Chown(directory, userID, -1)))
		groupID, err := strconv.Atoi(owner.Gid)
		RequireNoError(t, err)
		p.credential = &syscall.Credential{Uid: uint32(userID), Gid: uint32(groupID)}
	}
	RequireNoError(t, os.WriteFile(filepath.Join(directory, "password"), []byte(Password), 0o644))
	// Pdeathsig is sent when the starting thread ends, and another test's locked goroutine could otherwise end this one.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if output, err := p.newCommand("initdb", "--username=wallet", "--pwfile=password", "--auth=scram-sha-256", "--encoding=UTF8", "--no-locale", "--no-sync").CombinedOutput(); err != nil {
		t.Fatalf("initdb: %v\n%s", err, output)
	}
	t.Cleanup(p.killProcesses)
	p.startServer(t)
	return p
}

func (p *Postgres) newCommand(name string, arguments ...string) *exec.Cmd {
	command := exec.Command(filepath.Join(p.binaryDirectory, name), append(arguments, "-D", "data")...)
	command.Dir, command.SysProcAttr = p.directory, &syscall.SysProcAttr{Credential: p.credential, Pdeathsig: syscall.SIGQUIT}
	return command
}

// startServer repeats the start, which fails while a killed process is still attached to the shared memory.
func (p *Postgres) startServer(t testing.TB) {
	t.Helper()
	logPath := filepath.Join(p.directory, "log")
	logFile, err := os.Create(logPath)
	RequireNoError(t, err)
	defer logFile.Close()
	for deadline := time.Now().Add(timeout); ; time.Sleep(50 * time.Millisecond) {
		if p.process == nil || len(p.exited) > 0 {
			command := p.newCommand("postgres", "-c", "listen_addresses=", "-c", "dynamic_shared_memory_type=mmap", "-k", p.directory)
			command.Stderr = logFile
			started, exited := make(chan error), make(chan struct{}, 1)
			go func() {
				runtime.LockOSThread() // Pdeathsig is sent when this thread ends.
				started <- command.Start()
				_ = command.Wait() // The log has the cause.
				exited <- struct{}{}
			}()
			RequireNoError(t, <-started)
			p.process, p.exited = command.Process, exited
		}
		connection, err := pgx.Connect(t.Context(), p.URL)
		if err == nil {
			RequireNoError(t, connection.Close(t.Context()))
			return
		}
		if time.Now().After(deadline) {
			output, _ := os.ReadFile(logPath) // The test fails anyway.
			t.Fatalf("PostgreSQL has not started: %v\n%s", err, output)
		}
	}
}

// killProcesses sends SIGKILL to the server and to its children, each of which has a process group of its own.
func (p *Postgres) killProcesses() {
	// A stopped server neither starts a child nor reaps one, so each ID stays that of its child.
	if p.process == nil || p.process.Signal(syscall.SIGSTOP) != nil {
		return
	}
	children, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", p.process.Pid)) // A child also ends when it notices its parent's end.
	for field := range strings.FieldsSeq(string(children)) {
		if id, err := strconv.Atoi(field); err == nil {
			_ = syscall.Kill(id, syscall.SIGKILL)
		}
	}
	_ = p.process.Kill()
	<-p.exited
	p.process = nil
}

// InjectFault implements Server.
func (p *Postgres) InjectFault(t testing.TB) {
	t.Helper()
	p.killProcesses()
	p.startServer(t)
}

// ListArguments implements Server.
func (p *Postgres) ListArguments() []string { return []string{"postgres", "--url", p.URL} }

// NewDestination implements Server.
func (p *Postgres) NewDestination(t testing.TB) sink.Destination {
	destination, err := postgres.New(p.URL)
	RequireNoError(t, err)
	return destination
}

// Connect returns a connection until the end of the test.
func (p *Postgres) Connect(t testing.TB) *pgx.Conn {
	t.Helper()
	connection, err := pgx.Connect(t.Context(), p.URL)
	RequireNoError(t, err)
	t.Cleanup(func() { _ = connection.Close(context.Background()) }) // A fault may have broken it.
	return connection
}

// QueryTexts returns the only column of each row.
func (p *Postgres) QueryTexts(t testing.TB, query string, arguments ...any) []string {
	t.Helper()
	connection := p.Connect(t)
	defer connection.Close(t.Context())
	rows, _ := connection.Query(t.Context(), query, arguments...) // CollectRows returns the error.
	texts, err := pgx.CollectRows(rows, pgx.RowTo[string])
	RequireNoError(t, err)
	return texts
}

// CompareEvents implements Server.
func (p *Postgres) CompareEvents(ctx context.Context, expected []*pollardv1.TransferEvent) error {
	connection, err := pgx.Connect(ctx, p.URL)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	rows, _ := connection.Query(ctx, selectEvents, expected[len(expected)-1].GetHeight()) // CollectRows returns the error.
	actual, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (*pollardv1.TransferEvent, error) {
		var encoded, reference []byte
		event := new(pollardv1.TransferEvent)
		if err := errors.Join(row.Scan(&encoded, &reference), protojson.Unmarshal(encoded, event)); err != nil {
			return nil, err
		}
		setReference(event, reference)
		return event, nil
	})
	if err != nil {
		return err
	}
	return compareLists(actual, expected)
}
