package faults

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/pollard-pay/pollard/test/harness"
)

const moduleRoot = "../.."

// edit replaces the only occurrence of search in a file under internal/.
type edit struct{ file, search, replacement string }

// plantedBug changes the code for one build. The scenario must then fail with output
// that matches the regular expression expected.
type plantedBug struct {
	name, scenario, expected string
	edits                    []edit
	// flags are further flags of the scenario's run.
	flags []string
}

// stallFlags shorten the wait for a cluster that stops instead of answering wrongly. expected then names the
// cause, so that a slow machine does not pass for a detection.
var stallFlags = []string{"-wait-timeout=30s"}

var plantedBugs = []plantedBug{
	{
		name: "NoFencing",
		edits: []edit{
			{"ordering/view.go", "case header.Epoch != s.Epoch:", "case header.Epoch > s.Epoch:"},
			// Without this edit the body is gone, so the shard stops instead of answering wrongly.
			{"store/saved.go", "saved.epoch < before ||", ""},
		},
		scenario: "DelayDeposedLeader", expected: "violations of rule acceptance", flags: stallFlags,
	},
	{
		name: "FinalReceiptBeforeCommit",
		edits: []edit{
			{"router/submit.go", "if current.options.Wait == receipt.WaitOutcome {", "if current.options.Wait == receipt.WaitOutcome { answer.MarkOrdered(r.status.Height)"},
		},
		scenario: "KillAll", expected: "violations of rule finality",
	},
	{
		name: "RepeatedCredit",
		edits: []edit{
			{"ledger/transition.go", "s.inboxHeight = segment.Height", "s.inboxHeight = segment.Height; if first := segment.Credits[0]; first.Amount < 10 { _ = s.creditAccount(first.To, first.Amount) }"},
		},
		scenario: "PauseAll", expected: "violations of rule supply",
	},
	{
		name: "SkippedBodyWrite",
		edits: []edit{
			{"store/log.go", "l.open.waiters = append(l.open.waiters, done)", "l.jobs.options.Loop.Post(done)"},
			{"store/log.go", "func (l *blockLog) isDurable(start location) bool {", "func (l *blockLog) isDurable(start location) bool { return true;"},
		},
		scenario: "KillAll", expected: "no reachable replica has supplied the body of ordered block", flags: stallFlags,
	},
	{
		name: "StaleRead",
		edits: []edit{
			{"follower/reads.go", "if len(r.unconfirmed) >= maxPendingRequests {", "if view := f.View(); view != nil { done(view.Height, nil); return } else if len(r.unconfirmed) >= maxPendingRequests {"},
		},
		scenario: "IsolateLeaders", expected: "violations of rule linearizability\\s+.* is Illegal",
	},
	{
		name: "IDForgottenAtFailover",
		edits: []edit{
			{"shard/execute.go", "if isOwnRecord(record, keys[index]) {", "if isOwnRecord(record, keys[index]) && record.Epoch == l.epoch {"},
		},
		scenario: "PauseLeaders", expected: "violations of rule identity",
	},
	{
		name: "RejectionWithoutCatchUp",
		edits: []edit{
			{"shard/execute.go", "return payer.Balance-payer.Held < operation.Amount ||", "return payer.Frozen ||"},
		},
		scenario: "DelayChainToNode", expected: "violations of rule execution",
	},
	{
		name: "RefusalAfterForward",
		edits: []edit{
			{"router/submit.go", "case slot.wasForwarded:", "case false:"},
		},
		scenario: "DelayAndCloseConnections", expected: "violations of rule refusal",
	},
	{
		name: "UnreportedDrop",
		edits: []edit{
			{"shard/lookup.go", "if lookup.Epoch != 0 && lookup.Epoch < l.epoch {", "if false {"},
		},
		scenario: "KillAll", expected: "violations of rule acceptance",
	},
	{
		name: "NoRecoveryFloor",
		edits: []edit{
			{"orderer/recovery.go", "return wire.MaxPosition(r.floor, r.exposed)", "r.hasFloor = true; return nil"},
		},
		scenario: "OldDiskOfLastOrderer", expected: "chain differs from the one that node-. has followed", flags: stallFlags,
	},
}

func TestPlantedBugs(t *testing.T) {
	t.Parallel()
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			reserveCores(t, false)
			command := exec.CommandContext(t.Context(), os.Args[0], append([]string{"-all", "-test.run=^TestScenarios$/^" + bug.scenario + "$"}, bug.flags...)...)
			command.Env = append(os.Environ(), harness.BinaryVariable+"="+buildWithBug(t, bug))
			output, err := command.CombinedOutput()
			evidence := regexp.MustCompile(".*(" + bug.expected + ").*").Find(output)
			if err == nil || evidence == nil {
				t.Fatalf("scenario %s ended with error %v, expected a failure that matches %q:\n%s", bug.scenario, err, bug.expected, output)
			}
			t.Log("detected:", strings.TrimSpace(string(evidence)))
		})
	}
}

// buildWithBug returns the path of a pollard binary with the bug. The source tree is not changed.
func buildWithBug(t *testing.T, bug plantedBug) string {
	directory, changedPaths := t.TempDir(), map[string]string{}
	for index, change := range bug.edits {
		sourcePath, err := filepath.Abs(filepath.Join(moduleRoot, "internal", change.file))
		harness.RequireNoError(t, err)
		source, err := os.ReadFile(cmp.Or(changedPaths[sourcePath], sourcePath))
		harness.RequireNoError(t, err)
		if count := strings.Count(string(source), change.search); count != 1 {
			t.Fatalf("%s has %d occurrences of %q, expected 1: adapt the planted bug to the code", sourcePath, count, change.search)
		}
		changedPaths[sourcePath] = filepath.Join(directory, fmt.Sprint(index, ".go"))
		harness.RequireNoError(t, os.WriteFile(changedPaths[sourcePath], []byte(strings.Replace(string(source), change.search, change.replacement, 1)), 0o600))
	}
	overlayPath, binary := filepath.Join(directory, "overlay.json"), filepath.Join(directory, "pollard")
	overlay, err := json.Marshal(map[string]any{"Replace": changedPaths})
	harness.RequireNoError(t, err)
	harness.RequireNoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	if output, err := exec.Command("go", "build", "-C", moduleRoot, "-buildvcs=false", "-overlay", overlayPath, "-o", binary, "./cmd/pollard").CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	return binary
}
