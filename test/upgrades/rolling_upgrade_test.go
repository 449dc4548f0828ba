package upgrades

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/test/harness"
	"github.com/pollard-pay/pollard/test/history"
)

const (
	nextRelease = "next"
	// newFramingLine is in the log of a process of the next release once a peer has used the next protocol.
	newFramingLine = "received a frame of the next cluster version"
)

var releaseNameEdit = harness.Edit{File: "platform/version/version.go", Search: "var release string", Replacement: fmt.Sprintf("var release = %q", nextRelease)}

// nextReleaseEdits make a release whose cluster version adds a field to each header and body, and changes the type ID
// of each peer message. This release can decode none of them.
var nextReleaseEdits = []harness.Edit{
	{File: "platform/version/version.go", Search: fmt.Sprint("Max = ", version.Max), Replacement: fmt.Sprint("Max = ", version.Max+1)},
	releaseNameEdit,

	{File: "ledger/block/format.go", Search: "NewestFormat = Format", Replacement: "NewestFormat = 1 + Format"},
	{File: "ledger/block/format.go", Search: "func readFormat(", Replacement: `
		func (f Format) appendVersion(buffer []byte) []byte {
			if buffer = append(buffer, f.getVersion()); f == NewestFormat {
				buffer = append(buffer, "next"...)
			}
			return buffer
		}

		func readExtendedFormat(reader *codec.Reader) Format {
			format, field := readFormat(reader), make([]byte, 4)
			if format == NewestFormat {
				if reader.ReadFixed(field); string(field) != "next" {
					reader.Failf("the new field is %q", field)
				}
			}
			return format
		}

		func readFormat(`},
	{File: "ledger/block/header.go", Search: "append(buffer, h.Format.getVersion())", Replacement: "h.Format.appendVersion(buffer)"},
	{File: "ledger/block/header.go", Search: "readFormat(reader)", Replacement: "readExtendedFormat(reader)"},
	{File: "ledger/block/body.go", Search: "append(buffer, b.Format.getVersion())", Replacement: "b.Format.appendVersion(buffer)"},
	{File: "ledger/block/body.go", Search: "readFormat(reader)", Replacement: "readExtendedFormat(reader)"},

	{File: "platform/transport/outbound.go", Search: "var err error\n\t\tif buffer, err = appendFrame(buffer, messages[0]); err != nil {", Replacement: fmt.Sprintf(`
		var err error
		start := len(buffer)
		_, isHello := messages[0].(*wire.Hello)
		if buffer, err = appendFrame(buffer, messages[0]); err == nil && !isHello && q.transport.activeVersion.Load() == %d {
			buffer[start+4] ^= 0xff
		} else if err != nil {`, version.Max+1)},
	{File: "platform/transport/frame.go", Search: "if messageType := getTypeRegistry().types[id];", Replacement: `
		if getTypeRegistry().types[id^0xff] != nil {
			id ^= 0xff
			reportNewFraming()
		}
		if messageType := getTypeRegistry().types[id];`},
	{File: "platform/transport/frame.go", Search: "var errMalformedFrame", Replacement: fmt.Sprintf(`
		var reportNewFraming = sync.OnceFunc(func() { println(%q) })
		var errMalformedFrame`, newFramingLine)},
}

// upgradeTest is a cluster under two loads: the history checker's, and one through the SDK.
type upgradeTest struct {
	*harness.Cluster
	t        *testing.T
	workload *history.Workload
	load     *harness.Load
	// accounts are those of load.
	accounts []uint64
	// location is the cluster's history location.
	location string
	// earlierVersion is the cluster version before the upgrade.
	earlierVersion int
	// hasNewFraming means that the later release logs newFramingLine.
	hasNewFraming bool
}

