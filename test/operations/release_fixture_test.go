package operations

import (
	"encoding/csv"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/pollard-pay/pollard/test/harness"
)

// releaseFixture is the extracted output of testdata/write-release. Its directory expected has the
// answers of that release.
type releaseFixture struct{ directory string }

func openReleaseFixture(t *testing.T) releaseFixture {
	return releaseFixture{extractFixture(t, filepath.Join("testdata", "release-73e1cfb.zip"))}
}

// runOnEachRelease runs check in a parallel subtest for each fixture.
func runOnEachRelease(t *testing.T, check func(*testing.T, releaseFixture)) {
	t.Parallel()
	harness.ForbidFaults(t)
	paths, err := filepath.Glob(filepath.Join("testdata", "release-*.zip"))
	if err != nil || len(paths) < 2 {
		t.Fatalf("found the fixtures %q with error %v, expected at least 2", paths, err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			check(t, releaseFixture{extractFixture(t, path)})
		})
	}
}

func (f releaseFixture) readFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(f.directory, path))
	harness.RequireNoError(t, err)
	return strings.TrimSpace(string(content))
}

func formatFixtureID(number int) string { return fmt.Sprintf("0194f0a2-7c1e-7d3a-9b55-%012d", number) }

// fileKinds has, by format, the patterns of a fixture's paths, and for each a regular expression of the content.
var fileKinds = map[int]map[string]string{
	1: {
		"data/orderer-*/current/IDENTITY": `^\x01`, "data/node-*/shard-*/MANIFEST": `"Version":1`, "data/node-*/shard-*/state-*.snapshot": "",
		"data/node-*/shard-*/ids-*.run": "", "data/node-*/shard-*/history-*.run": "", "config/node-*/balances/*": "",
	},
	2: {
		"data/*/owner.json": `"format_version": 2`, "data/orderer-*/current/IDENTITY": `^\x02`, "data/orderer-*/current/checkpoint": "",
		"data/node-*/shard-*/MANIFEST": `"Version":2`, "data/node-*/shard-*/state-*.snapshot": "",
		"data/node-*/shard-*/ids-*.1.run": "", "data/node-*/shard-*/history-*.1.run": "", "config/node-*/balances/*": "",
	},
	3: {
		"data/*/owner.json": `"format_version": 3`, "data/*/chain-config": "", "data/orderer-*/current/checkpoint": "",
		"data/node-*/shard-*/MANIFEST": `"Version":3`, "data/node-*/shard-*/state-*.snapshot": "",
		"data/node-*/shard-*/ids-*.1.run": "", "data/node-*/shard-*/history-*.1.run": "", "config/node-*/balances/references": "",
		"backup/genesis/*": "", "backup/blocks/*/*": "", "backup/pages/*/*": "", "backup/chain/*/*": "", "history/manifests/numbered/*/*/*": "",
		"history/snapshots/*/*": "", "history/shards/*/state-*": "", "history/shards/*/ids-*": "", "history/shards/*/history-*": "",
	},
	4: {
		"data/*/owner.json": `"format_version": 4`, "data/*/.owner-copy.json": "", "data/*/chain-config": "", "data/node-*/witness": "",
		"data/orderer-*/current/checkpoint": "", "data/node-*/shard-*/MANIFEST": `"Version":3`, "data/node-*/shard-*/state-*.snapshot": "",
		"data/node-*/shard-*/ids-*.1.run": "", "data/node-*/shard-*/history-*.1.run": "", "config/node-*/balances/references": "",
		"backup/blocks/*/*": "", "history/manifests/numbered/*/*/*": "", "history/snapshots/*/*": "", "history/shards/*/state-*": "",
	},
	5: {
		"data/*/owner.json": `"format_version": 5`, "data/*/.owner-copy.json": "", "data/*/genesis.pb": "", "data/node-*/witness": "",
		"data/orderer-*/current/checkpoint": "", "data/node-*/shard-*/state-*.snapshot": "", "data/node-*/shard-*/ids-*.1.run": "",
		"data/node-*/shard-*/history-*.1.run": "", "config/*/enrollment": "", "backup/generations/*/manifests/*/*/*": "",
		"history/generations/*/manifests/*/*/*": "", "history/snapshots/*/*": "", "history/shards/*/state-*": "",
	},
}

func TestReleaseFixtureHasEveryKindOfFile(t *testing.T) { runOnEachRelease(t, checkFixtureFileKinds) }

func (f releaseFixture) readFormat(t *testing.T) int {
	var owner struct {
		FormatVersion int `json:"format_version"`
	}
	harness.RequireNoError(t, json.Unmarshal([]byte(f.readFile(t, "data/node-1/owner.json")), &owner))
	return owner.FormatVersion
}

