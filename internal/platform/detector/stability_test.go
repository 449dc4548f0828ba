package detector

import (
	"slices"
	"testing"
	"time"
)

func TestStableTimeDoublesUntilFaultsAreForgotten(t *testing.T) {
	var stability Stability
	var waits []int
	for _, extraSeconds := range []int{0, 0, 59, 60, 0} {
		stability.Tick(time.Second, false)
		stability.Tick(time.Second, false)
		seconds := 0
		for ; !stability.IsStable(); seconds++ {
			stability.Tick(time.Second, true)
		}
		waits = append(waits, seconds)
		stability.Tick(time.Duration(extraSeconds)*time.Second, true)
	}
	if expected := []int{2, 4, 8, 16, 4}; !slices.Equal(waits, expected) {
		t.Errorf("waits are %v seconds, expected %v", waits, expected)
	}
}