// waitForProgress returns once each shard has ordered an operation that was sent after the call.
func (u *upgradeTest) waitForProgress() {
	u.t.Helper()
	start := u.workload.GetTime()
	harness.WaitUntil(u.t, func() error {
		if stalled := u.workload.ListStalledShards(start); len(stalled) > 0 {
			return fmt.Errorf("shards %v have ordered no new operation", stalled)
		}
		return nil
	})
}

// listHosts groups the processes that restart together: those with the same number, or with -all each by itself.
func (u *upgradeTest) listHosts() (hosts [][]*harness.Process) {
	indexes := map[string]int{}
	for _, process := range u.Processes {
		host := process.Name
		if !*runsAll {
			host = strings.TrimPrefix(host, string(process.Role))
		}
		if _, exists := indexes[host]; !exists {
			indexes[host], hosts = len(hosts), append(hosts, nil)
		}
		hosts[indexes[host]] = append(hosts[indexes[host]], process)
	}
	return hosts
}

// restartInTurn follows docs/upgrades.md.
func (u *upgradeTest) restartInTurn(binary string, hosts ...[]*harness.Process) {
	u.t.Helper()
	for _, processes := range hosts {
		for _, process := range processes {
			process.Terminate(u.t)
		}
		for _, process := range processes {
			process.StartWithBinary(u.t, binary)
		}
		waitForProblems(u.t, u.Cluster, "")
		u.waitForProgress()
	}
}

// requireVersions checks the active cluster version, and which processes run the next release.
func (u *upgradeTest) requireVersions(expectedActive int, upgraded []*harness.Process) {
	u.t.Helper()
	var status struct {
		ClusterVersion           int `json:"cluster_version"`
		Orderers, Nodes, Provers []struct{ Name, Version string }
	}
	harness.WaitUntil(u.t, func() error {
		result := u.RunCommand(u.t, "status", "--json")
		if err := json.Unmarshal([]byte(result.Stdout), &status); err != nil || result.ExitCode != 0 || status.ClusterVersion != expectedActive {
			return fmt.Errorf("status is %+v, expected no problem and cluster version %d", result, expectedActive)
		}
		for _, process := range slices.Concat(status.Orderers, status.Nodes, status.Provers) {
			if process.Version == "" || (process.Version == nextRelease) != slices.Contains(upgraded, u.GetProcess(process.Name)) {
				return fmt.Errorf("%s has the unexpected version %q", process.Name, process.Version)
			}
		}
		return nil
	})
}

func TestRollingUpgradeForwardBackAndForward(t *testing.T) {
	t.Parallel()
	u := &upgradeTest{t: t, earlierVersion: version.Max, hasNewFraming: true}
	u.rollForwardBackAndForward(harness.GetBinary(t), nextReleaseEdits)
}

func TestRollingUpgradeFromThePreviousRelease(t *testing.T) {
	t.Parallel()
	u := &upgradeTest{t: t, earlierVersion: version.Max - 1}
	u.rollForwardBackAndForward(buildRelease(t, previousRelease).Binary, []harness.Edit{releaseNameEdit})
}

