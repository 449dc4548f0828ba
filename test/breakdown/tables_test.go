package main

import (
	"strings"
	"testing"
)

func TestTablesCountOnlyTheMeasuredInterval(t *testing.T) {
	newSample := func(name string, seconds, fastCount, slowCount float64) *sample {
		return &sample{
			name: name, Role: "node", CoreCount: 2,
			Counters:   map[string]float64{"elapsed": seconds, "busy": seconds, "user": seconds / 2, "idle": seconds},
			Histograms: map[string]histogram{"prove": {{0.1, fastCount}, {0.2, fastCount + slowCount}, {overflowBound, fastCount + slowCount}}},
		}
	}
	fast, slow := newSample("fast", 110, 100, 500), newSample("slow", 110, 0, 600)
	fast.subtract(newSample("fast", 100, 0, 500))
	slow.subtract(newSample("slow", 100, 0, 500))
	samples := []*sample{slow, fast}
	tables := formatMachines(samples) + formatPhases(samples)
	for _, expected := range []string{
		"| node | 4 | 25.0% | 0.0% | 25.0% | 0.0% | 0.0% | 50.0% |",
		"| prove | 200 | 100.0 | 180.0 | 198.0 | 99.0 | 199.0 | 199.0 | slow |",
	} {
		if !strings.Contains(tables, expected) {
			t.Errorf("the tables are\n%s\nexpected the row %q", tables, expected)
		}
	}
}
