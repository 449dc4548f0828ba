package simulation

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime/debug"
	"slices"
	"testing"

	"github.com/pollard-pay/pollard/internal/platform/version"
)

var (
	firstSeed     = flag.Uint64("seed", 1, "the first seed")
	seedCount     = flag.Uint64("seeds", getDefaultSeedCount(), "the number of consecutive seeds")
	logRecords    = flag.Bool("log", false, "print the log of every process, and each fault, call and receipt")
	logMessages   = flag.Bool("messages", false, "with -log, also print each message")
	printCoverage = flag.Bool("paths", false, "print how many seeds reached each rare path")
)

// getDefaultSeedCount returns few seeds under the race detector, which makes a seed ten times slower and has
// little to find in a single-threaded run.
func getDefaultSeedCount() uint64 {
	if info, ok := debug.ReadBuildInfo(); ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		return 2
	}
	return 12
}

func getLogOutput() io.Writer {
	if *logRecords {
		return os.Stdout
	}
	return nil
}

func runSeed(t *testing.T, seed uint64, overrides ...func(*parameters)) (s *simulation) {
	testName := t.Name()
	t.Run(fmt.Sprint(seed), func(t *testing.T) {
		s = newSimulation(seed, getLogOutput(), overrides...)
		if err := s.run(s.runRandomRounds); err != nil {
			t.Errorf("seed %d: %v\nreplay: go test ./test/simulation -run %s -seed %d -seeds 1 -log", seed, err, testName, seed)
		}
	})
	return s
}

func TestSeeds(t *testing.T) {
	t.Parallel()
	seedCounts := map[string]int{}
	for offset := range *seedCount {
		for path := range runSeed(t, *firstSeed+offset).coverage {
			seedCounts[path]++
		}
	}
	if *printCoverage {
		for _, path := range slices.Sorted(maps.Keys(seedCounts)) {
			fmt.Printf("path\t%d\t%s\n", seedCounts[path], path)
		}
	}
}

// An upgraded cluster runs in the previous version until finish-upgrade. The third seed has a history location.
func TestPreviousClusterVersion(t *testing.T) {
	t.Parallel()
	for offset := range (*seedCount + 3) / 4 {
		runSeed(t, *firstSeed+offset, func(p *parameters) { p.activeVersion = version.Max - 1 })
	}
}

func TestSameSeedGivesSameTrace(t *testing.T) {
	t.Parallel()
	for offset := range (*seedCount + 3) / 4 {
		seed := *firstSeed + offset
		first, second := runSeed(t, seed), runSeed(t, seed)
		if first.network.TraceHash() != second.network.TraceHash() || first.EventCount() != second.EventCount() || !maps.Equal(first.coverage, second.coverage) {
			t.Errorf("seed %d gave trace %08x with %d events, and then %08x with %d", seed,
				first.network.TraceHash(), first.EventCount(), second.network.TraceHash(), second.EventCount())
		}
	}
}
