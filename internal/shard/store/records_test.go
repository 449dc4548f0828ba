package store

import (
	"testing"
	"time"
)

func TestFingerprintKeepsTheTimeOfItsID(t *testing.T) {
	for year := 2023; year <= 2039; year++ {
		expected := time.Date(year, 3, 4, 5, 6, 7, 8e6, time.UTC)
		actual := getFingerprintTime(computeTimeFingerprint(uint64(expected.UnixMilli())) | 0xffffffff)
		if difference := expected.Sub(actual.Time()); difference < 0 || difference >= 256*time.Millisecond {
			t.Errorf("the fingerprint of %v has the time %v", expected, actual.Time())
		}
	}
}
