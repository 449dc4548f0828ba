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
	for _, test := range []struct {
		err                            error
		failsStrict, failsIntermittent bool
	}{{nil, true, false}, {errors.New("shard 1 is stuck"), false, false}, {errors.New("wrong balance"), true, true}} {
		strict, intermittent := &failureRecorder{TB: t}, &failureRecorder{TB: t}
		ExpectFailure(strict, `shard \d+ is stuck`, test.err)
		ExpectIntermittentFailure(intermittent, `shard \d+ is stuck`, test.err)
		if strict.hasFailed != test.failsStrict || intermittent.hasFailed != test.failsIntermittent {
			t.Errorf("case %+v has the failures %t and %t", test, strict.hasFailed, intermittent.hasFailed)
		}
	}
}
