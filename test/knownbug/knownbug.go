// Package knownbug marks the tests of docs/known-issues.md as expected failures. Such a test runs its real
// assertions and passes their error here.
package knownbug

import (
	"regexp"
	"testing"
)

// ExpectFailure fails the test unless err matches the regular expression symptom. So a fix must remove the mark.
func ExpectFailure(t testing.TB, symptom string, err error) {
	t.Helper()
	switch {
	case err == nil:
		t.Errorf("the known issue with the symptom %q is gone: remove this mark and the issue in docs/known-issues.md", symptom)
	case regexp.MustCompile(symptom).MatchString(err.Error()):
		t.Logf("failed as expected: %v", err)
	default:
		t.Errorf("the failure is %q, expected the known symptom %q", err, symptom)
	}
}
