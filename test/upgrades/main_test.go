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

const (
	// previousRelease is the commit of the release whose newest cluster version is version.Max-1.
	previousRelease = "a0d667e3"
	// version4Release is the commit of the release that runs cluster versions 3 and 4.
	version4Release = "34da23f"
	// version3Release is the commit of the release whose only cluster version is 3.
	version3Release = "1a356d4"
)

var (
	// unversionedReleases has the commits of the releases from before cluster versions, oldest first.
	unversionedReleases = []string{"b282e22", "73e1cfb"}
	// earlierReleases has the commit of each earlier release, oldest first.
	earlierReleases = slices.Concat(unversionedReleases, []string{version3Release, version4Release, previousRelease})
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
