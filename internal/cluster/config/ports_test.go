package config

import "testing"

func TestPortsOutsideTheEphemeralRangeComeFirst(t *testing.T) {
	const count = 64
	for _, test := range []struct{ first, last, minOutsideCount int }{{32768, 60999, 1600}, {16384, 32767, 2400}, {1024, 65535, 0}} {
		basePorts := listBasePorts(count, test.first, test.last)
		if len(basePorts) <= test.minOutsideCount {
			t.Fatalf("the range %d to %d leaves %d candidates, expected more than %d", test.first, test.last, len(basePorts), test.minOutsideCount)
		}
		for _, basePort := range basePorts[:test.minOutsideCount] {
			if basePort+count > test.first && basePort <= test.last {
				t.Fatalf("the ports from %d overlap the ephemeral range %d to %d", basePort, test.first, test.last)
			}
		}
	}
}
