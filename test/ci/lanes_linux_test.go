// Package ci tests the scheduling of .ci/run.
package ci

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// fakeTaskset reports the cores in $CORES, and passes a command's cores in $LANE.
const fakeTaskset = `if [ "$1" = -cp ]; then echo "pid $2's current affinity list: $CORES"; else LANE=$2 exec "$3" "$4"; fi`

func runLanes(t *testing.T, cores, stageScript string, stages ...string) (string, error) {
	directory := t.TempDir()
	for name, script := range map[string]string{"taskset": fakeTaskset, "stage": stageScript} {
		if err := os.WriteFile(filepath.Join(directory, name), []byte("#!/bin/sh\n"+script), 0o700); err != nil {
			t.Fatal(err)
		}
	}
	lanes, err := filepath.Abs("../../.ci/lanes")
	if err != nil {
		t.Fatal(err)
	}
	command := exec.CommandContext(t.Context(), lanes, append([]string{"stage"}, stages...)...)
	command.Dir, command.Env = directory, []string{"PATH=" + directory + ":" + os.Getenv("PATH"), "CORES=" + cores}
	output, err := command.CombinedOutput()
	return string(output), err
}

func TestLanesDivideTheCores(t *testing.T) {
	for cores, expected := range map[string][]string{
		"0-31":         {"0,1,2,3,4,5,6,7", "8,9,10,11,12,13,14,15", "16,17,18,19,20,21,22,23", "24,25,26,27,28,29,30,31"},
		"0-9,20,30-35": {"0,1,2,3,4,5,6,7,8", "9,20,30,31,32,33,34,35"},
		"4,5":          {"4,5"},
	} {
		// No stage ends before every lane has started one, and mkdir fails if two stages are on one lane.
		script := fmt.Sprintf(`mkdir "busy-$LANE" || exit; touch "started-$LANE"; echo "stage $1 has $LANE"
			for _ in $(seq 600); do [ "$(ls started-* | wc -l)" = %d ] && exec rmdir "busy-$LANE"; sleep 0.1; done; exit 1`, len(expected))
		output, err := runLanes(t, cores, script, "0", "1", "2", "3", "4")
		if err != nil || strings.Count(output, "\nstage ") != 5 {
			t.Fatalf("with cores %s, the error is %v, expected 5 passed stages:\n%s", cores, err, output)
		}
		for index, lane := range expected {
			if line := fmt.Sprintf("stage %d has %s\n", index, lane); !strings.Contains(output, line) {
				t.Errorf("with cores %s, the output lacks %q:\n%s", cores, line, output)
			}
		}
	}
}

func TestFailedStageFailsTheRunAndStopsNoOther(t *testing.T) {
	// xargs itself would stop at the exit code 255 or at a signal.
	for _, failure := range []string{"exit 1", "exit 255", "kill -9 $$"} {
		output, err := runLanes(t, "0-1", `echo "--- output of $1" >&2; [ "$1" = last ] || `+failure, "first", "last")
		lines := regexp.MustCompile(`(?m)^(== \w+ (passed|FAILED)|--- .*)`).FindAllString(output, 4)
		if expected := []string{"== first FAILED", "--- output of first", "== last passed", "--- output of last"}; err == nil || !slices.Equal(lines, expected) {
			t.Errorf("after %q, the error is %v, expected one and the lines %q:\n%s", failure, err, expected, output)
		}
	}
}

func TestEveryGroupHasAStageWithAndWithoutTheRaceDetector(t *testing.T) {
	listNames := func(script string) []string {
		output, err := exec.CommandContext(t.Context(), script, "--list").Output()
		if err != nil {
			t.Fatalf("%s --list: %v", script, err)
		}
		return strings.Fields(string(output))
	}
	groups, stages := listNames("../../scripts/test"), listNames("../../.ci/stage")
	if !slices.Contains(groups, "unit") || !slices.Contains(groups, "wallet") {
		t.Errorf("the groups are %q, expected unit and wallet among them", groups)
	}
	for _, group := range groups {
		if !slices.Contains(stages, group) || !slices.Contains(stages, "race-"+group) {
			t.Errorf("the stages are %q, expected %s and race-%s among them", stages, group, group)
		}
	}
}
