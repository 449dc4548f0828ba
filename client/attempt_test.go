package client

import (
	"testing"
	"time"
)

func TestSecondAttemptGetsTwiceTheTimeOfAFirstThatTimedOut(t *testing.T) {
	s := &Submission{startedAt: time.Now().Add(-indirectAttemptTimeout)}
	if timeout := s.computeAttemptTimeout(); timeout < 2*indirectAttemptTimeout {
		t.Errorf("the timeout is %s, expected at least %s", timeout, 2*indirectAttemptTimeout)
	}
}