func checkFixtureFileKinds(t *testing.T, fixture releaseFixture) {
	format := fixture.readFormat(t)
	if len(fileKinds[format]) == 0 {
		t.Fatalf("fileKinds has no element for format %d", format)
	}
	for pattern, expectedContent := range fileKinds[format] {
		minCount := 3 // One file for each node, or more.
		if strings.HasPrefix(pattern, "backup/") || strings.HasPrefix(pattern, "history/") {
			minCount = 1
		}
		paths, err := filepath.Glob(filepath.Join(fixture.directory, pattern))
		if err != nil || len(paths) < minCount {
			t.Errorf("%s matches %d files, expected at least %d; error %v", pattern, len(paths), minCount, err)
		}
		for _, path := range paths {
			if content, err := os.ReadFile(path); err != nil || !regexp.MustCompile(expectedContent).Match(content) {
				t.Errorf("%s does not match %q; error %v", path, expectedContent, err)
			}
		}
	}
}

func TestReleaseFixtureDataOpensWhole(t *testing.T) { runOnEachRelease(t, checkFixtureData) }

func checkFixtureData(t *testing.T, fixture releaseFixture) {
	format := fixture.readFormat(t) // Opening the cluster upgrades it.
	cluster := harness.Open(t, fixture.directory)
	cluster.RunCommand(t, "evidence", "transfer", "3", formatFixtureID(3), "--all-credits").RequireSuccess(t)
	if result := cluster.RunCommand(t, "evidence", "transfer", "3", formatFixtureID(3), "--to=5"); format >= 3 {
		result.RequireSuccess(t)
	} else {
		result.RequireFailure(t, "cannot hide other accounts from payee 5")
	}
	for name, expectedStatus := range map[string]int{"reader": 200, "revoked": 401} {
		token := fixture.readFile(t, "expected/"+name+"-token")
		if status, body := harness.PostJSON(t, cluster.ClientConfig.Endpoints[0], token, "GetAccounts", `{"ids":[1]}`); status != expectedStatus {
			t.Errorf("token %s got status %d, expected %d: %s", name, status, expectedStatus, body)
		}
	}
	fixture.checkCluster(t, cluster)
	fixture.checkUpgrade(t, cluster, format)

	// This release continues the release's backup.
	location := filepath.Join(fixture.directory, "backup")
	cluster.RunCommand(t, "backup", "--verify", "--to", location).RequireSuccess(t)
	cluster.Stop(t)
	harness.RunCommand(t, "restore", "--from", location, "--data-dir", t.TempDir(), "--base-port=0", "--replaces-generation=0").RequireSuccess(t)
}

// checkUpgrade activates the newest cluster version, in which the release's history and IDs must be the same.
func (f releaseFixture) checkUpgrade(t *testing.T, cluster *harness.Cluster, format int) {
	balances, height := waitForSettledExport(t, cluster), f.readFile(t, "expected/height")
	if format == 3 { // Only that format's imports keyed references by their bytes.
		cluster.RunCommand(t, "cluster", "finish-upgrade").RequireFailure(t, "load-references")
		cluster.RunCommand(t, "account", "load-references", filepath.Join(f.directory, "account-ids.csv")).RequireSuccess(t)
	}
	cluster.RunCommand(t, "cluster", "finish-upgrade").RequireSuccess(t)
	cluster.RunCommand(t, "transfer", "--from=1", "--to=2", "--amount=1").RequireSuccess(t)
	cluster.RunCommand(t, "transfer", "--from=2", "--to=1", "--amount=1").RequireSuccess(t)
	f.resendOperations(t, cluster)
	if actual := waitForSettledExport(t, cluster); actual != balances {
		t.Errorf("the export after the upgrade is\n%s\nexpected\n%s", actual, balances)
	}
	f.requireCSV(t, "export.csv", cluster.RunCommand(t, "export", "--height", height))
	cluster.RunCommand(t, "audit").RequireSuccess(t)
}

// waitForSettledExport returns the first export without a credit that its payee's shard has yet to consume.
func waitForSettledExport(t *testing.T, cluster *harness.Cluster) (export string) {
	harness.WaitUntil(t, func() error {
		export = cluster.RunCommand(t, "export").RequireSuccess(t)
		for _, row := range parseCSVRows(t, export) {
			if row["incoming"] != "0" {
				return fmt.Errorf("account %s has incoming %s, expected 0", row["id"], row["incoming"])
			}
		}
		return nil
	})
	return export
}

func TestReleaseFixtureBackupRestoresWhole(t *testing.T) { runOnEachRelease(t, checkFixtureBackup) }

