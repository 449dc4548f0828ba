package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/test/knownbug"
)

func TestStepInLoadIsAdmittedByAnIdleNode(t *testing.T) {
	p := newIdlePolicy()
	var err error
	for elapsed := time.Duration(0); elapsed < 20*time.Second; elapsed += time.Millisecond {
		p.AdmitOperations(testStart.Add(elapsed), Token{Name: "other"}, 1, keepPrefix)
		if decision := p.AdmitOperations(testStart.Add(elapsed), Token{}, 80, keepPrefix); decision.Count == 0 {
			err = fmt.Errorf("refused as %s until %s after the step", decision.Cause, elapsed)
		}
	}
	knownbug.ExpectFailure(t, "refused as surge", err)
}