// rollForwardBackAndForward upgrades a cluster of the binary earlier to this source tree with laterEdits.
func (u *upgradeTest) rollForwardBackAndForward(earlier string, laterEdits []harness.Edit) {
	t := u.t
	later := harness.BuildWithEdits(t, laterEdits)
	// The checker verifies evidence, so it too must be of the later release.
	checker := harness.BuildPackageWithEdits(t, "./test/history/cmd/historycheck", laterEdits)
	// Nodes of both releases take turns to upload, verify and expire, and the checker reads expired history through them.
	u.location = t.TempDir()
	u.Cluster = harness.StartWithBinary(t, earlier, harness.Options{Shards: 3, Arguments: []string{"--history-location", u.location, "--local-retention=10s"}})
	config, err := history.LoadConfig(u.GetClientConfigPath())
	harness.RequireNoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	u.workload, err = history.Start(ctx, config, 1)
	harness.RequireNoError(t, err)
	t.Cleanup(func() { u.workload.Stop() })
	u.accounts = u.AllocateAccounts(200)
	u.load = harness.StartLoad(t, u.NewClient(t), u.accounts)

	// The last pass has the reverse order, so that each process is both older and newer than the others.
	hosts := u.listHosts()
	last := len(hosts) - 1
	u.restartInTurn(later, hosts[:last]...)
	u.requireVersions(u.earlierVersion, slices.Concat(hosts[:last]...))
	u.RunCommand(t, "cluster", "finish-upgrade").RequireFailure(t, hosts[last][0].Name+" runs the older release")
	u.restartInTurn(later, hosts[last])
	u.requireVersions(u.earlierVersion, u.Processes)

	u.restartInTurn(earlier, hosts...)
	u.requireVersions(u.earlierVersion, nil)
	u.RunCommand(t, "audit").RequireSuccess(t)
	u.RunCommand(t, "backup", "--verify", "--to", u.location).RequireSuccess(t)

	slices.Reverse(hosts)
	u.restartInTurn(later, hosts...)
	for _, process := range u.Processes {
		if strings.Contains(process.ReadLogTail(math.MaxInt), newFramingLine) {
			t.Errorf("%s has received the next protocol before finish-upgrade", process.Name)
		}
	}
	u.Binary = later
	u.RunCommand(t, "cluster", "finish-upgrade").RequireSuccess(t)
	u.requireVersions(u.earlierVersion+1, u.Processes)
	u.waitForProgress()
	if u.hasNewFraming {
		for _, process := range u.Processes {
			waitForLogLine(t, process, newFramingLine)
		}
	}
	// Restarts read both formats from the disks, and a leader of the new format hands over.
	u.restartInTurn(later, []*harness.Process{u.GetProcess("orderer-1"), u.GetProcess("node-1")})

	u.checkLoads(checker)
	u.RunCommand(t, "audit").RequireSuccess(t)
	u.RunCommand(t, "backup", "--verify", "--to", u.location).RequireSuccess(t)
	harness.RunBinary(t, earlier, "audit", "--client-config", u.GetClientConfigPath()).RequireFailure(t, fmt.Sprint("format version is ", u.earlierVersion+1))
	for _, name := range []string{"orderer-2", "node-2"} {
		u.requireNoWayBack(earlier, u.GetProcess(name))
	}
}

func (u *upgradeTest) checkLoads(checker string) {
	t := u.t
	payments := u.load.Finish(t)
	harness.RequireBalances(t, u.NewClient(t), harness.ComputeBalances(u.accounts, payments))
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	record, err := u.workload.Finish(ctx)
	harness.RequireNoError(t, err)
	record.HasRelease5Nodes = u.earlierVersion <= version.V5
	recordPath := filepath.Join(t.TempDir(), "history.json.gz")
	harness.RequireNoError(t, record.Save(recordPath))
	verdict := harness.RunBinary(t, checker, "-check-only", "-record", recordPath).RequireSuccess(t)
	t.Logf("%d payments through the SDK; the checker's verdict:\n%s", len(payments), verdict)
	u.RequireNoDrops(t, history.Check(record).DroppedCounts)
	u.RequireNoDrops(t, u.load.GetDroppedCounts())
}

// requireNoWayBack checks that earlierBinary refuses the process's data, and is excluded if it starts without any.
func (u *upgradeTest) requireNoWayBack(earlierBinary string, process *harness.Process) {
	t := u.t
	process.Terminate(t)
	harness.RunBinary(t, earlierBinary, process.Argv[1:]...).RequireFailure(t, fmt.Sprint("format version ", u.earlierVersion+1))
	process.EraseData(t)
	process.StartWithBinary(t, earlierBinary)
	waitForProblems(t, u.Cluster, fmt.Sprintf("%s is excluded: it runs release .* expected one with cluster version %d", process.Name, u.earlierVersion+1))
	process.Kill(t)
	process.StartWithBinary(t, u.Binary)
	waitForProblems(t, u.Cluster, "")
}