func checkFixtureBackup(t *testing.T, fixture releaseFixture) {
	if _, err := os.Stat(filepath.Join(fixture.directory, "history")); err != nil {
		fixture.checkRestore(t, "backup")
		return
	}
	// From format 3 on, a location knows that it was copied, and its restore needs a generation.
	fixture.checkRestore(t, "backup", "--generation=1")
	fixture.checkRestore(t, "history", "--generation=2")
}

func (f releaseFixture) checkRestore(t *testing.T, location string, flags ...string) {
	directory := t.TempDir()
	arguments := []string{"restore", "--from", filepath.Join(f.directory, location), "--data-dir", directory, "--provers=1", "--base-port=0", "--replaces-generation=0"}
	harness.RunCommand(t, append(arguments, flags...)...).RequireSuccess(t)
	f.checkCluster(t, harness.Open(t, directory))
}

func TestReleaseFixtureEvidenceVerifies(t *testing.T) { runOnEachRelease(t, checkFixtureEvidence) }

func checkFixtureEvidence(t *testing.T, fixture releaseFixture) {
	names := []string{"transfer", "split", "refund", "capture", "rejected", "balance"}
	if fixture.readFormat(t) >= 3 {
		names = append(names, "payee")
	}
	for _, name := range names {
		var expected struct {
			ChainHash string `json:"chain_hash"`
			Verified  map[string]any
		}
		harness.RequireNoError(t, json.Unmarshal([]byte(fixture.readFile(t, "expected/"+name+".json")), &expected))
		output := harness.RunCommand(t, "verify", filepath.Join(fixture.directory, "evidence", name+".json"),
			"--chain-hash", expected.ChainHash, "--allow-rejected", "--json").RequireSuccess(t)
		var actual map[string]any
		harness.RequireNoError(t, json.Unmarshal([]byte(output), &actual))
		// The releases up to 1a356d4 printed a prover key that nothing had verified, and no payee for a capture.
		expected.Verified["prover_key"] = nil
		if name == "capture" {
			expected.Verified["to"] = 4.0
		}
		for field, value := range expected.Verified {
			if !reflect.DeepEqual(actual[field], value) {
				t.Errorf("evidence %s shows %s = %v, expected %v", name, field, actual[field], value)
			}
		}
	}
}

// checkCluster compares the history with the release's answers, and then continues it.
func (f releaseFixture) checkCluster(t *testing.T, cluster *harness.Cluster) {
	height := f.readFile(t, "expected/height")
	f.requireCSV(t, "export-12.csv", cluster.RunCommand(t, "export", "--height=12"))
	f.requireCSV(t, "export.csv", cluster.RunCommand(t, "export", "--height", height))
	statements, err := filepath.Glob(filepath.Join(f.directory, "expected", "statement-*.csv"))
	harness.RequireNoError(t, err)
	for account := 1; account <= max(len(statements), 7); account++ {
		f.requireCSV(t, fmt.Sprintf("statement-%d.csv", account), cluster.RunCommand(t, "statement", strconv.Itoa(account), "--height", height))
	}
	f.checkSearches(t, cluster, height)

	f.resendOperations(t, cluster)
	f.requireCSV(t, "export.csv", cluster.RunCommand(t, "export"))

	for _, step := range []struct{ arguments, reason string }{
		{"capture --from=3 --hold=" + formatFixtureID(13), ""},
		{"void --from=2 --hold=" + formatFixtureID(14), ""},
		{"capture --from=4 --amount=20 --hold=" + formatFixtureID(24), ""},
		{"capture --from=2 --hold=" + formatFixtureID(12), "hold_not_open"},
		// 55 of payment 1, 30 of split 3 and 40 of capture 8 were refunded.
		{"refund --from=3 --to=2 --amount=196 --payment=" + formatFixtureID(1), "exceeds_payment"},
		{"refund --from=3 --to=2 --amount=195 --payment=" + formatFixtureID(1), ""},
		{"refund --from=4 --to=3 --amount=61 --payment=" + formatFixtureID(3), "exceeds_payment"},
		{"refund --from=4 --to=3 --amount=111 --payment=" + formatFixtureID(8), "exceeds_payment"},
		{"refund --from=4 --to=3 --amount=110 --payment=" + formatFixtureID(8), ""},
		{"transfer --from=6 --to=2 --amount=1", "account_frozen"},
	} {
		if result := cluster.RunCommand(t, strings.Fields(step.arguments)...); step.reason == "" {
			result.RequireSuccess(t)
		} else {
			result.RequireFailure(t, step.reason)
		}
	}
	harness.RequireBalances(t, cluster.NewClient(t), map[uint64]uint64{1: 99500, 2: 872, 3: 878, 4: 1220, 5: 30, 6: 500, 7: 0})
	cluster.RunCommand(t, "audit", "--height", height, "--chain-hash", f.readFile(t, "expected/chain-hash")).RequireSuccess(t)
	cluster.RunCommand(t, "audit").RequireSuccess(t)
	cluster.RunCommand(t, "backup", "--verify", "--to", t.TempDir()).RequireSuccess(t)
}

