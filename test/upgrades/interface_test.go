package upgrades

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/types/known/durationpb"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/test/harness"
)

// deterministicFields have the same values in any two clusters that get the same calls.
var deterministicFields = []string{
	"status", "reason", "kind", "from", "to", "account", "counterparty", "amount", "balance", "held", "available", "frozen", "reference", "supply", "role",
}

// timingFieldPattern matches the fields that are empty unless the machine is busy, or other tests fill its disk. The API
// spells names in camel case, and the commands in snake case.
var timingFieldPattern = regexp.MustCompile(`^/(problems|refusal_reasons|nodes/\d+/(disk_full_in|diskFullIn))$`)

// documentedCommands run in this order, with --json.
var documentedCommands = []string{
	"transfer --from 1 --to 2 --amount 250 --reference order-1042 --id 0194f0a2-7c1e-7d3a-9b55-000000000001",
	"transfer 1 2 250",
	"receipt --from 1 --id 0194f0a2-7c1e-7d3a-9b55-000000000001",
	"balance 1 2",
	"account create --shard 1 --reference carol",
	"evidence transfer --from 1 --id 0194f0a2-7c1e-7d3a-9b55-000000000001",
	"evidence balance 42",
	"token create checkout --scopes read,transfer --rate-limit 20000",
	"token list",
	"token revoke checkout",
	"cluster set-proof-time 200ms",
	"cluster rebalance",
	"blocks",
	"status --shards",
	"audit",
	"bench --rate 100 --duration 1s --skew 0.99",
}

var (
	apiExamplePattern = regexp.MustCompile(`(?m)^call (\w+) '(.*)'$`)
	subcommandPattern = regexp.MustCompile(`(?m)^  ([a-z][a-z-]*) `)
	flagPattern       = regexp.MustCompile(`(?m)^ +(?:-\w, )?(--[a-z-]+) `)
)

func readFile(t *testing.T, elements ...string) string {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(elements...))
	harness.RequireNoError(t, err)
	return string(content)
}

// requireCompatibleJSON checks that current has each field of earlier, with the same type.
func requireCompatibleJSON(t *testing.T, name, earlier, current string) {
	t.Helper()
	var values [2]any
	for index, text := range []string{earlier, current} {
		if err := json.Unmarshal([]byte(text), &values[index]); err != nil {
			t.Fatalf("%s: %v in %s", name, err, text)
		}
	}
	for _, difference := range listDifferences("", values[0], values[1]) {
		t.Errorf("%s: %s", name, difference)
	}
}

func listDifferences(path string, earlier, current any) (differences []string) {
	mismatch := []string{fmt.Sprintf("%s is %#v, but was %#v", path, current, earlier)}
	if timingFieldPattern.MatchString(path) {
		return nil
	}
	if earlier != nil && reflect.TypeOf(earlier) != reflect.TypeOf(current) {
		return mismatch
	}
	switch earlier := earlier.(type) {
	case map[string]any:
		for key, value := range earlier {
			differences = append(differences, listDifferences(path+"/"+key, value, current.(map[string]any)[key])...)
		}
	case []any:
		elements := current.([]any)
		if len(earlier) > 0 && len(elements) == 0 {
			return mismatch
		}
		for index := range min(len(earlier), len(elements)) {
			differences = append(differences, listDifferences(fmt.Sprint(path, "/", index), earlier[index], elements[index])...)
		}
	default:
		// Which orderer leads depends on timing.
		if slices.Contains(deterministicFields, filepath.Base(path)) && earlier != current && !strings.HasPrefix(path, "/orderers/") {
			return mismatch
		}
	}
	return differences
}

func TestComparisonFindsEachKindOfChange(t *testing.T) {
	earlier := map[string]any{"amount": "1", "height": "1", "list": []any{"a"}}
	for expectedCount, current := range []map[string]any{
		{"amount": "1", "height": "2", "list": []any{"b", "c"}, "added": true},
		{"amount": "2", "height": "1", "list": []any{"a"}},
		{"amount": "1", "height": 1.0, "list": []any{}},
		{},
	} {
		if differences := listDifferences("", earlier, current); len(differences) != expectedCount {
			t.Errorf("%v has the differences %q, expected %d", current, differences, expectedCount)
		}
	}
}

func TestComparisonIgnoresTheDiskForecast(t *testing.T) {
	status := &pollardv1.GetStatusResponse{Nodes: []*pollardv1.NodeStatus{{DiskFullIn: durationpb.New(time.Hour)}}}
	for _, options := range []protojson.MarshalOptions{{}, {UseProtoNames: true}} {
		requireCompatibleJSON(t, "GetStatus", options.Format(status), `{"nodes": [{}]}`)
	}
}

