package harness

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// testReport collects what a test has done. It is printed only after a failure, and after the failure's own message, so
// that the first lines of the output explain the failure.
type testReport struct {
	steps       []step
	clusters    []*Cluster
	isExplained bool
}

type step struct {
	time time.Time
	text string
}

// String has the time in the format of the processes' logs.
func (s step) String() string { return s.time.UTC().Format("15:04:05.000 ") + s.text }

var (
	reportMutex sync.Mutex
	// reports has the names of the running tests as keys. A subtest shares the report of its parent, if that has one.
	reports = map[string]*testReport{}
)

func updateReport(t testing.TB, update func(*testReport)) {
	reportMutex.Lock()
	defer reportMutex.Unlock()
	name, exists := findEnclosingTest(reports, t.Name())
	if !exists {
		reports[name] = new(testReport)
		t.Cleanup(func() { finishReport(t) })
	}
	update(reports[name])
}

func finishReport(t testing.TB) {
	if t.Failed() {
		ExplainFailure(t)
	}
	reportMutex.Lock()
	defer reportMutex.Unlock()
	if t.Failed() && !testing.Verbose() {
		t.Log("all steps:\n" + joinSteps(reports[t.Name()].steps, "\n"))
	}
	delete(reports, t.Name())
}

// addToReport makes a failure of the test describe the cluster.
func (c *Cluster) addToReport(t testing.TB) {
	updateReport(t, func(report *testReport) {
		if !slices.Contains(report.clusters, c) {
			report.clusters = append(report.clusters, c)
		}
	})
}

// LogStep records what the test does next. A repetition of the last step is left out. With -v it is printed at once.
func LogStep(t testing.TB, words ...any) {
	t.Helper()
	current, isNew := step{time.Now(), strings.TrimSpace(fmt.Sprintln(words...))}, false
	updateReport(t, func(report *testReport) {
		isNew = len(report.steps) == 0 || report.steps[len(report.steps)-1].text != current.text
		if isNew {
			report.steps = append(report.steps, current)
		}
	})
	if isNew && testing.Verbose() {
		t.Log(current)
	}
}

// ExplainFailure logs the last steps, the state of the test's newest running cluster, and the pressure on the machine. Only a
// test's first call does so. The end of a failed test calls it too, but a long message should come after it.
func ExplainFailure(t testing.TB) {
	t.Helper()
	var snapshot testReport
	updateReport(t, func(report *testReport) { snapshot, report.isExplained = *report, true })
	if snapshot.isExplained {
		return
	}
	lines := []string{step{time.Now(), "failed; last steps: " + joinSteps(snapshot.steps[max(0, len(snapshot.steps)-2):], "; ")}.String(), describeMachine()}
	for index, c := range slices.Backward(snapshot.clusters) {
		if index == 0 || slices.ContainsFunc(c.Processes, (*Process).IsRunning) {
			lines = append(lines, c.describeChain(), describeLeaderChanges(c.readLogs()))
			break
		}
	}
	t.Log(strings.Join(lines, "\n"))
}

// Fatalf is t.Fatalf after ExplainFailure.
func Fatalf(t testing.TB, format string, arguments ...any) {
	t.Helper()
	ExplainFailure(t)
	t.Fatalf(format, arguments...)
}

func joinSteps(steps []step, separator string) string {
	texts := make([]string, len(steps))
	for index, current := range steps {
		texts[index] = current.String()
	}
	return strings.Join(texts, separator)
}