// resendOperations checks that each of the release's operations has its first outcome.
func (f releaseFixture) resendOperations(t *testing.T, cluster *harness.Cluster) {
	for line := range strings.Lines(f.readFile(t, "expected/operations.tsv")) {
		// An argument may be the path of a file of the fixture.
		fields := strings.Split(strings.ReplaceAll(strings.TrimSpace(line), "\texpected/", "\t"+f.directory+"/expected/"), "\t")
		if result := cluster.RunCommand(t, fields[1:]...); strconv.Itoa(result.ExitCode) != fields[0] {
			t.Fatalf("the resend %q has exit code %d, expected %s\n%s%s", fields[1:], result.ExitCode, fields[0], result.Stdout, result.Stderr)
		}
	}
}

// requireCSV compares the columns that the release printed. A later release may add columns, and may fill in
// the reference of a capture.
func (f releaseFixture) requireCSV(t *testing.T, name string, result harness.Result) {
	t.Helper()
	expected, actual := parseCSVRows(t, f.readFile(t, "expected/"+name)), parseCSVRows(t, result.RequireSuccess(t))
	if len(actual) != len(expected) {
		t.Fatalf("%s has %d rows, expected %d:\n%s", name, len(actual), len(expected), result.Stdout)
	}
	for index, row := range expected {
		for column, value := range row {
			if actual[index][column] != value && (row["kind"] != "capture" || column != "reference") {
				t.Errorf("%s, row %d: %s is %q, expected %q", name, index+1, column, actual[index][column], value)
			}
		}
	}
}

// checkSearches finds one account's entries in blocks whose index has no search terms.
func (f releaseFixture) checkSearches(t *testing.T, cluster *harness.Cluster, height string) {
	for _, row := range parseCSVRows(t, f.readFile(t, "expected/statement-3.csv")) {
		for _, column := range []string{"id", "reference"} {
			if row[column] == "" {
				continue
			}
			found := cluster.RunCommand(t, "statement", "3", "--height", height, "--"+column, row[column]).RequireSuccess(t)
			if !strings.Contains(found, row["id"]) {
				t.Errorf("the search for %s %q lacks the entry %v:\n%s", column, row[column], row, found)
			}
		}
	}
}

func parseCSVRows(t *testing.T, text string) (rows []map[string]string) {
	records, err := csv.NewReader(strings.NewReader(text)).ReadAll()
	harness.RequireNoError(t, err)
	for _, record := range records[1:] {
		row := map[string]string{}
		for index, column := range records[0] {
			row[column] = record[index]
		}
		rows = append(rows, row)
	}
	return rows
}

func TestVerifyFailsForARejectedOperation(t *testing.T) {
	t.Parallel()
	fixture := openReleaseFixture(t)
	var expected struct {
		ChainHash string `json:"chain_hash"`
	}
	harness.RequireNoError(t, json.Unmarshal([]byte(fixture.readFile(t, "expected/rejected.json")), &expected))
	for _, format := range []string{"--json=true", "--json=false"} {
		result := harness.RunCommand(t, "verify", filepath.Join(fixture.directory, "evidence", "rejected.json"), "--chain-hash", expected.ChainHash, format)
		result.RequireFailure(t, "STATUS_REJECTED", "insufficient_funds", "--allow-rejected")
		if strings.Contains(result.Stdout, "Verified") {
			t.Errorf("verify %s calls a rejected operation verified:\n%s", format, result.Stdout)
		}
	}
}

func TestBenchNeedsPermissionOnAnImportedLedger(t *testing.T) {
	t.Parallel()
	harness.ForbidFaults(t)
	fixture := openReleaseFixture(t)
	cluster := harness.Open(t, fixture.directory)
	tracePath := filepath.Join(t.TempDir(), "trace.csv")
	harness.RequireNoError(t, os.WriteFile(tracePath, []byte("offset_ms,id,from,to,amount\n0,"+formatFixtureID(100)+",3,5,7\n"), 0o600))
	cluster.RunCommand(t, "bench", "--duration=100ms").RequireFailure(t, "--allow-real-accounts")
	cluster.RunCommand(t, "bench", "--trace", tracePath).RequireFailure(t, "--allow-real-accounts")
	fixture.requireCSV(t, "export.csv", cluster.RunCommand(t, "export"))
	cluster.RunCommand(t, "bench", "--trace", tracePath, "--allow-real-accounts", "--retry-refusals").RequireSuccess(t)
	harness.RequireBalances(t, cluster.NewClient(t), map[uint64]uint64{5: 17})
}
