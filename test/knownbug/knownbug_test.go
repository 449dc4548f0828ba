package knownbug

import (
	"errors"
	"testing"
)

type failureRecorder struct {
	testing.TB
	hasFailed bool
}

func (r *failureRecorder) Errorf(string, ...any) { r.hasFailed = true }

func TestOnlyTheStatedSymptomIsExpected(t *testing.T) {
	for err, expectedFailure := range map[error]bool{nil: true, errors.New("shard 1 is stuck"): false, errors.New("wrong balance"): true} {
		recorder := &failureRecorder{TB: t}
		ExpectFailure(recorder, `shard \d+ is stuck`, err)
		if recorder.hasFailed != expectedFailure {
			t.Errorf("with the error %v, hasFailed is %t, expected %t", err, recorder.hasFailed, expectedFailure)
		}
	}
}