func TestDocumentedCallsOfEarlierReleasesWork(t *testing.T) {
	t.Parallel()
	for _, commit := range earlierReleases {
		t.Run(commit, func(t *testing.T) {
			release, options := buildRelease(t, commit), harness.Options{Shards: 4, Provers: 1}
			earlier, current := harness.StartWithBinary(t, release.Binary, options), harness.Start(t, options)
			for _, name := range []string{"client.json", "processes.json"} {
				requireCompatibleJSON(t, name, readFile(t, earlier.Directory, name), readFile(t, current.Directory, name))
			}
			examples := apiExamplePattern.FindAllStringSubmatch(readFile(t, release.SourceDirectory, "docs", "api.md"), -1)
			if len(examples) < 20 {
				t.Fatalf("docs/api.md has %d examples, expected at least 20", len(examples))
			}
			for _, example := range examples {
				call := func(c *harness.Cluster) string {
					code, answer := harness.PostJSON(t, c.ClientConfig.Endpoints[0], c.ClientConfig.Token, example[1], example[2])
					if code != http.StatusOK {
						t.Fatalf("%s returned %d %s, expected 200", example[0], code, answer)
					}
					return answer
				}
				requireCompatibleJSON(t, example[0], call(earlier), call(current))
			}
			for _, command := range documentedCommands {
				run := func(c *harness.Cluster) string {
					var result harness.Result
					harness.WaitUntil(t, func() error {
						// On a busy machine, status may list a problem for a moment.
						result = c.RunCommand(t, strings.Fields(command+" --json")...)
						if result.ExitCode != 0 && command == "status --shards" {
							return fmt.Errorf("status exits with %d: %s%s", result.ExitCode, result.Stdout, result.Stderr)
						}
						return nil
					})
					return result.RequireSuccess(t)
				}
				requireCompatibleJSON(t, command, run(earlier), run(current))
			}
		})
	}
}

func TestGoExampleOfEarlierReleasesWorksWithEitherSDK(t *testing.T) {
	t.Parallel()
	for _, commit := range earlierReleases {
		release, c := buildRelease(t, commit), harness.GetShared(t)
		for _, moduleRoot := range []string{release.SourceDirectory, harness.GetModuleRoot(t)} {
			accounts := c.AllocateAccounts(2)
			command := exec.CommandContext(t.Context(), "go", "run", "-C", moduleRoot, "-trimpath",
				filepath.Join(release.SourceDirectory, "examples", "go", "checkout", "main.go"),
				"-client-config", c.GetClientConfigPath(), "-shopper", fmt.Sprint(accounts[0]), "-merchant", fmt.Sprint(accounts[1]))
			expected := "shopper 996500, merchant 1003400, held 0\n"
			if slices.Contains(unversionedReleases, commit) { // Their example pays no fee.
				expected = "shopper 996500, merchant 1003500, held 0\n"
			}
			if output, err := command.CombinedOutput(); err != nil || !strings.HasSuffix(string(output), expected) {
				t.Errorf("the example of %s with the SDK in %s prints %q with error %v, expected %q", commit, moduleRoot, output, err, expected)
			}
		}
	}
}

func TestCommandsAndFlagsOfEarlierReleasesExist(t *testing.T) {
	t.Parallel()
	for _, commit := range earlierReleases {
		release := buildRelease(t, commit)
		if flagCount := compareHelp(t, release.Binary); flagCount < 200 {
			t.Errorf("the commands of %s have %d flags, expected at least 200", commit, flagCount)
		}
		harness.RunCommand(t, "init", "--topology", filepath.Join(release.SourceDirectory, "deploy", "topology.yaml"),
			"--cluster-dir", t.TempDir(), "--accounts=100", "--shards=4").RequireSuccess(t)
	}
}

// removedFlags each have an upgrade step in the changelog.
var removedFlags = []string{"cluster set-history --reclaim"}

// compareHelp compares a command and its subcommands with those of earlierBinary, and returns the number of their flags.
func compareHelp(t *testing.T, earlierBinary string, command ...string) int {
	arguments := append(slices.Clone(command), "--help")
	earlier, current := harness.RunBinary(t, earlierBinary, arguments...).RequireSuccess(t), harness.RunCommand(t, arguments...).RequireSuccess(t)
	flags := flagPattern.FindAllStringSubmatch(earlier, -1)
	for _, flag := range flags {
		if !strings.Contains(current, flag[1]+" ") && !slices.Contains(removedFlags, strings.Join(command, " ")+" "+flag[1]) {
			t.Errorf("pollard %q has lost the flag %s", command, flag[1])
		}
	}
	flagCount := len(flags)
	_, list, _ := strings.Cut(earlier, "Available Commands:")
	list, _, _ = strings.Cut(list, "\n\n")
	for _, subcommand := range subcommandPattern.FindAllStringSubmatch(list, -1) {
		if !strings.Contains(current, "\n"+subcommand[0]) {
			t.Errorf("pollard %q has lost the command %s", command, subcommand[1])
		}
		flagCount += compareHelp(t, earlierBinary, append(slices.Clone(command), subcommand[1])...)
	}
	return flagCount
}
