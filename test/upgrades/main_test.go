// Package upgrades tests this release beside earlier and later ones, on real processes.
package upgrades

import (
	"encoding/json"
	"flag"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/pollard-pay/pollard/test/harness"
)

// previousRelease is the commit of the release whose newest cluster version is version.Max-1.
const previousRelease = "1a356d4"

var (
	// fullStopReleases has the commits of the releases that cannot run beside this one, oldest first.
	fullStopReleases = []string{"b282e22", "73e1cfb"}
	// earlierReleases has the commit of each earlier release, oldest first.
	earlierReleases = slices.Concat(fullStopReleases, []string{previousRelease})
)

var runsAll = flag.Bool("all", false, "also run the tests that build earlier releases, and restart one process at a time in the rolling upgrade")

// buildRelease skips the test without -all, which keeps `go test ./...` short on a small machine.
func buildRelease(t *testing.T, commit string) harness.Release {
	t.Helper()
	if !*runsAll {
		t.Skip("the test builds an earlier release: pass -all")
	}
	return harness.BuildRelease(t, commit)
}

func TestMain(m *testing.M) { harness.Main(m) }

// waitForProblems waits until the problems that `pollard status` lists, one per line, match pattern in full.
func waitForProblems(t *testing.T, c *harness.Cluster, pattern string) {
	t.Helper()
	harness.WaitUntil(t, func() error {
		result := c.RunCommand(t, "status", "--json")
		var status struct{ Problems []string }
		if err := json.Unmarshal([]byte(result.Stdout), &status); err != nil {
			return fmt.Errorf("%w: %s", err, result.Stderr)
		}
		if (result.ExitCode == 0) != (len(status.Problems) == 0) {
			t.Fatalf("status has exit code %d with problems %q", result.ExitCode, status.Problems)
		}
		if problems := strings.Join(status.Problems, "\n"); !regexp.MustCompile("^(" + pattern + ")$").MatchString(problems) {
			return fmt.Errorf("problems are %q, expected %q", problems, pattern)
		}
		return nil
	})
}
